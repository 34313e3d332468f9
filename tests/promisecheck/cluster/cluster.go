// Package cluster runs node processes on loopback ports, and injects faults into them and their disks.
package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/gendry-freight/reprise/tests/promisecheck/feed"
	"github.com/gendry-freight/reprise/tests/promisecheck/operator"
	"github.com/gendry-freight/reprise/tests/promisecheck/record"
)

// Options describe a new cluster.
type Options struct {
	// Directory receives the topology, the credentials, and one directory per node.
	Directory string
	// Binary is the reprise executable of the operator, and NodeBinary that of the nodes.
	Binary, NodeBinary string
	ID                 string
	GroupCount         int
	FeedAddress        string
	// BackupDirectory, if not empty, is the backup from which the nodes are restored.
	BackupDirectory string
}

// Cluster is a set of local nodes with credentials. It is not safe for concurrent use.
type Cluster struct {
	// Groups holds the nodes by group and slot.
	Groups   [][]*Node
	Operator *operator.Operator
	// TopologyPath is the operator's topology file. Each node has its own, which no replacement of another node changes.
	TopologyPath string

	options    Options
	addresses  []Addresses
	keyIndexes []int
	// settings are further lines of the topology's [settings].
	settings string
}

// Create writes the topology and the credentials, and formats or restores the nodes. It does not start them.
func Create(options Options) (*Cluster, error) {
	addresses, err := findFreeAddresses(options.GroupCount * record.GroupSize)
	if err != nil {
		return nil, err
	}
	c := &Cluster{
		Groups: make([][]*Node, options.GroupCount), TopologyPath: filepath.Join(options.Directory, topologyFile),
		options: options, addresses: addresses, keyIndexes: []int{feed.FirstKey},
	}
	if err := c.writeTopology(c.TopologyPath, addresses); err != nil {
		return nil, err
	}
	credentialsDirectory := filepath.Join(options.Directory, "credentials")
	if _, err := operator.RunExecutable(options.Binary, "credentials", "create", "--topology", c.TopologyPath, "--credentials", credentialsDirectory); err != nil {
		return nil, err
	}
	var clientAddresses []string
	for _, address := range addresses {
		clientAddresses = append(clientAddresses, address.Client)
	}
	c.Operator, err = operator.New(options.Binary, clientAddresses, credentialsDirectory)
	if err != nil {
		return nil, err
	}
	for index := range addresses {
		node, err := c.newNode(record.Node{Group: index / record.GroupSize, Slot: index % record.GroupSize}, options.NodeBinary)
		if err == nil {
			err = node.formatDisk(options.BackupDirectory)
		}
		if err != nil {
			return nil, err
		}
		c.Groups[node.Group] = append(c.Groups[node.Group], node)
	}
	return c, nil
}

// newNode creates the directory of the machine that has the node's present address, with an empty disk.
func (c *Cluster) newNode(id record.Node, binary string) (*Node, error) {
	address := c.addresses[id.Group*record.GroupSize+id.Slot].Client
	host, _, _ := net.SplitHostPort(address)
	node := &Node{
		Node: id, ClientAddress: address, Binary: binary, operator: c.Operator, addresses: slices.Clone(c.addresses),
		directory: filepath.Join(c.options.Directory, fmt.Sprintf("node-%d-%d-%s", id.Group, id.Slot, host)),
	}
	return node, errors.Join(c.writeTopology(node.getPath(topologyFile), node.addresses), os.MkdirAll(node.getPath(dataDirectory), 0o755))
}

func (c *Cluster) writeTopology(path string, addresses []Addresses) error {
	topology := FormatTopology(c.options.ID, addresses, c.options.FeedAddress, c.keyIndexes...) + c.settings
	return errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(topology), 0o644))
}

// ReloadEndpoints makes every node accept the feed's keys keyIndexes. It does not wait for the nodes.
func (c *Cluster) ReloadEndpoints(keyIndexes ...int) error {
	c.keyIndexes = keyIndexes
	return c.reloadTopologies()
}

// ReloadSettings replaces the lines that an earlier call added to every node's [settings]. It does not wait for the nodes.
func (c *Cluster) ReloadSettings(settings string) error {
	c.settings = settings
	return c.reloadTopologies()
}

func (c *Cluster) reloadTopologies() error {
	err := c.writeTopology(c.TopologyPath, c.addresses)
	for _, node := range c.GetNodes() {
		err = errors.Join(err, c.writeTopology(node.getPath(topologyFile), node.addresses), node.sendSignal(syscall.SIGHUP))
	}
	return err
}

// ReplaceMachine puts a stopped node with an empty disk and a new address in the position of old, and returns it
// with the arguments of the command that announces it.
func (c *Cluster) ReplaceMachine(old *Node) (node *Node, arguments []string, err error) {
	free, err := findFreeAddresses(1)
	if err != nil {
		return nil, nil, err
	}
	c.addresses[old.Group*record.GroupSize+old.Slot] = free[0]
	node, err = c.newNode(old.Node, old.Binary)
	if err != nil {
		return nil, nil, err
	}
	c.Groups[old.Group][old.Slot] = node
	host, clientPort, _ := net.SplitHostPort(free[0].Client)
	_, peerPort, _ := net.SplitHostPort(free[0].Peer)
	return node, []string{
		"cluster", "replace", old.Node.String(), host, "--client-port", clientPort, "--peer-port", peerPort,
		"--topology", c.TopologyPath, "--timeout", "1m",
	}, nil
}

// ScanLogs returns an error if the log of any present or replaced machine contains one of secrets.
func (c *Cluster) ScanLogs(secrets ...string) error {
	paths, err := filepath.Glob(filepath.Join(c.options.Directory, "node-*", logFile))
	for _, path := range paths {
		content, readErr := os.ReadFile(path)
		err = errors.Join(err, readErr)
		for index, secret := range secrets {
			if offset := bytes.Index(content, []byte(secret)); offset >= 0 {
				err = errors.Join(err, fmt.Errorf("%s contains secret %d at offset %d", path, index, offset))
			}
		}
	}
	return err
}

// findFreeAddresses gives each node a loopback host of its own. It uses ports below the ephemeral range, so that no
// outgoing connection takes the port of a node that is down. The hosts are random, so that other local clusters do not either.
func findFreeAddresses(nodeCount int) ([]Addresses, error) {
	network := fmt.Sprintf("127.%d.%d", 1+rand.IntN(250), rand.IntN(250))
	var free []string
	for port := 20000; len(free) < 2*nodeCount; port++ {
		listener, err := net.Listen("tcp", fmt.Sprintf("%s.%d:%d", network, 1+len(free)/2, port))
		if err == nil {
			free = append(free, listener.Addr().String())
			defer listener.Close()
		} else if port > 30000 {
			return nil, fmt.Errorf("find %d free ports in %s.0/24: %w", 2*nodeCount, network, err)
		}
	}
	addresses := make([]Addresses, nodeCount)
	for index := range addresses {
		addresses[index] = Addresses{Client: free[2*index], Peer: free[2*index+1]}
	}
	return addresses, nil
}

// GetNodes returns the nodes of all groups.
func (c *Cluster) GetNodes() []*Node {
	var nodes []*Node
	for _, group := range c.Groups {
		nodes = append(nodes, group...)
	}
	return nodes
}

// Close kills all nodes and unmounts their disks. Data directories and logs remain.
func (c *Cluster) Close() error {
	var err error
	for _, node := range c.GetNodes() {
		err = errors.Join(err, node.Kill(), node.UnmountDisk())
	}
	return err
}
