package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/internal/freight/generator"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

func newGenerateCommand() *cobra.Command {
	options := generator.NewOptions()
	command := &cobra.Command{
		Use: "generate", Short: "Write a seeded trace to the standard output", Args: cobra.NoArgs,
		Example: "  freight generate --rate 5000 --duration 60s --suspended 500000 --seed 1 > trace.jsonl",
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.Validate(); err != nil {
				return err
			}
			// The copy to a blocked pipe cannot be interrupted, so it runs on its own goroutine.
			written := make(chan error, 1)
			go func() { written <- trace.Write(command.OutOrStdout(), generator.NewSource(options)) }()
			select {
			case err := <-written:
				return err
			case <-command.Context().Done():
				return context.Cause(command.Context())
			}
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.IntVar(&options.Rate, "rate", options.Rate, "contracts per second in the steady phase")
	flags.IntVar(&options.LoadRate, "load-rate", 0, "contracts per second in the load phase (default: twice --rate, at least 10000)")
	addWorkloadFlags(flags, &options)
	addScenarioFlags(flags, &options)
	return command
}
