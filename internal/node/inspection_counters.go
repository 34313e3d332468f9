package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/node/groupview"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/datastore"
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

func (s groupInspectionService) ScanReservations(
	ctx context.Context, request *reprisev1.ListReservationsRequest,
) (*reprisev1.ListReservationsResponse, error) {
	if err := validation.CheckReservationsRequest(request); err != nil {
		return nil, rpc.EncodeError(err)
	}
	if len(request.Keys) > 0 {
		return server.EncodeResult(s.readReservations(ctx, request))
	}
	return server.EncodeResult(s.scanReservations(ctx, request))
}

func (s groupInspectionService) readReservations(
	ctx context.Context, request *reprisev1.ListReservationsRequest,
) (*reprisev1.ListReservationsResponse, error) {
	addresses := make([][]byte, len(request.Keys))
	for index, key := range request.Keys {
		addresses[index] = keyspace.NewAddress(keyspace.Counter, request.Counter, key)
	}
	counters, err := callInspector(ctx, s.node, true, func(i *replica.Inspector, done callback[[]replica.CounterCopy]) {
		i.CopyCounters(addresses, done)
	})
	return &reprisev1.ListReservationsResponse{Keys: groupview.AppendReservations(nil, s.getGroup(), counters)}, err
}

func (s groupInspectionService) scanReservations(
	ctx context.Context, request *reprisev1.ListReservationsRequest,
) (*reprisev1.ListReservationsResponse, error) {
	var cursor replica.CounterCursor
	if request.Cursor != "" {
		_, err := fmt.Sscanf(request.Cursor, reservationsCursorFormat, &cursor.Term, &cursor.NextPart)
		if err != nil || cursor.NextPart < 0 {
			return nil, validation.NewError("cursor", "it is not from a response of ListReservations")
		}
	}
	response, prefix := &reprisev1.ListReservationsResponse{}, groupview.GetAddressPrefix(keyspace.Counter, request.Counter)
	for startTime, isFirstSlice := time.Now(), true; !cursor.IsAtEnd(); isFirstSlice = false {
		if len(response.Keys) >= maxSliceItems || time.Since(startTime) >= scanDuration {
			response.Cursor = fmt.Sprintf(reservationsCursorFormat, cursor.Term, cursor.NextPart)
			break
		}
		copySlice := func(i *replica.Inspector, done callback[replica.CounterSlice]) {
			i.ScanTentativeCounters(prefix, cursor, maxSliceCounters, done)
		}
		slice, err := callInspector(ctx, s.node, isFirstSlice, copySlice)
		if err != nil {
			return nil, err
		}
		counters := slices.DeleteFunc(slice.Counters, func(counter replica.CounterCopy) bool {
			return counter.Reserved == 0 && counter.PreparedCredit == 0
		})
		cursor, response.Keys = slice.Next, groupview.AppendReservations(response.Keys, s.getGroup(), counters)
	}
	return response, nil
}

func (s groupInspectionService) OpenExport(
	ctx context.Context, request *reprisev1.OpenExportRequest,
) (*reprisev1.OpenExportResponse, error) {
	if err := validation.CheckCounterName(request.Name); err != nil {
		return nil, rpc.EncodeError(err)
	}
	kind := keyspace.Counter
	if request.ExportsMaps {
		kind = keyspace.Map
	}
	clock, err := callInspector(ctx, s.node, false, func(i *replica.Inspector, done callback[int64]) {
		i.GetExportServer().OpenExport(request.Id, groupview.GetAddressPrefix(kind, request.Name), done)
	})
	return server.EncodeResult(&reprisev1.OpenExportResponse{Clock: clock}, err)
}

func (s groupInspectionService) ReadExport(
	ctx context.Context, request *reprisev1.ReadExportRequest,
) (response *reprisev1.ReadExportResponse, err error) {
	first := datastore.ScanPosition{Shard: int(request.FirstShard), Address: request.FirstAddress}
	page, err := callInspector(ctx, s.node, false, func(i *replica.Inspector, done callback[*read.ExportPage]) {
		i.GetExportServer().ReadExport(request.Id, request.Timestamp, first, done)
	})
	if err == nil {
		response = groupview.ConvertExportPage(page)
	}
	return server.EncodeResult(response, err)
}

func (s groupInspectionService) CloseExport(
	ctx context.Context, request *reprisev1.CloseExportRequest,
) (*reprisev1.CloseExportResponse, error) {
	return server.EncodeResult(copyState(ctx, s.node, false, func(i *replica.Inspector) *reprisev1.CloseExportResponse {
		i.GetExportServer().CloseExport(request.Id)
		return &reprisev1.CloseExportResponse{}
	}))
}
