package node

import (
	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

// ReinstateReplica moves the quarantined data of a stopped node back into place.
func ReinstateReplica(config Config) error {
	unlock, err := lockDataDirectory(&config)
	if err != nil {
		return err
	}
	defer unlock()
	return consensus.ReinstateReplica(disk.OS{}, config.DataDirectory, config.Topology.ClusterID, config.Self)
}
