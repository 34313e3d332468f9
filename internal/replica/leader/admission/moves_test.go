package admission

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// The audit of a conflict has removed that conflict, and the original has moved before the second comparison.
func TestRedirectReplacesTheResultOfALookup(t *testing.T) {
	shardMap, id := keyspace.NewInitialShardMap(2), "id"
	for shardMap.GetHome(id) == 0 {
		id += "-"
	}
	a := &Controller{Config: Config{State: &stateview.Summary{ShardMap: shardMap, HasSeenMove: true}}}
	w := &write{start: &enginepb.Start{Id: id}, result: &request.WriteResult{}, firstEpoch: 1, isDuplicate: true, original: &originalWrite{}}
	a.refuseIfMoved(w)
	w.setResult()
	if w.result.Duplicate || w.result.Error == nil || w.result.Error.ShardMapEpoch == 0 {
		t.Errorf("the result is %+v, expected a redirect", w.result)
	}
}
