package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

const (
	keepWrongReadsFlag = "keep-wrong-reads"
	pageRetryInterval  = 100 * time.Millisecond
)

func addKeepWrongReadsFlag(command *cobra.Command, keepsWrongReads *bool) {
	command.Flags().BoolVar(keepsWrongReads, keepWrongReadsFlag, false,
		"skip the check for open transactions that have read a lost map value, although they can repeat a payment")
}

// checkOpenReads prints each open transaction whose read under a lock differs from the committed value. It returns an
// error if there is one, or if the list is incomplete. timeout applies to each page.
func checkOpenReads(command *cobra.Command, cluster *client.Client, timeout time.Duration) error {
	request := &reprisev1.ListTransactionsRequest{Filter: &reprisev1.TransactionFilter{HasWrongRead: true}, PageSize: validation.MaxPageSize}
	transactionCount := 0
	for hasMore := true; hasMore; hasMore = request.Cursor != "" {
		page, err := getCompletePage(command.Context(), cluster, request, timeout)
		if err != nil {
			return fmt.Errorf("check the reads of the open transactions: %w; repeat the command", err)
		}
		for _, summary := range page.Transactions {
			fmt.Fprintf(command.ErrOrStderr(), "wrong_read transaction=%q program=%q\n", summary.Id, summary.Program)
		}
		request.Cursor, transactionCount = page.Cursor, transactionCount+len(page.Transactions)
	}
	if transactionCount == 0 {
		return nil
	}
	return fmt.Errorf("%d open transactions have read a wrong map value, so they can repeat a payment and overwrite the repaired key; "+
		"end each with 'reprise tx cancel' and repeat the command, or pass --%s; see \"Open transactions with wrong reads\" in docs/upgrade.md",
		transactionCount, keepWrongReadsFlag)
}

// getCompletePage repeats request until no group is unreachable.
func getCompletePage(
	ctx context.Context, cluster *client.Client, request *reprisev1.ListTransactionsRequest, timeout time.Duration,
) (*reprisev1.ListTransactionsResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var groupError error
	for {
		page, err := cluster.ListTransactions(ctx, request)
		if err != nil {
			return nil, errors.Join(groupError, err)
		}
		if len(page.UnreachableGroups) == 0 {
			return page, nil
		}
		groupError = errors.New(page.UnreachableGroups[0].Error)
		select {
		case <-ctx.Done():
			return nil, groupError
		case <-time.After(pageRetryInterval):
		}
	}
}

// checkRestoredReads is checkOpenReads while any group is paused. A cluster that an earlier release has restored may
// have nodes that ignore the filter.
func (f *resumeFlags) checkRestoredReads(ctx context.Context, command *cobra.Command, cluster *client.Client) error {
	if f.keepsWrongReads {
		return nil
	}
	status, err := getRestoreStatus(ctx, cluster)
	if err != nil || !slices.ContainsFunc(status.Groups, func(group restoredGroup) bool { return group.State == statePaused }) ||
		slices.ContainsFunc(status.Groups, func(group restoredGroup) bool { return group.FormatVersion < formatversion.Version4 }) {
		return err
	}
	if err := checkOpenReads(command, cluster, f.timeout); err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	return nil
}
