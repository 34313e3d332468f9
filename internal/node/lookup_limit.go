package node

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/gendry-freight/reprise/api/reprisev1"
)

// maxPendingLookupIDs bounds the IDs of the look-ups that a replica has not answered.
const maxPendingLookupIDs = 1 << 16

// limitLookup calls lookUp once pendingIDs has capacity for idCount IDs. A replica finishes a look-up even if its
// caller has left, so the capacity stays in use until lookUp returns. A caller that leaves earlier causes no work.
func limitLookup(
	ctx context.Context, pendingIDs *semaphore.Weighted, idCount int, lookUp func() (*reprisev1.LookupResponse, error),
) (*reprisev1.LookupResponse, error) {
	weight := int64(min(idCount, maxPendingLookupIDs))
	if err := pendingIDs.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	var response *reprisev1.LookupResponse
	errs := make(chan error, 1)
	go func() {
		defer pendingIDs.Release(weight)
		var err error
		response, err = lookUp()
		errs <- err
	}()
	select {
	case err := <-errs:
		return response, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
