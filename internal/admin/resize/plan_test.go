package resize

import (
	"math/rand/v2"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
)

func TestRandomResizesAreBalancedAndMoveTheFewestShards(t *testing.T) {
	random, present := rand.New(rand.NewPCG(1, 2)), keyspace.NewInitialShardMap(2)
	for range 100 {
		groupCount := 1 + random.IntN(48)
		groups, err := SelectGroups(present, groupCount, nil)
		if err != nil {
			t.Fatal(err)
		}
		target, err := keyspace.DecodeShardMap(NewBalancedTarget(present, groups))
		if err != nil || len(target.ListGroups()) != groupCount {
			t.Fatalf("the target is %v with error %v, expected %d groups", target, err, groupCount)
		}
		gainedCount, movedCount := 0, 0
		for _, group := range groups {
			if excess := target.CountShards(group) - keyspace.ShardCount/groupCount; excess < 0 || excess > 1 || present.IsRemoved(group) {
				t.Fatalf("group %d has %d shards among %d groups, and the removed ones were %v", group, target.CountShards(group), groupCount, present.ListRemovedGroups())
			}
			gainedCount += max(0, target.CountShards(group)-present.CountShards(group))
		}
		for _, transfer := range ListTransfers(present, target) {
			movedCount += transfer.ShardCount
		}
		if movedCount != gainedCount {
			t.Fatalf("%d shards move, expected %d", movedCount, gainedCount)
		}
		present = target
	}
}

func TestInvalidSelectionsAreRefused(t *testing.T) {
	present := keyspace.NewInitialShardMap(2)
	for _, arguments := range [][]int{{0}, {keyspace.ShardCount + 1}, {1, 0}, {1, 2}} {
		if groups, err := SelectGroups(present, arguments[0], arguments[1:]); err == nil {
			t.Errorf("the arguments %v select %v, expected an error", arguments, groups)
		}
	}
}
