package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/programtext"
)

const defaultInspectionTimeout = 30 * time.Second

// The exit statuses of the tx and counter commands, besides 0 and 1. docs/inspection.md lists them.
const (
	exitAborted   = 3
	exitNotFound  = 4
	exitRetryable = 5
	exitPartial   = 6
)

func addTransactionCommands(root *cobra.Command) {
	flags := &clusterFlags{}
	transactions := newCommandGroup(flags, "tx", "Start, list and explain transactions, and send them messages",
		newDescribeCommand(flags), newTransactionListCommand(flags), newGetCommand(flags), newWaitCommand(flags), newWatchCommand(flags),
		newStartCommand(flags), newMessageCommand(flags, false), newMessageCommand(flags, true), newCancelCommand(flags), newReadCommand(flags))
	transactions.Aliases = []string{"transaction"}
	root.AddCommand(transactions, newCommandGroup(flags, "counter", "Show reserved amounts, and export all counters at one timestamp",
		newReservedCommand(flags), newCounterExportCommand(flags)))
}

func newCommandGroup(flags *clusterFlags, name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		Long: summary + ".\n\nExit status: 3 if the awaited transaction aborted, 4 for an unknown ID, 5 if repeating the command may\n" +
			"succeed, 6 for an answer without some group, and 1 for any other error.",
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	flags.register(command.PersistentFlags(), defaultInspectionTimeout)
	command.PersistentFlags().Lookup("timeout").Usage = "the time limit; for a list or an export, the limit without progress"
	for _, subcommand := range subcommands {
		if subcommand.ValidArgsFunction == nil {
			subcommand.ValidArgsFunction = cobra.NoFileCompletions
		}
	}
	command.AddCommand(subcommands...)
	return command
}

// commandFailure is an error with an exit status. Its text may quote users, so it is escaped.
type commandFailure struct {
	cause      error
	exitStatus int
}

func (f commandFailure) Error() string      { return programtext.EscapeText(f.cause.Error()) }
func (f commandFailure) Unwrap() error      { return f.cause }
func (f commandFailure) GetExitStatus() int { return f.exitStatus }

// runWithExitStatus is clusterFlags.run, and gives its error the exit status of the error's code.
func runWithExitStatus(flags *clusterFlags, command *cobra.Command, action func(context.Context, *client.Client) error) error {
	err := flags.run(command, action)
	_, hasStatus := errors.AsType[commandFailure](err)
	switch {
	case err == nil || hasStatus:
		return err
	case errors.Is(err, client.ErrNotFound):
		return commandFailure{err, exitNotFound}
	case errors.Is(err, client.ErrUnavailable), errors.Is(err, client.ErrOverloaded), errors.Is(err, client.ErrOutcomeUnknown):
		return commandFailure{err, exitRetryable}
	}
	return commandFailure{err, 1}
}
