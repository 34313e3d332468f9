package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/programtext"
)

const migrationTimeoutUsage = "the time limit; for a migration, the limit without progress"

type migrationFlags struct {
	isDryRun, hasUnchangedTypes bool
	// activation is nil if the target is not activated first.
	activation  *client.ActivateOptions
	maxFailures int
}

type migrationOutput struct {
	ID                string                        `json:"id"`
	DryRun            bool                          `json:"dry_run"`
	MigratedCount     uint64                        `json:"migrated_count"`
	OtherProgramCount uint64                        `json:"other_program_count"`
	FailedCount       uint64                        `json:"failed_count"`
	Failures          []*reprisev1.MigrationFailure `json:"failures"`
}

func newMigrateCommand(flags *clusterFlags) *cobra.Command {
	var migration migrationFlags
	command := &cobra.Command{
		Use: "migrate ID", Short: "Move every open transaction that replays on a deployment to it", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := migration.validateFlags(); err != nil {
				return err
			}
			return flags.runWithClient(command, func(_ context.Context, cluster *client.Client) error {
				return migration.runMigration(command, cluster, arguments[0], *flags)
			})
		},
	}
	migration.registerFlags(command.Flags())
	return command
}

func (f *migrationFlags) registerFlags(flags *pflag.FlagSet) {
	flags.BoolVar(&f.isDryRun, "dry-run", false, "report which open transactions would not replay; activate nothing and move none")
	flags.BoolVar(&f.hasUnchangedTypes, "unchanged-types", false, "on a bridge: declare a rebuild of unchanged source, so that transactions of the first three SDKs can move")
	flags.IntVar(&f.maxFailures, "max-failures", 20, "list at most `COUNT` transactions that do not replay")
}

func (f *migrationFlags) validateFlags() error {
	if f.maxFailures <= 0 {
		return fmt.Errorf("--max-failures is %d, expected a positive count", f.maxFailures)
	}
	return nil
}

// runMigration migrates and prints the report. It fails if a transaction does not replay.
func (f *migrationFlags) runMigration(command *cobra.Command, cluster *client.Client, id string, flags clusterFlags) error {
	ctx, progress := startProgressWatchdog(command, flags.timeout)
	defer progress.stopWatching()
	report, err := cluster.Migrate(ctx, id, client.MigrateOptions{
		DryRun: f.isDryRun, Activation: f.activation, UnchangedTypes: f.hasUnchangedTypes, MaxFailures: f.maxFailures,
		OnProgress: func(report client.MigrationReport) {
			progress.reportProgress("Replayed %d transactions, %d with a mismatch...", report.MigratedCount+report.FailedCount, report.FailedCount)
		},
	})
	if err != nil && report.Deployment != "" {
		return fmt.Errorf("the migration stopped after %d transactions; repeating it is safe: %w", report.MigratedCount+report.FailedCount, err)
	} else if err != nil {
		return fmt.Errorf("migrate: %w", err)
	}
	if flags.printsJSON {
		failures := append([]*reprisev1.MigrationFailure{}, report.Failures...)
		err = printJSON(command, migrationOutput{report.Deployment, f.isDryRun, report.MigratedCount, report.OtherProgramCount, report.FailedCount, failures})
	} else {
		err = f.printReport(command, report)
	}
	switch {
	case err != nil || report.FailedCount == 0:
		return err
	case f.isDryRun:
		return fmt.Errorf("%d open transactions would not replay on deployment %.12s", report.FailedCount, report.Deployment)
	default:
		return fmt.Errorf("%d open transactions do not replay on deployment %.12s and keep their deployment; the others have moved", report.FailedCount, report.Deployment)
	}
}

func (f *migrationFlags) printReport(command *cobra.Command, report client.MigrationReport) error {
	table, format := newTable(command.OutOrStdout()), "Migrated: %d\nNot migrated: %d\n"
	if f.isDryRun {
		format = "Dry run: nothing was activated or moved.\nWould migrate: %d\nWould not migrate: %d\n"
	}
	fmt.Fprintf(table, format, report.MigratedCount, report.FailedCount)
	if report.OtherProgramCount > 0 {
		fmt.Fprintf(table, "Of programs that the deployment does not have: %d\n", report.OtherProgramCount)
	}
	if report.FailedCount > 0 {
		fmt.Fprintln(table, "\nTRANSACTION\tPROGRAM\tREASON")
	}
	for _, failure := range report.Failures {
		fmt.Fprintf(table, "%q\t%s\t%s\n", failure.TransactionId, failure.Program, programtext.EscapeText(failure.Reason))
	}
	if omittedCount := report.FailedCount - uint64(len(report.Failures)); omittedCount > 0 {
		fmt.Fprintf(table, "... and %d more; raise --max-failures to list them\n", omittedCount)
	}
	return table.Flush()
}
