package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/admin/resolutionfile"
	"github.com/gendry-freight/reprise/internal/format/programtext"
)

func newRequestsCommand(flags *clusterFlags) *cobra.Command {
	return &cobra.Command{
		Use: "requests", Args: cobra.NoArgs,
		Short: "List the requests that may have been processed but have no answer, as JSON lines for 'tx resolve --file'",
		RunE: func(command *cobra.Command, _ []string) error {
			return runWithExitStatus(flags, command, func(ctx context.Context, cluster *client.Client) error {
				encoder := json.NewEncoder(command.OutOrStdout())
				encoder.SetEscapeHTML(false)
				for request, err := range cluster.ListUnresolvedRequests(ctx) {
					if err == nil {
						err = encoder.Encode(resolutionfile.NewLine(request))
					}
					if err != nil {
						return err
					}
				}
				return nil
			})
		},
	}
}

// resolveFlags are those of "tx resolve".
type resolveFlags struct {
	path, key, attempt            string
	reply                         valueFlags
	headers                       []string
	status                        uint16
	isFailed, isUnknown, isResent bool
}

func newResolveCommand(flags *clusterFlags) *cobra.Command {
	var f resolveFlags
	command := &cobra.Command{
		Use: "resolve [ID]", Short: "Record the answer to a waiting request, or the answers in a file", Args: cobra.MaximumNArgs(1),
		Example:           "  reprise tx resolve c-1 --reply '{\"receipt\": \"r-7\"}'\n  reprise tx resolve --file answers.jsonl",
		ValidArgsFunction: completeFirstArgument(flags, listTransactionIDs),
		RunE: func(command *cobra.Command, arguments []string) error {
			switch {
			case (f.path == "") == (len(arguments) == 0):
				return errors.New("pass either a transaction ID or --file")
			case f.path != "":
				return resolveFile(flags, command, f.path)
			}
			return f.resolveRequest(flags, command, arguments[0])
		},
	}
	f.reply.registerFlags(command, "reply")
	command.Flags().Lookup("reply").Usage = "the service's answer as `JSON`"
	command.Flags().Uint16Var(&f.status, "status", 0, "the HTTP status of that answer: 2xx, or a final 4xx for a refusal (default 200)")
	command.Flags().StringArrayVar(&f.headers, "header", nil, "a header of that answer which the program reads, as `NAME:VALUE`; repeatable")
	command.Flags().BoolVar(&f.isFailed, "failed", false, "the request had no effect; the program gets ErrFetchFailed")
	command.Flags().BoolVar(&f.isUnknown, "unknown", false, "the program gets ErrOutcomeUnknown")
	command.Flags().BoolVar(&f.isResent, "send", false, "the request had no effect; send it again")
	command.Flags().StringVar(&f.key, "key", "", "the request's idempotency `KEY`; optional for the only waiting request of a transaction without earlier resolutions")
	command.Flags().StringVar(&f.attempt, "attempt", "", "the `ID` of the attempt, from 'tx requests'; --failed and --send need it for an idempotent endpoint, and after either was used on the key")
	command.Flags().StringVar(&f.path, "file", "", `read lines of 'tx requests' with "action", "reply" and "status" from `+"`FILE`, or from standard input for -")
	actions := []string{"file", "reply", "reply-file", "failed", "unknown", "send"}
	command.MarkFlagsOneRequired(actions...)
	command.MarkFlagsMutuallyExclusive(actions...)
	command.MarkFlagsMutuallyExclusive("file", "key")
	command.MarkFlagsMutuallyExclusive("file", "attempt")
	command.MarkFlagsMutuallyExclusive("file", "status")
	command.MarkFlagsMutuallyExclusive("file", "header")
	return command
}

func (f *resolveFlags) resolveRequest(flags *clusterFlags, command *cobra.Command, id string) error {
	resolution := client.Resolution{TransactionID: id, Key: f.key, Attempt: f.attempt, HTTPStatus: int(f.status), Headers: map[string]string{}}
	for _, line := range f.headers {
		if !addHeader(resolution.Headers, line) {
			return errors.New("--header is not of the form NAME:VALUE")
		}
	}
	switch reply, err := f.reply.readValue(command); {
	case err != nil:
		return err
	case reply != nil:
		resolution.Action, resolution.Reply = client.ResolveReply, reply.(json.RawMessage)
	case f.isFailed:
		resolution.Action = client.ResolveFailed
	case f.isUnknown:
		resolution.Action = client.ResolveUnknown
	case f.isResent:
		resolution.Action = client.ResolveSend
	}
	return runWithExitStatus(flags, command, func(ctx context.Context, cluster *client.Client) (err error) {
		if resolution.Key == "" {
			resolution.Key, err = findOnlyRequestKey(ctx, cluster, id)
		}
		if err == nil {
			err = cluster.Resolve(ctx, resolution)
		}
		if errors.Is(err, client.ErrOutcomeUnknown) && f.key == "" {
			return fmt.Errorf("%w; repeat it with --key %s", err, resolution.Key)
		} else if err != nil {
			return err
		}
		return printResolvedCount(command, flags, 1, 1)
	})
}

// findOnlyRequestKey refuses after any resolution, because the command may be a repetition of that one.
func findOnlyRequestKey(ctx context.Context, cluster *client.Client, id string) (string, error) {
	description, err := cluster.DescribeTransaction(ctx, id)
	if err != nil {
		return "", err
	}
	var keys []string
	for _, wait := range description.Waits {
		if wait.Fetch != nil {
			keys = append(keys, wait.Fetch.IdempotencyKey)
		}
	}
	for _, earlier := range slices.Backward(description.Interventions) {
		if earlier.IdempotencyKey != "" {
			return "", fmt.Errorf("transaction %q has had %s for the key %s; to answer a later request, pass --key with one of those in 'reprise tx describe'",
				id, earlier.Action, earlier.IdempotencyKey)
		}
	}
	switch len(keys) {
	case 0:
		return "", fmt.Errorf("transaction %q waits for no request", id)
	case 1:
		return keys[0], nil
	}
	return "", fmt.Errorf("transaction %q waits for %d requests; pass --key with one of those in 'reprise tx describe'", id, len(keys))
}

// resolveFile changes nothing if a line is invalid. It reports each refused line, and records the others.
func resolveFile(flags *clusterFlags, command *cobra.Command, path string) error {
	source := command.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		source = file
	}
	lines, err := resolutionfile.Read(source)
	if err != nil {
		return commandFailure{fmt.Errorf("--file %s: %w", path, err), 1}
	}
	resolutions := make([]client.Resolution, len(lines))
	for index, line := range lines {
		resolutions[index] = line.ToResolution()
	}
	return runWithExitStatus(flags, command, func(ctx context.Context, cluster *client.Client) error {
		var failures []error
		for index, err := range cluster.ResolveAll(ctx, resolutions) {
			if err != nil {
				failures = append(failures, err)
				fmt.Fprintf(command.ErrOrStderr(), "line %d: %s\n", lines[index].Number, programtext.EscapeText(err.Error()))
			}
		}
		err := printResolvedCount(command, flags, len(lines)-len(failures), len(lines))
		if len(failures) > 0 {
			return fmt.Errorf("%d of %d lines have failed, the first with: %w", len(failures), len(lines), failures[0])
		}
		return err
	})
}

func printResolvedCount(command *cobra.Command, flags *clusterFlags, resolvedCount, totalCount int) error {
	if flags.printsJSON {
		return printJSON(command, map[string]int{"resolved_count": resolvedCount, "failed_count": totalCount - resolvedCount})
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), "Resolved %d of %d requests.\n", resolvedCount, totalCount)
	return err
}
