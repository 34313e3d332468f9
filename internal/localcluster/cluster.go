// Package localcluster runs a cluster of `reprise node` processes on one Linux machine, injects faults
// into it and measures its resource usage.
//
// The nodes stay in the caller's process group, and the kernel kills them when the caller dies.
package localcluster

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/localcluster/loopback"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

// Config describes a local cluster.
type Config struct {
	// Binary is the path of the reprise executable.
	Binary string
	// Directory receives topology.toml and, for each node, node-GROUP-SLOT/{data,runtime,node.log}.
	// If it holds a cluster already, that cluster is started again with its data, on new ports.
	Directory string
	// GroupCount must match a cluster that Directory holds. Zero selects that cluster's count, or one.
	GroupCount int
	Endpoints  map[string]topology.Endpoint
	// Settings, if zero, are those of the cluster in Directory.
	Settings topology.Settings
	// Archive, if zero, is that of the cluster in Directory.
	Archive topology.Archive
	// PreferredClientPort is the client port of node 0/0 if it is positive and free.
	PreferredClientPort int
	// DisableFaultInjection omits --enable-fault-injection, which Partition requires.
	DisableFaultInjection bool
	// Secure turns on TLS and tokens, with credentials in Directory/credentials that the first such start creates.
	Secure bool
	// NodeArguments are appended to the command line of each node.
	NodeArguments []string
	// Environment holds KEY=VALUE entries that override the environment of each node.
	Environment []string
}

// Cluster is a running local cluster. It is safe for concurrent use. A method that is given a group or
// node outside the topology returns an error or an empty result.
type Cluster struct {
	config        Config
	directoryLock *os.File
	ports         loopback.Reservations
	httpClient    *http.Client
	credentials   credentials.ClientSource
	// members is replaced under resizeMutex.
	members     atomic.Pointer[members]
	resizeMutex sync.Mutex

	// stopMutex guards isStopped. The methods that start, signal or partition nodes hold it for reading.
	stopMutex sync.RWMutex
	isStopped bool

	exitMutex       sync.Mutex
	unexpectedExits []Exit
	exitSignal      chan struct{}
}

// members is immutable.
type members struct {
	topology *topology.Topology
	// nodes is ordered by group, then by slot.
	nodes []*node
}

// Start starts every node, and returns when each group has a serving leader and five voters. It fails
// if a node exits or ctx ends before that. The end of ctx has no effect afterwards.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	cluster := &Cluster{
		config:     config,
		httpClient: &http.Client{Transport: &http.Transport{}},
		exitSignal: make(chan struct{}),
	}
	if err := cluster.startAllNodes(ctx); err != nil {
		cluster.Stop()
		return nil, fmt.Errorf("start local cluster: %w", err)
	}
	return cluster, nil
}

func (c *Cluster) startAllNodes(ctx context.Context) error {
	if runtime.GOOS != "linux" {
		return fmt.Errorf("the operating system is %s, expected linux", runtime.GOOS)
	}
	if err := c.prepareDirectory(ctx); err != nil {
		return err
	}
	if err := c.prepareCredentials(); err != nil {
		return err
	}
	for _, node := range c.listNodes() {
		if err := c.startNode(node); err != nil {
			return err
		}
	}
	return c.WaitUntilReady(ctx)
}

// Stop kills every node and worker, waits until they have exited, and releases the ports and the
// directory. It keeps the files. It may be called again, and GetUsage keeps working.
func (c *Cluster) Stop() {
	c.stopMutex.Lock()
	defer c.stopMutex.Unlock()
	if c.isStopped {
		return
	}
	c.isStopped = true
	killNodes(c.listNodes()...)
	c.httpClient.CloseIdleConnections()
	c.ports.Release()
	c.unlockDirectory()
}

// GetTopology returns the cluster's topology, which the caller must not modify.
func (c *Cluster) GetTopology() *topology.Topology { return c.members.Load().topology }

// listNodes omits the retired groups.
func (c *Cluster) listNodes() []*node {
	present := cmp.Or(c.members.Load(), new(members))
	return slices.DeleteFunc(slices.Clone(present.nodes), func(node *node) bool { return present.topology.Groups[node.id.Group].IsRetired })
}

// GetTopologyPath returns the path of the topology file that the nodes use.
func (c *Cluster) GetTopologyPath() string {
	return filepath.Join(c.config.Directory, topologyFileName)
}

// GetClientAddresses returns the host:port of every node's API, ordered by group, then by slot.
func (c *Cluster) GetClientAddresses() []string {
	var addresses []string
	for _, node := range c.listNodes() {
		addresses = append(addresses, c.GetTopology().GetNode(node.id).Client)
	}
	return addresses
}

// Paths are the locations of one node's files.
type Paths struct {
	DataDirectory    string
	RuntimeDirectory string
	// LogFile receives the standard output and standard error of all of the node's processes.
	LogFile string
}

// GetPaths returns the locations of a node's files.
func (c *Cluster) GetPaths(id platform.NodeID) Paths {
	directory := filepath.Join(c.config.Directory, fmt.Sprintf("node-%d-%d", id.Group, id.Slot))
	return Paths{
		DataDirectory:    filepath.Join(directory, "data"),
		RuntimeDirectory: filepath.Join(directory, "runtime"),
		LogFile:          filepath.Join(directory, "node.log"),
	}
}

func (c *Cluster) getGroup(group int) ([]*node, error) {
	if group < 0 || group >= len(c.GetTopology().Groups) {
		return nil, fmt.Errorf("group is %d, expected 0 to %d", group, len(c.GetTopology().Groups)-1)
	}
	return c.members.Load().nodes[group*platform.GroupSize:][:platform.GroupSize], nil
}

func (c *Cluster) getNode(id platform.NodeID) (*node, error) {
	nodes, err := c.getGroup(id.Group)
	if err != nil {
		return nil, err
	}
	if id.Slot < 0 || id.Slot >= len(nodes) {
		return nil, fmt.Errorf("slot is %d, expected 0 to %d", id.Slot, len(nodes)-1)
	}
	return nodes[id.Slot], nil
}

// getNodeFlags returns the flags that `reprise node` and `reprise node init` have in common.
func (c *Cluster) getNodeFlags(id platform.NodeID, topologyPath string) []string {
	paths := c.GetPaths(id)
	return []string{
		"--topology", topologyPath, "--group", strconv.Itoa(id.Group), "--slot", strconv.Itoa(id.Slot),
		"--data-dir", paths.DataDirectory, "--runtime-dir", paths.RuntimeDirectory,
	}
}

// getEnvironment limits GOMAXPROCS, because every Go process otherwise sizes its spinning threads and
// garbage collector for the whole machine. Later entries win, so the caller can override it.
func (c *Cluster) getEnvironment() []string {
	processorCount := getProcessorCount(runtime.GOMAXPROCS(0) / c.GetTopology().GetInitialGroupCount())
	return slices.Concat([]string{"GOMAXPROCS=" + strconv.Itoa(processorCount)}, os.Environ(), c.config.Environment)
}

// busyLeaderProcessorCount is the GOMAXPROCS below which the stages of a busy leader wait for each other
// (journal/limits-of-the-rate.md).
const busyLeaderProcessorCount = 8

// getProcessorCount returns the GOMAXPROCS of a node whose group has groupCPUCount CPUs. A leader needs far more than a
// follower, so it gets half of them, or up to all if that is too few. Each stage and the log's sync need one P.
func getProcessorCount(groupCPUCount int) int {
	return max(int(platform.StageCount)+1, groupCPUCount/2, min(groupCPUCount, busyLeaderProcessorCount))
}
