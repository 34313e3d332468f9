package localcluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
)

// partitionTimeout limits how long a node may take to start listening and accept its partition.
const partitionTimeout = 10 * time.Second

// Kill ends a node and its workers with SIGKILL, and returns when they have exited. The node's ports
// then refuse connections. It does nothing if the node is down.
func (c *Cluster) Kill(id platform.NodeID) error {
	return c.changeNode(id, func(node *node) error {
		killNodes(node)
		return nil
	})
}

// Terminate stops a node with SIGTERM, and returns when it has exited. It fails if the node is down.
func (c *Cluster) Terminate(id platform.NodeID) error {
	return c.changeNode(id, func(node *node) error {
		exited, err := node.sendSignal(syscall.SIGTERM)
		if err == nil {
			<-exited
		}
		return err
	})
}

// Reload makes a node read the endpoints in the topology file again. It does not wait for that.
func (c *Cluster) Reload(id platform.NodeID) error {
	return c.changeNode(id, func(node *node) error {
		_, err := node.sendSignal(syscall.SIGHUP)
		return err
	})
}

// sendSignal makes the node's exit an expected one if signal is SIGTERM.
func (n *node) sendSignal(signal syscall.Signal) (exited <-chan struct{}, err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil {
		return nil, fmt.Errorf("node %v is down", n.id)
	}
	n.process.isKilled = n.process.isKilled || signal == syscall.SIGTERM
	return n.process.exited, n.process.handle.Signal(signal)
}

// Erase kills a node and empties its data directory.
func (c *Cluster) Erase(id platform.NodeID) error {
	return c.changeNode(id, func(node *node) error {
		killNodes(node)
		directory := c.GetPaths(id).DataDirectory
		if err := os.RemoveAll(directory); err != nil {
			return err
		}
		return os.Mkdir(directory, 0o700)
	})
}

// Pause stops a node with SIGSTOP, and returns when it has stopped. It fails if the node is down.
func (c *Cluster) Pause(id platform.NodeID) error {
	return c.changeNode(id, func(node *node) error {
		err := node.setPaused(true)
		// The other threads keep running until the kernel has scheduled the one that gets the signal.
		for err == nil && !node.hasStopped() {
			time.Sleep(100 * time.Microsecond)
		}
		return err
	})
}

// Resume continues a paused node. It fails if the node is down.
func (c *Cluster) Resume(id platform.NodeID) error { return c.changeNode(id, c.resumeNode) }

// Restart kills a node unless it is down, and starts it again. It does not wait until the node serves.
func (c *Cluster) Restart(id platform.NodeID) error {
	return c.changeNode(id, func(node *node) error {
		killNodes(node)
		if err := c.startNode(node); err != nil {
			return err
		}
		return c.applyPartition(node)
	})
}

// Partition replaces the partition of a group. Each side is a list of slots. Nodes on different sides
// exchange no messages; a node on no side, clients and other groups reach all of them. Without sides it
// heals the group. A node that is down or paused gets its part when it is restarted or resumed.
func (c *Cluster) Partition(group int, sides [][]int) error {
	nodes, err := c.getGroup(group)
	if err != nil {
		return err
	}
	listedSlots := slices.Concat(sides...)
	for index, slot := range listedSlots {
		if slot < 0 || slot >= platform.GroupSize || slices.Contains(listedSlots[:index], slot) {
			return fmt.Errorf("sides are %v, expected distinct slots from 0 to %d", sides, platform.GroupSize-1)
		}
	}
	var blockedSlots [platform.GroupSize][]int
	for index, side := range sides {
		for _, slot := range side {
			blockedSlots[slot] = slices.Concat(slices.Concat(sides[:index]...), slices.Concat(sides[index+1:]...))
		}
	}
	return c.changeNodes(nodes, func(node *node) error {
		node.blockedSlots = blockedSlots[node.id.Slot]
		return c.applyPartition(node)
	})
}

// Recover starts the nodes that are down, resumes the paused ones and heals every partition. It does
// not wait until the nodes serve; WaitUntilReady does.
func (c *Cluster) Recover() error {
	return c.changeNodes(c.listNodes(), func(node *node) error {
		node.blockedSlots = nil
		if _, ok := node.getProcess(); !ok {
			return c.startNode(node)
		}
		return c.resumeNode(node)
	})
}

func (c *Cluster) changeNode(id platform.NodeID, change func(*node) error) error {
	target, err := c.getNode(id)
	if err != nil {
		return err
	}
	return c.changeNodes([]*node{target}, change)
}

// changeNodes calls change for all nodes concurrently, so that a fault takes effect on them together.
// Changes to different nodes never wait for each other.
func (c *Cluster) changeNodes(nodes []*node, change func(*node) error) error {
	c.stopMutex.RLock()
	defer c.stopMutex.RUnlock()
	if c.isStopped {
		return errors.New("the local cluster is stopped")
	}
	return errors.Join(mapConcurrently(nodes, func(node *node) error {
		node.faultMutex.Lock()
		defer node.faultMutex.Unlock()
		return change(node)
	})...)
}

func (c *Cluster) resumeNode(node *node) error {
	if err := node.setPaused(false); err != nil {
		return err
	}
	return c.applyPartition(node)
}

// applyPartition sends a running node its blocked slots if they have changed.
func (c *Cluster) applyPartition(node *node) error {
	ctx, cancel := context.WithTimeout(context.Background(), partitionTimeout)
	defer cancel()
	for node.isRunning() && !slices.Equal(node.blockedSlots, node.appliedBlockedSlots) {
		isRetryable, err := c.postBlockedSlots(ctx, node)
		if err == nil {
			node.appliedBlockedSlots = node.blockedSlots
		} else if !isRetryable || !contexttime.Sleep(ctx, pollInterval) {
			return fmt.Errorf("partition node %v: %w", node.id, err)
		}
	}
	return nil
}

func (c *Cluster) postBlockedSlots(ctx context.Context, node *node) (isRetryable bool, err error) {
	body, err := json.Marshal(map[string][]int{"blocked_slots": append([]int{}, node.blockedSlots...)})
	if err != nil {
		return false, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.GetBaseURL(node.id)+"/debug/partition", bytes.NewReader(body))
	if err != nil {
		return false, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := c.httpClient.Do(request)
	if err != nil {
		return true, err
	}
	defer response.Body.Close()
	reply, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10))
	if response.StatusCode/100 != 2 {
		return false, fmt.Errorf("POST /debug/partition returned %s: %s", response.Status, bytes.TrimSpace(reply))
	}
	return false, nil
}
