package client

import (
	"cmp"
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/admin/inspection"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

// ExportCounters passes every value other than zero of the named counter, or of all counters if name is empty, to
// callback. The values are one snapshot across groups, which includes every commit that was acknowledged before the
// call. Calls of callback are sequential, and its error is returned unchanged.
//
// The export is complete only if the result is nil. It fails with ErrFailedPrecondition if a leader changes or if
// callback makes a group wait for a minute; start a new one then. It requires the scope inspect.
func (c *Client) ExportCounters(ctx context.Context, name string, callback func(*reprisev1.CounterBatch) error) error {
	return runExport(ctx, c, inspection.Coordinator{Router: c.router}.ExportCounters,
		reprisev1connect.InspectionServiceClient.ExportCounters, &reprisev1.ExportCountersRequest{Counter: name}, callback)
}

// ExportMaps is ExportCounters for the entries of the named map, or of all maps.
func (c *Client) ExportMaps(ctx context.Context, name string, callback func(MapBatch) error) error {
	return runExport(ctx, c, inspection.Coordinator{Router: c.router}.ExportMaps,
		reprisev1connect.InspectionServiceClient.ExportMaps, &reprisev1.ExportMapsRequest{Map: name}, func(source *reprisev1.MapBatch) error {
			batch := MapBatch{source.Timestamp, make([]MapEntry, len(source.Entries)), source.ExportedShardCount}
			for index, entry := range source.Entries {
				batch.Entries[index] = MapEntry{entry.Map, entry.Key, apipayload.GetBytes(entry.Value)}
			}
			return callback(batch)
		})
}

// MapBatch is a part of an export of maps. Its entries have no order.
type MapBatch struct {
	// Timestamp is the same in every batch of an export.
	Timestamp int64
	Entries   []MapEntry
	// ExportedShardCount is how many of the 4,096 shards are complete.
	ExportedShardCount uint32
}

// MapEntry is the committed value of a key of a map.
type MapEntry struct {
	Map, Key string
	Value    Value
}

// exportMethod is a streaming method of InspectionService.
type exportMethod[Request, Batch any] = func(
	reprisev1connect.InspectionServiceClient, context.Context, Request,
) (*connect.ServerStreamForClient[Batch], error)

// runExport calls directMethod, or nodeMethod if this client may not coordinate an export or cannot reach the leaders.
func runExport[Request, Batch any](ctx context.Context, c *Client, directMethod func(context.Context, Request, func(*Batch) error) error,
	nodeMethod exportMethod[Request, Batch], request Request, callback func(*Batch) error) error {
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	var err, callbackErr error
	hasBatches := false
	handleBatch := func(batch *Batch) error {
		hasBatches, callbackErr = true, callback(batch)
		return callbackErr
	}
	needsNode := c.router.HasGateway()
	if !needsNode {
		err = directMethod(ctx, request, handleBatch)
		needsNode = err != nil && !hasBatches && errors.Is(convertError(ctx, err), ErrPermissionDenied)
	}
	if needsNode {
		err = exportThroughNode(ctx, c, nodeMethod, request, handleBatch)
	}
	if err == nil || callbackErr != nil {
		return callbackErr
	}
	return convertError(ctx, err)
}

// exportThroughNode lets a node coordinate an export. A coordinator raises the groups' clocks to a timestamp
// that it selects, so a client needs the scope administer to be one. The stream is released when ctx ends.
func exportThroughNode[Request, Batch any](
	ctx context.Context, c *Client, method exportMethod[Request, Batch], request Request, handleBatch func(*Batch) error,
) error {
	// An attempt ends with the first batch, because another node would select another timestamp.
	stream, err := routing.CallAnyNodeWithRetryTimeout(ctx, c.router, inspectionAttemptTimeout, inspectionRetryTimeout, reprisev1connect.NewInspectionServiceClient,
		func(attemptContext context.Context, service reprisev1connect.InspectionServiceClient) (*connect.ServerStreamForClient[Batch], error) {
			streamContext, cancel := context.WithCancel(ctx)
			defer context.AfterFunc(attemptContext, cancel)()
			stream, err := method(service, streamContext, request)
			if err == nil && !stream.Receive() {
				err = stream.Err()
			}
			return stream, cmp.Or(attemptContext.Err(), err)
		})
	if err != nil {
		return err
	}
	for hasBatch := true; hasBatch; hasBatch = stream.Receive() {
		if err := handleBatch(stream.Msg()); err != nil {
			return err
		}
	}
	if err := stream.Err(); err != nil {
		return rpc.DecodeError(err)
	}
	return nil
}
