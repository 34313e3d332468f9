package node

import (
	"context"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/node/groupview"
	"github.com/gendry-freight/reprise/internal/node/replicaapi"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// A scan is a series of slices, each of which is one loop event. journal/inspection.md explains the sizes.
const (
	firstSliceItems = 256
	maxSliceItems   = 4096
	maxSliceBytes   = 1 << 20
	// scanDuration is the time after which a call starts no further slice.
	scanDuration = 250 * time.Millisecond
	// lockScanDuration bounds the search for lock holders. It is below the caller's timeout.
	lockScanDuration = 3 * time.Second
)

// groupInspectionService implements GroupInspectionService on this node's replica.
type groupInspectionService struct {
	node *node
}

func (s groupInspectionService) getGroup() int { return s.node.config.Self.Group }

// callback receives the answer of a replica.
type callback[T any] = func(T, *request.Error)

// callInspector runs start on the loop if this node serves, and waits for its answer. See
// replica.InspectionService.GetInspector.
func callInspector[T any](
	ctx context.Context, n *node, confirmsLeadership bool, start func(*replica.Inspector, callback[T]),
) (T, error) {
	return callReplica(ctx, n, notLeader, func(r *replica.Replica, done replicaapi.Callback[T]) {
		r.Inspection.GetInspector(confirmsLeadership, func(i *replica.Inspector, err *request.Error) {
			if err != nil {
				done(*new(T), rpc.ToAPIError(err))
			} else {
				start(i, replicaapi.ConvertError(done))
			}
		})
	})
}

// copyState is callInspector for a function that answers at once and cannot fail.
func copyState[T any](
	ctx context.Context, n *node, confirmsLeadership bool, makeCopy func(*replica.Inspector) T,
) (T, error) {
	return callInspector(ctx, n, confirmsLeadership, func(i *replica.Inspector, done callback[T]) {
		done(makeCopy(i), nil)
	})
}

func (s groupInspectionService) InspectHome(
	ctx context.Context, request *reprisev1.DescribeTransactionRequest,
) (response *reprisev1.InspectHomeResponse, err error) {
	home, err := callInspector(ctx, s.node, true, func(i *replica.Inspector, done callback[*replica.HomeCopy]) {
		i.CopyHome(request.Id, done)
	})
	if err == nil {
		response, err = groupview.DescribeHome(s.getGroup(), request.Id, home)
	}
	return server.EncodeResult(response, err)
}

func (s groupInspectionService) ReplayWaits(
	ctx context.Context, request *reprisev1.DescribeTransactionRequest,
) (*reprisev1.ReplayWaitsResponse, error) {
	step, err := callInspector(ctx, s.node, false, func(i *replica.Inspector, done callback[[]byte]) {
		i.ReplaySuspended(request.Id, func(step []byte) { done(step, nil) })
	})
	return server.EncodeResult(&reprisev1.ReplayWaitsResponse{Waits: groupview.DescribeReplay(step)}, err)
}

func (s groupInspectionService) InspectParticipant(
	ctx context.Context, request *reprisev1.InspectParticipantRequest,
) (*reprisev1.InspectParticipantResponse, error) {
	participant, err := copyState(ctx, s.node, true, func(i *replica.Inspector) replica.ParticipantCopy {
		return i.CopyParticipant(int(request.HomeGroup), request.Number)
	})
	deadline := time.Now().Add(lockScanDuration)
	for err == nil && participant.LacksLockHolders(maxSliceItems) && time.Now().Before(deadline) {
		// If ctx ends, the loop may run the closure after participant has been assigned.
		previous := participant
		participant, err = copyState(ctx, s.node, false, func(i *replica.Inspector) replica.ParticipantCopy {
			return i.ScanLockHolders(previous, maxSliceItems)
		})
	}
	return server.EncodeResult(groupview.DescribeParticipant(s.getGroup(), participant), err)
}

func (s groupInspectionService) ResolveTransactions(
	ctx context.Context, request *reprisev1.ResolveTransactionsRequest,
) (*reprisev1.ResolveTransactionsResponse, error) {
	if err := validation.CheckBatchSize("numbers", len(request.Numbers)); err != nil {
		return nil, rpc.EncodeError(err)
	}
	response := &reprisev1.ResolveTransactionsResponse{}
	for numbers := range slices.Chunk(request.Numbers, groupview.MaxBlockers) {
		ids, err := copyState(ctx, s.node, false, func(i *replica.Inspector) []string {
			return i.ListTransactionIDs(numbers)
		})
		if err != nil {
			return server.EncodeResult(response, err)
		}
		response.Ids = append(response.Ids, ids...)
	}
	return response, nil
}

func (s groupInspectionService) ScanTransactions(
	ctx context.Context, request *reprisev1.ScanTransactionsRequest,
) (*reprisev1.ScanTransactionsResponse, error) {
	if err := validation.CheckTransactionFilter(request.Filter, request.MaxCount, len(s.node.router.GetTopology().Groups)); err != nil {
		return nil, rpc.EncodeError(err)
	}
	var silentGroups []int
	var err error
	if !request.Finished && len(request.Position.GetCoordinates()) == 0 && groupview.MayMatchNewTransaction(request.Filter, time.Now()) {
		silentGroups, err = callInspector(ctx, s.node, true, (*replica.Inspector).AwaitCommittedChildren)
		if err != nil {
			return nil, server.EncodeError(err)
		}
	}
	// Every page confirms the leadership, so that no slice is older than its request.
	shardMap, err := copyState(ctx, s.node, true, getShardMap)
	if err != nil {
		return nil, server.EncodeError(err)
	}
	scan, scanErr := groupview.NewScan(s.getGroup(), shardMap, request)
	if scanErr != nil {
		return nil, rpc.EncodeError(scanErr)
	}
	readBlocks := func(lastSequence uint64, needsAudits func(*historypb.Block) bool) ([]*historypb.Block, error) {
		return callInspector(ctx, s.node, false, func(i *replica.Inspector, done callback[[]*historypb.Block]) {
			i.ReadBlocksBackward(lastSequence, needsAudits, done)
		})
	}
	for startTime, itemCount := time.Now(), firstSliceItems; ; itemCount = min(2*itemCount, maxSliceItems) {
		if request.Finished {
			err = scan.AddFinished(readBlocks)
		} else {
			err = s.scanOpen(ctx, scan, itemCount)
		}
		if err != nil || scan.IsDone() || time.Since(startTime) >= scanDuration {
			response := scan.Finish()
			for _, group := range silentGroups {
				response.SilentParentGroups = append(response.SilentParentGroups, uint32(group))
			}
			return server.EncodeResult(response, err)
		}
	}
}

func (s groupInspectionService) scanOpen(ctx context.Context, scan *groupview.Scan, timerLimit int) error {
	cursor := scan.GetOpenCursor()
	slice, err := copyState(ctx, s.node, false, func(i *replica.Inspector) replica.OpenSlice {
		return i.ScanOpenTransactions(cursor, timerLimit, maxSliceBytes)
	})
	if err != nil {
		return err
	}
	return scan.AddOpen(slice)
}
