package consensus

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/consensus/wal"
	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// faultTransferTimeoutTicks is how long a leader with a disk fault keeps running Raft to transfer its leadership.
const faultTransferTimeoutTicks = 4

// logWrite is everything that one job on platform.QueueLog makes durable, with one sync of the log.
type logWrite struct {
	// identity, if not nil, replaces the identity file.
	identity *consensuspb.Identity
	// base, if not nil, is a snapshot that replaces the log before entries are appended.
	base    *logPosition
	entries []*raftpb.Entry
	// isForced makes the write run even if only the marker changes.
	isForced bool
	// responses are delivered when this write and all earlier ones are durable. The job does not access them.
	responses []*raftpb.Message

	// These fields are set when the write starts.
	hardState  hardState
	markerKind markerKind
	raftID     uint64
}

// logWriter commits writes in groups: one is in progress, and all later ones are merged into next. A
// change of the commit index alone causes no write; it is stored with the next one.
type logWriter struct {
	// marker is accessed only by the job of current.
	marker  *marker
	current *logWrite
	next    logWrite
	// startTick is when the job of current was submitted.
	startTick int
	meter     writeMeter

	durableState hardState
	durableLast  logPosition

	// fault is not empty while current has failed or stalled, which it has since faultTick.
	fault     string
	faultTick int
}

func (w *logWriter) isIdle() bool { return w.current == nil }

func (w *logWriter) dropResponses() {
	w.next.responses = nil
	if w.current != nil {
		w.current.responses = nil
	}
}

// enqueueAppend merges a MsgStorageAppend into the next write. The hard state is taken from the Node.
func (n *Node) enqueueAppend(message *raftpb.Message) {
	next := &n.writer.next
	if metadata := message.GetSnapshot().GetMetadata(); metadata != nil {
		next.base, next.entries = &logPosition{term: metadata.GetTerm(), index: metadata.GetIndex()}, nil
		n.snapshots.incoming.isAccepted = true
		n.skipCommittedEntries()
	}
	if entries := message.GetEntries(); len(entries) > 0 {
		keptCount := 0
		if len(next.entries) > 0 && entries[0].GetIndex() > next.entries[0].GetIndex() {
			keptCount = int(entries[0].GetIndex() - next.entries[0].GetIndex())
		}
		next.entries = append(next.entries[:keptCount], entries...)
		n.announceEntries(entries)
	}
	for _, response := range message.GetResponses() {
		if response.GetType() == raftpb.MsgVoteResp {
			response.Vote = new(n.election.candidateNonce)
		}
	}
	next.responses = append(next.responses, message.GetResponses()...)
}

// forceWrite stores the Node's hard state and brings the marker in line with its disk state.
func (n *Node) forceWrite() {
	n.writer.next.isForced = true
	n.startWrite()
}

// startWrite starts the next write unless one is in progress. If there is nothing to store, it
// delivers the responses at once.
func (n *Node) startWrite() {
	w := &n.writer
	if w.current != nil || n.haltReason != "" {
		return
	}
	hasNewVote := n.hardState.term != w.durableState.term || n.hardState.vote != w.durableState.vote
	if !hasNewVote && len(w.next.entries) == 0 && w.next.base == nil && !w.next.isForced {
		responses := w.next.responses
		w.next.responses = nil
		n.deliverResponses(responses)
		return
	}
	write := w.next
	write.hardState, write.markerKind, write.raftID = n.hardState, n.getMarkerKind(), n.identity.RaftId
	w.current, w.next = &write, logWrite{}
	n.submitWrite()
}

func (n *Node) submitWrite() {
	if n.haltReason != "" {
		return
	}
	write, startTime := n.writer.current, n.stage.Now()
	n.writer.startTick = n.tickCount
	n.stage.Submit(platform.QueueLog, func() func() {
		last, err := write.storeDurably(&n.config, n.log, n.writer.marker)
		// Measured here, it does not include the wait for a busy loop.
		duration := max(1, n.stage.Now()-startTime)
		return func() {
			n.proposals.recordSync(startTime, duration)
			n.finishWrite(last, duration, err)
		}
	})
}

// storeDurably runs off the loop, and can be repeated after an error. It returns the log's last position.
func (w *logWrite) storeDurably(config *Config, log *wal.Log, marker *marker) (last logPosition, err error) {
	if w.identity != nil {
		// A marker of another ID would make the disk look old after a crash.
		if err := marker.writeRecord(markerRecord{}); err != nil {
			return last, err
		}
		if err := writeIdentity(config.FileSystem, config.Directory, w.identity); err != nil {
			return last, err
		}
	}
	if w.base != nil {
		err = resetLog(log, marker, *w.base)
	} else if len(w.entries) > 0 && w.entries[0].GetIndex() <= marker.stored.LastIndex {
		err = marker.lowerPosition(getPosition(log, w.entries[0].GetIndex()-1))
	}
	if err != nil {
		return last, err
	}
	if err := log.Append(w.hardState.encodeHardState(), w.entries, true); err != nil {
		return last, err
	}
	last = getLastPosition(log)
	return last, marker.writeRecord(buildMarkerRecord(w.markerKind, w.raftID, w.hardState, last))
}

func (n *Node) finishWrite(last logPosition, duration time.Duration, err error) {
	w := &n.writer
	if err != nil {
		n.setDiskFault(fmt.Sprintf("the log cannot be written: %v", err))
		n.stage.After(n.config.HeartbeatInterval, n.submitWrite)
		return
	}
	if w.fault != "" {
		n.logger.Info("the log can be written again")
	}
	w.meter.recordWrite(n.stage.Now(), duration)
	write := w.current
	w.current, w.fault, w.durableState, w.durableLast = nil, "", write.hardState, last
	n.checkFloor()
	responses := write.responses
	if write.base != nil {
		n.installIncomingSnapshot()
	}
	// Raft requires responses in the order of their writes, so these precede the next write's.
	n.deliverResponses(responses)
	n.startWrite()
	n.sendCoalescedMessages()
}

func (n *Node) deliverResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetTo() == n.identity.RaftId {
			n.stepRaft(response)
			if duplicate := n.copyForAlias(response); duplicate != nil {
				n.stepRaft(duplicate)
			}
		} else if n.raft != nil {
			n.coalescer.addMessage(response)
		}
	}
}

func (n *Node) setDiskFault(fault string) {
	if n.writer.fault == "" {
		n.logger.Error("disk fault", "reason", fault)
		n.writer.faultTick = n.tickCount
		if n.isLeader() {
			n.stepDown(fault)
		}
	}
	n.writer.fault = fault
}

// checkDisk takes a node whose disk has stalled or failed out of Raft until the write succeeds. Its
// heartbeats would otherwise keep a leader that applies nothing, and its queues would grow.
func (n *Node) checkDisk() {
	w := &n.writer
	if w.current != nil && w.fault == "" && n.tickCount-w.startTick > n.config.countTicks(n.config.DiskStallTimeout) {
		n.setDiskFault(fmt.Sprintf("the disk has stalled: a log write has taken more than %v", n.config.DiskStallTimeout))
	}
	if w.fault != "" && (!n.isLeader() || n.tickCount-w.faultTick > faultTransferTimeoutTicks) {
		n.stopRaft()
	}
}
