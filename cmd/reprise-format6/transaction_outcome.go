package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/programtext"
)

type transactionOutput struct {
	ID             string        `json:"id"`
	Status         client.Status `json:"status"`
	Group          int           `json:"group"`
	Result         client.Value  `json:"result,omitempty"`
	Timestamp      int64         `json:"timestamp,omitempty"`
	ErrorCode      string        `json:"error_code,omitempty"`
	ErrorMessage   string        `json:"error_message,omitempty"`
	ReleasePending bool          `json:"release_pending,omitempty"`
	Held           bool          `json:"held,omitempty"`
	Expired        bool          `json:"expired,omitempty"`

	CancellationPending bool                 `json:"cancellation_pending,omitempty"`
	Overdue             bool                 `json:"overdue,omitempty"`
	SentRequests        []client.SentRequest `json:"sent_requests,omitempty"`
	FollowUpID          string               `json:"follow_up_id,omitempty"`

	EndTimeMicros int64                 `json:"end_time_micros,omitempty"`
	Labels        map[string]string     `json:"labels,omitempty"`
	Interventions []client.Intervention `json:"interventions,omitempty"`
	Stage         int                   `json:"stage,omitempty"`
	StageOf       string                `json:"stage_of,omitempty"`
}

func newTransactionOutput(t client.Transaction) transactionOutput {
	if t.Expired {
		t.Result = nil
	}
	return transactionOutput{
		t.ID, t.Status, t.Group, t.Result, t.Timestamp, t.ErrorCode, t.ErrorMessage, t.ReleasePending, t.Held, t.Expired,
		t.CancellationPending, t.Overdue, t.SentRequests, t.FollowUpID, t.EndTimeMicros, t.Labels, t.Interventions, t.Stage, t.StageOf,
	}
}

// printTransactions prints one line per transaction, as a row or as a JSON object.
func printTransactions(command *cobra.Command, flags *clusterFlags, hasHeader bool, transactions ...client.Transaction) error {
	table := newEscapedTable(command.OutOrStdout())
	if hasHeader && !flags.printsJSON {
		table.addRow("ID", "STATUS", "RESULT OR ERROR")
	}
	encoder := json.NewEncoder(table.output)
	for _, t := range transactions {
		switch {
		case flags.printsJSON:
			if err := encoder.Encode(newTransactionOutput(t)); err != nil {
				return err
			}
		case t.Held:
			table.addRow(t.ID, "held", getFirstLine(t.Diagnostic))
		case t.Status == client.StatusAborted:
			table.addRow(t.ID, t.Status, t.ErrorCode+": "+getFirstLine(t.ErrorMessage))
		case len(t.Result) > 0:
			table.addRow(t.ID, t.Status, t.Result)
		case t.CancellationPending:
			table.addRow(t.ID, t.Status, "a cancellation is pending")
		case t.Overdue:
			table.addRow(t.ID, t.Status, "overdue after a request with effects")
		default:
			table.addRow(t.ID, t.Status, "-")
		}
		if !flags.printsJSON {
			if t.Status == client.StatusAborted && t.Stage > 1 {
				table.addRow("", "", fmt.Sprintf("stage %d has committed with %s", t.Stage-1, t.Result))
			}
			for _, request := range t.SentRequests {
				table.addRow("", "", formatSentRequest(request.Endpoint, request.IdempotencyKey, request.HasReply))
			}
			for _, i := range t.Interventions {
				table.addRow("", "", formatIntervention(i.Action, i.Subject, i.TimeMicros, i.IdempotencyKey))
			}
			if t.FollowUpID != "" {
				table.addRow("", "", "follow-up: "+t.FollowUpID)
			}
		}
	}
	return table.flushRows()
}

func formatSentRequest(endpoint, idempotencyKey string, hasReply bool) string {
	endpoint = cmp.Or(endpoint, "(unknown)")
	if hasReply {
		return fmt.Sprintf("endpoint %s has processed the request with key %s", endpoint, idempotencyKey)
	}
	return fmt.Sprintf("endpoint %s may have processed the request with key %s", endpoint, idempotencyKey)
}

func formatIntervention(action, subject string, timeMicros int64, idempotencyKey string) string {
	text := action
	if subject != "" {
		text += fmt.Sprintf(" by %q", subject)
	}
	text += " at " + programtext.FormatTime(timeMicros)
	if idempotencyKey != "" {
		text += ", for the request with key " + idempotencyKey
	}
	return text
}

func getFirstLine(text string) string {
	line, _, _ := strings.Cut(text, "\n")
	return line
}

func newGetCommand(flags *clusterFlags) *cobra.Command {
	return &cobra.Command{
		Use: "get ID...", Short: "Show the status and the result of transactions", Args: cobra.MinimumNArgs(1),
		ValidArgsFunction: completeFromCluster(flags, listTransactionIDs),
		RunE: func(command *cobra.Command, ids []string) error {
			return runWithExitStatus(flags, command, func(ctx context.Context, cluster *client.Client) error {
				transactions, err := cluster.Lookup(ctx, ids...)
				if err != nil {
					return err
				}
				err = printTransactions(command, flags, true, transactions...)
				for _, transaction := range transactions {
					if err == nil && transaction.Status == client.StatusNotFound {
						err = fmt.Errorf("%w: no transaction has the ID %q", client.ErrNotFound, transaction.ID)
					}
				}
				return err
			})
		},
	}
}

func newWaitCommand(flags *clusterFlags) *cobra.Command {
	return &cobra.Command{
		Use: "wait ID", Short: "Wait until a transaction has committed or aborted, for at most --timeout", Args: cobra.ExactArgs(1),
		ValidArgsFunction: completeFirstArgument(flags, listTransactionIDs),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runWithExitStatus(flags, command, func(ctx context.Context, cluster *client.Client) error {
				return waitForOutcome(ctx, command, flags, cluster, arguments[0])
			})
		},
	}
}

func waitForOutcome(ctx context.Context, command *cobra.Command, flags *clusterFlags, cluster *client.Client, id string) error {
	transaction, err := cluster.Wait(ctx, id)
	switch {
	case transaction.Status == client.StatusOpen && ctx.Err() != nil:
		err = commandFailure{fmt.Errorf("transaction %q is still open after %v; 'reprise tx describe' shows why", id, flags.timeout), exitRetryable}
	case err != nil:
		return err
	case transaction.Status == client.StatusAborted:
		err = commandFailure{fmt.Errorf("transaction %q aborted with %s", id, transaction.ErrorCode), exitAborted}
	}
	return cmp.Or(printTransactions(command, flags, true, transaction), err)
}

var errWatchLimit = errors.New("the watch has reached its limit")

type watchFlags struct {
	isFromStart bool
	cursor      string
	idPrefix    string
	limit       uint
	// positions is the parsed cursor.
	positions []*watchPosition
}

func newWatchCommand(flags *clusterFlags) *cobra.Command {
	var watch watchFlags
	command := &cobra.Command{
		Use: "watch", Short: "Print each commit and abort as it happens, until interrupted", Args: cobra.NoArgs,
		Long: watchHelp,
		RunE: func(command *cobra.Command, _ []string) error {
			options := client.WatchOptions{FromLatest: !watch.isFromStart && watch.cursor == "", IncludeHeartbeats: true}
			for text := range strings.FieldsFuncSeq(watch.cursor, func(character rune) bool { return character == ',' }) {
				position, err := parseWatchPosition(text)
				if err != nil {
					return fmt.Errorf("--cursor is %q, expected the list of numbers that an earlier watch printed", watch.cursor)
				}
				options.Cursors, watch.positions = append(options.Cursors, position.cursor), append(watch.positions, position)
			}
			return runWithExitStatus(flags, command, func(_ context.Context, cluster *client.Client) error {
				return watch.printOutcomes(command, flags, cluster, options)
			})
		},
	}
	command.Flags().BoolVar(&watch.isFromStart, "from-start", false, "begin with the first outcome of the history")
	command.Flags().StringVar(&watch.cursor, "cursor", "", "continue an earlier watch at its `CURSOR`")
	command.Flags().StringVar(&watch.idPrefix, "id-prefix", "", "print only the IDs with this `PREFIX`")
	command.Flags().UintVar(&watch.limit, "limit", 0, "end after `COUNT` outcomes")
	command.MarkFlagsMutuallyExclusive("from-start", "cursor")
	return command
}

// printOutcomes ends with the position after the last printed outcome of each group.
func (f watchFlags) printOutcomes(command *cobra.Command, flags *clusterFlags, cluster *client.Client, options client.WatchOptions) error {
	ctx, connection := startProgressWatchdog(command, flags.timeout)
	defer connection.stopWatching()
	var mutex sync.Mutex
	var printedCount uint
	positions := make([]*watchPosition, max(len(f.positions), cluster.GetGroupCount())) // Each is nil until it is known.
	copy(positions, f.positions)
	for group := 0; f.isFromStart && group < len(positions); group++ {
		positions[group] = new(watchPosition)
	}
	hasBatch := false
	hasReachedLimit := func() bool { return f.limit > 0 && printedCount == f.limit }
	options.OnEstablished = func() {
		connection.suspendTimeout()
		fmt.Fprintln(command.ErrOrStderr(), "Watching outcomes...")
	}
	err := cluster.WatchOutcomes(ctx, options, func(batch client.OutcomeBatch) error {
		mutex.Lock()
		defer mutex.Unlock()
		hasBatch = true
		for len(positions) < max(batch.GroupCount, batch.Group+1) {
			positions = append(positions, new(watchPosition))
		}
		position := cmp.Or(positions[batch.Group], &watchPosition{cursor: batch.Cursor})
		positions[batch.Group] = position
		if !hasReachedLimit() && position.addBatch(batch.Transactions) {
			var selected []client.Transaction
			offset := position.findOffset(position.received)
			for ; offset < len(position.received) && !hasReachedLimit(); offset++ {
				if outcome := position.received[offset]; strings.HasPrefix(outcome.ID, f.idPrefix) {
					selected, printedCount = append(selected, outcome), printedCount+1
				}
			}
			if err := printTransactions(command, flags, false, selected...); err != nil {
				return err
			}
			if offset < len(position.received) {
				position.setOffset(position.received[:offset])
			} else if position.cursor != batch.Cursor {
				*position = watchPosition{cursor: batch.Cursor}
			}
		}
		if hasReachedLimit() && !slices.Contains(positions, nil) {
			return errWatchLimit
		}
		return nil
	})
	if hasBatch {
		for group, position := range positions {
			if position == nil { // Only the cursor 0 is certain to omit no outcome of the group.
				positions[group] = new(watchPosition)
				fmt.Fprintf(command.ErrOrStderr(), "Warning: group %d has not answered, so a continuation begins with the first outcome of its history.\n", group)
			}
		}
		fmt.Fprintf(command.ErrOrStderr(), "Continue with --cursor %s\n", formatWatchPositions(positions))
	}
	if errors.Is(err, errWatchLimit) || command.Context().Err() != nil {
		return nil
	}
	return err
}
