package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/durationtext"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/platform/textfile"
)

// maxValueFileBytes allows for the indentation of a value of limits.MaxPayloadBytes.
const maxValueFileBytes = 16 * limits.MaxPayloadBytes

// valueFlags are the flags --NAME and --NAME-file, which give a JSON value.
type valueFlags struct{ name, text, path string }

func (f *valueFlags) registerFlags(command *cobra.Command, name string) {
	f.name = name
	command.Flags().StringVar(&f.text, name, "", "the "+name+" as `JSON` (default: the zero value of its type)")
	command.Flags().StringVar(&f.path, name+"-file", "", "read the "+name+" from `FILE`, or from standard input for -")
	command.MarkFlagsMutuallyExclusive(name, name+"-file")
}

// readValue returns the value in the form that the client accepts, or nil if neither flag is set.
func (f *valueFlags) readValue(command *cobra.Command) (any, error) {
	text, source := []byte(f.text), "--"+f.name
	var err error
	if command.Flags().Changed(f.name + "-file") {
		source = fmt.Sprintf("--%s-file %s", f.name, f.path)
		text, err = readValueFile(command.InOrStdin(), f.path)
	} else if !command.Flags().Changed(f.name) {
		return nil, nil
	}
	if err == nil {
		_, err = payload.FromJSON(text)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", source, err)
	}
	return json.RawMessage(text), nil
}

func readValueFile(source io.Reader, path string) ([]byte, error) {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		source = file
	}
	content, err := io.ReadAll(io.LimitReader(source, maxValueFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(content) > maxValueFileBytes {
		return nil, fmt.Errorf("the file exceeds the limit of %d bytes", maxValueFileBytes)
	}
	return textfile.Decode(content)
}

// printWriteResult prints text, or duplicateText for a duplicate. Both are formats for the ID.
func printWriteResult(command *cobra.Command, flags *clusterFlags, id string, result client.WriteResult, text, duplicateText string) error {
	if flags.printsJSON {
		return printJSON(command, struct {
			ID        string `json:"id"`
			Duplicate bool   `json:"duplicate"`
			Expired   bool   `json:"expired,omitempty"`
		}{id, result.Duplicate, result.Expired})
	}
	if result.Duplicate {
		return printDuplicate(command.OutOrStdout(), duplicateText, id, result)
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), text+"\n", id)
	return err
}

// printDuplicate prints format, a format for id, and whether the duplicate is expired.
func printDuplicate(output io.Writer, format, id string, result client.WriteResult) error {
	if result.Expired {
		format += " Its program and input have expired."
	}
	_, err := fmt.Fprintf(output, format+"\n", id)
	return err
}

func newStartCommand(flags *clusterFlags) *cobra.Command {
	var request client.StartRequest
	var input valueFlags
	var waits bool
	var labels []string
	command := &cobra.Command{
		Use: "start PROGRAM ID", Short: "Start a transaction; a repeated ID has no second effect", Args: cobra.ExactArgs(2),
		Example:           `  reprise tx start deposit d-1 --input '{"account": "acme", "amount": 500000}' --wait`,
		ValidArgsFunction: completeFirstArgument(flags, listProgramNames),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			request.Program, request.ID = arguments[0], arguments[1]
			request.Labels, err = parsePairFlags("label", labels)
			if err != nil {
				return err
			}
			request.Input, err = input.readValue(command)
			if err != nil {
				return err
			}
			return runWithExitStatus(flags, command, func(ctx context.Context, cluster *client.Client) error {
				const duplicateText = "Transaction %q already exists; this start had no effect."
				result, err := cluster.Start(ctx, request)
				if err != nil {
					return err
				} else if !waits {
					return printWriteResult(command, flags, request.ID, result, "Started transaction %q.", duplicateText)
				}
				if result.Duplicate {
					_ = printDuplicate(command.ErrOrStderr(), duplicateText, request.ID, result)
				}
				return waitForOutcome(ctx, command, flags, cluster, request.ID)
			})
		},
	}
	input.registerFlags(command, "input")
	command.Flags().Var(durationtext.NewFlag(&request.Deadline, 0), "deadline",
		"the time after which the transaction aborts (default: that of the program, or none)")
	command.Flags().StringArrayVar(&labels, "label", nil, "a label as `NAME=VALUE`; repeatable")
	command.Flags().BoolVar(&waits, "wait", false, "wait for the outcome, like 'tx wait'")
	return command
}

func newMessageCommand(flags *clusterFlags, isPublication bool) *cobra.Command {
	var message client.Message
	var content valueFlags
	var attributes []string
	command := &cobra.Command{
		Use: "send CHANNEL [KEY...]", Short: "Send a message to a channel key, which may have several parts", Args: cobra.MinimumNArgs(1),
		Example:           "  reprise tx send proofs c-1 --sender fastfreight --id proof-1",
		ValidArgsFunction: completeFirstArgument(flags, listChannelNames),
	}
	write, text := (*client.Client).Send, "Sent message %q."
	if isPublication {
		command.Use, command.Short = "publish TOPIC [KEY...]", "Publish a message on a topic key, which may have several parts"
		command.Example = "  reprise tx publish arrivals fastfreight voyage-7 --sender fastfreight"
		write, text = (*client.Client).Publish, "Published message %q."
	} else {
		command.Flags().Uint32Var(&message.Consumers, "consumers", 1, "the `COUNT` of receivers that get the message")
		command.Flags().StringVar(&message.Recipient, "recipient", "", "instead of KEY, the `ID` of the only receiver; the send fails once that has ended")
	}
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		message.Name, message.Key = arguments[0], arguments[1:]
		message.Attributes, err = parsePairFlags("attribute", attributes)
		if err != nil {
			return err
		}
		message.Payload, err = content.readValue(command)
		if err != nil {
			return err
		}
		hasRandomID := !command.Flags().Changed("id")
		if hasRandomID {
			message.ID = rand.Text()
		}
		return runWithExitStatus(flags, command, func(ctx context.Context, cluster *client.Client) error {
			result, err := write(cluster, ctx, message)
			if err != nil {
				return explainMessageError(err, message.ID, hasRandomID)
			}
			return printWriteResult(command, flags, message.ID, result, text, "Message %q already exists; this one had no effect.")
		})
	}
	content.registerFlags(command, "payload")
	command.Flags().StringVar(&message.ID, "id", "", "the message's `ID`; a repeated one has no second effect (default: random)")
	command.Flags().StringVar(&message.Sender, "sender", "", "the sender's `NAME`")
	command.Flags().StringArrayVar(&attributes, "attribute", nil, "an attribute as `NAME=VALUE`; repeatable")
	command.Flags().Var(durationtext.NewFlag(&message.TTL, 0), "ttl", "the time for which the message is kept "+
		"(default: 7 days, and beyond that while a part of KEY is the ID of an open transaction)")
	return command
}

// explainMessageError withholds exitRetryable if the same command line could send the message again under another ID.
func explainMessageError(err error, id string, hasRandomID bool) error {
	if hasRandomID && errors.Is(err, client.ErrOutcomeUnknown) {
		return commandFailure{fmt.Errorf("%w; repeat the command with --id %q", err, id), 1}
	}
	return err
}

// parsePairFlags returns the values of a repeatable flag of the form NAME=VALUE.
func parsePairFlags(flag string, texts []string) (map[string]string, error) {
	values := map[string]string{}
	for _, text := range texts {
		name, value, hasValue := strings.Cut(text, "=")
		if _, isRepeated := values[name]; isRepeated {
			return nil, fmt.Errorf("--%s defines %q twice", flag, name)
		} else if !hasValue {
			return nil, fmt.Errorf("--%s is %q, expected NAME=VALUE", flag, text)
		}
		values[name] = value
	}
	return values, nil
}

func newCancelCommand(flags *clusterFlags) *cobra.Command {
	return newAbortCommand(flags, "cancel ID", `Abort a transaction with the code "cancelled", unless earlier inputs complete it or it may have paid`,
		(*client.Client).Cancel, "Cancelled transaction %q.")
}

func newTerminateCommand(flags *clusterFlags) *cobra.Command {
	return newAbortCommand(flags, "terminate ID", `Abort a transaction at once with the code "terminated", whatever it has sent`,
		(*client.Client).Terminate, "Terminated transaction %q; 'reprise tx get' lists the requests that it may have sent.")
}

func newAbortCommand(
	flags *clusterFlags, use, short string,
	abort func(*client.Client, context.Context, string) (client.WriteResult, error), successFormat string,
) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: short, Args: cobra.ExactArgs(1),
		ValidArgsFunction: completeFirstArgument(flags, listTransactionIDs),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runWithExitStatus(flags, command, func(ctx context.Context, cluster *client.Client) error {
				result, err := abort(cluster, ctx, arguments[0])
				if err != nil {
					return err
				}
				return printWriteResult(command, flags, arguments[0], result, successFormat, "Transaction %q had already ended; 'reprise tx get' shows how.")
			})
		},
	}
}
