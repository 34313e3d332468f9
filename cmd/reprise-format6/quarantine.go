package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
)

func newQuarantineCommand(flags *clusterFlags) *cobra.Command {
	return newCommandGroup(flags, "quarantine", "List and repair the keys that an earlier release may have damaged, their readers, and the aborts that a restore has undone",
		newQuarantineListCommand(flags), newQuarantineSetCommand(flags), newQuarantineReleaseCommand(flags))
}

func newQuarantineListCommand(flags *clusterFlags) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the quarantined keys with their unproven values, and the quarantined transactions", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runWithExitStatus(flags, command, func(ctx context.Context, cluster *client.Client) error {
				items, err := cluster.ListQuarantine(ctx)
				if err != nil {
					return err
				}
				printer := newPagePrinter(command, flags.printsJSON, "items", []any{"KIND", "NAME", "KEY", "UNPROVEN VALUE"}, getQuarantineRow)
				if err := printer.addPage(items); err != nil {
					return err
				}
				return printer.finishOutput(fmt.Sprintf("Quarantined: %d\n", len(items)), fmt.Sprintf(`"count":%d`, len(items)))
			})
		},
	}
}

func getQuarantineRow(item *reprisev1.QuarantinedItem) []any {
	switch key := item.Key; {
	case key == nil:
		return []any{"transaction", "-", item.TransactionId, "-"}
	case key.Counter != "":
		return []any{"counter", key.Counter, key.Key, item.Amount}
	case item.Value == nil:
		return []any{"map", key.Map, key.Key, "(absent or malformed)"}
	default:
		return []any{"map", key.Map, key.Key, client.Value(apipayload.GetBytes(item.Value))}
	}
}

func newQuarantineSetCommand(flags *clusterFlags) *cobra.Command {
	request := &reprisev1.EndQuarantineRequest{Key: &reprisev1.ReadKey{}}
	var amount int64
	var valueText string
	command := &cobra.Command{
		Use:   "set (--counter NAME | --map NAME) KEY (--amount AMOUNT | --value JSON | --delete | --keep)",
		Short: "Give a quarantined key its right value, and end its quarantine", Args: cobra.ExactArgs(1),
		Example: "  reprise quarantine set --counter accounts acme --amount 1200",
		RunE: func(command *cobra.Command, arguments []string) error {
			request.Key.Key = arguments[0]
			if command.Flags().Changed("amount") {
				request.Amount = &amount
			}
			if command.Flags().Changed("value") {
				value, err := payload.FromJSON([]byte(valueText))
				if err != nil {
					return fmt.Errorf("--value: %w", err)
				}
				request.Value = apipayload.New(value)
			}
			return endQuarantine(command, flags, request, arguments[0])
		},
	}
	options := command.Flags()
	options.StringVar(&request.Key.Counter, "counter", "", "the counter's `NAME`")
	options.StringVar(&request.Key.Map, "map", "", "the map's `NAME`")
	options.Int64Var(&amount, "amount", 0, "the counter's right `AMOUNT` at the upgrade or backup; later changes are kept")
	options.StringVar(&valueText, "value", "", "the map entry's right value as `JSON`")
	options.BoolVar(&request.Delete, "delete", false, "the map entry should not exist")
	options.BoolVar(&request.Keep, "keep", false, "the unproven value is right")
	command.MarkFlagsOneRequired("counter", "map")
	return command
}

func newQuarantineReleaseCommand(flags *clusterFlags) *cobra.Command {
	return &cobra.Command{
		Use: "release ID", Short: "Let a quarantined transaction continue with the values that it has read, or despite its abort in a restore's source", Args: cobra.ExactArgs(1),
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
