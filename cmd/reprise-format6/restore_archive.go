package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/internal/admin/reconcile"
	"github.com/gendry-freight/reprise/internal/admin/restore"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

func newRestoreSealCommand() *cobra.Command {
	var options restore.SealOptions
	command := &cobra.Command{
		Use:   "seal PLAN",
		Short: "Stop the source of a restore for good, and fix the archive's cut",
		Long: `Stop the source of a restore for good, and fix the archive's cut. PLAN is the plan.json of 'reprise restore plan'.

A node that still runs sends no request with effects 10s later, and stops serving when it finds the seal. This cannot be
undone. The command waits for the source's last requests if the restore depends on them, and can be repeated.
If the archive continues after the cut, it replays that part to find the aborts, one group at a time.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			source, err := restore.OpenPlan(command.Context(), arguments[0])
			if err == nil {
				err = source.Seal(command.Context(), options)
			}
			if err != nil {
				return err
			}
			if delay := time.Until(source.GetQuietTime()); delay > 0 {
				fmt.Fprintf(command.ErrOrStderr(), "Waiting %v for the source's last requests to end.\n", delay.Round(time.Second))
				if !contexttime.Sleep(command.Context(), delay) {
					return context.Cause(command.Context())
				}
			}
			fmt.Fprintf(command.OutOrStdout(), "Sealed the archive for cluster %s. Run 'reprise restore node' on each machine.\n", source.GetRestoredClusterID())
			printRestoreSteps(command.OutOrStdout(), source.GetSummary())
			return nil
		},
	}
	command.Flags().BoolVar(&options.StopsSource, "stop-source", false, "seal even if the archive has advanced in the last minute")
	command.Flags().BoolVar(&options.SkipsAborts, "skip-aborts", false, "do not read the log after the cut; the restore is then lossy, and undoes its aborts")
	registerTemporaryDirectoryFlag(command, &options.TemporaryDirectory)
	return command
}

func newRestoreOrphansCommand() *cobra.Command {
	var temporaryDirectory, outputPath string
	command := &cobra.Command{
		Use:   "orphans PLAN ENDPOINT",
		Short: "List the requests that the source may have sent after the archive's cut, as JSON lines",
		Long: `List the requests that the source may have sent to an endpoint, and whose replies the cut of a sealed plan lacks.

The output is a file for 'reprise restore release --processed'. A line has no "reply" if the source has recorded none.
Ask the service about each such key and body: add its reply, or delete the line if it has not processed the request.
Each line with "dismiss" names a transaction that the source has aborted, and whose requests stay held.`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			orphans, err := listOrphans(command.Context(), arguments[0], arguments[1], temporaryDirectory)
			if err != nil {
				if outputPath == "" { // A release would take an empty file as the statement that nothing was paid.
					fmt.Fprintln(command.OutOrStdout(), "This is no list, because 'reprise restore orphans' has failed.")
				}
				return err
			}
			var unansweredCount, abortCount int
			for _, orphan := range orphans {
				if orphan.Dismiss {
					abortCount++
				} else if orphan.Reply == nil {
					unansweredCount++
				}
			}
			fmt.Fprintf(command.ErrOrStderr(), "Found %d requests, of which %d have no reply, and %d aborted transactions.\n",
				len(orphans)-abortCount, unansweredCount, abortCount)
			if outputPath == "" {
				return printJSONLines(command, orphans)
			}
			return disk.StreamFileAtomically(disk.OS{}, outputPath, func(output io.Writer) error { return writeJSONLines(output, orphans) })
		},
	}
	command.Flags().StringVar(&outputPath, "output", "", "write the list to `FILE` once it is complete; a killed command leaves a redirection empty")
	registerTemporaryDirectoryFlag(command, &temporaryDirectory)
	return command
}

func listOrphans(ctx context.Context, planPath, endpoint, temporaryDirectory string) ([]reconcile.ProcessedRequest, error) {
	source, err := restore.OpenPlan(ctx, planPath)
	if err == nil {
		err = source.LoadSeal()
	}
	if err != nil {
		return nil, err
	}
	return source.ListOrphans(ctx, endpoint, temporaryDirectory)
}

func registerTemporaryDirectoryFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "temp-dir", os.TempDir(), "the `DIRECTORY` for the state of one group")
}
