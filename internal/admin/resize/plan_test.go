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
		target, err := keyspace.DecodeShardMap(NewBalancedTarget(present, groups, random.Perm(8 * keyspace.ShardCount)[:keyspace.ShardCount]))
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

func TestGrowthMovesTheSmallestShards(t *testing.T) {
	present, sizes := keyspace.NewInitialShardMap(2), make([]int, keyspace.ShardCount)
	sizes[4000], sizes[4095] = 1, 600_000
	target, err := keyspace.DecodeShardMap(NewBalancedTarget(present, []int{0, 1, 2, 3}, sizes))
	if err != nil || target.GetGroup(4000) != 0 || target.GetGroup(4095) != 1 || target.GetGroup(4094) == 0 {
		t.Fatalf("the target is %v with error %v, expected that of the last shards only 4000 and 4095 stay", target, err)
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
