package replica

import (
	"fmt"
	"math/bits"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

// shardMapVotes records which nodes are known to have this replica's shard map, and which have another.
type shardMapVotes struct {
	group    int
	shardMap *keyspace.ShardMap
	// confirmedSlots has, for each group, a bit for each node that has verified the same map against its data.
	confirmedSlots []uint8
	// conflicts are the recent ones.
	conflicts []topology.Conflict
}

func newShardMapVotes(group int, shardMap *keyspace.ShardMap) shardMapVotes {
	return shardMapVotes{group: group, shardMap: shardMap, confirmedSlots: make([]uint8, max(shardMap.GetGroupCount(), group+1))}
}

// countWitnessGroups returns the number of groups that must confirm the initial map to a new group. One that is added later
// owns no shard under that map, and asks only group 0, because any other may have been removed.
func countWitnessGroups(group int, initial *keyspace.ShardMap) int {
	if initial.HasGroup(group) {
		return initial.GetGroupCount()
	}
	return 1
}

// isForeign reports whether the sender of frame has another map.
func (v *shardMapVotes) isForeign(frame *peerpb.Frame) bool {
	return frame.GetShardMapDigest() != 0 && frame.GetShardMapDigest() != v.shardMap.GetDigest()
}

// recordFrame reports whether frame is the first confirmation by its sender.
func (v *shardMapVotes) recordFrame(from platform.NodeID, frame *peerpb.Frame) bool {
	if from.Group >= len(v.confirmedSlots) || v.hasConfirmed(from) || (frame.ShardMapDigest != nil && *frame.ShardMapDigest != v.shardMap.GetDigest()) {
		return false
	}
	v.confirmedSlots[from.Group] |= 1 << from.Slot
	return true
}

func (v *shardMapVotes) hasConfirmed(node platform.NodeID) bool {
	return v.confirmedSlots[node.Group]&(1<<node.Slot) != 0
}

// listUnconfirmedGroups returns the other groups of which no majority has confirmed the map.
func (v *shardMapVotes) listUnconfirmedGroups() (groups []int) {
	for group, slots := range v.confirmedSlots[:countWitnessGroups(v.group, v.shardMap)] {
		if group != v.group && bits.OnesCount8(slots) < platform.Majority {
			groups = append(groups, group)
		}
	}
	return groups
}

// findMajorityConflict returns a conflict that satisfies condition, if a majority of one group has such conflicts.
func (v *shardMapVotes) findMajorityConflict(condition func(topology.Conflict) bool) (topology.Conflict, bool) {
	nodeCounts := map[int]int{}
	for _, conflict := range v.conflicts {
		if !condition(conflict) {
			continue
		}
		nodeCounts[conflict.Node.Group]++
		if nodeCounts[conflict.Node.Group] >= platform.Majority {
			return conflict, true
		}
	}
	return topology.Conflict{}, false
}

// checkMembership returns an error if this group is not part of the cluster.
func (v *shardMapVotes) checkMembership(isNewGroup bool) error {
	conflict, exists := v.findMajorityConflict(func(conflict topology.Conflict) bool {
		// Nodes that merely list further groups must not stop a group that has data.
		return conflict.GroupCount <= v.group || isNewGroup
	})
	if !exists {
		return nil
	}
	return fmt.Errorf("group %d does not serve: its topology has %d groups, but group %d belongs to a cluster of %d; "+
		"only 'reprise cluster resize' adds or removes groups",
		v.group, v.shardMap.GetGroupCount(), conflict.Node.Group, conflict.GroupCount)
}

// checkConflicts returns an error if a node has another topology.
func (v *shardMapVotes) checkConflicts() error {
	if len(v.conflicts) == 0 {
		return nil
	}
	return fmt.Errorf("node %v is refused: its topology has %d groups, and that of this node %d",
		v.conflicts[0].Node, v.conflicts[0].GroupCount, v.shardMap.GetGroupCount())
}
