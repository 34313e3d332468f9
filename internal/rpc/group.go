package rpc

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
)

// GroupHeader holds the group and the shard map that the caller expects at the address, as DescribeGroup writes them.
const GroupHeader = "Reprise-Group"

// ShardMapEpochHeader holds the epoch of the only shard map under which a leader may answer a call.
const ShardMapEpochHeader = "Reprise-Shard-Map-Epoch"

// ConfirmTopologyHeader makes GetTopology answer only with a shard map that a leader has confirmed during the call.
const ConfirmTopologyHeader = "Reprise-Confirm-Topology"

// PartialLookupHeader makes Lookup report an unavailable group in the status of its transactions, instead of failing.
const PartialLookupHeader = "Reprise-Partial-Lookup"

// DescribeGroup identifies a group of topology together with the shard map with which the cluster was created.
func DescribeGroup(topology *reprisev1.Topology, group int) string {
	return fmt.Sprintf("group %d of %v", group, keyspace.NewInitialShardMap(GetInitialGroupCount(topology)))
}

// GetInitialGroupCount returns the number of groups with which the cluster was created.
func GetInitialGroupCount(topology *reprisev1.Topology) int {
	return cmp.Or(int(topology.GetInitialGroupCount()), len(topology.Groups))
}

// GetShardMap returns the shard map of a topology that a router has returned.
func GetShardMap(topology *reprisev1.Topology) *keyspace.ShardMap {
	if shardMap, err := keyspace.DecodeShardMap(topology.ShardMap); err == nil {
		return shardMap
	}
	return keyspace.NewInitialShardMap(len(topology.Groups))
}

// EncodeShardMap is the inverse of keyspace.DecodeShardMap.
func EncodeShardMap(shardMap *keyspace.ShardMap) *reprisev1.ShardMap {
	return &reprisev1.ShardMap{
		Epoch: shardMap.GetEpoch(), GroupCount: uint32(shardMap.GetGroupCount()),
		Groups: shardMap.EncodeGroups(), RemovedGroups: shardMap.ListRemovedGroups(),
	}
}

// NewGroupMember is NewNode for a caller that routes by topology. A node of another group, or with another shard map,
// refuses its calls. The caller would otherwise take the answers of some groups for those of the whole cluster.
// The calls may pass a gateway or relays.
func (t *Transport) NewGroupMember(address string, topology *reprisev1.Topology, id platform.NodeID) *Node {
	client := httpClient{transport: t, clusterID: topology.ClusterId, group: DescribeGroup(topology, id.Group), destination: &id}
	return newNode(client, t.getBaseURL(address), id.Group)
}

// GroupMismatchText begins the refusal of a request whose GroupHeader is not that of the node.
const GroupMismatchText = "the topologies differ"

// IsGroupMismatchError reports whether err is such a refusal.
func IsGroupMismatchError(err error) bool {
	return err != nil && strings.Contains(err.Error(), GroupMismatchText)
}
