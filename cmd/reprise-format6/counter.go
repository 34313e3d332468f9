package main

import (
	"context"
	"fmt"
	"math/big"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
)

type readValueOutput struct {
	Key    string       `json:"key"`
	Amount *int64       `json:"amount,omitempty"`
	Value  client.Value `json:"value,omitempty"`
	Group  int          `json:"group"`
}

func newReadCommand(flags *clusterFlags) *cobra.Command {
	var object client.ReadKey
	command := &cobra.Command{
		Use: "read (--counter NAME | --map NAME) KEY...", Short: "Read committed values as one snapshot", Args: cobra.MinimumNArgs(1),
		Example: "  reprise tx read --counter accounts acme fastfreight",
		RunE: func(command *cobra.Command, arguments []string) error {
			keys := make([]client.ReadKey, len(arguments))
			for index, key := range arguments {
				keys[index] = client.ReadKey{Counter: object.Counter, Map: object.Map, Key: key}
			}
			return runWithExitStatus(flags, command, func(ctx context.Context, cluster *client.Client) error {
				snapshot, err := cluster.Read(ctx, keys...)
				if err != nil {
					return err
				}
				return printSnapshot(command, flags, keys, snapshot)
			})
		},
	}
	command.Flags().StringVar(&object.Counter, "counter", "", "the counter's `NAME`")
	command.Flags().StringVar(&object.Map, "map", "", "the map's `NAME`")
	command.MarkFlagsOneRequired("counter", "map")
	command.MarkFlagsMutuallyExclusive("counter", "map")
	return command
}

func printSnapshot(command *cobra.Command, flags *clusterFlags, keys []client.ReadKey, snapshot client.Snapshot) error {
	table, values := newEscapedTable(command.OutOrStdout()), make([]readValueOutput, len(keys))
	rows := [][]any{{"KEY", "VALUE"}}
	for index, value := range snapshot.Values {
		values[index] = readValueOutput{Key: keys[index].Key, Value: value.Value, Group: value.Group}
		var cell any = "(absent)"
		if keys[index].Counter != "" {
			values[index].Amount, cell = &value.Amount, value.Amount
		} else if len(value.Value) > 0 {
			cell = value.Value
		}
		rows = append(rows, []any{keys[index].Key, cell})
	}
	if flags.printsJSON {
		return printJSON(command, map[string]any{"values": values, "timestamp": snapshot.Timestamp})
	}
	for _, row := range rows {
		table.addRow(row...)
	}
	return table.flushRows()
}

// amountTotal is a sum of amounts, which can exceed 64 bits.
type amountTotal struct{ sum, addend big.Int }

func (t *amountTotal) addAmount(amount int64) { t.sum.Add(&t.sum, t.addend.SetInt64(amount)) }

func newReservedCommand(flags *clusterFlags) *cobra.Command {
	return &cobra.Command{
		Use: "reserved COUNTER [KEY...]", Short: "Show the reserved and prepared amounts of keys, or of every key that has any", Args: cobra.MinimumNArgs(1),
		Long:    reservedHelp,
		Example: "  reprise counter reserved accounts acme",
		RunE: func(command *cobra.Command, arguments []string) error {
			return runWithExitStatus(flags, command, func(_ context.Context, cluster *client.Client) error {
				return printReservations(command, flags, cluster, &reprisev1.ListReservationsRequest{Counter: arguments[0], Keys: arguments[1:]})
			})
		},
	}
}

func printReservations(command *cobra.Command, flags *clusterFlags, cluster *client.Client, request *reprisev1.ListReservationsRequest) error {
	ctx, progress := startProgressWatchdog(command, flags.timeout)
	defer progress.stopWatching()
	printer := newPagePrinter(command, flags.printsJSON, "keys", []any{"KEY", "COMMITTED", "RESERVED", "AVAILABLE", "PREPARED CREDIT"},
		func(key *reprisev1.CounterReservations) []any {
			return []any{key.Key, key.Amount, key.Reserved, key.Amount - key.Reserved, key.PreparedCredit}
		})
	var reserved, preparedCredit amountTotal
	for hasMore := true; hasMore; {
		page, err := cluster.ListReservations(ctx, request)
		if err != nil {
			return err
		}
		for _, key := range page.Keys {
			reserved.addAmount(key.Reserved)
			preparedCredit.addAmount(key.PreparedCredit)
		}
		progress.suspendTimeout()
		if err := printer.addPage(page.Keys); err != nil {
			return err
		}
		request.Cursor, hasMore = page.Cursor, page.Cursor != ""
		progress.reportProgress("Listed %d keys...", printer.itemCount)
	}
	return printer.finishOutput(fmt.Sprintf("Keys: %d, reserved: %v, prepared credit: %v\n", printer.itemCount, &reserved.sum, &preparedCredit.sum),
		fmt.Sprintf(`"total_reserved":%v,"total_prepared_credit":%v`, &reserved.sum, &preparedCredit.sum))
}
