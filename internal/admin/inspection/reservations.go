package inspection

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// A cursor of ListReservations is this version, a group, a colon and that group's cursor.
const reservationsCursorVersion = "1:"

// ListReservations implements InspectionService.
func (c Coordinator) ListReservations(ctx context.Context, request *reprisev1.ListReservationsRequest) (*reprisev1.ListReservationsResponse, error) {
	if err := validation.CheckReservationsRequest(request); err != nil {
		return nil, err
	}
	if request.Cursor == "" {
		err := routing.NewNameChecker(c.Router).CheckCounter(ctx, request.Counter)
		if err != nil {
			return nil, err
		}
	}
	return listPage(ctx, c, request.Cursor, func(c Coordinator, position string) (*reprisev1.ListReservationsResponse, error) {
		return c.listReservationsPage(ctx, request, position)
	})
}

func (c Coordinator) listReservationsPage(ctx context.Context, request *reprisev1.ListReservationsRequest, position string) (*reprisev1.ListReservationsResponse, error) {
	if len(request.Keys) > 0 {
		return c.readReservations(ctx, request)
	}
	position, hasVersion := strings.CutPrefix(cmp.Or(position, reservationsCursorVersion+"0:"), reservationsCursorVersion)
	groupText, groupCursor, _ := strings.Cut(position, ":")
	group, err := strconv.Atoi(groupText)
	if !hasVersion || err != nil || !c.listedMap.HasGroup(group) {
		return nil, validation.NewError("cursor", "it is not from a response of ListReservations of this cluster")
	}
	response, err := callGroup(ctx, c, group, requiredGroupTimeout, groupClient.ScanReservations,
		&reprisev1.ListReservationsRequest{Counter: request.Counter, Cursor: groupCursor})
	if err != nil {
		return nil, err
	}
	if response.Cursor == "" {
		group = c.findNextGroup(group + 1)
	}
	if group < c.listedMap.GetGroupCount() {
		response.Cursor = c.newCursor(fmt.Sprintf("%s%d:%s", reservationsCursorVersion, group, response.Cursor))
	}
	return response, nil
}

func (c Coordinator) readReservations(ctx context.Context, request *reprisev1.ListReservationsRequest) (*reprisev1.ListReservationsResponse, error) {
	shardMap := c.listedMap
	groupCount := shardMap.GetGroupCount()
	keysByGroup, indexesByGroup := make([][]string, groupCount), make([][]int, groupCount)
	for index, key := range request.Keys {
		group := shardMap.GetOwner(keyspace.NewAddress(keyspace.Counter, request.Counter, key))
		keysByGroup[group], indexesByGroup[group] = append(keysByGroup[group], key), append(indexesByGroup[group], index)
	}
	response := &reprisev1.ListReservationsResponse{Keys: make([]*reprisev1.CounterReservations, len(request.Keys))}
	if err := c.callAllGroups(shardMap, func(group int) error {
		keys := keysByGroup[group]
		if len(keys) == 0 {
			return nil
		}
		share, err := callGroup(ctx, c, group, requiredGroupTimeout, groupClient.ScanReservations, &reprisev1.ListReservationsRequest{Counter: request.Counter, Keys: keys})
		if err != nil {
			return err
		}
		if len(share.Keys) != len(keys) {
			return reprisev1.NewError(rpc.Internal, "group %d returned %d values for %d keys", group, len(share.Keys), len(keys))
		}
		for shareIndex, index := range indexesByGroup[group] {
			response.Keys[index] = share.Keys[shareIndex]
		}
		return nil
	}); err != nil {
		return nil, err
	}
	return response, nil
}
