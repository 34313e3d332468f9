package endtoend

import (
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

const siteDelay = 20 * time.Millisecond

// siteLayout delays the connections between the distant slots of group 0 and its other slots.
type siteLayout struct {
	isDistant [platform.GroupSize]atomic.Bool
	// isThrottled limits what a slot sends on each connection to throttledBytesPerSecond.
	isThrottled [platform.GroupSize]atomic.Bool
}

const throttledBytesPerSecond = 20_000

type throttledConnection struct {
	net.Conn
	isThrottled *atomic.Bool
}

func (c throttledConnection) Read(buffer []byte) (int, error) {
	if !c.isThrottled.Load() {
		return c.Conn.Read(buffer)
	}
	byteCount, err := c.Conn.Read(buffer[:1000])
	time.Sleep(time.Duration(byteCount) * time.Second / throttledBytesPerSecond)
	return byteCount, err
}

func copyWithDelay(destination, source net.Conn, isDelayed func() bool) {
	type segment struct {
		content []byte
		dueTime time.Time
	}
	segments := make(chan segment, 4096)
	go func() {
		defer destination.Close()
		for next := range segments {
			time.Sleep(time.Until(next.dueTime))
			_, _ = destination.Write(next.content) // The opposite direction notices a broken connection.
		}
	}()
	defer close(segments)
	for buffer := make([]byte, 64<<10); ; {
		byteCount, err := source.Read(buffer)
		if err != nil {
			return
		}
		next := segment{content: slices.Clone(buffer[:byteCount])}
		if isDelayed() {
			next.dueTime = time.Now().Add(siteDelay)
		}
		segments <- next
	}
}

func (h *harness) startDelayingProxy(targetAddress string, isDialerThrottled, isTargetThrottled *atomic.Bool, isDelayed func() bool) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	h.requireNoError(err)
	h.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			target, err := net.Dial("tcp", targetAddress)
			if err != nil {
				_ = accepted.Close()
				continue
			}
			go copyWithDelay(target, throttledConnection{accepted, isDialerThrottled}, isDelayed)
			go copyWithDelay(accepted, throttledConnection{target, isTargetThrottled}, isDelayed)
		}
	}()
	return listener.Addr().String()
}

// routeThroughProxies restarts each node with a topology that has a proxy's address for each of its peers.
func (h *harness) routeThroughProxies() *siteLayout {
	layout := &siteLayout{}
	view, err := topology.Load(h.cluster.GetTopologyPath())
	h.requireNoError(err)
	for _, node := range view.ListNodeIDs() {
		for slot, addresses := range h.cluster.GetTopology().Groups[0].Nodes {
			if slot != node.Slot {
				addresses.Peer = h.startDelayingProxy(addresses.Peer, &layout.isThrottled[node.Slot], &layout.isThrottled[slot], func() bool {
					return layout.isDistant[slot].Load() != layout.isDistant[node.Slot].Load()
				})
			}
			// At generation 0, a node requires its peers to have the address on which it listens.
			addresses.Generation = 1
			view.Groups[0].Nodes[slot] = addresses
		}
		h.requireNoError(view.Save(h.cluster.GetTopologyPath()))
		h.requireNoError(h.cluster.Restart(node))
		h.waitUntil("the node has read its topology", func() bool {
			_, err := h.cluster.GetNodeStatus(h.ctx, node)
			return err == nil
		})
	}
	h.requireNoError(h.cluster.WaitUntilReady(h.ctx))
	return layout
}

func hasSkippedReplica(status *reprisev1.ClusterStatus) bool {
	return slices.ContainsFunc(status.Groups[0].Replicas, func(r *reprisev1.ReplicaReport) bool { return r.Skipped != nil })
}

func TestMismatchInDistantSiteIsAwaited(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{GroupCount: 1})
	layout := h.routeThroughProxies()
	h.depositFunds("alice", 1_000_000)
	leader, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(err)
	followers, address := h.cluster.GetRunningFollowers(leader), h.cluster.GetTopology().GetNode(leader).Client
	distant, near := followers[:2], []platform.NodeID{leader, followers[2], followers[3]}
	for _, node := range distant {
		layout.isDistant[node.Slot].Store(true)
	}

	for number, refusedCount := 0, 0; refusedCount < 40; number++ {
		h.waitForClusterStatus(address, "every replica is awaited", func(status *reprisev1.ClusterStatus) bool {
			return status.Groups[0].LeaderSlot != nil && !hasSkippedReplica(status)
		})
		id, input := fmt.Sprint("payment-", number), payment{From: "alice", To: "bob", Amount: 100, Fault: "effect"}
		for _, node := range [][]platform.NodeID{distant, near}[refusedCount%2] {
			input.FaultyNode += newFaultyPayment(node, "").FaultyNode + " "
		}
		h.startTransaction(id, "pay", input)
		outcome, err := h.client.Wait(h.ctx, id)
		h.requireNoError(err)
		if outcome.ErrorCode == "replay_mismatch" {
			refusedCount++
			continue
		}
		// A stall of the host can make a replica abnormally slow, but the status must then say so.
		status, err := h.client.GetClusterStatus(h.ctx, address)
		h.requireNoError(err)
		if !hasSkippedReplica(status) {
			t.Fatalf("%s is %s with code %q, although no replica is skipped", id, outcome.Status, outcome.ErrorCode)
		}
		t.Logf("%s was decided without the distant replicas", id)
	}

	// waitForStatusFailure asks the node in slot 0.
	killed := platform.NodeID{Slot: max(distant[0].Slot, distant[1].Slot)}
	h.requireNoError(h.cluster.Kill(killed))
	h.depositFunds("bob", 1)
	h.waitForStatusFailure(fmt.Sprintf("node %v is down: it sends no status", killed))
	requireCommand(t, false, `"reason": "down"`, "cluster", "status", "--json", "--address", address)
}
