package main

import (
	"context"
	"os"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/admin/audit"
)

func newExportCommand() *cobra.Command {
	flags := &clusterFlags{}
	var outputPath string
	command := &cobra.Command{
		Use:     "export ID",
		Short:   "Write a finished transaction as a file for verify",
		Example: "  reprise export c-1 --output c-1.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runWithClient(command, func(ctx context.Context, cluster *client.Client) error {
				transactions, err := cluster.LookupWithAudit(ctx, arguments[0])
				if err != nil {
					return err
				}
				file, err := audit.NewFile(cluster.GetTopology().ClusterId, transactions[0])
				if err != nil {
					return err
				}
				if outputPath != "" {
					return os.WriteFile(outputPath, file.Encode(), 0o600)
				}
				_, err = command.OutOrStdout().Write(file.Encode())
				return err
			})
		},
	}
	flags.registerFlags(command.Flags(), defaultInspectionTimeout)
	_ = command.Flags().MarkHidden("json") // The file is always JSON.
	command.Flags().StringVarP(&outputPath, "output", "o", "", "write to `FILE` (default: standard output)")
	return command
}
