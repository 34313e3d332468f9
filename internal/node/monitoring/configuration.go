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
				nodeCounts[hash]++
				if nodeCounts[hash] > nodeCounts[commonHash] {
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

// reportDifferentConfigurations adds a problem for each group whose leader has another replicated configuration than
// that of the first group with one.
func reportDifferentConfigurations(groups []*reprisev1.GroupReport) {
	firstGroup, firstHash := uint32(0), ""
	for _, group := range groups {
		if group.LeaderSlot == nil {
			continue
		}
		hash := group.Replicas[*group.LeaderSlot].State.GetConfigurationHash()
		if firstHash == "" {
			firstGroup, firstHash = group.Group, hash
		} else if hash != "" && hash != firstHash {
			group.Health = max(group.Health, reprisev1.Health_HEALTH_DEGRADED)
			group.Problems = append(group.Problems, fmt.Sprintf(
				"group %d runs with other endpoints or settings (hash %s) than group %d (hash %s)",
				group.Group, hash, firstGroup, firstHash))
		}
	}
}
