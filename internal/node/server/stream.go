package server

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// maxStreamRetryDelay is below the interval of a stream's heartbeats.
const maxStreamRetryDelay = 500 * time.Millisecond

// StreamOutcomes drops a batch for which the node has no memory, and loads it again later. A stream that kept the
// batch while it waits would need that memory anyway.
func (s *service) StreamOutcomes(ctx context.Context, request *reprisev1.StreamOutcomesRequest, stream *connect.ServerStream[reprisev1.OutcomeBatch]) error {
	if err := cmp.Or(getCaller(ctx).checkStream(), s.checkGroup(request.Group)); err != nil {
		return rpc.EncodeError(err)
	}
	for isEstablished := false; ; {
		// Each call begins with an empty batch, which serves as the heartbeat.
		err := s.selectRouter(ctx).StreamOutcomes(ctx, request, func(batch *reprisev1.OutcomeBatch) error {
			err := sendBatch(ctx, stream, batch)
			if err == nil {
				request.Cursor, request.FromLatest, request.FailsIfRetired, isEstablished = batch.Cursor, false, true, true
			}
			return err
		})
		if !isEstablished || rpc.DecodeError(err).GetCode() != rpc.Overloaded ||
			!contexttime.Sleep(ctx, maxStreamRetryDelay/2+rand.N(maxStreamRetryDelay/2)) {
			return EncodeError(preferTokenError(ctx, err))
		}
	}
}

func sendBatch(ctx context.Context, stream *connect.ServerStream[reprisev1.OutcomeBatch], batch *reprisev1.OutcomeBatch) error {
	getCaller(ctx).filterTransactions(batch.Transactions...)
	if shares := getShares(ctx); len(batch.Transactions) > 0 {
		if err := shares.chargeResponse(batch, len(batch.Transactions)*itemBytes); err != nil {
			return err
		}
		defer shares.response.releaseCharges()
	}
	return stream.Send(batch)
}
