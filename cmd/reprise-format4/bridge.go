package main

import (
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/internal/admin/restore"
)

// successorVariable holds the path of the executable of format version 5 that has started this process.
const successorVariable = "REPRISE_SUCCESSOR"

// executeSuccessor replaces this process, and returns only if that fails.
func executeSuccessor() error {
	signal.Ignore(syscall.SIGHUP)
	successor := os.Getenv(successorVariable)
	return fmt.Errorf("execute %s: %w", successor, syscall.Exec(successor, append([]string{successor}, os.Args[1:]...), os.Environ()))
}

func newExportBackupCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "export-backup BACKUP DIRECTORY",
		Short: "Write the state of each group of a backup as rows that format version 5 imports",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			source, err := restore.Open(arguments[0])
			if err == nil {
				err = source.Export(command.Context(), arguments[1])
			}
			if err == nil {
				printRepairs(command, source)
			}
			return err
		},
	}
}
