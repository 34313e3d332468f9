package consensus

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/consensus/transfer"
	"github.com/gendry-freight/reprise/internal/consensus/wal"
	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// maxAppendBytes is the size beyond which a message gets no further entries.
	maxAppendBytes = 1 << 20
	// The entries that a follower has not acknowledged are limited to these two numbers. That also
	// bounds a follower's unwritten entries, and the old entries that a leader reads in one step.
	maxInflightBytes    = 16 << 20
	maxInflightMessages = 1024
	// retryDelay is the pause after a failure of background work.
	retryDelay = time.Second
)

// Node is one replica's part of the consensus protocol. It runs on the log stage, and reaches the Application only
// through its deliveries to the Client.
type Node struct {
	config        Config
	stage         platform.Stage
	transfer      *transfer.Service
	logger        *slog.Logger
	groupDigest   uint64
	electionTicks int
	// tickCount is the clock of all timeouts.
	tickCount int

	identity  *consensuspb.Identity
	diskState consensuspb.DiskState
	// log is nil in a node that has halted because its directory does not open.
	log *wal.Log

	// raft is nil while the node takes no part in Raft: until its snapshot is loaded and its disk is
	// verified, while its disk fails, and after haltActivity. Stopping and starting it is equivalent to a
	// restart of the process that loses no write.
	raft *raft.RawNode
	// raftNonce is random for each instance of raft.
	raftNonce uint64
	// softState and hardState are those of the last Ready. The hard state may be ahead of the disk.
	softState raft.SoftState
	hardState hardState

	// isLoaded means that the application has installed its first snapshot.
	isLoaded bool
	// applied is the last entry that was passed to the Client, which applies it before any later delivery.
	applied logPosition
	// applyMessages holds Raft's committed entries after applied while the deliveries are full.
	applyMessages []*raftpb.Message
	// membership is the configuration as of applied.
	membership membership

	deliveries deliveryQueue
	proposals  proposalQueue
	readiness  readinessState
	writer     logWriter
	recovery   recoveryState
	usedSlots  usedSlots
	rebuild    rebuildState
	election   electionState
	failover   failoverState
	preVotes   preVoteTally
	slowLinks  slowLinkState
	reads      readQueue
	lease      leaseState
	wakes      wakeMeter
	snapshots  snapshotState
	coalescer  messageCoalescer
	peers      [platform.GroupSize]peerState
	// changeTerm is the term in which this node proposed a membership change that it has not applied.
	changeTerm uint64

	notifiedState roleState
	isFlushing    bool
	// damageReason is not empty if stored data is corrupt that the running process does not need.
	damageReason string
	// haltReason is not empty once the node only exchanges probes and waits for Loop.Restart.
	haltReason string
}

// newNode starts a Node on the log stage, which calls receive on the state stage.
func newNode(config Config, state *durableState, receive func(delivery)) *Node {
	stage := config.Stages[platform.StageLog]
	n := &Node{
		config:        config,
		stage:         stage,
		deliveries:    deliveryQueue{receive: receive, budget: newApplyBudget()},
		logger:        config.Logger,
		groupDigest:   xxh3.Hash(fmt.Appendf(nil, "%q %d", config.ClusterID, config.Self.Group)),
		electionTicks: config.countTicks(config.ElectionTimeout),
		election:      electionState{lastLeaderSlot: platform.NoSlot, followsConversion: state.followsConversion()},
		identity:      state.identity,
		diskState:     state.diskState,
		log:           state.log,
		hardState:     state.hardState,
		membership:    state.membership,
		snapshots:     snapshotState{store: state.store, lastName: state.latestSnapshot.GetName()},
	}
	n.transfer = transfer.New(transfer.Config{
		Loop: stage, Network: stage, Channel: platform.ChannelSnapshot,
		FileSystem: config.FileSystem, Directory: config.Directory,
	})
	n.notifiedState = n.getRoleState()
	stage.SetFlush(n.flushBatch)
	if state.corruption != nil {
		n.haltActivity(describeHalt(state.corruption))
		n.rebuild.cause = state.corruption
		n.scheduleReadRetry()
	} else {
		n.resumeFromDisk(state)
	}
	// The random phase keeps nodes that start together from timing out together.
	stage.After(time.Duration(stage.Random().Int64N(int64(config.getTickInterval()))), n.handleTick)
	return n
}

func (n *Node) resumeFromDisk(state *durableState) {
	n.writer = logWriter{marker: state.marker, durableState: decodeHardState(state.log.GetHardState()), durableLast: getLastPosition(state.log)}
	n.recovery.isMarkedCurrent = state.diskState == diskCurrent && state.marker.stored.Kind == markerSetByOperator
	n.loadUsedSlots()
	n.setLatestSnapshot(state.latestSnapshot)
	for _, name := range state.obsoleteSnapshots {
		n.removeSnapshot(name)
	}
	n.restartProbes()
	n.assumeEarlierGrants()
	n.logger.Info("opened replica", "raft_id", formatID(n.identity.RaftId), "disk_state", n.diskState.String(), "term", n.hardState.term,
		"snapshot_index", state.latestSnapshot.GetIndex(), "commit_index", n.hardState.commit, "last_index", n.writer.durableLast.index)
	n.stage.After(0, n.loadInitialSnapshot)
	if n.log.HasUnsyncedRecoveredTail() {
		// All votes and acknowledgments wait for this write, while the node answers probes.
		n.forceWrite()
	}
}

func formatID(raftID uint64) string { return fmt.Sprintf("%x", raftID) }

func (n *Node) closeFiles() error {
	if n.log == nil {
		return nil
	}
	return errors.Join(n.log.Close(), n.writer.marker.closeFile())
}

// flushBatch sends messages, starts log writes and delivers committed entries. It follows each batch of events.
func (n *Node) flushBatch() {
	n.isFlushing = true
	n.startRaftIfPossible()
	for {
		n.submitProposals()
		n.applyCommittedEntries()
		n.requestReadIndex()
		n.maintainLease()
		if n.raft != nil && n.raft.HasReady() {
			n.handleReady()
		} else if n.canReplayLog() {
			n.replayLog()
		} else {
			break
		}
	}
	n.notifyRoleChange()
	n.finishReads()
	n.sendDelivery()
	n.isFlushing = false
}

func (n *Node) handleReady() {
	var ready raft.Ready
	if !n.callRaft(func(r *raft.RawNode) { ready = r.Ready() }) {
		return
	}
	previousCommit := n.hardState.commit
	n.updateRaftState(&ready)
	n.recordCommits()
	deferredSlots := n.getDeferredSlots(previousCommit)
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgStorageAppend:
			n.enqueueAppend(message)
		case raftpb.MsgStorageApply:
			n.applyMessages = append(n.applyMessages, message)
		case raftpb.MsgVote:
			// The library would send this before the term is durable. The candidate could then win,
			// replicate an entry, crash, and win the same term again with a different entry.
			n.writer.next.responses = append(n.writer.next.responses, message)
		default:
			if !n.isDeferredCommitNotice(message, deferredSlots) {
				n.coalescer.addMessage(message)
			}
		}
	}
	n.startWrite()
	n.sendCoalescedMessages()
	n.notifyRoleChange()
	n.confirmReads(ready.ReadStates)
	n.confirmLease(ready.ReadStates)
}

func (n *Node) updateRaftState(ready *raft.Ready) {
	previousHardState, previousSoftState := n.hardState, n.softState
	if !raft.IsEmptyHardState(ready.HardState) {
		n.hardState = decodeHardState(ready.HardState)
		n.reads.commitIndex.Store(n.hardState.commit)
	}
	if ready.SoftState != nil {
		n.softState = *ready.SoftState
	}
	if n.hardState.term != previousHardState.term || n.hardState.vote != previousHardState.vote || n.softState != previousSoftState {
		n.restartElectionTimer()
	}
	if n.hardState.term != previousHardState.term || n.softState.Lead != previousSoftState.Lead {
		n.handleLeaderChange()
	}
}

// handleLeaderChange drops the state that belongs to one leader's term.
func (n *Node) handleLeaderChange() {
	n.replaceLease()
	n.replaceProposalGate()
	n.election.isTransferring, n.preVotes = false, preVoteTally{}
	n.snapshots.outgoing = nil
	n.changeTerm = 0
	n.restartProbes()
	if incoming := n.snapshots.incoming; incoming != nil && (n.raft == nil || incoming.term != n.hardState.term) {
		incoming.cancelDownload()
	}
}

// startRaftIfPossible creates the Raft instance from the disk, which is why no write may be pending.
func (n *Node) startRaftIfPossible() {
	if n.raft != nil || !n.isLoaded || n.diskState < diskBelowFloor || !n.writer.isIdle() || n.haltReason != "" {
		return
	}
	instance, err := raft.NewRawNode(&raft.Config{
		ID:                        n.identity.RaftId,
		ElectionTick:              n.electionTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   raftStorage{n},
		Applied:                   n.applied.index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  maxApplyBytes,
		MaxUncommittedEntriesSize: MaxUnappliedBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		ReadOnlyOption:            raft.ReadOnlySafe,
		Logger:                    raftLogger{n.logger},
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
	})
	if err != nil {
		panic(fmt.Sprintf("consensus: create Raft instance: %v", err))
	}
	n.raft, n.raftNonce = instance, n.stage.Random().Uint64()
	n.restartElectionTimer()
	n.updateReadiness()
}

// stopRaft discards the Raft instance with the messages that it has not sent. Pending writes continue.
func (n *Node) stopRaft() {
	if n.raft == nil {
		return
	}
	n.raft, n.softState, n.coalescer, n.applyMessages = nil, raft.SoftState{}, messageCoalescer{}, nil
	n.writer.dropResponses()
	n.handleLeaderChange()
}

// callRaft runs call if Raft is running, and reports whether it still is afterwards.
func (n *Node) callRaft(call func(*raft.RawNode)) (isRunning bool) {
	if n.raft == nil {
		return false
	}
	defer func() {
		switch value := recover().(type) {
		case nil:
		case logReadError:
			n.handleStorageError(value.cause)
		default:
			panic(value)
		}
	}()
	call(n.raft)
	return true
}

// stepRaft ignores errors, which only say that the sender is not in the configuration.
func (n *Node) stepRaft(message *raftpb.Message) {
	n.callRaft(func(r *raft.RawNode) { _ = r.Step(message) })
}

// handleTick schedules each tick from the previous one, so a paused process fires no burst of them.
func (n *Node) handleTick() {
	n.stage.After(n.config.getTickInterval(), n.handleTick)
	n.tickCount++
	if len(n.snapshots.outgoing) > 0 {
		n.wakes = wakeMeter{} // The transfer keeps this stage busy.
	}
	n.wakes.recordTick(n.stage.Now(), n.config.getTickInterval())
	n.sendSurveyProbes()
	if n.haltReason != "" {
		return
	}
	n.pollStages()
	n.sampleCommitIndex()
	n.updateReadiness()
	n.checkDisk()
	n.tickElection()
	n.handOverIfDamaged()
	n.sendProbes()
	n.tickUsedSlots()
	n.proposeMembershipChange()
	n.expireReads()
	n.tickSnapshots()
	n.cleanUpDamage()
	n.takeTickSample()
}

// submitCleanup deletes files in the background, and repeats the job until it succeeds.
func (n *Node) submitCleanup(job func() error) {
	n.stage.Submit(platform.QueueMaintenance, func() func() {
		err := job()
		if err == nil {
			return nil
		}
		return func() {
			n.logger.Warn("cannot delete obsolete files; retrying", "error", err)
			n.stage.After(10*retryDelay, func() { n.submitCleanup(job) })
		}
	})
}
