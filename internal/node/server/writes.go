package server

import (
	"context"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// submitBatch is the handler of Submit. It replaces the generated one, whose request has several allocations per write.
func (s *service) submitBatch(ctx context.Context, batch *submission) (*reprisev1.SubmitResponse, error) {
	const fields = "starts, sends, publications, cancellations and terminations"
	if err := validation.CheckBatchSize(fields, len(batch.WriteBatch)); err != nil {
		return nil, rpc.EncodeError(err)
	}
	results, err := s.performWrites(ctx, batch)
	if err != nil {
		return nil, err
	}
	return rpc.ToSubmitResponse(batch.WriteBatch, results), nil
}

// performWrites authorizes, validates and routes writes, and returns one result per write. Each write fails alone.
func (s *service) performWrites(ctx context.Context, batch *submission) ([]request.WriteResult, error) {
	writes := batch.WriteBatch
	if err := getShares(ctx).chargeWrites(writes); err != nil {
		return nil, err
	}
	origin, results := getCaller(ctx), make([]request.WriteResult, len(writes))
	for index, err := range batch.decodingErrors {
		results[index].Error = err
	}
	for index := range writes {
		if results[index].Error != nil {
			continue
		}
		// A node that forwards an abort has already set its subject.
		if writes[index].Kind.IsAbort() && origin != trustedCaller {
			writes[index].Sender = origin.subject
		}
		// Authorization comes first, so that the payload of a denied write is not validated.
		err := origin.checkWrite(&writes[index])
		if err == nil {
			err = validation.CheckWrite(&writes[index])
		}
		results[index].Error = rpc.FromAPIError(err)
	}
	s.selectRouter(ctx).Submit(ctx, writes, results)
	origin.filterWriteResults(results)
	return results, nil
}

func (s *service) Start(ctx context.Context, start *reprisev1.StartRequest) (*reprisev1.WriteResult, error) {
	return s.performWrite(ctx, rpc.FromStartRequest(start))
}

func (s *service) Send(ctx context.Context, message *reprisev1.MessageRequest) (*reprisev1.WriteResult, error) {
	return s.performWrite(ctx, rpc.FromMessageRequest(request.Send, message))
}

func (s *service) Publish(ctx context.Context, message *reprisev1.MessageRequest) (*reprisev1.WriteResult, error) {
	return s.performWrite(ctx, rpc.FromMessageRequest(request.Publication, message))
}

func (s *service) Cancel(ctx context.Context, cancellation *reprisev1.CancelRequest) (*reprisev1.WriteResult, error) {
	return s.performWrite(ctx, rpc.FromCancelRequest(request.Cancellation, cancellation))
}

func (s *service) Terminate(ctx context.Context, termination *reprisev1.CancelRequest) (*reprisev1.WriteResult, error) {
	return s.performWrite(ctx, rpc.FromCancelRequest(request.Termination, termination))
}

// performWrite is performWrites for a single write, whose error becomes that of the call.
func (s *service) performWrite(ctx context.Context, write request.Write) (*reprisev1.WriteResult, error) {
	results, err := s.performWrites(ctx, &submission{WriteBatch: rpc.WriteBatch{write}})
	if err != nil {
		return nil, err
	}
	result := results[0]
	if result.Error != nil {
		if result.Error.Scope != request.ScopeWrite {
			s.refusals.delayRefusal(ctx)
		}
		return nil, EncodeError(result.Error)
	}
	return rpc.FillWriteResult(&reprisev1.WriteResult{}, result), nil
}
