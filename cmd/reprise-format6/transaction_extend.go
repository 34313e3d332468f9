package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/durationtext"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

const extendHelp = `Move the deadlines of the named transactions, or of all open ones that match the filters.

No deadline becomes earlier, and a transaction without one gets none. An overdue transaction runs on if its new deadline is
in the future. After an error, repeat the command with --until or --remove: --by would extend some transactions twice.`

// deadlineExtender is one run of 'tx extend'. Its exported fields are the JSON output.
type deadlineExtender struct {
	list            transactionListFlags
	addedDuration   time.Duration
	deadline        time.Time
	removesDeadline bool
	isDryRun        bool
	// clocks is indexed by group.
	clocks map[uint32]timerClock

	ExtendedCount  int `json:"extended_count"`
	UnchangedCount int `json:"unchanged_count"`
	EndedCount     int `json:"ended_count"`
}

func newExtendCommand(flags *clusterFlags) *cobra.Command {
	x, selectsAll := &deadlineExtender{clocks: map[uint32]timerClock{}}, false
	command := &cobra.Command{
		Use: "extend [ID...]", Short: "Move or remove the deadlines of open transactions", Long: extendHelp,
		Example:           "  reprise tx extend c-1 --by 30d\n  reprise tx extend --program settle --until 2030-01-31T12:00:00Z",
		ValidArgsFunction: completeFromCluster(flags, listTransactionIDs),
		RunE: func(command *cobra.Command, ids []string) error {
			if err := cmp.Or(x.list.completeFilter(), x.checkFlags(ids, selectsAll)); err != nil {
				return err
			}
			return runWithExitStatus(flags, command, func(_ context.Context, cluster *client.Client) error {
				return x.extendAll(command, cluster, flags, ids)
			})
		},
	}
	x.list.registerFilterFlags(command, flags)
	options := command.Flags()
	options.Var(durationtext.NewFlag(&x.addedDuration, 0), "by", "the time to add to each deadline, such as 12h or 30d")
	options.TimeVar(&x.deadline, "until", time.Time{}, []string{time.RFC3339Nano, time.DateOnly}, "the new deadline, as an RFC 3339 `TIME` or a date in UTC")
	options.BoolVar(&x.removesDeadline, "remove", false, "remove the deadlines")
	options.BoolVar(&selectsAll, "all", false, "select every open transaction")
	options.BoolVar(&x.isDryRun, "dry-run", false, "only count the transactions")
	command.MarkFlagsOneRequired("by", "until", "remove")
	command.MarkFlagsMutuallyExclusive("by", "until", "remove")
	return command
}

func (x *deadlineExtender) checkFlags(ids []string, selectsAll bool) error {
	switch hasFilter := selectsAll || x.list.filter.SizeVT() > 0; {
	case hasFilter == (len(ids) > 0):
		return errors.New("expected either transaction IDs, or filters or --all")
	case !x.removesDeadline && x.addedDuration <= 0 && !x.deadline.After(time.Now()):
		return errors.New("expected a positive --by, or an --until in the future")
	}
	return nil
}

func (x *deadlineExtender) extendAll(command *cobra.Command, cluster *client.Client, flags *clusterFlags, ids []string) (err error) {
	ctx, progress := startProgressWatchdog(command, flags.timeout)
	extendPage := func(summaries ...*reprisev1.TransactionSummary) error {
		err := x.extendTransactions(ctx, cluster, summaries)
		progress.reportProgress("Extended %d deadlines...", x.ExtendedCount)
		return err
	}
	if len(ids) == 0 {
		err = x.visitMatches(ctx, cluster, extendPage)
	}
	for index := 0; index < len(ids) && err == nil; index++ {
		var description *reprisev1.TransactionDescription
		description, err = cluster.DescribeTransaction(ctx, ids[index])
		if err == nil {
			err = extendPage(description.Summary)
		}
	}
	progress.stopWatching()
	if err != nil && x.addedDuration > 0 && !x.isDryRun && (x.ExtendedCount > 0 || errors.Is(err, client.ErrOutcomeUnknown)) {
		// The exit status must not ask for a repetition.
		err = commandFailure{fmt.Errorf("some deadlines may have moved, and --by would move them again; continue with --until: %w", err), 1}
	}
	return cmp.Or(err, x.printCounts(command.OutOrStdout(), flags.printsJSON))
}

// visitMatches relies on a list having each transaction once, although its deadline moves.
func (x *deadlineExtender) visitMatches(ctx context.Context, cluster *client.Client, visit func(...*reprisev1.TransactionSummary) error) error {
	request := &reprisev1.ListTransactionsRequest{Filter: &x.list.filter, PageSize: validation.MaxPageSize}
	if len(request.Filter.Statuses) == 0 {
		request.Filter.Statuses = []reprisev1.TransactionState{reprisev1.TransactionState_TRANSACTION_STATE_OPEN}
	}
	var failures []string
	for hasMore := true; hasMore; hasMore = request.Cursor != "" {
		page, err := cluster.ListTransactions(ctx, request)
		if err == nil {
			err = visit(page.Transactions...)
		}
		if err != nil {
			return err
		}
		for _, group := range page.UnreachableGroups {
			failures = append(failures, group.Error)
		}
		request.Cursor = page.Cursor
	}
	return newPartialFailure(failures)
}

func (x *deadlineExtender) extendTransactions(ctx context.Context, cluster *client.Client, summaries []*reprisev1.TransactionSummary) (err error) {
	var extensions []client.DeadlineExtension
	for _, summary := range summaries {
		if err := x.readTimerClock(ctx, cluster, summary); err != nil {
			return err
		}
		clock := x.clocks[summary.Group]
		previous, deadline := clock.getRealTime(summary.DeadlineMicros), x.deadline
		if x.addedDuration > 0 {
			deadline = previous.Add(x.addedDuration)
		}
		switch {
		case summary.EndTimeMicros != 0:
			x.EndedCount++
		case summary.DeadlineMicros == 0, !x.removesDeadline && (!deadline.After(previous) || summary.GetOverdue() && deadline.Before(time.Now())):
			x.UnchangedCount++
		default:
			extensions = append(extensions, client.DeadlineExtension{TransactionID: summary.Id, Deadline: clock.getTimerTime(deadline)})
		}
	}
	var endedIDs []string
	if !x.isDryRun {
		endedIDs, err = cluster.ExtendDeadlines(ctx, extensions...)
	}
	if err == nil {
		x.ExtendedCount, x.EndedCount = x.ExtendedCount+len(extensions)-len(endedIDs), x.EndedCount+len(endedIDs)
	}
	return err
}

// readTimerClock adds the clock of the group of summary, unless it is known or the transaction has ended.
func (x *deadlineExtender) readTimerClock(ctx context.Context, cluster *client.Client, summary *reprisev1.TransactionSummary) error {
	if _, isKnown := x.clocks[summary.Group]; isKnown || x.removesDeadline || summary.DeadlineMicros == 0 {
		return nil
	}
	description, err := cluster.DescribeTransaction(ctx, summary.Id)
	if err == nil && description.Summary.EndTimeMicros == 0 {
		x.clocks[summary.Group] = timerClock{time.UnixMicro(description.ObservationTimeMicros), time.Duration(description.GetTimerLagMicros()) * time.Microsecond}
	}
	return err
}

// timerClock is an observation of the clock of a group's deadlines. After a restore, that runs at double speed until it has no lag.
// If it has not resumed yet, every deadline ends later than these methods assume. The zero value equals the real time.
type timerClock struct {
	observationTime time.Time
	lag             time.Duration
}

func (c timerClock) getRealTime(timerMicros int64) time.Time {
	timerTime := time.UnixMicro(timerMicros)
	return timerTime.Add(c.getLag(c.observationTime.Add((timerTime.Sub(c.observationTime) + c.lag) / 2)))
}

func (c timerClock) getTimerTime(realTime time.Time) time.Time {
	return realTime.Add(-c.getLag(realTime))
}

func (c timerClock) getLag(realTime time.Time) time.Duration {
	if c.lag == 0 {
		return 0
	}
	return max(0, c.lag-realTime.Sub(c.observationTime))
}

func (x *deadlineExtender) printCounts(output io.Writer, printsJSON bool) error {
	if printsJSON {
		return json.NewEncoder(output).Encode(x)
	}
	verb := "Extended"
	if x.isDryRun {
		verb = "Would extend"
	}
	_, err := fmt.Fprintf(output, "%s %d deadlines; %d are unchanged, and %d transactions have ended.\n", verb, x.ExtendedCount, x.UnchangedCount, x.EndedCount)
	return err
}
