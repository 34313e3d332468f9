package monitoring

import (
	"fmt"

	"github.com/gendry-freight/reprise/api/reprisev1"
)

// ConfigurationAlarmKind marks a node that does not run as its topology file describes.
const ConfigurationAlarmKind = "configuration"

// reportDifferentEndpoints adds a problem for each node whose endpoints are not the most common ones in the cluster.
func reportDifferentEndpoints(groups []*reprisev1.GroupReport) {
	nodeCounts, commonHash := map[string]int{}, ""
	for _, group := range groups {
		for _, replica := range group.Replicas {
			if hash := replica.State.GetEndpointsHash(); hash != "" {
				if nodeCounts[hash]++; nodeCounts[hash] > nodeCounts[commonHash] {
					commonHash = hash
				}
			}
		}
	}
	for _, group := range groups {
		for _, replica := range group.Replicas {
			if hash := replica.State.GetEndpointsHash(); hash != "" && hash != commonHash {
				group.Health = max(group.Health, reprisev1.Health_HEALTH_DEGRADED)
				group.Problems = append(group.Problems, fmt.Sprintf("node %v has other endpoints (hash %s) than %d nodes (hash %s)",
					getNodeID(group, replica), hash, nodeCounts[commonHash], commonHash))
			}
		}
	}
}
