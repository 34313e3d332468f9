package server

import (
	"context"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/internal/format/limits"
)

// pageItemBytes is the reservation for one item of a page, such as a transaction with the largest labels.
const pageItemBytes = 8 << 10

// newPageLimiter returns an interceptor that bounds the memory of the pages of lists. A list calls the scans of the groups,
// so those have their own budget.
func newPageLimiter() connect.UnaryInterceptorFunc {
	lists, scans := newQueryBudget("pending pages of lists", 512<<20), newQueryBudget("pending pages of scans", 512<<20)
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			budget, itemCount := lists, uint32(0)
			switch message := request.Any().(type) {
			case interface{ GetPageSize() uint32 }:
				itemCount = message.GetPageSize()
			case interface{ GetMaxCount() uint32 }:
				budget, itemCount = scans, message.GetMaxCount()
			default:
				return next(ctx, request)
			}
			const defaultItemCount = 100
			var callErr error
			response, err := runWithinBudget(ctx, budget, int(min(max(itemCount, defaultItemCount), limits.MaxBatchItems))*pageItemBytes,
				func() (response connect.AnyResponse, _ error) {
					response, callErr = next(ctx, request)
					if callErr != nil {
						return nil, nil
					}
					return response, getShares(ctx).chargeResponse(response.Any().(sizedMessage), 0)
				})
			if err != nil {
				return nil, EncodeError(err)
			}
			return response, callErr
		}
	}
}
