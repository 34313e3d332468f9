package inspection

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

// closeTimeout is short because a leader also ends an idle export by itself.
const closeTimeout = time.Second

// ExportCounters implements InspectionService. Calls of send are sequential, and an error of send is returned unchanged.
func (c Coordinator) ExportCounters(ctx context.Context, request *reprisev1.ExportCountersRequest, send func(*reprisev1.CounterBatch) error) error {
	if err := routing.NewNameChecker(c.Router).CheckCounter(ctx, request.Counter); err != nil {
		return err
	}
	return c.exportValues(ctx, request.Counter, false, func(page *reprisev1.ReadExportResponse, timestamp int64, shardCount uint32) error {
		return send(&reprisev1.CounterBatch{Timestamp: timestamp, Values: page.Values, ExportedShardCount: shardCount})
	})
}

// ExportMaps is ExportCounters for maps.
func (c Coordinator) ExportMaps(ctx context.Context, request *reprisev1.ExportMapsRequest, send func(*reprisev1.MapBatch) error) error {
	if err := routing.NewNameChecker(c.Router).CheckMap(ctx, request.Map); err != nil {
		return err
	}
	return c.exportValues(ctx, request.Map, true, func(page *reprisev1.ReadExportResponse, timestamp int64, shardCount uint32) error {
		return send(&reprisev1.MapBatch{Timestamp: timestamp, Entries: page.Entries, ExportedShardCount: shardCount})
	})
}

// exportValues is a snapshot read: it opens a session in each group, and reads all of them at the highest clock. send
// gets the number of shards that all pages so far have completed.
func (c Coordinator) exportValues(
	ctx context.Context, name string, exportsMaps bool, send func(page *reprisev1.ReadExportResponse, timestamp int64, shardCount uint32) error,
) error {
	id, shardMap := rand.Uint64(), c.Router.RefreshShardMap(ctx)
	defer routing.CallAllGroups(shardMap, func(group int) error {
		_, err := callGroup(context.WithoutCancel(ctx), c, group, closeTimeout, groupClient.CloseExport, &reprisev1.CloseExportRequest{Id: id})
		return err
	})
	// Each group fails the export if its shard map changes, so they must only begin under the same one.
	clocks, opener := make([]int64, shardMap.GetGroupCount()), Coordinator{Router: c.Router, listedMap: shardMap}
	if err := c.callAllGroups(shardMap, func(group int) error {
		response, err := callGroup(ctx, opener, group, requiredGroupTimeout, groupClient.OpenExport, &reprisev1.OpenExportRequest{Id: id, Name: name, ExportsMaps: exportsMaps})
		clocks[group] = response.GetClock()
		return err
	}); errors.Is(err, routing.ErrShardMoved) {
		return reprisev1.NewError(rpc.Unavailable, "shards are moving; wait for the end of the resize, or pause it")
	} else if err != nil {
		return err
	}

	var mutex sync.Mutex // It guards shardCount and sendErr, and serializes send.
	var sendErr error
	timestamp, shardCount := slices.Max(clocks), uint32(0)
	tasks, taskContext := errgroup.WithContext(ctx)
	for _, group := range shardMap.ListGroups() {
		tasks.Go(func() error {
			request := &reprisev1.ReadExportRequest{Id: id, Timestamp: timestamp}
			return c.readExport(taskContext, group, request, func(page *reprisev1.ReadExportResponse) error {
				mutex.Lock()
				defer mutex.Unlock()
				// After a resize, the last pages of a group can cover only the shards of others.
				if shardCount == keyspace.ShardCount || sendErr != nil {
					return sendErr
				}
				shardCount += page.ShardCount
				sendErr = send(page, timestamp, shardCount)
				return sendErr
			})
		})
	}
	if err := tasks.Wait(); err != nil || shardCount == keyspace.ShardCount {
		return err
	}
	return reprisev1.NewError(rpc.Internal, "the groups have exported %d shards, expected %d", shardCount, keyspace.ShardCount)
}

func (c Coordinator) readExport(ctx context.Context, group int, request *reprisev1.ReadExportRequest, send func(*reprisev1.ReadExportResponse) error) error {
	for request.FirstShard < keyspace.ShardCount {
		page, err := callGroup(ctx, c, group, requiredGroupTimeout, groupClient.ReadExport, request)
		if err == nil {
			err = send(page)
		}
		if err != nil {
			return err
		}
		request.FirstShard, request.FirstAddress = page.NextShard, page.NextAddress
	}
	return nil
}
