package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/internal/format/durationtext"
	"github.com/gendry-freight/reprise/internal/freight/generator"
	"github.com/gendry-freight/reprise/internal/freight/soak"
)

const (
	soakDuration = 2 * time.Hour
	soakInterval = 5 * time.Minute
	soakFaultGap = time.Minute
	soakRate     = 5000
)

func newSoakCommand() *cobra.Command {
	config := soak.Config{Workload: generator.NewOptions()}
	config.Workload.Duration = soakDuration
	command := &cobra.Command{
		Use: "soak --out DIR --deploy EXECUTABLE", Short: "Run for hours with random faults and a deployment, and report resource trends", Args: cobra.NoArgs,
		Long: "Soak suspends contracts, plays and checks one trace per interval on top of them under random faults, deploys\n" +
			"EXECUTABLE with a migration in the middle, and settles the suspended contracts at the end. It reports whether\n" +
			"memory, latency and log size level off, and exits with 0 only if every answer was right.",
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&config.OutputDirectory, "out", "", "new `directory` for the progress, the report and the cluster's data (required)")
	flags.StringVar(&config.NextExecutablePath, "deploy", "", "`executable` with the settlement programs to deploy in the middle (required)")
	flags.IntVar(&config.Workload.Rate, "rate", soakRate, "contracts per second")
	flags.IntVar(&config.Workload.LoadRate, "load-rate", 0, "suspended contracts to load, and to settle, per second "+
		"(default: loaded without a limit, and settled at twice --rate, at least 10000)")
	flags.Var(durationtext.NewFlag(&config.Interval, soakInterval), "interval", "length of each checked trace, and of each row of the report")
	flags.Var(durationtext.NewFlag(&config.FaultGap, soakFaultGap), "fault-gap", "mean time from a recovery to the next fault; 0 disables faults")
	environment := addEnvironmentFlags(flags)
	addWorkloadFlags(flags, &config.Workload)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		config.DrainTimeout = environment.drainTimeout
		config.Environment, err = environment.getOptions()
		if err != nil {
			return err
		}
		if err := config.Validate(); err != nil {
			return err
		}
		report, err := soak.Run(command.Context(), config)
		if report != nil {
			fmt.Fprint(command.OutOrStdout(), report.FormatText())
		}
		if err == nil && !report.Passed {
			return errFailureReported
		}
		return err
	}
	return command
}
