package rpc

import (
	"fmt"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
)

// GroupHeader holds the group and the shard map that the caller expects at the address, as DescribeGroup writes them.
const GroupHeader = "Reprise-Group"

// DescribeGroup identifies a group of topology together with the shards that it owns.
func DescribeGroup(topology *reprisev1.Topology, group int) string {
	return fmt.Sprintf("group %d of %v", group, keyspace.NewInitialShardMap(len(topology.Groups)))
}

// NewGroupMember is NewNode for a caller that routes by topology. A node of another group, or with another shard map,
// refuses its calls. The caller would otherwise take the answers of some groups for those of the whole cluster.
// The calls may pass a gateway or relays.
func (t *Transport) NewGroupMember(address string, topology *reprisev1.Topology, id platform.NodeID) *Node {
	client := httpClient{transport: t, clusterID: topology.ClusterId, group: DescribeGroup(topology, id.Group), destination: &id}
	return newNode(client, t.getBaseURL(address), id.Group)
}
