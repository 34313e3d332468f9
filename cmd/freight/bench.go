package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/gendry-freight/reprise/internal/format/durationtext"
	"github.com/gendry-freight/reprise/internal/freight/bench"
	"github.com/gendry-freight/reprise/internal/freight/generator"
	"github.com/gendry-freight/reprise/internal/freight/runner"
)

// Results are comparable across commits only while these defaults and the generator's stay the same.
const (
	benchDuration         = 20 * time.Second
	benchStartRate        = 10_000
	benchCaseRate         = 30_000
	benchMaxP99           = 100 * time.Millisecond
	benchPrecisionPercent = 5
)

func newBenchCommand() *cobra.Command {
	config := bench.Config{Workload: generator.NewOptions()}
	config.Workload.Duration = benchDuration
	var fixedRates []int
	var fixedRate, startRate int
	var precisionPercent float64
	command := &cobra.Command{
		Use: "bench", Short: "Find the highest rate that passes the check with a bounded p99", Args: cobra.NoArgs,
		Long: "Bench loads a cluster with suspended contracts, then generates and plays trials on it. The last line of its\n" +
			"output is one JSON object. It exits with 0 if the check passed at --rate or, in a search, if any rate passed.",
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.IntSliceVar(&fixedRates, "rate", nil, "run one trial at each of these comma-separated `rates` in contracts per second, instead of a search")
	flags.StringSliceVar(&config.Cases, "case", nil,
		"measure these comma-separated faults, overloads or bursts at --rate (default 30000), with a line of JSON for each: "+strings.Join(bench.ListCases(), ", "))
	flags.Float64Var(&config.Scale, "scale", 1, "with --case, a factor of its length or size, and of the default accounts and suspended contracts")
	flags.IntVar(&config.Capacity, "capacity", 0, "with --case, the cluster's highest throughput in contracts per second (default: measure it)")
	flags.IntVar(&startRate, "start-rate", benchStartRate, "first rate of the search")
	flags.Float64Var(&precisionPercent, "precision-percent", benchPrecisionPercent, "end the search when a failing rate is this close to a passing one")
	flags.Var(durationtext.NewFlag(&config.MaxP99, benchMaxP99), "max-p99", "highest p99 from ready to commit that passes")
	flags.StringVar(&config.OutputDirectory, "out", "", "keep the output files in this `directory`")
	flags.BoolVar(&config.IsSummaryOnly, "summary-only", false, "write only summary.json to --out")
	flags.IntVar(&config.Workload.LoadRate, "load-rate", 0, "contracts per second in the load phase (default: as fast as the cluster accepts)")
	flags.IntVar(&config.HistoryCount, "history", 0, "transactions to finish before the load, as deposits")
	environment := addEnvironmentFlags(flags)
	environment.addShardFlag(flags, "generate and play only part `INDEX/COUNT` of the load, and check it jointly with the other players")
	addWorkloadFlags(flags, &config.Workload)
	addScenarioFlags(flags, &config.Workload)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if len(fixedRates) > 0 {
			fixedRate, config.LaterRates = fixedRates[0], fixedRates[1:]
		}
		config.Workload.Rate, config.IsSearch = cmp.Or(fixedRate, startRate), fixedRate == 0
		if len(config.Cases) > 0 {
			for index, name := range config.Cases {
				config.Cases[index] = strings.ToLower(name)
			}
			config.Workload.Rate, config.IsSearch = cmp.Or(fixedRate, benchCaseRate), false
			applyCaseDefaults(flags, &config, &environment.options)
		}
		config.Precision, config.DrainTimeout = precisionPercent/100, environment.drainTimeout
		config.Environment, err = environment.getOptions()
		if err != nil {
			return err
		}
		config.SharedFlags = listSharedFlags(flags)
		if err := config.Validate(); err != nil {
			return err
		}
		config.ReportResult = func(result bench.Result) error {
			line, err := json.Marshal(result, json.Deterministic(true))
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "%s\n", line)
			}
			return err
		}
		result, err := bench.Run(command.Context(), config)
		if err == nil {
			err = config.ReportResult(result)
		}
		if err != nil {
			return err
		}
		if !result.CheckPassed || config.IsSearch && !result.Passed {
			return errFailureReported
		}
		return nil
	}
	return command
}

// listSharedFlags returns the values of the flags that must be equal for all players of one load.
func listSharedFlags(flags *pflag.FlagSet) (values []string) {
	ownFlags := []string{"shard", "out", "summary-only", "cluster", "ca", "token", "token-file"}
	flags.VisitAll(func(flag *pflag.Flag) {
		if !slices.Contains(ownFlags, flag.Name) {
			values = append(values, fmt.Sprintf("--%s=%s", flag.Name, flag.Value))
		}
	})
	return values
}

// applyCaseDefaults replaces the defaults of the flags that were not given.
func applyCaseDefaults(flags *pflag.FlagSet, config *bench.Config, environment *runner.Options) {
	workload := &config.Workload
	for name, count := range map[string]*int{"suspended": &workload.Suspended, "shippers": &workload.Shippers, "carriers": &workload.Carriers} {
		if !flags.Changed(name) {
			*count = int(config.Scale * float64(*count))
		}
	}
	if !flags.Changed("duration") {
		workload.Duration = 0
	}
	if !flags.Changed("groups") {
		environment.GroupCount = cmp.Or(bench.GetCaseGroupCount(config.Cases[0]), environment.GroupCount)
	}
}
