package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

// RestoreNodeFunc fills the data directory of a node of the cluster that target describes.
type RestoreNodeFunc func(ctx context.Context, target *topology.Topology, id platform.NodeID, dataDirectory string) error

// PrepareRestored creates a cluster in the empty or missing config.Directory, whose nodes get their data from restoreNode.
// Start then runs it. After a failure the directory is empty.
func PrepareRestored(ctx context.Context, config Config, clusterID string, layout topology.Layout, restoreNode RestoreNodeFunc) error {
	c, directory := &Cluster{config: config}, config.Directory
	defer c.unlockDirectory()
	defer c.ports.Release()
	if err := c.lockDirectory(); err != nil {
		return err
	}
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return fmt.Errorf("the directory %s is not empty: it contains %s", directory, entries[0].Name())
	}
	if err := c.createTopology(clusterID, layout); err != nil {
		return err
	}
	restores, ctx := errgroup.WithContext(ctx)
	restores.SetLimit(platform.GroupSize)
	for _, node := range c.listNodes() {
		restores.Go(func() error {
			paths := c.GetPaths(node.id)
			if err := os.MkdirAll(paths.RuntimeDirectory, 0o700); err != nil {
				return err
			}
			return restoreNode(ctx, c.GetTopology(), node.id, paths.DataDirectory)
		})
	}
	err := restores.Wait()
	if err == nil {
		return c.GetTopology().Save(c.GetTopologyPath())
	}
	for _, node := range c.listNodes() {
		err = errors.Join(err, os.RemoveAll(filepath.Dir(c.GetPaths(node.id).DataDirectory)))
	}
	return err
}
