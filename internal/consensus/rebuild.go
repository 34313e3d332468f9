package consensus

// A node that cannot use its data does not know whether the cause is its own disk, or a defect that all five nodes
// share. It therefore halts with its files in place, and discards them only after a survey in which three voters,
// one of them the leader, report a valid copy. Meanwhile it answers probes like a node with an empty disk, so it
// delays no election that an empty disk would allow.

import (
	"errors"
	"fmt"
	"math/bits"
	"path"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// replayRetryDelay is the time after which a node that met platform.ErrIrreproducibleState reads its data again.
const replayRetryDelay = 30 * time.Second

// readRetryDelay is the same for platform.ErrUnreadable. It covers several surveys.
const readRetryDelay = 5 * time.Second

// maxDamageTransferCount keeps leadership from moving in circles if all nodes are damaged.
const maxDamageTransferCount = 5

// rebuildState tracks the damage of a node, and the copies of its peers.
type rebuildState struct {
	// cause is not nil once the node has halted and waits for the survey.
	cause        error
	isDiscarding bool
	// requiredSnapshotIndex is the index at or after which a valid copy has a snapshot that is proven to load. It is
	// zero if a file has failed its checksum, which does not suggest a shared defect.
	requiredSnapshotIndex uint64
	survey                copySurvey
	damageTransferCount   int
	// hasRemovedDamagedCopy means that this process has deleted the data that was quarantined, if any.
	hasRemovedDamagedCopy bool
}

// copySurvey holds the replies to the probes with one nonce, which is used until endTick.
type copySurvey struct {
	nonce   uint64
	endTick int
	// validSlots has the bit 1<<slot for each peer with a valid copy, and leaderSlots for each established leader.
	// voterSlots has it for each peer that has applied its own promotion. A learner's copy may still be empty.
	validSlots, leaderSlots, voterSlots uint8
}

func (s *copySurvey) hasValidMajority() bool {
	return bits.OnesCount8(s.validSlots) >= platform.Majority
}

func (s *copySurvey) allowsRebuild() bool {
	return bits.OnesCount8(s.validSlots&s.voterSlots) >= platform.Majority && s.validSlots&s.leaderSlots != 0
}

func describeHalt(cause error) string {
	if errors.Is(cause, platform.ErrIrreproducibleState) {
		return fmt.Sprintf("stopped with its data intact: %v", cause)
	}
	return fmt.Sprintf("stopped with its data intact until three peers have a valid copy: %v", cause)
}

// haltReplica stops the node for a cause that matches platform.ErrIrreproducibleState or platform.ErrCorrupt.
func (n *Node) haltReplica(cause error, requiredSnapshotIndex uint64) {
	switch {
	case !n.haltActivity(describeHalt(cause)):
	case errors.Is(cause, platform.ErrIrreproducibleState):
		n.stage.After(replayRetryDelay, func() { n.stage.Restart(cause) })
	default:
		n.rebuild = rebuildState{cause: cause, requiredSnapshotIndex: requiredSnapshotIndex}
		n.sendSurveyProbes()
		n.scheduleReadRetry()
	}
}

// scheduleReadRetry restarts a node that has halted for platform.ErrUnreadable, unless its rebuild has begun by then.
func (n *Node) scheduleReadRetry() {
	if cause := n.rebuild.cause; errors.Is(cause, platform.ErrUnreadable) {
		n.stage.After(readRetryDelay, func() {
			if !n.rebuild.isDiscarding {
				n.stage.Restart(cause)
			}
		})
	}
}

// handleStorageError handles a failure to read a file that the node cannot run without.
func (n *Node) handleStorageError(err error) { n.handleLoadError(err, 0) }

// handleLoadError handles the application's failure to load the snapshot at index.
func (n *Node) handleLoadError(err error, index uint64) {
	// A running node first restarts, which reads its snapshot and its log again.
	if !n.isLoaded {
		err = platform.ClassifyReadError(err)
	}
	if errors.Is(err, platform.ErrCorrupt) || errors.Is(err, platform.ErrIrreproducibleState) {
		n.haltReplica(err, index)
	} else if n.haltActivity(fmt.Sprintf("restarting: %v", err)) {
		n.stage.After(retryDelay, func() { n.stage.Restart(err) })
	}
}

// haltActivity permanently stops all activity but probes, and reports whether this is the first call.
func (n *Node) haltActivity(reason string) bool {
	if n.haltReason != "" {
		return false
	}
	n.logger.Error("replica halted", "reason", reason)
	n.haltReason = reason
	n.stopRaft()
	return true
}

// reportDamage records corruption of data that only a peer or a restart would need. The node gives up
// leadership, and is rebuilt once the group can spare it.
func (n *Node) reportDamage(err error) {
	if n.damageReason == "" {
		n.logger.Error("stored data is corrupt; the replica will be rebuilt", "error", err)
		n.damageReason = err.Error()
	}
}

// handOverIfDamaged accepts any voter as successor, because a damaged leader may keep a follower from catching up.
func (n *Node) handOverIfDamaged() {
	e := &n.election
	if n.damageReason == "" || e.isTransferring || n.tickCount < e.nextTransferTick || n.rebuild.damageTransferCount >= maxDamageTransferCount {
		return
	}
	n.transferLeadership(true, platform.NoSlot, n.damageReason)
	if e.isTransferring {
		n.rebuild.damageTransferCount++
	}
}

func (n *Node) sendSurveyProbes() {
	r := &n.rebuild
	if n.tickCount >= r.survey.endTick {
		r.survey = copySurvey{}
	}
	if r.cause == nil && (n.haltReason != "" || n.damageReason == "" && !n.snapshots.unloadable.isRepeated()) {
		return
	}
	if r.survey.endTick == 0 {
		r.survey = copySurvey{nonce: n.stage.Random().Uint64(), endTick: n.tickCount + n.electionTicks}
	}
	n.broadcastProbe(&consensuspb.Probe{Nonce: r.survey.nonce, RequiredSnapshotIndex: r.requiredSnapshotIndex})
}

func (n *Node) receiveSurveyReply(slot int, reply *consensuspb.ProbeReply) {
	r, slotBit := &n.rebuild, uint8(1)<<slot
	r.survey.validSlots &^= slotBit
	r.survey.leaderSlots &^= slotBit
	r.survey.voterSlots &^= slotBit
	if slices.Contains(reply.Membership.GetVoterIds(), reply.RaftId) {
		r.survey.voterSlots |= slotBit
	}
	if reply.DiskState == diskCurrent && !reply.LacksValidState && reply.VerifiedSnapshotIndex >= r.requiredSnapshotIndex {
		r.survey.validSlots |= slotBit
	}
	if reply.IsEstablishedLeader {
		r.survey.leaderSlots |= slotBit
	}
	if n.snapshots.unloadable.isRepeated() && r.survey.hasValidMajority() {
		n.reportDamage(n.snapshots.unloadable.cause)
	}
	if !r.survey.allowsRebuild() || r.isDiscarding {
		return
	}
	if n.damageReason != "" && n.isVoterWithLeader() && !n.isLeader() && n.getVoterSlots() == 1<<platform.GroupSize-1 {
		r.cause = fmt.Errorf("%w: found while the replica was running: %s", platform.ErrCorrupt, n.damageReason)
		n.haltActivity(describeHalt(r.cause))
	}
	if r.cause != nil {
		r.isDiscarding, n.haltReason = true, fmt.Sprintf("discarding this replica: %v", r.cause)
		n.logger.Error("the replica is corrupt; setting its data aside", "reason", n.haltReason,
			"directory", path.Join(n.config.Directory, damagedDirectory))
		n.markCorruptAndRestart(r.cause)
	}
}

// describeCopy fills the fields of reply that a survey evaluates.
func (n *Node) describeCopy(reply *consensuspb.ProbeReply) {
	reply.LacksValidState = !n.isLoaded || n.haltReason != "" || !n.readiness.hasValidState
	if n.isLoaded && !n.snapshots.isSuspect && n.damageReason == "" {
		reply.VerifiedSnapshotIndex = n.snapshots.latest.GetIndex()
	}
}

// getReportedDiskState returns the state of the disk for the peers, which must not count on a halted node.
func (n *Node) getReportedDiskState() consensuspb.DiskState {
	if n.haltReason != "" {
		return diskEmpty
	}
	return n.diskState
}

func (n *Node) markCorruptAndRestart(cause error) {
	// The log's queue orders this after a pending write of the identity file.
	n.stage.Submit(platform.QueueLog, func() func() {
		err := MarkCorrupt(n.config.FileSystem, n.config.Directory, cause)
		return func() {
			if err == nil {
				n.stage.Restart(cause)
				return
			}
			n.logger.Error("cannot condemn the replica; retrying", "error", err)
			n.stage.After(retryDelay, func() { n.markCorruptAndRestart(cause) })
		}
	})
}

// isVoterWithLeader reports whether this node is a voter that has applied an entry of a known leader.
func (n *Node) isVoterWithLeader() bool {
	return n.softState.Lead != raft.None && n.isFullVoter() && n.applied.term == n.hardState.term
}

// cleanUpDamage deletes the data that an earlier rebuild quarantined.
func (n *Node) cleanUpDamage() {
	if !n.rebuild.hasRemovedDamagedCopy && n.isVoterWithLeader() && n.readiness.hasValidState {
		n.rebuild.hasRemovedDamagedCopy = true
		n.submitCleanup(func() error { return removeDamagedCopy(n.config.FileSystem, n.config.Directory) })
	}
}
