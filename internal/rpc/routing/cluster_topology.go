package routing

import (
	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/platform"
)

// GetTopology returns the cluster's ID and the addresses that r calls. The caller must not modify it.
func (r *Router) GetTopology() *reprisev1.Topology { return r.topology.Load() }

// GetFailureSignal returns a channel that receives after an attempt has failed, which may be due to an outdated address.
func (r *Router) GetFailureSignal() <-chan struct{} { return r.failures }

// MergeTopology adopts each address of other that has a higher generation, so answers may arrive in any order.
// Attempts in flight stay on their node.
func (r *Router) MergeTopology(other *reprisev1.Topology) {
	r.topologyMutex.Lock()
	defer r.topologyMutex.Unlock()
	current := r.GetTopology()
	if other.ClusterId != current.ClusterId || len(other.Groups) != len(current.Groups) {
		return
	}
	merged := proto.CloneOf(current)
	for index, members := range merged.Groups {
		source := other.Groups[index]
		members.Generations = append(members.Generations, make([]int64, max(0, len(members.Addresses)-len(members.Generations)))...)
		for slot := range min(len(members.Addresses), len(source.Addresses), len(source.Generations)) {
			if source.Generations[slot] > members.Generations[slot] {
				members.Addresses[slot], members.Generations[slot] = source.Addresses[slot], source.Generations[slot]
				current = merged
				if !r.config.LocalOnly {
					node := r.newNode(platform.NodeID{Group: index, Slot: slot}, source.Addresses[slot])
					r.groups[index].watchdogs[slot].setNode(node)
				}
			}
		}
	}
	r.topology.Store(current)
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
