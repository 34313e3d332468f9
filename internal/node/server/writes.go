package server

import (
	"context"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// submitBatch is the handler of Submit. It replaces the generated one, whose request has several allocations per write.
func (s *service) submitBatch(ctx context.Context, batch *rpc.WriteBatch) (*reprisev1.SubmitResponse, error) {
	const fields = "starts, sends, publications and cancellations"
	if err := validation.CheckBatchSize(fields, len(*batch)); err != nil {
		return nil, rpc.EncodeError(err)
	}
	return rpc.ToSubmitResponse(*batch, s.performWrites(ctx, *batch)), nil
}

// performWrites authorizes, validates and routes writes, and returns one result per write. Each write fails alone.
func (s *service) performWrites(ctx context.Context, writes []request.Write) []request.WriteResult {
	origin, results := getCaller(ctx), make([]request.WriteResult, len(writes))
	for index := range writes {
		// Authorization comes first, so that the payload of a denied write is not parsed.
		err := origin.checkWrite(&writes[index])
		if err == nil {
			err = validation.CheckWrite(&writes[index])
		}
		results[index].Error = rpc.FromAPIError(err)
	}
	s.selectRouter(ctx).Submit(ctx, writes, results)
	origin.filterWriteResults(results)
	return results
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
	return s.performWrite(ctx, request.Write{Kind: request.Cancellation, ID: cancellation.Id})
}

// performWrite is performWrites for a single write, whose error becomes that of the call.
func (s *service) performWrite(ctx context.Context, write request.Write) (*reprisev1.WriteResult, error) {
	result := s.performWrites(ctx, []request.Write{write})[0]
	if result.Error != nil {
		return nil, EncodeError(result.Error)
	}
	return &reprisev1.WriteResult{Duplicate: result.Duplicate, Expired: result.Expired}, nil
}
