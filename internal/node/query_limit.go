package node

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/replica/read"
)

const (
	// These bound the IDs of the look-ups, and the keys of the reads, that a replica has not answered.
	maxPendingLookupIDs    = 1 << 16
	maxPendingReadKeys     = 2 * limits.MaxReadKeys
	maxPendingNameSearches = 16
	// maxReadHoldTime is for how long a read that has begun counts, so that those of an unavailable group displace no others.
	maxReadHoldTime = 250 * time.Millisecond
)

// queryLimiter has the capacity twice, so that a small query does not wait behind large ones.
type queryLimiter struct{ small, large *semaphore.Weighted }

func newQueryLimiter(maxItemCount int64) queryLimiter {
	return queryLimiter{semaphore.NewWeighted(maxItemCount), semaphore.NewWeighted(maxItemCount)}
}

// limitQuery calls query once limiter has capacity for itemCount IDs or keys. The replica may continue after the caller has
// left, so the capacity stays in use until query returns or calls release. A caller that leaves earlier causes no work.
func limitQuery[Answer any](
	ctx context.Context, limiter queryLimiter, itemCount int, query func(release func()) (Answer, error),
) (none Answer, _ error) {
	pendingItems := limiter.large
	if itemCount <= read.MaxSmallReadAddresses {
		pendingItems = limiter.small
	}
	if err := pendingItems.Acquire(ctx, int64(itemCount)); err != nil {
		return none, err
	}
	release := sync.OnceFunc(func() { pendingItems.Release(int64(itemCount)) })
	var answer Answer
	errs := make(chan error, 1)
	go func() {
		defer release()
		var err error
		answer, err = query(release)
		errs <- err
	}()
	select {
	case err := <-errs:
		return answer, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}
