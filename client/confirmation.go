package client

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/admin/confirmation"
	"github.com/gendry-freight/reprise/internal/admin/reconcile"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// ConfirmationResult describes one call of [Client.ConfirmTransactions].
type ConfirmationResult struct {
	// ConfirmedCount counts the transactions that have waited for the call, including children and follow-ups. It omits those of an
	// attempt whose answer was lost.
	ConfirmedCount int
	// UnknownIDs belong to no transaction so far. Their confirmations apply to later starts.
	UnknownIDs []string
	// SourceAbortedIDs still neither send nor commit, because the archive has their aborts.
	SourceAbortedIDs []string
}

// ConfirmTransactions lets any number of transactions, and their children and follow-ups, send requests and commit after a lossy restore.
// Pass every ID that you have not seen abort and have not replaced, including those that you have seen commit. Confirm an ID before
// you repeat its writes, or a later transaction can abort while that commit is held.
//
// The call has no effect after an exact restore, and fails with [ErrFailedPrecondition] if the cluster was never restored.
//
// The token must allow cancelling each ID, or starting it with any program. Repeating the call is safe, and is needed after an error.
func (c *Client) ConfirmTransactions(ctx context.Context, ids ...string) (ConfirmationResult, error) {
	return c.confirmTransactions(ctx, ids, false)
}

// UndoSourceAborts is [Client.ConfirmTransactions], except that the transactions continue even if the archive has their aborts.
// If a client has replaced one of them, both can pay. It is for administrators.
func (c *Client) UndoSourceAborts(ctx context.Context, ids ...string) (ConfirmationResult, error) {
	return c.confirmTransactions(ctx, ids, true)
}

// ReportSourceAborts names transactions that clients have seen abort in the source of a lossy restore. They neither send nor commit, even if
// they start later or inherit a confirmation, and are terminated once the timers run. Call it before you confirm their parents.
// It is for administrators. Repeating the call is safe.
func (c *Client) ReportSourceAborts(ctx context.Context, ids ...string) error {
	if err := validation.CheckIDs(ids); err != nil {
		return newError(err, nil)
	}
	_, err := runRestoreCall(ctx, c, func(ctx context.Context, cluster reconcile.Cluster) (struct{}, error) {
		statuses, err := reconcile.GetStatuses(ctx, cluster)
		err = cmp.Or(err, reconcile.CheckConfirmationSupport(statuses)) // A bridge would ignore the IDs.
		for batch := range slices.Chunk(ids, confirmation.MaxIDCount) {
			if err == nil {
				err = cluster.UpdateGroups(ctx, &reprisev1.UpdateRestoreRequest{AbortedIds: batch})
			}
		}
		return struct{}{}, err
	})
	return err
}

func (c *Client) confirmTransactions(ctx context.Context, ids []string, undoesAborts bool) (result ConfirmationResult, _ error) {
	if err := validation.CheckIDs(ids); err != nil {
		return result, newError(err, nil)
	}
	total, err := c.confirmAtHomes(ctx, ids, undoesAborts)
	result = ConfirmationResult{int(total.ConfirmedCount), slices.Sorted(slices.Values(total.UnknownIds)), slices.Sorted(slices.Values(total.SourceAbortedIds))}
	// A transaction can name one of its ancestors as its child.
	for isSent := map[string]bool{}; err == nil && len(total.RemainingIds) > 0; result.ConfirmedCount += int(total.ConfirmedCount) {
		total, err = c.confirmAtHomes(ctx, slices.DeleteFunc(total.RemainingIds, func(id string) bool {
			wasSent := isSent[id]
			isSent[id] = true
			return wasSent
		}), false)
	}
	return result, err
}

// confirmAtHomes returns the sum of the responses. Any node would serve the calls, but the home of the IDs needs to forward least.
func (c *Client) confirmAtHomes(ctx context.Context, ids []string, undoesAborts bool) (total *reprisev1.ConfirmTransactionsResponse, err error) {
	total, indexes := &reprisev1.ConfirmTransactionsResponse{}, make([]int, len(ids))
	for index := range indexes {
		indexes[index] = index
	}
	var attempts routing.WriteAttempts
	var mutex sync.Mutex // It guards the results.
	c.visitHomes(ctx, ids, indexes, func(group int, indexes []int) (movedIndexes []int) {
		for batch := range slices.Chunk(indexes, confirmation.MaxIDCount) {
			request := &reprisev1.ConfirmTransactionsRequest{UndoesAborts: undoesAborts}
			for _, index := range batch {
				request.Ids = append(request.Ids, ids[index])
			}
			response, hasMoved, callErr := callHome(ctx, c, group, ids, batch, reprisev1connect.NewRestoreServiceClient,
				routing.TrackAttempts(&attempts, restoreService.ConfirmTransactions), request)
			mutex.Lock()
			total.ConfirmedCount, err = total.ConfirmedCount+response.GetConfirmedCount(), cmp.Or(err, callErr)
			total.UnknownIds = append(total.UnknownIds, response.GetUnknownIds()...)
			total.SourceAbortedIds = append(total.SourceAbortedIds, response.GetSourceAbortedIds()...)
			total.RemainingIds = append(total.RemainingIds, response.GetRemainingIds()...)
			mutex.Unlock()
			if callErr != nil {
				return nil
			} else if hasMoved {
				movedIndexes = append(movedIndexes, batch...)
			}
		}
		return movedIndexes
	})
	return total, convertWriteError(err, &attempts)
}

// ListUnconfirmedTransactions yields the IDs of the open transactions that await [Client.ConfirmTransactions]. A move of shards can make it
// repeat some. It ends after an error. It needs the scope inspect.
func (c *Client) ListUnconfirmedTransactions(ctx context.Context) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		err := scanGroups(ctx, c, reprisev1connect.NewRestoreServiceClient,
			func(ctx context.Context, service restoreService, cursor uint64) (*reprisev1.ListUnconfirmedTransactionsResponse, error) {
				return service.ListUnconfirmedTransactions(ctx, &reprisev1.ListUnconfirmedTransactionsRequest{Cursor: cursor})
			}, func(page *reprisev1.ListUnconfirmedTransactionsResponse) bool {
				return !slices.ContainsFunc(page.Ids, func(id string) bool { return !yield(id, nil) })
			})
		if err != nil {
			yield("", err)
		}
	}
}
