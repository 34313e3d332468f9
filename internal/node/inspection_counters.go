package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	core "github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/node/groupview"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/memory"
	"github.com/gendry-freight/reprise/internal/replica/read"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

const (
	// maxSliceCounters also bounds the reads for which a slice occupies the data store's queue.
	maxSliceCounters = 2048
	// reservationsCursorFormat has the term and the next part. Parts differ between processes.
	reservationsCursorFormat = "%d.%d"
)

func (s groupInspectionService) ScanReservations(ctx context.Context, request *reprisev1.ListReservationsRequest) (*reprisev1.ListReservationsResponse, error) {
	if err := validation.CheckReservationsRequest(request); err != nil {
		return nil, rpc.EncodeError(err)
	}
	if len(request.Keys) > 0 {
		return server.EncodeResult(s.readReservations(ctx, request))
	}
	return server.EncodeResult(s.scanReservations(ctx, request))
}

func (s groupInspectionService) readReservations(ctx context.Context, request *reprisev1.ListReservationsRequest) (*reprisev1.ListReservationsResponse, error) {
	addresses := make([][]byte, len(request.Keys))
	for index, key := range request.Keys {
		addresses[index] = keyspace.NewAddress(keyspace.Counter, request.Counter, key)
	}
	counters, err := callInspector(ctx, s.node, true, func(inspector replica.Inspector, done func([]replica.CounterCopy, *reprisev1.Error)) {
		if err := inspector.CheckOwner(addresses); err != nil {
			done(nil, err)
			return
		}
		inspector.CopyCounters(addresses, done)
	})
	return &reprisev1.ListReservationsResponse{Keys: groupview.AppendReservations(nil, s.getGroup(), counters)}, err
}

func (s groupInspectionService) scanReservations(ctx context.Context, request *reprisev1.ListReservationsRequest) (*reprisev1.ListReservationsResponse, error) {
	type slice struct {
		counters []replica.CounterCopy
		term     uint64
		nextPart int
	}
	var last slice
	if request.Cursor != "" {
		if _, err := fmt.Sscanf(request.Cursor, reservationsCursorFormat, &last.term, &last.nextPart); err != nil || last.nextPart < 0 {
			return nil, validation.NewError("cursor", "it is not from a response of ListReservations")
		}
	}
	response, prefix := &reprisev1.ListReservationsResponse{}, groupview.GetCounterPrefix(request.Counter)
	for startTime := time.Now(); last.nextPart < memory.PartCount; {
		if len(response.Keys) >= maxSliceItems || time.Since(startTime) >= scanDuration {
			response.Cursor = fmt.Sprintf(reservationsCursorFormat, last.term, last.nextPart)
			break
		}
		next, err := callInspector(ctx, s.node, last.nextPart == 0, func(inspector replica.Inspector, done func(slice, *reprisev1.Error)) {
			if last.nextPart > 0 && inspector.Term != last.term {
				done(slice{}, reprisev1.NewError(rpc.FailedPrecondition, "the leader of group %d has changed during the scan; start it again", s.getGroup()))
				return
			}
			addresses, nextPart := inspector.State.ScanTentativeAddresses(prefix, last.nextPart, maxSliceCounters)
			inspector.CopyCounters(addresses, func(counters []replica.CounterCopy, err *reprisev1.Error) {
				done(slice{counters, inspector.Term, nextPart}, err)
			})
		})
		if err != nil {
			return nil, err
		}
		next.counters = slices.DeleteFunc(next.counters, func(counter replica.CounterCopy) bool { return counter.Reserved == 0 && counter.PreparedCredit == 0 })
		last, response.Keys = next, groupview.AppendReservations(response.Keys, s.getGroup(), next.counters)
	}
	return response, nil
}

func (s groupInspectionService) OpenExport(ctx context.Context, request *reprisev1.OpenExportRequest) (*reprisev1.OpenExportResponse, error) {
	if err := validation.CheckCounterName(request.Counter); err != nil {
		return nil, rpc.EncodeError(err)
	}
	clock, err := callInspector(ctx, s.node, false, func(inspector replica.Inspector, done func(int64, *reprisev1.Error)) {
		inspector.Leader.GetReadServer().OpenExport(request.Id, groupview.GetCounterPrefix(request.Counter),
			func(clock int64, err *core.Error) { done(clock, rpc.ToAPIError(err)) })
	})
	return server.EncodeResult(&reprisev1.OpenExportResponse{Clock: clock}, err)
}

func (s groupInspectionService) ReadExport(ctx context.Context, request *reprisev1.ReadExportRequest) (response *reprisev1.ReadExportResponse, err error) {
	page, err := callInspector(ctx, s.node, false, func(inspector replica.Inspector, done func(*read.ExportPage, *reprisev1.Error)) {
		inspector.Leader.GetReadServer().ReadExport(request.Id, request.Timestamp, int(request.FirstShard),
			func(page *read.ExportPage, err *core.Error) { done(page, rpc.ToAPIError(err)) })
	})
	if err == nil {
		response = groupview.ConvertExportPage(page)
	}
	return server.EncodeResult(response, err)
}

func (s groupInspectionService) CloseExport(ctx context.Context, request *reprisev1.CloseExportRequest) (*reprisev1.CloseExportResponse, error) {
	return server.EncodeResult(copyState(ctx, s.node, false, func(inspector replica.Inspector) *reprisev1.CloseExportResponse {
		inspector.Leader.GetReadServer().CloseExport(request.Id)
		return &reprisev1.CloseExportResponse{}
	}))
}
