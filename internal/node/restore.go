package node

import (
	"context"

	"github.com/gendry-freight/reprise/internal/restore"
)

// Restore fills an empty data directory from a backup, as an original member of a new cluster's group.
func Restore(ctx context.Context, config Config, source *restore.Source) error {
	unlock, err := lockDataDirectory(&config)
	if err != nil {
		return err
	}
	defer unlock()
	return source.RestoreNode(ctx, config.Topology, config.Self, config.DataDirectory)
}
