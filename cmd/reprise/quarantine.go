package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
)

func newQuarantineCommand(flags *clusterFlags) *cobra.Command {
	return newCommandGroup(flags, "quarantine", "List and release the transactions that the source of a restore has aborted",
		newQuarantineListCommand(flags), newQuarantineReleaseCommand(flags))
}

func newQuarantineListCommand(flags *clusterFlags) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the quarantined transactions", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runWithExitStatus(flags, command, func(ctx context.Context, cluster *client.Client) error {
				items, err := cluster.ListQuarantine(ctx)
				if err != nil {
					return err
				}
				printer := newPagePrinter(command, flags.printsJSON, "items", []any{"TRANSACTION"}, getQuarantineRow)
				if err := printer.addPage(items); err != nil {
					return err
				}
				return printer.finishOutput(fmt.Sprintf("Quarantined: %d\n", len(items)), fmt.Sprintf(`"count":%d`, len(items)))
			})
		},
	}
}

func getQuarantineRow(item *reprisev1.QuarantinedItem) []any { return []any{item.TransactionId} }

func newQuarantineReleaseCommand(flags *clusterFlags) *cobra.Command {
	return &cobra.Command{
		Use: "release ID", Short: "Let a quarantined transaction continue despite its abort in a restore's source", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return endQuarantine(command, flags, &reprisev1.EndQuarantineRequest{TransactionId: arguments[0]}, arguments[0])
		},
	}
}

func endQuarantine(command *cobra.Command, flags *clusterFlags, request *reprisev1.EndQuarantineRequest, name string) error {
	return runWithExitStatus(flags, command, func(ctx context.Context, cluster *client.Client) error {
		if err := cluster.EndQuarantine(ctx, request); err != nil {
			return err
		}
		if flags.printsJSON {
			return printJSON(command, struct{}{})
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "The quarantine of %q has ended.\n", name)
		return err
	})
}
