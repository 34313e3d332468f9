package leader

import (
	"math/bits"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// strikeLimit is the number of entries in which a replica must be the only dissenter, with no other
	// kind of mismatch in between, to be excluded.
	strikeLimit = 3
	// minExclusionTime keeps a nondeterministic program from moving the exclusion, and with it the
	// leadership, from replica to replica.
	minExclusionTime = time.Minute
	// rehabilitationTime without a dissent ends an exclusion.
	rehabilitationTime = 10 * time.Minute
)

// exclusionPolicy keeps one faulty machine from refusing every transaction. At most one replica of a group
// is excluded. Only its dissent is ignored, so a commit still needs a matching majority.
type exclusionPolicy struct {
	*Leader
	strikes map[uint32]*strikeCount
	// lastDissentTime concerns the excluded replica.
	lastDissentTime time.Duration
	isChanging      bool
}

// strikeCount is the present series of sole dissents on one deployment.
type strikeCount struct {
	slot, count int
	lastIndex   uint64
}

func (e *exclusionPolicy) initialize(l *Leader) {
	e.Leader, e.strikes, e.lastDissentTime = l, map[uint32]*strikeCount{}, l.Loop.Now()
}

func (e *exclusionPolicy) getExcluded(deployment uint32) slotSet {
	if exclusion := e.State.GetExclusion(); slices.Contains(exclusion.GetDeployments(), deployment) {
		return 1 << exclusion.Slot
	}
	return 0
}

// findSoleDissenter returns the one replica whose hash differs from that of an otherwise unanimous
// majority. It is the leader if everyone else agrees on a hash other than the logged one.
func findSoleDissenter(r *round, position int, matching, dissenting slotSet) int {
	if dissenting.getCount() == 1 && matching.getCount() >= platform.Majority {
		return bits.TrailingZeros32(uint32(dissenting))
	}
	if matching.getCount() != 1 || dissenting.getCount() < platform.Majority {
		return platform.NoSlot
	}
	commonHash := r.getHash(bits.TrailingZeros32(uint32(dissenting)), position)
	for slot := range platform.GroupSize {
		if dissenting.contains(slot) && r.getHash(slot, position) != commonHash {
			return platform.NoSlot
		}
	}
	return bits.TrailingZeros32(uint32(matching))
}

func (e *exclusionPolicy) recordDissent(r *round, position int, matching, dissenting slotSet) {
	deployment := r.candidates[position].deployment
	slot := findSoleDissenter(r, position, matching, dissenting)
	if slot == platform.NoSlot {
		// A tally of three or fewer says nothing either way.
		if (matching | dissenting).getCount() > platform.Majority {
			delete(e.strikes, deployment)
		}
		return
	}
	if e.getExcluded(deployment).contains(slot) {
		e.lastDissentTime = e.Loop.Now()
		return
	}
	strikes := e.strikes[deployment]
	if strikes == nil || strikes.slot != slot {
		strikes = &strikeCount{slot: slot}
		e.strikes[deployment] = strikes
	}
	if r.index != strikes.lastIndex {
		strikes.lastIndex = r.index
		strikes.count++
	}
	if strikes.count >= strikeLimit {
		e.exclude(slot, deployment)
	}
}

func (e *exclusionPolicy) exclude(slot int, deployment uint32) {
	next := &enginepb.Exclusion{Slot: uint32(slot), Deployments: []uint32{deployment}}
	if present := e.State.GetExclusion(); present != nil && present.Slot == next.Slot {
		next.Deployments = append(next.Deployments, present.Deployments...)
	} else if present != nil && e.State.GetTime()-present.Time < minExclusionTime.Microseconds() {
		return
	}
	e.propose(next)
}

func (e *exclusionPolicy) tick(now time.Duration) {
	if e.State.GetExclusion() != nil && now-e.lastDissentTime >= rehabilitationTime {
		e.propose(&enginepb.Exclusion{})
	}
}

func (e *exclusionPolicy) propose(exclusion *enginepb.Exclusion) {
	if e.isChanging {
		return
	}
	e.Logger.Warn("changing the replica that is excluded from attesting", "slot", exclusion.Slot, "deployments", exclusion.Deployments)
	e.isChanging, e.lastDissentTime = true, e.Loop.Now()
	next := e.proposer.reserve(0)
	next.entry.Exclusion = exclusion
	next.callbacks = append(next.callbacks, func(bool) {
		e.isChanging = false
		clear(e.strikes)
	})
}
