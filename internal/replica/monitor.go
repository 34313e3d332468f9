package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	statusInterval = 200 * time.Millisecond
	// statusTimeout is the age at which a peer counts as gone.
	statusTimeout = 2 * time.Second
	// reportedHashCount state hashes travel in each status, and retainedHashCount are kept of each replica.
	reportedHashCount = 4
	retainedHashCount = 1024
)

// groupMonitor exchanges statuses with the other replicas of the group. From them it learns their clocks,
// their executables, and whether its own state differs from the majority's.
type groupMonitor struct {
	*Replica
	members [platform.GroupSize]member
	// isDiverged is final: the replica no longer serves, and waits for its turn to be rebuilt.
	isDiverged     bool
	divergenceTime time.Duration
	// failedIndex is the entry at which Apply has panicked, or zero. It implies isDiverged.
	failedIndex uint64
	// reloadTime is when the replica restarts if it keeps doubting its state.
	reloadTime   time.Duration
	confirmation snapshotConfirmation
	// lastApplied is what this replica confirms to the leader.
	lastApplied peerpb.StateHash
}

type member struct {
	status      *peerpb.Status
	receiveTime time.Duration
	roundTrip   roundTripEstimate
	// isBehind is set if status was more than maxReadyLag entries behind this replica when it arrived.
	isBehind bool
	// stateHashes is in order of index.
	stateHashes []*peerpb.StateHash
}

func (m *member) addStateHash(hash *peerpb.StateHash) {
	if count := len(m.stateHashes); count == 0 || m.stateHashes[count-1].Index < hash.Index {
		m.stateHashes = append(m.stateHashes[max(0, count+1-retainedHashCount):], hash)
	}
}

func (m *member) findStateHash(index uint64) (hash uint64, exists bool) {
	position, exists := slices.BinarySearchFunc(m.stateHashes, index, func(hash *peerpb.StateHash, index uint64) int {
		return cmp.Compare(hash.Index, index)
	})
	if !exists {
		return 0, false
	}
	return m.stateHashes[position].Hash, true
}

func (g *groupMonitor) attachReplica(r *Replica) {
	g.Replica, g.reloadTime = r, r.config.Loop.Now()+reloadDelay
	r.config.Loop.After(0, g.handleTick)
}

func (g *groupMonitor) handleTick() {
	g.requireExecutables()
	g.deleteUnusedExecutables()
	g.checkExecutor()
	g.checkShardMap()
	g.updateConfiguration()
	g.checkStateHashes()
	g.reloadDoubtfulState()
	if g.stopped {
		return
	}
	g.checkConfirmation()
	g.backups.handleTick()
	g.updateLeadership()
	g.handover.handleTick()
	g.lostState.handleTick()
	for slot := range platform.GroupSize {
		if slot != g.config.Self.Slot {
			g.sendStatus(slot)
		}
	}
	// The confirmation that followed Apply may have been lost.
	g.sendConfirmation()
	g.config.Loop.After(statusInterval, g.handleTick)
}

func (g *groupMonitor) sendStatus(slot int) {
	ownHashes := g.members[g.config.Self.Slot].stateHashes
	status := &peerpb.Status{
		StateHashes:       ownHashes[max(0, len(ownHashes)-reportedHashCount):],
		StoredDeployments: g.listStoredDeployments(),
		HistoryComplete:   g.state != nil && g.history.IsComplete(),
		Diverged:          g.isDiverged,
		MaxFormatVersion:  formatversion.GetMax(),
		Voter:             g.consensus.GetStatus().VoterSlots&(1<<g.config.Self.Slot) != 0,
		EchoDelay:         int64(g.config.Loop.Now() - g.members[slot].receiveTime),
		AppliedIndex:      new(g.consensus.GetStatus().AppliedIndex),
		AwaitsFullAudit:   g.confirmation.awaitsFullAudit(),
	}
	if g.IsServing() {
		status.LeaderDeploymentRevision = g.state.GetDeploymentRevision()
	}
	g.clock.FillStatus(slot, status)
	g.handover.fillStatus(status)
	g.configurationVotes.fillStatus(status)
	g.peers.Send(platform.NodeID{Group: g.config.Self.Group, Slot: slot}, &peerpb.Frame{Status: status})
}

func (g *groupMonitor) receiveStatus(slot int, status *peerpb.Status) {
	m := &g.members[slot]
	m.status, m.receiveTime = status, g.config.Loop.Now()
	if len(status.StateHashes) == 0 {
		// The peer has restarted, and may have been rebuilt.
		m.stateHashes = nil
	}
	for _, hash := range status.StateHashes {
		m.addStateHash(hash)
	}
	g.clock.ReceiveStatus(slot, status)
	// The clock has converted the echo to a time of this loop.
	if echoedTime := time.Duration(status.EchoedMonotonicTime); echoedTime != 0 {
		m.roundTrip.addSample(echoedTime, m.receiveTime-time.Duration(status.EchoDelay))
	}
	m.isBehind = status.AppliedIndex != nil && *status.AppliedIndex+maxReadyLag < g.appliedIndex
	g.checkConfirmation()
	if g.leader == nil {
		g.updateLeadership()
	} else if status.AwaitsFullAudit {
		g.leader.RequestFullAudit()
	}
}

// getStatus returns the recent status of a peer, or nil.
func (g *groupMonitor) getStatus(slot int) *peerpb.Status {
	if m := &g.members[slot]; g.config.Loop.Now()-m.receiveTime <= statusTimeout {
		return m.status
	}
	return nil
}

// countPeers returns the number of other replicas whose recent status satisfies condition.
func (g *groupMonitor) countPeers(condition func(*peerpb.Status) bool) (count int) {
	for slot := range g.members {
		if status := g.getStatus(slot); status != nil && condition(status) {
			count++
		}
	}
	return count
}

func hasCompleteHistory(status *peerpb.Status) bool {
	return status.HistoryComplete && !status.Diverged
}

func (g *groupMonitor) recordStateHash(index, hash uint64) {
	g.members[g.config.Self.Slot].addStateHash(&peerpb.StateHash{Index: index, Hash: hash})
}

// findCommonHash returns a hash that replicaCount replicas have reported for an index.
func (g *groupMonitor) findCommonHash(index uint64, replicaCount int) (uint64, bool) {
	var hashes []uint64
	for _, m := range g.members {
		if hash, exists := m.findStateHash(index); exists {
			hashes = append(hashes, hash)
		}
	}
	slices.Sort(hashes)
	for i := replicaCount - 1; i < len(hashes); i++ {
		if hashes[i] == hashes[i-replicaCount+1] {
			return hashes[i], true
		}
	}
	return 0, false
}

func (g *groupMonitor) checkStateHashes() {
	for _, own := range slices.Backward(g.members[g.config.Self.Slot].stateHashes) {
		majorityHash, isKnown := g.findCommonHash(own.Index, platform.Majority)
		if !isKnown {
			continue
		}
		if majorityHash != own.Hash && !g.isDiverged {
			g.markDiverged(fmt.Sprintf("the state hash at log index %d is %016x, but the majority's is %016x",
				own.Index, own.Hash, majorityHash))
		}
		break
	}
	if g.isDiverged && (g.failedIndex == 0 || g.hasMajorityPassed(g.failedIndex)) && g.mayRebuild() {
		g.stopForReplacement(fmt.Errorf("%w: %s", platform.ErrCorrupt, g.getAlarm(alarmDiverged)))
	}
}

func (g *groupMonitor) markDiverged(cause string) {
	g.isDiverged, g.divergenceTime = true, g.config.Loop.Now()
	g.raiseAlarm(alarmDiverged, permanent, cause)
	g.stopLeading()
	g.consensus.StepDown()
}

// mayRebuild lets one replica at a time give up its vote, and only while a majority of sound voters is up.
// Each peer must have echoed a status that reports this divergence. Of two replicas that diverge at the same
// time, each therefore knows of the other before it acts, and the lower slot is rebuilt first.
func (g *groupMonitor) mayRebuild() bool {
	for slot := range g.members {
		status := g.getStatus(slot)
		if status == nil {
			continue
		}
		// A peer that does not receive this replica's statuses delays the rebuild by at most statusTimeout.
		isInformed := time.Duration(status.EchoedMonotonicTime) >= g.divergenceTime || g.config.Loop.Now()-g.divergenceTime > statusTimeout
		if !isInformed || !status.Voter || (status.Diverged && slot < g.config.Self.Slot) {
			return false
		}
	}
	return g.countPeers(hasCompleteHistory) >= platform.Majority
}
