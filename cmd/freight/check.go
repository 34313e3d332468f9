package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/internal/format/durationtext"
	"github.com/gendry-freight/reprise/internal/freight/checker"
	"github.com/gendry-freight/reprise/internal/freight/summary"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

const defaultClockTolerance = 5 * time.Millisecond

func newCheckCommand() *cobra.Command {
	var options checker.Options
	var tolerance time.Duration
	var summaryPath string
	command := &cobra.Command{
		Use: "check TRACE DIR...", Short: "Check the output of one player, or of all players of one trace", Args: cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			ctx, directories := command.Context(), arguments[1:]
			if tolerance < 0 {
				return fmt.Errorf("--clock-tolerance is %v; the minimum is 0s", tolerance)
			}
			options.FeedTolerance = trace.NewTime(tolerance)
			if len(directories) > 1 {
				options.PlayerTolerance = options.FeedTolerance
			}
			file, err := trace.OpenFile(ctx, arguments[0])
			if err != nil {
				return err
			}
			defer file.Close()
			index, err := trace.BuildIndex(ctx, file.Scan, trace.IndexOptions{})
			if err != nil {
				return err
			}
			result, err := checker.Check(ctx, index, directories, options)
			if err != nil {
				return err
			}
			combined := summary.NewSummary(index, result, nil)
			if summaryPath != "" {
				if err := combined.WriteFile(summaryPath); err != nil {
					return err
				}
			}
			return printSummary(command, combined)
		},
	}
	flags := command.Flags()
	flags.Var(durationtext.NewFlag(&options.QuoteTimeout, 0), "quote-timeout", "the contracts' limit: 5s if the feed forged quotes")
	flags.BoolVar(&options.IsFeedNonIdempotent, feedFlagPrefix+noDeduplicationFlag, false, "the feed ran without deduplication")
	flags.Var(durationtext.NewFlag(&tolerance, defaultClockTolerance), "clock-tolerance", "largest difference between the clocks of two processes")
	flags.StringVar(&summaryPath, "summary", "", "write the combined summary to this `file`")
	return command
}
