package topology

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
)

func TestZonesAreAssignedWheneverPossible(t *testing.T) {
	const groupCount, machineCount = 3, 15
	for first := range machineCount + 1 {
		for second := range machineCount + 1 - first {
			for third := range machineCount + 1 - first - second {
				sizes := []int{first, second, third, machineCount - first - second - third}
				var machines []string
				for zone, size := range sizes {
					for range size {
						machines = append(machines, fmt.Sprintf("host%d@zone%d", len(machines), zone))
					}
				}
				groups, err := AssignNodes(machines, groupCount, 7400, 7500)
				cluster, usedHosts := &Topology{Groups: groups}, map[string]bool{}
				for _, id := range cluster.ListNodeIDs() {
					usedHosts[cluster.GetNode(id).GetHost()] = true
					err = cmp.Or(err, cluster.CheckHosts(id.Group))
				}
				if isPossible := slices.Max(sizes) <= groupCount*maxNodesPerZone; isPossible != (err == nil && len(usedHosts) == machineCount) {
					t.Fatalf("zones of the sizes %v use %d machines with the error %v", sizes, len(usedHosts), err)
				}
			}
		}
	}
}
