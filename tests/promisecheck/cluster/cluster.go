// Package cluster runs node processes on loopback ports, and injects faults into them and their disks.
package cluster

import (
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"os"
	"path/filepath"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
)

// Cluster is a set of local nodes. It is not safe for concurrent use.
type Cluster struct {
	// Groups holds the nodes by group and slot.
	Groups [][]*Node
}

// Create writes the topology into directory and formats the nodes, but does not start them.
func Create(directory, binary string, groupCount int, feedAddress string) (*Cluster, error) {
	addresses, err := findFreeAddresses(groupCount * record.GroupSize)
	if err != nil {
		return nil, err
	}
	topologyPath := filepath.Join(directory, "topology.toml")
	topology := FormatTopology("promise-check-"+rand.Text(), addresses, feedAddress)
	if err := os.WriteFile(topologyPath, []byte(topology), 0o644); err != nil {
		return nil, err
	}
	cluster := &Cluster{Groups: make([][]*Node, groupCount)}
	for index, address := range addresses {
		id := record.Node{Group: index / record.GroupSize, Slot: index % record.GroupSize}
		node := &Node{
			Node: id, ClientAddress: address.Client, binary: binary, topologyPath: topologyPath,
			directory: filepath.Join(directory, fmt.Sprintf("node-%d-%d", id.Group, id.Slot)),
		}
		cluster.Groups[id.Group] = append(cluster.Groups[id.Group], node)
		if err := node.formatDisk(); err != nil {
			return nil, err
		}
	}
	return cluster, nil
}

// findFreeAddresses uses ports below the ephemeral range, so that no outgoing connection takes the port
// of a node that is down. The loopback host is random, so that other local clusters do not either.
func findFreeAddresses(nodeCount int) ([]Addresses, error) {
	host := fmt.Sprintf("127.%d.%d.1", 1+mathrand.IntN(250), mathrand.IntN(250))
	var free []string
	for port := 20000; len(free) < 2*nodeCount; port++ {
		listener, err := net.Listen("tcp", fmt.Sprintf("%s:%d", host, port))
		if err == nil {
			free = append(free, listener.Addr().String())
			defer listener.Close()
		} else if port > 30000 {
			return nil, fmt.Errorf("find %d free ports on %s: %w", 2*nodeCount, host, err)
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
