package replica

import (
	"errors"
	"math"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/leader"
)

// shutdownCoordinator keeps a majority running until the replies to claimed requests are in the log.
//
// A stopping follower says so in its status, and stays while the leader's status requires it. The leader releases it
// once a remaining majority has applied an entry that follows the announcement. Without such a majority, it first pauses
// its claims and logs their replies.
type shutdownCoordinator struct {
	statuses   *peerStatuses
	leadership *leadership

	isStopping bool
	// pause is nil unless the present Leader's claims are paused.
	pause *claimPause
	// probes has an element for each stopping peer, by slot.
	probes [platform.GroupSize]*majorityProbe
}

// majorityProbe is the entry that follows an announcement. In an idle group, nothing else reveals a failed disk.
type majorityProbe struct {
	leader *leader.Leader
	// appliedIndex is math.MaxUint64 until the entry is applied, and then at least its index.
	appliedIndex uint64
}

type claimPause struct {
	leader    *leader.Leader
	isDrained bool
}

// updatePause precedes each status, and a new Leader's first claim.
func (c *shutdownCoordinator) updatePause() {
	serving := c.leadership.leader
	if c.pause != nil && c.pause.leader != serving {
		c.pause = nil
	}
	if serving == nil {
		return
	}
	switch needsPause := c.isStopping || c.isMajorityEnding(); {
	case needsPause && c.pause == nil:
		pause := &claimPause{leader: serving}
		c.pause = pause
		serving.PauseClaims(func(isApplied bool) { pause.isDrained = isApplied })
	case !needsPause && c.pause != nil:
		c.pause = nil
		serving.ResumeClaims()
	}
}

// isDrained reports whether the claims are paused, and the result of each is in the log.
func (c *shutdownCoordinator) isDrained() bool { return c.pause != nil && c.pause.isDrained }

// isMajorityEnding reports whether a peer is stopping, and this replica has no majority that is known to stay.
func (c *shutdownCoordinator) isMajorityEnding() bool {
	return !c.hasRemainingMajority(0) && c.statuses.countPeers((*peerpb.Status).GetStopping) > 0
}

// hasRemainingMajority counts this replica, and the peers that are known to stay and have applied minAppliedIndex.
func (c *shutdownCoordinator) hasRemainingMajority(minAppliedIndex uint64) bool {
	remainingCount := 1
	for slot, peer := range c.statuses.peers {
		// A peer whose disk fails is still a voter, but is delayed.
		status := c.statuses.getStatus(slot)
		if status != nil && isRemainingVoter(status) && !peer.isDelayed &&
			status.GetAppliedIndex() >= minAppliedIndex {
			remainingCount++
		}
	}
	return remainingCount >= platform.Majority
}

// updateProbe proposes the probe of slot if it has none from the present Leader. It returns nil unless slot is stopping.
func (c *shutdownCoordinator) updateProbe(slot int) *majorityProbe {
	if serving := c.leadership.leader; !c.statuses.getStatus(slot).GetStopping() {
		c.probes[slot] = nil
	} else if c.probes[slot] == nil || c.probes[slot].leader != serving {
		probe := &majorityProbe{leader: serving, appliedIndex: math.MaxUint64}
		c.probes[slot] = probe
		serving.ProposeEntry(func(isApplied bool) {
			if isApplied {
				probe.appliedIndex = c.leadership.consensus.GetStatus().AppliedIndex
			} else if c.probes[slot] == probe {
				c.probes[slot] = nil
			}
		})
	}
	return c.probes[slot]
}

func isRemainingVoter(status *peerpb.Status) bool { return status.Voter && !status.Stopping }

func (c *shutdownCoordinator) fillStatus(status *peerpb.Status) {
	c.updatePause()
	status.Stopping = c.isStopping
	if c.leadership.leader == nil {
		clear(c.probes[:])
		return
	}
	status.RequiredSlots = c.leadership.leader.GetReport().ClaimantSlots
	for slot := range platform.GroupSize {
		if probe := c.updateProbe(slot); probe == nil || !c.isDrained() && !c.hasRemainingMajority(probe.appliedIndex) {
			status.RequiredSlots |= 1 << slot
		}
	}
}

// checkEligibility accepts a stopping leader, which steps down by itself once its replies are in the log.
func (c *shutdownCoordinator) checkEligibility() error {
	if c.isStopping && c.leadership.leader == nil {
		return errors.New("it is stopping")
	}
	return nil
}

// PrepareShutdown announces that the process will stop. It reports whether it can do so without the loss of a reply to
// a claimed request. Call it repeatedly.
func (r *Replica) PrepareShutdown() (isPrepared bool) {
	if shutdown := &r.handover.shutdown; !shutdown.isStopping && !r.isStopped {
		shutdown.isStopping = true
		r.broadcastStatus()
	}
	if r.IsLeading() {
		return r.handover.shutdown.isDrained()
	}
	leaderSlot := r.consensus.GetStatus().LeaderSlot
	if leaderSlot == platform.NoSlot {
		return true
	}
	status := r.statuses.getStatus(leaderSlot)
	return status.GetRequiredSlots()&(1<<r.config.Self.Slot) == 0
}
