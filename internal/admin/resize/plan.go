// Package resize plans and performs the operator's side of adding groups, draining groups and moving shards. It sets a
// target in the log of group 0, which then moves the shards without the caller.
package resize

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// Transfer is the number of shards that one group gives to another.
type Transfer struct{ Source, Target, ShardCount int }

// NewBalancedTarget returns the map in which the ascending groups have equal numbers of shards, give or take one, and all
// others are removed. It moves the fewest shards, and of each group the smallest, because the time
// of a move is in proportion to its transactions. groups may go beyond those of present. shardSizes is a result of client.Client.EstimateShardSizes.
func NewBalancedTarget(present *keyspace.ShardMap, groups, shardSizes []int) *reprisev1.ShardMap {
	target := &reprisev1.ShardMap{GroupCount: uint32(max(present.GetGroupCount(), slices.Max(groups)+1)), Groups: present.EncodeGroups()}
	for group := range target.GroupCount {
		if !slices.Contains(groups, int(group)) {
			target.RemovedGroups = append(target.RemovedGroups, group)
		}
	}
	missingCounts := make([]int, target.GroupCount)
	bySize := slices.SortedStableFunc(slices.Values(groups), func(a, b int) int { return present.CountShards(b) - present.CountShards(a) })
	for rank, group := range bySize {
		missingCounts[group] = (keyspace.ShardCount + len(groups) - 1 - rank) / len(groups)
	}
	shards := make([]int, keyspace.ShardCount)
	for shard := range shards {
		shards[shard] = shard
	}
	slices.SortStableFunc(shards, func(a, b int) int { return shardSizes[b] - shardSizes[a] })
	var movingShards []int
	for _, shard := range shards {
		if group := present.GetGroup(shard); missingCounts[group] > 0 {
			missingCounts[group]--
		} else {
			movingShards = append(movingShards, shard)
		}
	}
	// Each pair of source and target costs a pass over the source's history, so a source has as few targets as possible.
	slices.SortFunc(movingShards, func(a, b int) int { return cmp.Or(present.GetGroup(a)-present.GetGroup(b), a-b) })
	for group, count := range missingCounts {
		for _, shard := range movingShards[:count] {
			assignShard(target, shard, group)
		}
		movingShards = movingShards[count:]
	}
	return target
}

// NewMoveTarget returns the map that differs from present only in the group of shard.
func NewMoveTarget(present *keyspace.ShardMap, shard, group int) (*reprisev1.ShardMap, error) {
	if shard < 0 || shard >= keyspace.ShardCount {
		return nil, fmt.Errorf("the shard is %d, expected 0 to %d", shard, keyspace.ShardCount-1)
	}
	if !present.HasGroup(group) {
		return nil, fmt.Errorf("the group is %d, expected one of %v", group, present.ListGroups())
	}
	target := rpc.EncodeShardMap(present)
	assignShard(target, shard, group)
	return target, nil
}

func assignShard(target *reprisev1.ShardMap, shard, group int) {
	binary.LittleEndian.PutUint16(target.Groups[2*shard:], uint16(group))
}

// ListTransfers returns the differences between two maps, ordered by source and target.
func ListTransfers(present, target *keyspace.ShardMap) (transfers []Transfer) {
	counts := map[Transfer]int{}
	for shard := range keyspace.ShardCount {
		if pair := (Transfer{Source: present.GetGroup(shard), Target: target.GetGroup(shard)}); pair.Source != pair.Target {
			counts[pair]++
		}
	}
	for pair, count := range counts {
		transfers = append(transfers, Transfer{pair.Source, pair.Target, count})
	}
	slices.SortFunc(transfers, func(a, b Transfer) int { return cmp.Or(a.Source-b.Source, a.Target-b.Target) })
	return transfers
}

// SelectGroups returns the lowest groupCount numbers that are neither removed nor in drainedGroups.
func SelectGroups(present *keyspace.ShardMap, groupCount int, drainedGroups []int) (groups []int, _ error) {
	for _, group := range drainedGroups {
		if group < 1 || group >= present.GetGroupCount() {
			return nil, fmt.Errorf("group %d cannot be drained; the cluster has the groups %v, of which group 0 must remain", group, present.ListGroups())
		}
	}
	for group := range keyspace.ShardCount {
		if !present.IsRemoved(group) && !slices.Contains(drainedGroups, group) {
			groups = append(groups, group)
		}
	}
	if groupCount < 1 || groupCount > len(groups) {
		return nil, fmt.Errorf("the number of groups is %d, expected 1 to %d", groupCount, len(groups))
	}
	return groups[:groupCount], nil
}
