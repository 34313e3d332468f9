package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/admin/resolutionfile"
	"github.com/gendry-freight/reprise/internal/platform/textfile"
)

const defaultReleaseTimeout = time.Hour

func printJSONLines[Line any](command *cobra.Command, lines []Line) error {
	return writeJSONLines(command.OutOrStdout(), lines)
}

func writeJSONLines[Line any](destination io.Writer, lines []Line) error {
	output := bufio.NewWriter(destination)
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	for _, line := range lines {
		if err := encoder.Encode(line); err != nil {
			return err
		}
	}
	return output.Flush()
}

func newRestoreRequestsCommand() *cobra.Command {
	var flags clusterFlags
	command := &cobra.Command{
		Use: "requests", Short: "List the held requests of a restored cluster, as JSON lines", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.runWithClient(command, func(ctx context.Context, cluster *client.Client) error {
				held, err := cluster.ListHeldRequests(ctx)
				lines := make([]resolutionfile.Line, len(held))
				for index, request := range held {
					lines[index] = resolutionfile.NewLine(request)
				}
				return errors.Join(err, printJSONLines(command, lines))
			})
		},
	}
	flags.registerFlags(command.Flags(), defaultRestoreTimeout)
	return command
}

func newRestoreResolveCommand() *cobra.Command {
	var flags clusterFlags
	command := &cobra.Command{
		Use: "resolve FILE", Short: `Apply the "action" of each line of 'restore requests' in FILE: reply, failed, unknown or send`, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return resolveFile(&flags, command, arguments[0])
		},
	}
	flags.registerFlags(command.Flags(), defaultReleaseTimeout)
	return command
}

func readProcessedRequests(path string) ([]client.ProcessedRequest, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return textfile.ReadJSONLines(file, func(request *client.ProcessedRequest, _ int) error { return request.Validate() })
}

type releaseOutput struct {
	BookedCount      int      `json:"booked_count"`
	SentCount        int      `json:"sent_count"`
	UnconfirmedCount int      `json:"unconfirmed_count"`
	HeldCount        int      `json:"held_count"`
	AwaitedEndpoints []string `json:"awaited_endpoints,omitempty"`
}

func newRestoreReleaseCommand() *cobra.Command {
	var flags clusterFlags
	var listPath string
	var booksOnly, isAlone bool
	command := &cobra.Command{
		Use:   "release ENDPOINT --processed FILE",
		Short: "Book the requests that the source cluster made to an endpoint, and send the others",
		Long: `Book the requests that the source cluster made to an endpoint, end its hold, and send the other held requests.
If several endpoints are held, the release of the last one ends all holds.

FILE has one JSON line for each request that the service has processed since the time that 'reprise restore status'
shows. An empty file states that there is none.

  {"key": "IDEMPOTENCY_KEY", "body": {"amount": 5}, "reply": {"id": "p-1"}, "status": 200}

A held request with the same key and body gets the reply. If lines remain, the command prints these orphans and sends
nothing. Add "assign_to": "KEY_OF_A_HELD_REQUEST" to each, or "dismiss": true and "transaction": "ID", and repeat it.

The requests of an unconfirmed transaction leave only at its 'reprise restore confirm'.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			processed, err := readProcessedRequests(listPath)
			if err != nil {
				return fmt.Errorf("--processed %s: %w", listPath, err)
			}
			return flags.runWithClient(command, func(ctx context.Context, cluster *client.Client) (err error) {
				var result client.ReleaseResult
				if booksOnly {
					result, err = cluster.BookRequests(ctx, arguments[0], processed)
				} else if isAlone {
					result, err = cluster.ReleaseEndpointAlone(ctx, arguments[0], processed)
				} else {
					result, err = cluster.ReleaseEndpoint(ctx, arguments[0], processed)
				}
				if err != nil {
					fmt.Fprintf(command.ErrOrStderr(), "Booked %d replies and sent %d requests.\n", result.BookedCount, result.SentCount)
					return errors.Join(err, printJSONLines(command, result.Orphans))
				}
				if result.WasReleased && len(processed) > 0 {
					fmt.Fprintln(command.ErrOrStderr(), "Warning: the endpoint was not held, so orphans are not detected. Dismiss each line that is new and not yet booked.")
				}
				if flags.printsJSON {
					return printJSON(command, releaseOutput{result.BookedCount, result.SentCount, result.UnconfirmedCount, len(result.Held), result.AwaitedEndpoints})
				}
				if booksOnly && !result.WasReleased {
					fmt.Fprintf(command.OutOrStdout(), "Booked %d replies; %s stays held.\n", result.BookedCount, arguments[0])
					return nil
				}
				if len(result.AwaitedEndpoints) > 0 {
					fmt.Fprintf(command.OutOrStdout(), "Booked %d replies; %s stays held until the release of %s.\n",
						result.BookedCount, arguments[0], strings.Join(result.AwaitedEndpoints, ", "))
					return nil
				}
				fmt.Fprintf(command.OutOrStdout(), "Released %s: booked %d replies and sent %d requests.\n", arguments[0], result.BookedCount, result.SentCount)
				if result.UnconfirmedCount > 0 {
					fmt.Fprintf(command.OutOrStdout(), "%d requests leave once their transactions are confirmed; see 'reprise restore confirm'.\n", result.UnconfirmedCount)
				}
				if len(result.Held) > 0 {
					fmt.Fprintf(command.OutOrStdout(), "%d requests are in doubt or have a held ID; see 'reprise restore requests' and 'reprise restore resolve'.\n", len(result.Held))
				}
				return nil
			})
		},
	}
	flags.registerFlags(command.Flags(), defaultReleaseTimeout)
	command.Flags().StringVar(&listPath, "processed", "", "the `FILE` with the requests that the service has processed")
	command.Flags().BoolVar(&booksOnly, "book-only", false, "book the replies and report the orphans, but keep the hold and send nothing")
	command.Flags().BoolVar(&isAlone, "alone", false, "do not wait for the other endpoints; this pays twice if the source has paid the same work through one of them")
	command.MarkFlagsMutuallyExclusive("book-only", "alone")
	cobra.CheckErr(command.MarkFlagRequired("processed"))
	return command
}
