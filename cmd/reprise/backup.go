package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/admin/restore"
)

// defaultBackupTimeout is the longest time for which a node keeps a checkpoint.
const defaultBackupTimeout = 24 * time.Hour

type backupOutput struct {
	ID                   string    `json:"id"`
	Directory            string    `json:"directory"`
	ClusterID            string    `json:"cluster_id"`
	RestoredClusterID    string    `json:"restored_cluster_id"`
	StartTime            time.Time `json:"start_time"`
	GroupCount           int       `json:"group_count"`
	OpenTransactionCount uint64    `json:"open_transaction_count"`
	ExecutableCount      int       `json:"executable_count"`
	StoredBytes          int64     `json:"stored_bytes"`
	DurationMs           int64     `json:"duration_ms"`
}

func addBackupCommands(root *cobra.Command) {
	command := newParentCommand("backup", "Create and verify backups of a whole cluster")
	command.AddCommand(newBackupCreateCommand(), newBackupVerifyCommand())
	root.AddCommand(command, newRestoreCommand())
}

func newBackupCreateCommand() *cobra.Command {
	var flags clusterFlags
	var temporaryDirectory string
	command := &cobra.Command{
		Use:   "create DIRECTORY",
		Short: "Download one consistent cut of a running cluster",
		Long: `Download one consistent cut of all groups, with their history and executables, into an empty or new
directory. The cluster keeps serving. The backup has every write that was acknowledged before the command began.
The command then checks it like 'reprise backup verify', with the same need for memory and temporary disk space.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runWithClient(command, func(ctx context.Context, cluster *client.Client) error {
				startTime, progress := time.Now(), newByteProgress(command, "Downloading", 0)
				_, err := cluster.CreateBackup(ctx, arguments[0], client.BackupOptions{OnProgress: progress.setBytes, OnNotice: progress.printNotice})
				progress.clearBar()
				if err != nil {
					return fmt.Errorf("create a backup: %w", err)
				}
				source, err := restore.Open(arguments[0])
				if err != nil {
					return err
				}
				if err := verifyBackup(ctx, command, source, temporaryDirectory); err != nil {
					return fmt.Errorf("the backup in %s was downloaded, but is not verified: %w", arguments[0], err)
				}
				return printBackup(command, "Created", source, arguments[0], startTime, flags.printsJSON)
			})
		},
	}
	flags.registerFlags(command.Flags(), defaultBackupTimeout)
	addTemporaryDirectoryFlag(command, &temporaryDirectory)
	return command
}

func newBackupVerifyCommand() *cobra.Command {
	var temporaryDirectory string
	var printsJSON bool
	command := &cobra.Command{
		Use:   "verify DIRECTORY",
		Short: "Check that a backup is complete, undamaged and consistent",
		Long: `Check the checksum of every file, load each group's state and compare its hash, follow the hash chain of
each history, and check that the groups form a consistent cut. No cluster is needed. The command needs the
memory and the temporary disk space of one group's state.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			startTime := time.Now()
			source, err := restore.Open(arguments[0])
			if err != nil {
				return err
			}
			if err := verifyBackup(command.Context(), command, source, temporaryDirectory); err != nil {
				return err
			}
			return printBackup(command, "Verified", source, arguments[0], startTime, printsJSON)
		},
	}
	addTemporaryDirectoryFlag(command, &temporaryDirectory)
	command.Flags().BoolVar(&printsJSON, "json", false, "print the result as JSON")
	return command
}

func addTemporaryDirectoryFlag(command *cobra.Command, temporaryDirectory *string) {
	command.Flags().StringVar(temporaryDirectory, "temp-dir", "", "the `DIRECTORY` for temporary files (default: the system's)")
}

func verifyBackup(ctx context.Context, command *cobra.Command, source *restore.Source, temporaryDirectory string) error {
	progress := newByteProgress(command, "Verifying", source.GetStoredBytes())
	defer progress.clearBar()
	source.OnProgress = progress.addBytes
	return source.Verify(ctx, temporaryDirectory)
}

func printBackup(command *cobra.Command, action string, source *restore.Source, directory string, startTime time.Time, printsJSON bool) error {
	duration := time.Since(startTime)
	output := backupOutput{
		ID: source.ID, Directory: directory, ClusterID: source.ClusterID, RestoredClusterID: source.GetRestoredClusterID(), StartTime: source.StartTime,
		GroupCount: len(source.GetLayout().ListGroups()), ExecutableCount: len(source.Executables), StoredBytes: source.GetStoredBytes(), DurationMs: duration.Milliseconds(),
	}
	for _, group := range source.Groups {
		output.OpenTransactionCount += group.OpenTransactionCount
	}
	if printsJSON {
		return printJSON(command, output)
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), `%s backup %s in %s (%v).
Cluster:            %s
Time:               %s
Groups:             %d
Open transactions:  %d
Executables:        %d
Size:               %s
ID after a restore: %s
`, action, output.ID, directory, duration.Round(10*time.Millisecond), output.ClusterID, output.StartTime.Format(time.RFC3339),
		output.GroupCount, output.OpenTransactionCount, output.ExecutableCount, formatByteCount(output.StoredBytes), output.RestoredClusterID)
	return err
}
