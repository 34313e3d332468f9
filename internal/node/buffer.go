package node

import (
	"context"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/node/groupview"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// maxMessageSliceBytes bounds the messages that one event of the state stage visits. A page ends at this size too.
const maxMessageSliceBytes = 1 << 20

func (s inspectionService) ListMessages(ctx context.Context, request *reprisev1.ListMessagesRequest) (*reprisev1.ListMessagesResponse, error) {
	return server.EncodeResult(s.coordinator.ListMessages(ctx, request))
}

func (s inspectionService) DeleteMessages(ctx context.Context, request *reprisev1.DeleteMessagesRequest) (*reprisev1.DeleteMessagesResponse, error) {
	return server.EncodeResult(s.coordinator.DeleteMessages(ctx, request))
}

func (s groupInspectionService) ScanMessages(ctx context.Context, request *reprisev1.ScanMessagesRequest) (*reprisev1.ScanMessagesResponse, error) {
	if err := validation.CheckMessageFilter(request.Filter, request.MaxCount, len(s.node.router.GetTopology().Groups)); err != nil {
		return nil, rpc.EncodeError(err)
	}
	response := &reprisev1.ScanMessagesResponse{NextSequence: max(1, request.FirstSequence)}
	isFirstSlice, byteCount := true, 0
	for startTime := time.Now(); response.NextSequence != 0 && (isFirstSlice || time.Since(startTime) < scanDuration); isFirstSlice = false {
		slice, err := callInspector(ctx, s.node, isFirstSlice, func(i *replica.Inspector, done callback[engine.MessageSlice]) {
			i.ScanMessages(response.NextSequence, maxSliceItems, maxMessageSliceBytes, done)
		})
		if err != nil {
			return nil, server.EncodeError(err)
		}
		for _, message := range slice.Messages {
			if !groupview.MatchesMessageFilter(message, request.Filter) {
				continue
			}
			if len(response.Messages) >= int(request.MaxCount) || byteCount >= maxMessageSliceBytes {
				response.NextSequence = message.Sequence
				return response, nil
			}
			described := groupview.DescribeBufferedMessage(s.getGroup(), message)
			response.Messages, byteCount = append(response.Messages, described), byteCount+int(described.SizeBytes)
		}
		response.NextSequence = slice.NextSequence
	}
	return response, nil
}

func (s groupInspectionService) DeleteMessages(ctx context.Context, request *reprisev1.DeleteMessagesRequest) (*reprisev1.DeleteMessagesResponse, error) {
	if err := validation.CheckMessageDeletion(request, len(s.node.router.GetTopology().Groups)); err != nil {
		return nil, rpc.EncodeError(err)
	}
	if int(request.Group) != s.getGroup() {
		return nil, rpc.EncodeError(validation.NewError("group", "it is %d, but this node belongs to group %d", request.Group, s.getGroup()))
	}
	_, err := callInspector(ctx, s.node, false, func(i *replica.Inspector, done callback[struct{}]) {
		i.DeleteMessages(request.Sequences, done)
	})
	return server.EncodeResult(&reprisev1.DeleteMessagesResponse{}, err)
}
