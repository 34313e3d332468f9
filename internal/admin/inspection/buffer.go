package inspection

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

const (
	defaultMessagePageSize = 100
	// messagesCursorFormat has a version, the group and the next sequence. It is valid on every replica.
	messagesCursorFormat = "1:%d:%d"
)

// ListMessages implements BufferService.
func (c Coordinator) ListMessages(ctx context.Context, request *reprisev1.ListMessagesRequest) (*reprisev1.ListMessagesResponse, error) {
	return listPage(ctx, c, request.Cursor, func(c Coordinator, position string) (*reprisev1.ListMessagesResponse, error) {
		return c.listMessagesPage(ctx, request, position)
	})
}

func (c Coordinator) listMessagesPage(ctx context.Context, request *reprisev1.ListMessagesRequest, position string) (*reprisev1.ListMessagesResponse, error) {
	if err := validation.CheckMessageFilter(request.Filter, request.PageSize, c.listedMap.GetGroupCount()); err != nil {
		return nil, err
	}
	firstGroup, lastGroup := int(request.Filter.GetGroup()), c.listedMap.GetGroupCount()-1
	if request.Filter != nil && request.Filter.Group != nil {
		lastGroup = firstGroup
	}
	group := firstGroup
	scan := &reprisev1.ScanMessagesRequest{Filter: request.Filter, MaxCount: cmp.Or(request.PageSize, defaultMessagePageSize)}
	if position != "" {
		_, err := fmt.Sscanf(position, messagesCursorFormat, &group, &scan.FirstSequence)
		if err != nil || group < firstGroup || group > lastGroup {
			return nil, validation.NewError("cursor", "it is not from a response of ListMessages with this filter")
		}
	}
	if c.listedMap.IsRemoved(group) {
		return &reprisev1.ListMessagesResponse{}, nil
	}
	share, err := callGroupService(ctx, c, group, requiredGroupTimeout, reprisev1connect.NewGroupBufferServiceClient,
		reprisev1connect.GroupBufferServiceClient.ScanMessages, scan)
	if err != nil {
		return nil, err
	}
	response := &reprisev1.ListMessagesResponse{Messages: share.Messages, ShardMapEpoch: c.listedMap.GetEpoch()}
	if share.NextSequence == 0 {
		group = c.findNextGroup(group + 1)
	}
	if group <= lastGroup {
		response.Cursor = c.newCursor(fmt.Sprintf(messagesCursorFormat, group, share.NextSequence))
	}
	return response, nil
}

// DeleteMessages implements BufferService.
func (c Coordinator) DeleteMessages(ctx context.Context, request *reprisev1.DeleteMessagesRequest) (*reprisev1.DeleteMessagesResponse, error) {
	if err := validation.CheckMessageDeletion(request, c.Router.RefreshShardMap(ctx).GetGroupCount()); err != nil {
		return nil, err
	}
	var attempts routing.WriteAttempts
	response, err := callGroupService(ctx, c, int(request.Group), requiredGroupTimeout, reprisev1connect.NewGroupBufferServiceClient,
		routing.TrackAttempts(&attempts, reprisev1connect.GroupBufferServiceClient.DeleteMessages), request)
	if err == nil && request.ShardMapEpoch != nil {
		err = c.Router.ConfirmEpoch(ctx, int(request.Group), *request.ShardMapEpoch)
		if errors.Is(err, routing.ErrShardMoved) {
			return nil, reprisev1.NewError(rpc.OutcomeUnknown, "shards have moved since the messages were listed, so some may remain; list them again")
		}
	}
	if err != nil && attempts.MayHaveApplied() {
		return nil, reprisev1.NewError(rpc.OutcomeUnknown, "%s%v", routing.UnknownOutcomePrefix, err)
	}
	return response, err
}
