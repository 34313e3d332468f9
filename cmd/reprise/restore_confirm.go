package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/admin/confirmation"
)

const confirmHelp = `Let transactions send requests and commit after a lossy restore.

The source cluster may have aborted a transaction after the cut, and its client may have replaced it. So no transaction
of the cut, and none that starts before 'reprise restore resume', sends or commits until its ID is confirmed.

Confirm every ID that its client has not seen abort and has not replaced, including those that it has seen commit.
Children and follow-ups inherit the confirmation. A confirmation may precede the repeated start, and is safe to repeat.

FILE has one ID per line, and may be - for the standard input. Write an ID as a JSON string if it contains a
comma, a semicolon or a tab, begins with a quotation mark, or begins or ends with white space.

If the archive has the abort of a transaction, a confirmation does not let it continue, unless you pass --undo-abort.`

// maxPrintedIDCount limits each list of IDs in the text output of 'restore confirm'.
const maxPrintedIDCount = 5

type confirmOutput struct {
	IDCount          int      `json:"id_count"`
	ConfirmedCount   int      `json:"confirmed_count"`
	UnknownIDs       []string `json:"unknown_ids,omitempty"`
	SourceAbortedIDs []string `json:"source_aborted_ids,omitempty"`
}

func readIDFile(command *cobra.Command, path string) (ids []string, err error) {
	var content []byte
	if path == "-" {
		content, err = io.ReadAll(command.InOrStdin())
	} else {
		content, err = os.ReadFile(path)
	}
	if err == nil {
		ids, err = confirmation.ParseIDs(content)
	}
	if err != nil {
		return nil, fmt.Errorf("--file %s: %w", path, err)
	}
	return ids, nil
}

func newRestoreConfirmCommand() *cobra.Command {
	var flags clusterFlags
	var path string
	var undoesAborts bool
	command := &cobra.Command{
		Use: "confirm [ID...] [--file FILE]", Short: "Let transactions send requests and commit after a lossy restore", Long: confirmHelp,
		RunE: func(command *cobra.Command, ids []string) error {
			if path != "" {
				listedIDs, err := readIDFile(command, path)
				if err != nil {
					return err
				}
				ids = append(ids, listedIDs...)
			} else if len(ids) == 0 {
				return errors.New("expected transaction IDs or --file")
			}
			return flags.runWithClient(command, func(ctx context.Context, cluster *client.Client) error {
				confirmIDs := cluster.ConfirmTransactions
				if undoesAborts {
					confirmIDs = cluster.UndoSourceAborts
				}
				result, err := confirmIDs(ctx, ids...)
				if err != nil {
					return fmt.Errorf("%w; %d transactions are confirmed, so repeat the command", err, result.ConfirmedCount)
				}
				output := confirmOutput{len(ids), result.ConfirmedCount, result.UnknownIDs, result.SourceAbortedIDs}
				if flags.printsJSON {
					return printJSON(command, output)
				}
				printConfirmation(command.OutOrStdout(), output)
				return nil
			})
		},
	}
	flags.registerFlags(command.Flags(), defaultReleaseTimeout)
	command.Flags().StringVar(&path, "file", "", "the `FILE` with one ID per line")
	command.Flags().BoolVar(&undoesAborts, "undo-abort", false, "continue even if the archive has the abort; this pays twice if a client has replaced the transaction")
	return command
}

func printConfirmation(destination io.Writer, output confirmOutput) {
	fmt.Fprintf(destination, "Confirmed %d IDs, for which %d transactions were waiting.\n", output.IDCount, output.ConfirmedCount)
	if ids := output.UnknownIDs; len(ids) > 0 {
		fmt.Fprintf(destination, "No transaction has %d of the IDs so far, such as %q. Check their spelling, or repeat their starts.\n",
			len(ids), ids[:min(len(ids), maxPrintedIDCount)])
	}
	if ids := output.SourceAbortedIDs; len(ids) > 0 {
		fmt.Fprintf(destination, "The archive has the aborts of %d, such as %q, so those do not continue. --json lists all.\n",
			len(ids), ids[:min(len(ids), maxPrintedIDCount)])
	}
}

func newRestoreUnconfirmedCommand() *cobra.Command {
	var flags clusterFlags
	command := &cobra.Command{
		Use: "unconfirmed", Short: "List the open transactions that await 'restore confirm', one ID per line", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.runWithClient(command, func(ctx context.Context, cluster *client.Client) error {
				output := bufio.NewWriter(command.OutOrStdout())
				for id, err := range cluster.ListUnconfirmedTransactions(ctx) {
					if err != nil {
						return errors.Join(err, output.Flush())
					}
					fmt.Fprintln(output, confirmation.FormatID(id, flags.printsJSON))
				}
				return output.Flush()
			})
		},
	}
	flags.registerFlags(command.Flags(), defaultReleaseTimeout)
	return command
}
