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
		groupCount := cmp.Or(c.config.GroupCount, 1)
		if err := c.createTopology("local-"+strings.ToLower(rand.Text()), topology.Layout{InitialGroupCount: groupCount, GroupCount: groupCount}); err != nil {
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
		return fmt.Errorf("group count is %d, but the cluster in %s has %d",
			c.config.GroupCount, c.config.Directory, len(previous.Groups))
	}
	c.config.Archive = cmp.Or(c.config.Archive, previous.Archive)
	c.config.Settings = cmp.Or(c.config.Settings, previous.Settings)
	if err := c.createTopology(previous.ClusterID, previous.GetLayout()); err != nil {
		return err
	}
	return c.GetTopology().Save(c.GetTopologyPath())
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

func (c *Cluster) createTopology(clusterID string, layout topology.Layout) error {
	empty := &members{topology: &topology.Topology{ClusterID: clusterID, Endpoints: c.config.Endpoints, Settings: c.config.Settings, Archive: c.config.Archive}}
	created, err := c.extendMembers(empty, layout)
	c.members.Store(created)
	return err
}

// extendMembers returns a copy of base with the groups of layout. It reserves the ports of the further ones.
func (c *Cluster) extendMembers(base *members, layout topology.Layout) (_ *members, err error) {
	groupCount := layout.GroupCount
	if groupCount < 1 || groupCount > keyspace.ShardCount {
		return nil, fmt.Errorf("group count is %d, expected 1 to %d", groupCount, keyspace.ShardCount)
	}
	extended := &members{base.topology.Clone(), slices.Clone(base.nodes)}
	for index := len(base.topology.Groups); index < groupCount; index++ {
		group := topology.Group{Nodes: make([]topology.Node, platform.GroupSize)}
		for slot := range group.Nodes {
			preferredPort := 0
			if len(extended.nodes) == 0 {
				preferredPort = c.config.PreferredClientPort
			}
			group.Nodes[slot].Client, err = c.ports.Reserve(preferredPort)
			if err != nil {
				return nil, err
			}
			group.Nodes[slot].Peer, err = c.ports.Reserve(0)
			if err != nil {
				return nil, err
			}
			extended.nodes = append(extended.nodes, &node{id: platform.NodeID{Group: index, Slot: slot}})
		}
		extended.topology.Groups = append(extended.topology.Groups, group)
	}
	return extended, extended.topology.ApplyLayout(layout)
}

func (c *Cluster) initializeNodes(ctx context.Context) error {
	pendingPath := filepath.Join(c.config.Directory, pendingTopologyFileName)
	if err := c.removeInterruptedInitialization(pendingPath); err != nil {
		return err
	}
	for _, node := range c.listNodes() {
		directory := c.GetPaths(node.id).DataDirectory
		if entries, _ := os.ReadDir(directory); len(entries) > 0 {
			return fmt.Errorf("%s holds data, but %s is missing", directory, c.GetTopologyPath())
		}
	}
	if err := c.GetTopology().Save(pendingPath); err != nil {
		return err
	}
	initializations, ctx := errgroup.WithContext(ctx)
	initializations.SetLimit(maxConcurrentInitializations)
	for _, node := range c.listNodes() {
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
