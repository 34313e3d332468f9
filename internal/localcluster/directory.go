package localcluster

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/childprocess"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	topologyFileName = "topology.toml"
	// pendingTopologyFileName is the name of the topology file until every node is initialized. No node
	// has run while it exists, so the data directories that it lists hold nothing of value.
	pendingTopologyFileName = "topology.pending.toml"

	maxConcurrentInitializations = 16
)

// prepareDirectory locks the directory, writes the topology and initializes the nodes of a new cluster.
func (c *Cluster) prepareDirectory(ctx context.Context) error {
	if err := c.lockDirectory(); err != nil {
		return err
	}
	previous, err := topology.Load(c.GetTopologyPath())
	if errors.Is(err, fs.ErrNotExist) {
		if err := c.createTopology("local-"+strings.ToLower(rand.Text()), cmp.Or(c.config.GroupCount, 1)); err != nil {
			return err
		}
		return c.initializeNodes(ctx)
	}
	if err != nil {
		return err
	}
	hasDirectory := func(id platform.NodeID) bool {
		_, err := os.Stat(filepath.Dir(c.GetPaths(id).DataDirectory))
		return err == nil
	}
	if !slices.ContainsFunc(previous.ListNodeIDs(), hasDirectory) {
		return fmt.Errorf("%s belongs to no local cluster, because %s has no node directories; use another directory",
			c.GetTopologyPath(), c.config.Directory)
	}
	if c.config.GroupCount != 0 && c.config.GroupCount != len(previous.Groups) {
		return fmt.Errorf("group count is %d, but the cluster in %s was created with %d",
			c.config.GroupCount, c.config.Directory, len(previous.Groups))
	}
	c.config.Settings = cmp.Or(c.config.Settings, previous.Settings)
	if err := c.createTopology(previous.ClusterID, len(previous.Groups)); err != nil {
		return err
	}
	return c.topology.Save(c.GetTopologyPath())
}

func (c *Cluster) lockDirectory() (err error) {
	if err := os.MkdirAll(c.config.Directory, 0o700); err != nil {
		return err
	}
	c.directoryLock, err = os.Open(c.config.Directory)
	if err != nil {
		return err
	}
	err = syscall.Flock(int(c.directoryLock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return fmt.Errorf("directory %s is in use by another local cluster", c.config.Directory)
	}
	return err
}

// unlockDirectory unlocks explicitly, because a child between fork and exec shares the descriptor.
func (c *Cluster) unlockDirectory() {
	if c.directoryLock != nil {
		_ = syscall.Flock(int(c.directoryLock.Fd()), syscall.LOCK_UN) // Close would release it as well.
		c.directoryLock.Close()
	}
}

func (c *Cluster) createTopology(clusterID string, groupCount int) (err error) {
	if groupCount < 1 || groupCount > keyspace.ShardCount {
		return fmt.Errorf("group count is %d, expected 1 to %d", groupCount, keyspace.ShardCount)
	}
	c.topology = &topology.Topology{
		ClusterID: clusterID,
		Groups:    make([]topology.Group, groupCount),
		Endpoints: c.config.Endpoints,
		Settings:  c.config.Settings,
	}
	preferredPort := c.config.PreferredClientPort
	for group := range groupCount {
		for slot := range platform.GroupSize {
			var addresses topology.Node
			addresses.Client, err = c.ports.Reserve(preferredPort)
			if err != nil {
				return err
			}
			preferredPort = 0
			addresses.Peer, err = c.ports.Reserve(0)
			if err != nil {
				return err
			}
			c.topology.Groups[group].Nodes = append(c.topology.Groups[group].Nodes, addresses)
			c.nodes = append(c.nodes, &node{id: platform.NodeID{Group: group, Slot: slot}})
		}
	}
	return nil
}

func (c *Cluster) initializeNodes(ctx context.Context) error {
	pendingPath := filepath.Join(c.config.Directory, pendingTopologyFileName)
	if err := c.removeInterruptedInitialization(pendingPath); err != nil {
		return err
	}
	for _, node := range c.nodes {
		directory := c.GetPaths(node.id).DataDirectory
		if entries, _ := os.ReadDir(directory); len(entries) > 0 {
			return fmt.Errorf("%s holds data, but %s is missing", directory, c.GetTopologyPath())
		}
	}
	if err := c.topology.Save(pendingPath); err != nil {
		return err
	}
	initializations, ctx := errgroup.WithContext(ctx)
	initializations.SetLimit(maxConcurrentInitializations)
	for _, node := range c.nodes {
		initializations.Go(func() error { return c.initializeNode(ctx, node.id, pendingPath) })
	}
	if err := initializations.Wait(); err != nil {
		return err
	}
	if err := os.Rename(pendingPath, c.GetTopologyPath()); err != nil {
		return err
	}
	return c.directoryLock.Sync()
}

func (c *Cluster) removeInterruptedInitialization(pendingPath string) error {
	pending, err := topology.Load(pendingPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	for group := range pending.Groups {
		for slot := range platform.GroupSize {
			paths := c.GetPaths(platform.NodeID{Group: group, Slot: slot})
			if err := os.RemoveAll(filepath.Dir(paths.DataDirectory)); err != nil {
				return err
			}
		}
	}
	return os.Remove(pendingPath)
}

func (c *Cluster) initializeNode(ctx context.Context, id platform.NodeID, topologyPath string) error {
	paths := c.GetPaths(id)
	if err := errors.Join(os.MkdirAll(paths.DataDirectory, 0o700), os.MkdirAll(paths.RuntimeDirectory, 0o700)); err != nil {
		return err
	}
	command := exec.CommandContext(ctx, c.config.Binary, append([]string{"node", "init"}, c.getNodeFlags(id, topologyPath)...)...)
	var output bytes.Buffer
	command.Stdout, command.Stderr, command.Env = &output, &output, c.getEnvironment()
	if err := childprocess.Run(command, nil); err != nil {
		return fmt.Errorf("initialize node %v: %w: %s", id, cmp.Or(ctx.Err(), err), bytes.TrimSpace(output.Bytes()))
	}
	return nil
}
