package node

import (
	"context"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/node/groupview"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/memory"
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
	node       *node
	groupCount int
}

func (s groupInspectionService) getGroup() int { return s.node.config.Self.Group }

// callInspector runs start on the loop if this node serves, and waits for its answer. See replica.Replica.Inspect.
func callInspector[T any](ctx context.Context, n *node, confirmsLeadership bool, start func(replica.Inspector, func(T, *reprisev1.Error))) (T, error) {
	return callReplica(ctx, n, notLeader, func(r *replica.Replica, done func(T, *reprisev1.Error)) {
		r.Inspect(confirmsLeadership, func(inspector replica.Inspector) { start(inspector, done) }, func(err *reprisev1.Error) { done(*new(T), err) })
	})
}

// copyState is callInspector for a function that answers at once and cannot fail.
func copyState[T any](ctx context.Context, n *node, confirmsLeadership bool, makeCopy func(replica.Inspector) T) (T, error) {
	return callInspector(ctx, n, confirmsLeadership, func(inspector replica.Inspector, done func(T, *reprisev1.Error)) { done(makeCopy(inspector), nil) })
}

func (s groupInspectionService) InspectHome(ctx context.Context, request *reprisev1.DescribeTransactionRequest) (response *reprisev1.InspectHomeResponse, err error) {
	home, err := callInspector(ctx, s.node, true, func(inspector replica.Inspector, done func(*replica.HomeCopy, *reprisev1.Error)) {
		if err := inspector.CheckHome(request.Id); err != nil {
			done(nil, err)
			return
		}
		inspector.CopyHome(request.Id, done)
	})
	if err == nil {
		response, err = groupview.DescribeHome(s.getGroup(), request.Id, home)
	}
	return server.EncodeResult(response, err)
}

func (s groupInspectionService) ReplayWaits(ctx context.Context, request *reprisev1.DescribeTransactionRequest) (*reprisev1.ReplayWaitsResponse, error) {
	step, err := callInspector(ctx, s.node, false, func(inspector replica.Inspector, done func([]byte, *reprisev1.Error)) {
		inspector.ReplaySuspended(request.Id, func(step []byte) { done(step, nil) })
	})
	return server.EncodeResult(&reprisev1.ReplayWaitsResponse{Waits: groupview.DescribeReplay(step)}, err)
}

func (s groupInspectionService) InspectParticipant(ctx context.Context, request *reprisev1.InspectParticipantRequest) (*reprisev1.InspectParticipantResponse, error) {
	transaction := engine.TransactionReference{Home: int(request.HomeGroup), Number: request.Number}
	participation, err := copyState(ctx, s.node, true, func(inspector replica.Inspector) engine.ParticipationCopy {
		return inspector.State.CopyParticipation(transaction)
	})
	var holders []engine.LockHolder
	if err == nil {
		holders, err = s.findLockHolders(ctx, participation)
	}
	holders = slices.DeleteFunc(holders, func(holder engine.LockHolder) bool { return holder.Transaction == transaction })
	return server.EncodeResult(groupview.DescribeParticipant(s.getGroup(), participation, holders), err)
}

// findLockHolders scans until it has found as many holders as the awaited locks have, or enough to show.
func (s groupInspectionService) findLockHolders(ctx context.Context, participation engine.ParticipationCopy) (holders []engine.LockHolder, err error) {
	var addresses [][]byte
	holdCount := 0
	for _, hold := range participation.Holds {
		if hold.LockHoldCount > 0 {
			addresses, holdCount = append(addresses, hold.Operation.Address), holdCount+hold.LockHoldCount
		}
	}
	type slice struct {
		holders  []engine.LockHolder
		nextPart int
	}
	holdCount = min(holdCount, maxSliceItems)
	for part, startTime := 0, time.Now(); err == nil && part < memory.PartCount && len(holders) < holdCount && time.Since(startTime) < lockScanDuration; {
		var next slice
		next, err = copyState(ctx, s.node, false, func(inspector replica.Inspector) (next slice) {
			next.holders, next.nextPart = inspector.State.ScanLockHolders(addresses, part, maxSliceItems)
			return next
		})
		if err == nil {
			holders, part = append(holders, next.holders...), next.nextPart
		}
	}
	return holders, err
}

func (s groupInspectionService) ResolveTransactions(ctx context.Context, request *reprisev1.ResolveTransactionsRequest) (*reprisev1.ResolveTransactionsResponse, error) {
	if err := validation.CheckBatchSize("numbers", len(request.Numbers)); err != nil {
		return nil, rpc.EncodeError(err)
	}
	response := &reprisev1.ResolveTransactionsResponse{}
	for numbers := range slices.Chunk(request.Numbers, groupview.MaxBlockers) {
		ids, err := copyState(ctx, s.node, false, func(inspector replica.Inspector) (ids []string) {
			for _, number := range numbers {
				ids = append(ids, inspector.State.CopyTransaction(number).GetId())
			}
			return ids
		})
		if err != nil {
			return server.EncodeResult(response, err)
		}
		response.Ids = append(response.Ids, ids...)
	}
	return response, nil
}

func (s groupInspectionService) ScanTransactions(ctx context.Context, request *reprisev1.ScanTransactionsRequest) (*reprisev1.ScanTransactionsResponse, error) {
	if err := validation.CheckTransactionFilter(request.Filter, request.MaxCount, s.groupCount); err != nil {
		return nil, rpc.EncodeError(err)
	}
	scan, scanErr := groupview.NewScan(s.getGroup(), request)
	if scanErr != nil {
		return nil, rpc.EncodeError(scanErr)
	}
	for startTime, itemCount := time.Now(), firstSliceItems; ; itemCount = min(2*itemCount, maxSliceItems) {
		var err error
		if request.Finished {
			err = s.scanFinished(ctx, scan)
		} else {
			err = s.scanOpen(ctx, scan, itemCount)
		}
		if err != nil || scan.IsDone() || time.Since(startTime) >= scanDuration {
			return server.EncodeResult(scan.Finish(), err)
		}
	}
}

func (s groupInspectionService) scanOpen(ctx context.Context, scan *groupview.Scan, timerLimit int) error {
	isBeginning := scan.IsBeginning()
	var cursor engine.ScanCursor
	if !isBeginning {
		cursor = scan.GetOpenCursor()
	}
	slice, err := copyState(ctx, s.node, isBeginning, func(inspector replica.Inspector) groupview.OpenSlice {
		slice := groupview.OpenSlice{Cursor: cursor, Deployments: inspector.CopyDeployments()}
		if isBeginning {
			slice.Cursor = inspector.State.BeginScan()
		}
		slice.Transactions, slice.IsComplete = inspector.State.CopyScannedTransactions(&slice.Cursor, timerLimit, maxSliceBytes)
		return slice
	})
	if err != nil {
		return err
	}
	return scan.AddOpen(slice)
}

func (s groupInspectionService) scanFinished(ctx context.Context, scan *groupview.Scan) error {
	lastSequence := scan.GetLastSequence()
	blocks, err := callInspector(ctx, s.node, scan.IsBeginning(), func(inspector replica.Inspector, done func([]*historypb.Block, *reprisev1.Error)) {
		inspector.ReadBlocksBackward(lastSequence, scan.NeedsAudits, done)
	})
	if err != nil {
		return err
	}
	return scan.AddBlocks(blocks)
}
