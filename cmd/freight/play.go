package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/internal/freight/runner"
	"github.com/gendry-freight/reprise/internal/freight/summary"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

func newPlayCommand() *cobra.Command {
	var outputDirectory string
	command := &cobra.Command{
		Use: "play TRACE --out DIR", Short: "Play a trace on a cluster and check every answer", Args: cobra.ExactArgs(1),
		Long: "Play starts a local cluster and a feed, plays TRACE (- for the standard input), writes what clients and the\n" +
			"feed observed to DIR, and exits with 0 only if every answer was right.",
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&outputDirectory, "out", "", "`directory` for the output files (required)")
	environment := addEnvironmentFlags(flags)
	environment.addShardFlag(flags, "play only part `INDEX/COUNT` of the trace, together with the other players")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		options, err := environment.getOptions()
		if err != nil {
			return err
		}
		if outputDirectory == "" {
			return errors.New("--out is required")
		}
		file, err := trace.OpenFile(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		defer file.Close()
		return playTrace(command, options, runner.RunConfig{Source: file.Scan, DrainTimeout: environment.drainTimeout, OutputDirectory: outputDirectory})
	}
	return command
}

// playTrace validates the trace before it starts or changes anything.
func playTrace(command *cobra.Command, options runner.Options, config runner.RunConfig) (err error) {
	ctx := command.Context()
	config.ProgressInterval = time.Second
	config.Index, err = options.BuildIndex(ctx, config.Source)
	if err != nil {
		return err
	}
	if config.OutputDirectory != "" {
		if err := runner.PrepareOutputDirectory(config.OutputDirectory); err != nil {
			return err
		}
	}
	environment, err := runner.StartEnvironment(ctx, options)
	if err != nil {
		return err
	}
	defer environment.Close()
	result, err := environment.RunTrace(ctx, config)
	if err != nil {
		return err
	}
	return printSummary(command, result)
}

func printSummary(command *cobra.Command, result *summary.Summary) error {
	fmt.Fprint(command.OutOrStdout(), result.FormatText())
	if !result.Passed {
		return errFailureReported
	}
	return nil
}
