package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/admin/confirmation"
	"github.com/gendry-freight/reprise/internal/admin/reconcile"
)

const confirmHelp = `Let transactions send requests and commit after a lossy restore.

The source cluster may have aborted a transaction after the cut, and its client may have replaced it. So no transaction
of the cut, and none that starts before 'reprise restore resume', sends or commits until its ID is confirmed.

Confirm every ID that its client has not seen abort and has not replaced, including those that it has seen commit.
Children and follow-ups inherit the confirmation. Confirm before the clients repeat their writes, or a transaction can
abort because an earlier one has not committed. The command is safe to repeat.

FILE has one ID per line, and may be - for the standard input. Write an ID as a JSON string if it contains a
comma, a semicolon or a tab, begins with a quotation mark, or begins or ends with white space.

--aborted has the same form, and lists IDs that clients have seen abort. List each child that a client has replaced,
because it would inherit its parent's confirmation. Those transactions are terminated after 'reprise restore resume'.

If the archive or --aborted has the abort of a transaction, a confirmation does not let it continue without --undo-abort.`

// maxPrintedIDCount limits each list of IDs in the text output of 'restore confirm'.
const maxPrintedIDCount = 5

type confirmOutput struct {
	IDCount          int      `json:"id_count"`
	AbortedIDCount   int      `json:"aborted_id_count,omitempty"`
	ConfirmedCount   int      `json:"confirmed_count"`
	UnknownIDs       []string `json:"unknown_ids,omitempty"`
	SourceAbortedIDs []string `json:"source_aborted_ids,omitempty"`
}

func readIDFile(command *cobra.Command, path string) (ids []string, err error) {
	var content []byte
	if path == "" {
		return nil, nil
	} else if path == "-" {
		content, err = io.ReadAll(command.InOrStdin())
	} else {
		content, err = os.ReadFile(path)
	}
	if err == nil {
		ids, err = confirmation.ParseIDs(content)
	}
	if err != nil {
		return nil, fmt.Errorf("file %s: %w", path, err)
	}
	return ids, nil
}

// checkConfirmationSupport ignores a failure to get the status, because a token that may confirm need not allow that.
func checkConfirmationSupport(ctx context.Context, cluster *client.Client) error {
	statuses, _ := cluster.GetRestoreStatus(ctx)
	return reconcile.CheckConfirmationSupport(statuses)
}

func newRestoreConfirmCommand() *cobra.Command {
	var flags clusterFlags
	var path, abortedPath string
	var undoesAborts bool
	command := &cobra.Command{
		Use: "confirm [ID...] [--file FILE] [--aborted FILE]", Short: "Let transactions send requests and commit after a lossy restore", Long: confirmHelp,
		RunE: func(command *cobra.Command, ids []string) error {
			if len(ids) == 0 && path == "" && abortedPath == "" {
				return errors.New("expected transaction IDs, --file or --aborted")
			} else if abortedPath != "" && (undoesAborts || path == abortedPath) {
				return errors.New("--aborted needs a file other than that of --file, and excludes --undo-abort")
			}
			listedIDs, err := readIDFile(command, path)
			abortedIDs, abortedErr := readIDFile(command, abortedPath)
			if err := errors.Join(err, abortedErr); err != nil {
				return err
			}
			ids = append(ids, listedIDs...)
			slices.Sort(abortedIDs)
			for _, id := range ids {
				if _, isAborted := slices.BinarySearch(abortedIDs, id); isAborted {
					return fmt.Errorf("the ID %q is both confirmed and in --aborted; remove one of them", id)
				}
			}
			return flags.runWithClient(command, func(ctx context.Context, cluster *client.Client) error {
				err := checkConfirmationSupport(ctx, cluster)
				if err == nil && len(abortedIDs) > 0 {
					err = cluster.ReportSourceAborts(ctx, abortedIDs...)
				}
				if err != nil {
					return err
				}
				confirmIDs := cluster.ConfirmTransactions
				if undoesAborts {
					confirmIDs = cluster.UndoSourceAborts
				}
				result, err := confirmIDs(ctx, ids...)
				if err != nil {
					return fmt.Errorf("%w; %d transactions are confirmed, so repeat the command", err, result.ConfirmedCount)
				}
				output := confirmOutput{len(ids), len(abortedIDs), result.ConfirmedCount, result.UnknownIDs, result.SourceAbortedIDs}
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
	command.Flags().StringVar(&abortedPath, "aborted", "", "a `FILE` with the IDs that clients have seen abort")
	command.Flags().BoolVar(&undoesAborts, "undo-abort", false, "continue even if the archive has the abort; this pays twice if a client has replaced the transaction")
	return command
}

func printConfirmation(destination io.Writer, output confirmOutput) {
	if output.AbortedIDCount > 0 {
		fmt.Fprintf(destination, "Recorded %d aborts.\n", output.AbortedIDCount)
	}
	fmt.Fprintf(destination, "Confirmed %d IDs, for which %d transactions were waiting.\n", output.IDCount, output.ConfirmedCount)
	if ids := output.UnknownIDs; len(ids) > 0 {
		fmt.Fprintf(destination, "No transaction has %d of the IDs so far, such as %q. Check their spelling, or repeat their starts.\n",
			len(ids), ids[:min(len(ids), maxPrintedIDCount)])
	}
	if ids := output.SourceAbortedIDs; len(ids) > 0 {
		fmt.Fprintf(destination, "The source has aborted %d, such as %q, so those do not continue. --json lists all.\n",
			len(ids), ids[:min(len(ids), maxPrintedIDCount)])
	}
}

func newRestoreUnconfirmedCommand() *cobra.Command {
	var flags clusterFlags
	command := &cobra.Command{
		Use: "unconfirmed", Short: "List the open transactions that await 'restore confirm', one ID per line", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.runWithClient(command, func(ctx context.Context, cluster *client.Client) error {
				if err := checkConfirmationSupport(ctx, cluster); err != nil {
					return err
				}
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
