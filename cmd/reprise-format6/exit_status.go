package main

import (
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/programtext"
)

// The exit statuses of the tx and counter commands, besides 0 and 1. docs/inspection.md lists them.
const (
	exitAborted   = 3
	exitNotFound  = 4
	exitRetryable = 5
	exitPartial   = 6
)

// commandFailure is an error with an exit status. Its text may quote users, so it is escaped.
type commandFailure struct {
	cause      error
	exitStatus int
}

func (f commandFailure) Error() string { return programtext.EscapeText(f.cause.Error()) }

func (f commandFailure) Unwrap() error { return f.cause }

func (f commandFailure) GetExitStatus() int { return f.exitStatus }

// runWithExitStatus is clusterFlags.runWithClient, and gives its error the exit status of the error's code.
func runWithExitStatus(flags *clusterFlags, command *cobra.Command, action func(context.Context, *client.Client) error) error {
	err := flags.runWithClient(command, action)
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

// newPartialFailure returns nil unless there are failures of groups.
func newPartialFailure(failures []string) error {
	if len(failures) == 0 {
		return nil
	}
	return commandFailure{errors.New("the answer is partial: " + strings.Join(failures, "; ")), exitPartial}
}
