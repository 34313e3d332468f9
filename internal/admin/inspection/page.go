package inspection

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

// splitCursor returns the epoch of the shard map under which a list began, and the position in that list. Once a shard has
// moved, a cursor begins with the epoch and a period.
func splitCursor(cursor string) (epoch uint64, position string) {
	epochText, position, hasEpoch := strings.Cut(cursor, ".")
	if epoch, err := strconv.ParseUint(epochText, 10, 64); hasEpoch && err == nil {
		return epoch, position
	}
	return 1, cursor
}

// newCursor returns "" for the empty position, which ends a list.
func (c Coordinator) newCursor(position string) string {
	if position == "" || c.listedMap.IsInitial() {
		return position
	}
	return fmt.Sprintf("%d.%s", c.listedMap.GetEpoch(), position)
}

// listPage calls list with a Coordinator that has listedMap. It repeats a first page during which a shard moves, and refuses
// a later one.
func listPage[Response any](ctx context.Context, c Coordinator, cursor string,
	list func(c Coordinator, position string) (*Response, error)) (response *Response, err error) {
	epoch, position := splitCursor(cursor)
	err = c.Router.RepeatUntilStable(ctx, func(shardMap *keyspace.ShardMap) (err error) {
		switch {
		case cursor != "" && epoch < shardMap.GetEpoch():
			return routing.NewMovedListError()
		case cursor != "" && epoch > shardMap.GetEpoch():
			return reprisev1.NewError(rpc.Unavailable, "cursor: it is from epoch %d of the shard map, but only epoch %d is known yet", epoch, shardMap.GetEpoch())
		}
		c.listedMap = shardMap
		response, err = list(c, position)
		return err
	})
	return response, err
}
