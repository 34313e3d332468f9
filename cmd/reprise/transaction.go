package main

import (
	"time"

	"github.com/spf13/cobra"
)

const defaultInspectionTimeout = 30 * time.Second

func addTransactionCommands(root *cobra.Command) {
	flags := &clusterFlags{}
	transactions := newCommandGroup(flags, "tx", "Start, list and explain transactions, and send them messages",
		newDescribeCommand(flags), newTransactionListCommand(flags), newGetCommand(flags), newWaitCommand(flags), newWatchCommand(flags),
		newStartCommand(flags), newMessageCommand(flags, false), newMessageCommand(flags, true), newCancelCommand(flags),
		newTerminateCommand(flags), newExtendCommand(flags), newRequestsCommand(flags), newResolveCommand(flags), newReadCommand(flags))
	transactions.Aliases = []string{"transaction"}
	root.AddCommand(transactions, newCommandGroup(flags, "counter", "Show reserved amounts, and export all counters at one timestamp",
		newReservedCommand(flags), newCounterExportCommand(flags)))
	root.AddCommand(newCommandGroup(flags, "map", "Export all maps at one timestamp", newMapExportCommand(flags)))
	root.AddCommand(newCommandGroup(flags, "message", "List and delete buffered messages",
		newMessageListCommand(flags), newMessageDeleteCommand(flags)))
}

func newCommandGroup(flags *clusterFlags, name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := newParentCommand(name, summary)
	command.Long = summary + ".\n\nExit status: 3 if the awaited transaction aborted, 4 for an unknown ID, 5 if repeating the command may\n" +
		"succeed, 6 for an answer without some group, and 1 for any other error."
	flags.registerFlags(command.PersistentFlags(), defaultInspectionTimeout)
	command.PersistentFlags().Lookup("timeout").Usage = "the time limit; for a list or an export, the limit without progress"
	for _, subcommand := range subcommands {
		if subcommand.ValidArgsFunction == nil {
			subcommand.ValidArgsFunction = cobra.NoFileCompletions
		}
	}
	command.AddCommand(subcommands...)
	return command
}
