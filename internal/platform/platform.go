// Package platform defines everything through which a replica reaches the outside world. A node
// implements these interfaces with goroutines, sockets and files; the simulator implements them
// deterministically.
//
// Code that runs on a Loop starts no goroutine, reads no clock or random source except the Loop's,
// and lets no behavior depend on map iteration order.
package platform

import (
	"fmt"
	"math/rand/v2"
	"time"
)

const (
	// GroupSize is the number of nodes in a group.
	GroupSize = 5
	// Majority is the smallest number of nodes that can act for a group.
	Majority = GroupSize/2 + 1
	// NoSlot stands for an unknown node.
	NoSlot = -1
)

// NodeID is a node's position in the topology. It stays the same when the node's disk is replaced.
type NodeID struct {
	Group int
	Slot  int
}

// String returns the form "GROUP/SLOT".
func (id NodeID) String() string { return fmt.Sprintf("%d/%d", id.Group, id.Slot) }

// Queue names a sequence of background jobs. The jobs of one queue run one at a time, and their
// completions run in the same order. Different queues run concurrently.
type Queue uint8

// The background queues of a replica.
const (
	QueueLog             Queue = iota // Raft log appends.
	QueueSnapshot                     // Writing and loading snapshots.
	QueueTransfer                     // File reads and writes for transfers between nodes.
	QueueData                         // Writes of committed data.
	QueueHistory                      // Writes of history.
	QueueLookup                       // History look-ups that writes wait for.
	QueueMaintenance                  // Backfill, retention, scrubbing and file deletion.
	QueueRead                         // Reads of committed data for clients.
	QueueDeadlock                     // Searches of the wait-for graph.
	QueueArchiveLog                   // Uploads of the log.
	QueueArchiveSnapshot              // Uploads of snapshots and history, and the archive's retention.
	QueueArchiveRead                  // Other accesses to the archive.
	QueueRows                         // Writes and compactions of the segments of open transactions and messages.
	QueueDigest                       // Digests and comparisons of the values of writes.
	QueueLoad                         // The first of the queues that read committed data and rows ahead of Apply.

	// QueueQuery is the first of the queues for reads of history other than those of QueueLookup.
	QueueQuery = QueueLoad + LoadQueueCount
	// QueueArchiveCheck is the first of the queues for the requests that accompany an upload of the log.
	QueueArchiveCheck = QueueQuery + QueryQueueCount
	QueueCount        = QueueArchiveCheck + ArchiveCheckQueueCount
)

// The numbers of queues from QueueLoad, QueueQuery and QueueArchiveCheck on.
const (
	LoadQueueCount         = 4
	QueryQueueCount        = 4
	ArchiveCheckQueueCount = 6
)

// Loop runs callbacks one at a time. Its methods may be called only from those callbacks.
type Loop interface {
	// Now returns monotonic time since an arbitrary origin. A job may call it too.
	Now() time.Duration
	// WallTime returns this machine's clock, which may jump.
	WallTime() time.Time
	// Random returns the replica's random source.
	Random() *rand.Rand
	// After runs callback on the loop once delay has passed.
	After(delay time.Duration, callback func())
	// Submit runs job off the loop, then runs the completion that it returns, unless nil, on the loop.
	// A job must not wait for another job.
	Submit(queue Queue, job func() (completion func()))
	// Restart discards the replica after the current callback and opens a new one from the disk.
	// No further callback of this replica runs, and no further message of it is sent.
	Restart(cause error)
}

// Channel identifies the component that a message between nodes belongs to.
type Channel uint8

// The channels between nodes.
const (
	ChannelConsensus  Channel = iota // Raft, recovery and membership, within a group. An empty message reports that a long one is arriving.
	ChannelReplica                   // Statuses, probes and reads.
	ChannelTransfer                  // Transfers of executables, within a group.
	ChannelHistory                   // History backfill, within a group.
	ChannelScheduling                // Attestations and outbox streams, for a leader's scheduling stage.
	ChannelSnapshot                  // Transfers of snapshots, within a group.
	ChannelCount

	// ChannelDisconnect cannot be sent. Its empty message reports that a connection with a node of another group has ended.
	ChannelDisconnect = ChannelCount
)

// GetStage returns the stage on which the channel's messages are received.
func (c Channel) GetStage() StageID {
	switch c {
	case ChannelConsensus, ChannelSnapshot:
		return StageLog
	case ChannelScheduling:
		return StageScheduling
	default:
		return StageState
	}
}

// IsBulk reports whether the channel carries large messages that must not delay the other channels.
func (c Channel) IsBulk() bool {
	return c == ChannelTransfer || c == ChannelHistory || c == ChannelSnapshot
}

// MaxMessageBytes is the largest payload that a Network carries.
const MaxMessageBytes = 64 << 20

// Network sends messages to other nodes. Messages may be lost, duplicated, delayed or reordered.
type Network interface {
	// Send never blocks. The caller must not modify payload afterwards, but may send it again.
	// The destination is never the sending node. The receiver owns the payload that it is given.
	Send(to NodeID, channel Channel, payload []byte)
}
