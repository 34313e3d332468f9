// Command reprise runs nodes and local clusters, and deploys programs. docs/configuration.md describes it.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// reloadsAnnotation marks a command that reloads its configuration at SIGHUP instead of stopping.
const reloadsAnnotation = "reloads"

func main() {
	root, stopSignals := newRootCommand(), []os.Signal{syscall.SIGINT, syscall.SIGTERM}
	if command, _, err := root.Find(os.Args[1:]); err != nil || command.Annotations[reloadsAnnotation] == "" {
		stopSignals = append(stopSignals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), stopSignals...)
	// The first signal asks for a graceful stop, and a second one ends the process.
	context.AfterFunc(ctx, func() {
		if os.Getenv(parentVariable) == "" { // Otherwise the parent repeats each signal, and ends this process with its own.
			stop()
		}
	})
	// A closed standard output or error must not end a node or a cluster.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	err := root.ExecuteContext(ctx)
	if err != nil {
		fmt.Fprintln(root.ErrOrStderr(), "reprise:", err)
	}
	if output, isQueued := root.ErrOrStderr().(*queuedWriter); isQueued {
		output.waitUntilDrained(logFlushTimeout)
	}
	if failure, hasStatus := errors.AsType[exitStatusError](err); hasStatus {
		os.Exit(failure.GetExitStatus())
	} else if err != nil {
		os.Exit(1)
	}
}

// exitStatusError is an error for which a command documents another exit status than 1.
type exitStatusError interface {
	error
	GetExitStatus() int
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "reprise",
		Short:         "Run a Reprise cluster and deploy programs to it",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, command.CommandPath())
	})
	root.AddCommand(newDevCommand(), newDeployCommand(), newDeploymentCommand(), newNodeCommand(), newConvertStateCommand(), newExportBackupCommand(), newExportArchiveCommand())
	root.AddCommand(newVetCommand(), newBuildCommand(), newExportCommand(), newVerifyCommand(), newSyncCommand())
	addTransactionCommands(root)
	addBackupCommands(root)
	addClusterCommands(root)
	addCredentialCommands(root)
	addVersion(root)
	addUsageToArgumentErrors(root)
	return root
}

// newParentCommand returns a command that prints its help, and refuses an unknown subcommand.
func newParentCommand(name, summary string) *cobra.Command {
	return &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
}

// addUsageToArgumentErrors makes command and its subcommands show their usage when the positional arguments are invalid.
func addUsageToArgumentErrors(command *cobra.Command) {
	if validateArguments := command.Args; validateArguments != nil {
		command.Args = func(command *cobra.Command, arguments []string) error {
			if err := validateArguments(command, arguments); err != nil {
				return fmt.Errorf("%w; usage: %s; see '%s --help'", err, command.UseLine(), command.CommandPath())
			}
			return nil
		}
	}
	for _, subcommand := range command.Commands() {
		addUsageToArgumentErrors(subcommand)
	}
}
