package node

import (
	"context"
	"fmt"

	"github.com/gendry-freight/reprise/internal/admin/restore"
	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

// Restore fills an empty data directory from a backup or an archive, as an original member of a new cluster's group.
func Restore(ctx context.Context, config Config, source restore.NodeSource) error {
	unlock, err := lockDataDirectory(&config)
	if err != nil {
		return err
	}
	defer unlock()
	if err := restore.FillDataDirectory(ctx, source, config.Topology, config.Self, config.DataDirectory, listRegistryFiles(config)...); err != nil {
		if ownerErr := consensus.CheckOwner(disk.OS{}, config.DataDirectory, config.Topology.ClusterID, config.Self); ownerErr != nil {
			return fmt.Errorf("%w; %w", err, ownerErr)
		}
		return err
	}
	return storeShardMap(config)
}
