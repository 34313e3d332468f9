package routing

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// refreshTimeout limits a request for the topology.
const refreshTimeout = 2 * time.Second

// routingTable is an immutable version of what a Router knows about the cluster.
//
// Invariant: groups has an element for each group of topology, which has at least the groups of shardMap.
type routingTable struct {
	topology *reprisev1.Topology
	shardMap *keyspace.ShardMap
	groups   []*group
}

// GetTopology returns the cluster's ID and the addresses that r calls. The caller must not modify it.
func (r *Router) GetTopology() *reprisev1.Topology { return r.table.Load().topology }

// GetShardMap returns the newest shard map that r has learned.
func (r *Router) GetShardMap() *keyspace.ShardMap { return r.table.Load().shardMap }

// GetGroupCount returns the number of groups in the shard map, including the removed ones.
func (r *Router) GetGroupCount() int { return r.GetShardMap().GetGroupCount() }

// GetFailureSignal returns a channel that receives after an attempt has failed, which may be due to an outdated address.
func (r *Router) GetFailureSignal() <-chan struct{} { return r.failures }

// MergeTopology adopts the further groups of other, its addresses of a higher generation and its shard map of a higher
// epoch, so answers may arrive in any order. Attempts in flight stay on their node.
func (r *Router) MergeTopology(other *reprisev1.Topology) {
	r.tableMutex.Lock()
	defer r.tableMutex.Unlock()
	initialGroupCount := rpc.GetInitialGroupCount(r.config.Topology)
	if other.ClusterId != r.config.Topology.ClusterId || rpc.GetInitialGroupCount(other) != initialGroupCount {
		return
	}
	merged := *r.table.Load()
	merged.topology, merged.groups = proto.CloneOf(merged.topology), slices.Clone(merged.groups)
	for index, source := range other.Groups {
		if index < len(merged.groups) {
			r.mergeAddresses(merged.groups[index], merged.topology.Groups[index], source)
		} else {
			merged.groups = append(merged.groups, r.newGroupLocked(index, source.Addresses))
			merged.topology.Groups = append(merged.topology.Groups, proto.CloneOf(source))
		}
	}
	if other.ShardMap.GetEpoch() > merged.shardMap.GetEpoch() {
		if decoded, err := keyspace.DecodeShardMap(other.ShardMap); err == nil && decoded.GetGroupCount() <= len(merged.groups) {
			merged.shardMap = decoded
		}
	}
	if !merged.shardMap.IsInitial() || len(merged.groups) > initialGroupCount {
		merged.topology.ShardMap, merged.topology.InitialGroupCount = rpc.EncodeShardMap(merged.shardMap), new(uint32(initialGroupCount))
	}
	r.table.Store(&merged)
}

func (r *Router) mergeAddresses(members *group, target, source *reprisev1.GroupAddresses) {
	target.IsRetired = rpc.ToOptionalFlag(target.GetIsRetired() || source.GetIsRetired())
	for slot := range min(len(target.Addresses), len(source.Addresses), len(source.Generations)) {
		target.Generations = append(target.Generations, make([]int64, max(0, len(target.Addresses)-len(target.Generations)))...)
		if source.Generations[slot] > target.Generations[slot] {
			target.Addresses[slot], target.Generations[slot] = source.Addresses[slot], source.Generations[slot]
			if !r.config.LocalOnly {
				members.watchdogs[slot].setNode(r.newNode(platform.NodeID{Group: members.index, Slot: slot}, source.Addresses[slot]))
			}
		}
	}
}

func (r *Router) newGroupLocked(index int, addresses []string) *group {
	members := &group{index: index}
	if r.config.LocalOnly {
		return members
	}
	for slot, address := range addresses {
		id := platform.NodeID{Group: index, Slot: slot}
		if r.config.Local != nil && r.config.LocalID == id {
			members.leaderSlot = slot
		}
		members.watchdogs = append(members.watchdogs, &watchdog{group: members, slot: slot})
		members.watchdogs[slot].setNode(r.newNode(id, address))
	}
	r.applyGatewayLocked(members)
	return members
}

func (r *Router) newNode(id platform.NodeID, address string) Node {
	if r.config.Local != nil && r.config.LocalID == id {
		return r.config.Local
	}
	remote := r.config.Transport.NewGroupMember(address, r.config.Topology, id)
	if r.config.Local != nil {
		return &mergingNode{Node: remote}
	}
	return remote
}

// ReplaceLocalNode makes r call the address of Config.LocalID, at which another process now serves, instead of Config.Local.
func (r *Router) ReplaceLocalNode() {
	table, id := r.table.Load(), r.config.LocalID
	remote := r.config.Transport.NewGroupMember(table.topology.Groups[id.Group].Addresses[id.Slot], r.config.Topology, id)
	table.groups[id.Group].watchdogs[id.Slot].setNode(&mergingNode{Node: remote})
}

// followRedirect fetches the shard map of epoch from the node id, which has named it. Concurrent callers share one
// request. After a failure, the next redirect repeats it.
func (r *Router) followRedirect(ctx context.Context, id platform.NodeID, epoch uint64) {
	members := r.table.Load().groups[id.Group]
	members.refreshMutex.Lock()
	defer members.refreshMutex.Unlock()
	table := r.table.Load()
	if table.shardMap.GetEpoch() >= epoch {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	node := r.config.Transport.NewGroupMember(table.topology.Groups[id.Group].Addresses[id.Slot], table.topology, id)
	if topology, err := node.GetTopology(ctx, &reprisev1.GetTopologyRequest{}); err == nil {
		r.MergeTopology(topology)
	}
}
