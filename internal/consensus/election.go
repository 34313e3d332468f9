package consensus

import (
	"cmp"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// fallbackElectionTimeouts is the number of election timeouts that a node which cannot lead adds to its own.
	fallbackElectionTimeouts = 3
	// abstentionTimeouts is the number of election timeouts for which a node cannot lead after StepDown.
	abstentionTimeouts = 5
	// maxBacklogBytes is the committed and unapplied log with which a node still can lead or asks for
	// promotion. A leader serves nothing until it has applied its backlog.
	maxBacklogBytes = 16 << 20
	// maxBackoffDoublings limits the growth of a candidate's timeout.
	maxBackoffDoublings = 3
)

// electionState replaces raft's election timer, whose jitter cannot be seeded.
type electionState struct {
	elapsedTicks, timeoutTicks int
	// leaderlessTicks is the time since the last message from a leader.
	leaderlessTicks int
	// failureCount is the number of terms in which this node was candidate since it last knew a leader.
	failureCount int
	// isExpedited means that the first election was brought forward.
	isExpedited bool
	// followsConversion lets the previous leader campaign first, so that the leaders stay where they were.
	followsConversion bool
	// hasKnownLeader is false from the start of the process until its first leader.
	hasKnownLeader bool
	// lastLeaderSlot is platform.NoSlot until then.
	lastLeaderSlot int
	// hasTimedOut means that Raft was stopped only to learn a commit index, after a whole election timeout.
	hasTimedOut bool
	// candidateNonce is that of the vote request that raft has handled last.
	candidateNonce uint64
	// peerCommit is the latest position that a peer has reported as applied.
	peerCommit logPosition

	// canLead and requestsPromotion are sent with each Raft message.
	canLead, requestsPromotion bool
	// noCampaignUntilTick is the end of the period that StepDown begins.
	noCampaignUntilTick int
	stepDownReason      string
	isTransferring      bool
	nextTransferTick    int
	// offerCompletionTick is when completeOffer is due, or zero if the last transfer was no offer.
	offerCompletionTick int
	// recentCommits holds the commit index at the last two heartbeats, the older one first.
	recentCommits [2]uint64
}

func (n *Node) restartElectionTimer() {
	e, random := &n.election, n.stage.Random()
	e.elapsedTicks = 0
	third := n.electionTicks / 3
	switch state := n.softState.RaftState; {
	case state == raft.StatePreCandidate || e.hasTimedOut:
		// A pre-vote disturbs nobody, and often fails only because a peer's lease has a tick left.
		e.timeoutTicks, e.hasTimedOut = heartbeatTicks+random.IntN(third), false
	case state == raft.StateCandidate:
		// The growing timeout resolves split votes quickly, and still outlasts the voters' slow disks.
		ticks := third << min(e.failureCount, maxBackoffDoublings)
		// The candidates of a split vote have started together. Random timeouts could be equal again; ranks cannot.
		rank := (n.config.Self.Slot + int(n.hardState.term%platform.GroupSize)) % platform.GroupSize
		e.timeoutTicks = ticks + ticks*rank/platform.GroupSize
		e.failureCount++
	default:
		e.timeoutTicks = n.electionTicks + 1 + random.IntN(third)
	}
	if n.softState.Lead != raft.None {
		e.leaderlessTicks, e.failureCount, e.hasKnownLeader = 0, 0, true
		n.failover, e.lastLeaderSlot = failoverState{}, getSlot(n.softState.Lead)
	}
}

func (n *Node) recordLeaderContact(term uint64) {
	if term >= n.hardState.term {
		n.election.elapsedTicks, n.election.leaderlessTicks = 0, 0
	}
}

// expediteFirstElection shortens the timeout of a group that has just started. It is called once no peer
// is still verifying its disk: such a peer would have to rejoin under a new ID if it found a leader.
func (n *Node) expediteFirstElection() {
	if e := &n.election; !e.isExpedited && !e.hasKnownLeader && n.shouldCampaign() {
		e.isExpedited = true
		// The order differs by group, to spread the leaders of groups that share machines.
		rank := (n.config.Self.Slot + platform.GroupSize - n.config.Self.Group%platform.GroupSize) % platform.GroupSize
		if e.followsConversion && n.hardState.vote == n.identity.RaftId {
			rank = 0
		} else if e.followsConversion {
			rank++
		}
		if !e.canLead {
			rank += platform.GroupSize
		}
		e.timeoutTicks = min(e.timeoutTicks, e.elapsedTicks+1+rank*heartbeatTicks)
	}
}

// canCampaign reports whether the node may start an election at all.
func (n *Node) canCampaign() bool {
	return n.raft != nil && n.diskState == diskCurrent && n.writer.fault == "" && !n.hasStalledStage()
}

// shouldCampaign prefers the nodes that can lead. After a restart of the whole group, only the longest log may be able to
// win. It then campaigns before its replay, replicates its tail, and hands over to the first peer that has applied that.
func (n *Node) shouldCampaign() bool {
	e := &n.election
	isReplaying := !e.hasKnownLeader && n.canCampaign() && n.hasBacklog()
	isFallbackCandidate := e.leaderlessTicks >= (1+fallbackElectionTimeouts)*n.electionTicks
	return n.canCampaign() && n.membership.isVoter(n.identity.RaftId) && (e.canLead || isReplaying || isFallbackCandidate)
}

func (n *Node) hasBacklog() bool {
	return n.log.GetBytesAfter(n.applied.index)-n.log.GetBytesAfter(n.hardState.commit) > maxBacklogBytes
}

// updateReadiness decides what the node's messages say about it.
func (n *Node) updateReadiness() {
	e := &n.election
	isReady := n.canCampaign() && !n.hasBacklog() && n.snapshots.incoming == nil && n.damageReason == ""
	e.canLead = isReady && n.tickCount >= e.noCampaignUntilTick && n.readiness.canLead
	// A report from before the installation of a snapshot describes another state.
	e.requestsPromotion = isReady && n.identity.RaftId == n.membership.learnerIDs[n.config.Self.Slot] &&
		n.readiness.canVote && n.readiness.appliedIndex >= n.snapshots.latest.GetIndex()
}

func (n *Node) sampleCommitIndex() {
	if e := &n.election; n.tickCount%heartbeatTicks == 0 {
		e.recentCommits = [2]uint64{e.recentCommits[1], n.hardState.commit}
	}
}

func (n *Node) tickElection() {
	if n.raft == nil {
		return
	}
	// Only a leader may get Tick, and the last Ready may predate a change of role.
	if n.raft.BasicStatus().RaftState == raft.StateLeader {
		n.tickLeader()
		return
	}
	// This ages the leader's lease without running raft's unseeded election timer.
	n.raft.TickQuiesced()
	e := &n.election
	e.leaderlessTicks++
	if n.softState.RaftState != raft.StateFollower && !n.writer.isIdle() {
		return // The vote requests wait for the disk.
	}
	e.elapsedTicks++
	if e.elapsedTicks < e.timeoutTicks {
		return
	}
	n.failover.endYield()
	n.callRaft(func(r *raft.RawNode) {
		_ = r.ForgetLeader()
		if n.shouldCampaign() {
			n.startCampaign(r)
		}
	})
	e.elapsedTicks = 0
}

func (n *Node) tickLeader() {
	e := &n.election
	n.callRaft(func(r *raft.RawNode) {
		if aliasID := n.getAliasID(); aliasID != raft.None {
			// The alias counts toward the quorum check.
			_ = r.Step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(aliasID)})
		}
		r.Tick()
		e.isTransferring = r.BasicStatus().LeadTransferee != raft.None
	})
	if e.isTransferring && n.tickCount == e.offerCompletionTick {
		n.completeOffer()
	}
	// A backlog of its own term is no reason to transfer, because the followers have to apply the same entries.
	if !e.canLead && n.tickCount >= e.nextTransferTick && (!n.hasBacklog() || !n.isEstablishedLeader() || n.hasStalledStage()) {
		n.transferLeadership(n.getStallReason(mandatoryStallTimeouts) != "", platform.NoSlot, n.explainCannotLead())
	}
}

// explainCannotLead requires that electionState.canLead is false.
func (n *Node) explainCannotLead() (reason string) {
	reason = cmp.Or(n.writer.fault, n.damageReason, n.getStallReason(leaderStallTimeouts))
	switch {
	case reason != "":
		return reason
	case n.tickCount < n.election.noCampaignUntilTick:
		return n.election.stepDownReason
	case n.readiness.cannotLeadCause != nil:
		return n.readiness.cannotLeadCause.Error()
	case n.hasBacklog():
		return "it has yet to apply the committed log"
	}
	return "it is not ready to lead"
}

// stepDown implements Client.StepDown.
func (n *Node) stepDown(reason string) {
	n.election.noCampaignUntilTick = n.tickCount + abstentionTimeouts*n.electionTicks
	n.election.canLead, n.election.stepDownReason = false, reason
	n.transferLeadership(true, platform.NoSlot, reason)
}

// visitSuccessors calls visit for each active voter to which the node could transfer its leadership. canLead is false
// for one that is behind or has said so.
func (n *Node) visitSuccessors(visit func(raftID, matchIndex uint64, canLead bool)) {
	n.visitFollowers(func(raftID uint64, progress tracker.Progress) {
		slot := getSlot(raftID)
		if raftID == n.membership.voterIDs[slot] && n.isActive(raftID) && progress.State != tracker.StateSnapshot {
			visit(raftID, progress.Match, n.peers[slot].canLead && progress.Match >= n.election.recentCommits[0])
		}
	})
}

func (n *Node) getSuccessorSlots() (slots uint8) {
	n.visitSuccessors(func(raftID, _ uint64, canLead bool) {
		if canLead {
			slots |= 1 << getSlot(raftID)
		}
	})
	return slots
}

// transferLeadership picks the current voter with the longest log among those that can lead. If there
// is none and isMandatory is true, it picks among the other active voters. Unless requiredSlot is
// platform.NoSlot, it considers no other slot.
func (n *Node) transferLeadership(isMandatory bool, requiredSlot int, reason string) {
	if n.election.isTransferring {
		return
	}
	var best struct {
		raftID, match uint64
		canLead       bool
	}
	n.visitSuccessors(func(raftID, matchIndex uint64, canLead bool) {
		if requiredSlot != platform.NoSlot && getSlot(raftID) != requiredSlot || !canLead && !isMandatory {
			return
		}
		if best.raftID == raft.None || canLead && !best.canLead || canLead == best.canLead && matchIndex > best.match {
			best.raftID, best.match, best.canLead = raftID, matchIndex, canLead
		}
	})
	if best.raftID == raft.None {
		return
	}
	n.logger.Info("transferring leadership", "to_slot", getSlot(best.raftID), "reason", reason)
	// Raft refuses proposals until a failed transfer times out, so leave time for them between attempts.
	n.election.isTransferring, n.election.nextTransferTick = true, n.tickCount+3*n.electionTicks
	n.election.offerCompletionTick = 0
	if requiredSlot != platform.NoSlot {
		n.election.offerCompletionTick = n.tickCount + n.electionTicks*2/3
	}
	n.callRaft(func(r *raft.RawNode) { r.TransferLeader(best.raftID) })
}

// completeOffer lets the transferee campaign once all entries are on their way to it. Raft waits for their
// acknowledgment, and abandons the transfer if the round trip exceeds the election timeout. A transferee that lacks a
// committed entry gets no majority, as in any election.
func (n *Node) completeOffer() {
	if n.raft == nil {
		return
	}
	status := n.raft.Status()
	transferee, exists := status.Progress[status.LeadTransferee]
	if exists && n.isActive(status.LeadTransferee) && transferee.State == tracker.StateReplicate &&
		transferee.Next > status.Progress[status.ID].Match {
		message := &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(status.ID), Term: new(n.hardState.term)}
		n.sendRaftMessage(message, []uint64{status.LeadTransferee})
	}
}
