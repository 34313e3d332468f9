package leader

import (
	"math/bits"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// maxSoleDissents is the number of entries in which a replica must be the only dissenter to be excluded.
	// Another kind of mismatch ends the series, and so does a matching replay of the program on which it last dissented.
	maxSoleDissents = 3
	// minExclusionTime keeps a nondeterministic program from moving the exclusion, and with it the
	// leadership, from replica to replica.
	minExclusionTime = time.Minute
	// exclusionTimeout without a dissent ends an exclusion.
	exclusionTimeout = 10 * time.Minute
)

// exclusionPolicy keeps one faulty machine from refusing every transaction. At most one replica of a group
// is excluded. Only its dissent is ignored, so a commit still needs a matching majority.
type exclusionPolicy struct {
	*Leader
	soleDissents map[uint32]*soleDissentCount
	// lastDissentTime concerns the excluded replica.
	lastDissentTime time.Duration
	isChanging      bool
}

// soleDissentCount is the present series of sole dissents on one deployment.
type soleDissentCount struct {
	slot, count int
	// lastIndex and programHash belong to the last dissent.
	lastIndex, programHash uint64
}

func (e *exclusionPolicy) attachLeader(l *Leader) {
	e.Leader, e.soleDissents, e.lastDissentTime = l, map[uint32]*soleDissentCount{}, l.Loop.Now()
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
		if dissenting.containsSlot(slot) && r.getHash(slot, position) != commonHash {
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
			delete(e.soleDissents, deployment)
		}
		return
	}
	e.recordSoleDissent(slot, deployment, r.index, r.candidates[position].programHash)
}

func (e *exclusionPolicy) recordSoleDissent(slot int, deployment uint32, index, programHash uint64) {
	if e.getExcluded(deployment).containsSlot(slot) {
		e.lastDissentTime = e.Loop.Now()
		return
	}
	soleDissents := e.soleDissents[deployment]
	if soleDissents == nil || soleDissents.slot != slot {
		soleDissents = &soleDissentCount{slot: slot}
		e.soleDissents[deployment] = soleDissents
	}
	if index != soleDissents.lastIndex {
		soleDissents.lastIndex, soleDissents.programHash = index, programHash
		soleDissents.count++
	}
	if soleDissents.count >= maxSoleDissents {
		e.excludeReplica(slot, deployment)
	}
}

// recordAgreements ends the series of a replica that has attested a later entry's transaction, so that the rare
// dissents of a nondeterministic program never add up to an exclusion, which would hide the next ones. It follows
// recordDissent, because an entry with a dissent continues the series.
func (e *exclusionPolicy) recordAgreements(r *round) {
	for position := 0; position < len(r.candidates) && len(e.soleDissents) > 0; position++ {
		c := &r.candidates[position]
		series := e.soleDissents[c.deployment]
		if series == nil || series.lastIndex >= r.index || series.programHash != c.programHash {
			continue
		}
		if matching, _ := r.countAttestations(position); matching.containsSlot(series.slot) {
			delete(e.soleDissents, c.deployment)
		}
	}
}

func (e *exclusionPolicy) excludeReplica(slot int, deployment uint32) {
	next := &enginepb.Exclusion{Slot: uint32(slot), Deployments: []uint32{deployment}}
	if present := e.State.GetExclusion(); present != nil && present.Slot == next.Slot {
		next.Deployments = append(next.Deployments, present.Deployments...)
	} else if present != nil && e.State.GetTime()-present.Time < minExclusionTime.Microseconds() {
		return
	}
	e.proposeExclusion(next)
}

func (e *exclusionPolicy) handleTick(now time.Duration) {
	if e.State.GetExclusion() != nil && now-e.lastDissentTime >= exclusionTimeout {
		e.proposeExclusion(&enginepb.Exclusion{})
	}
}

func (e *exclusionPolicy) proposeExclusion(exclusion *enginepb.Exclusion) {
	if e.isChanging {
		return
	}
	e.Logger.Warn("changing the replica that is excluded from attesting", "slot", exclusion.Slot, "deployments", exclusion.Deployments)
	e.isChanging, e.lastDissentTime = true, e.Loop.Now()
	next := e.proposer.reserveBytes(0)
	next.entry.Exclusion = exclusion
	next.callbacks = append(next.callbacks, func(bool) {
		e.isChanging = false
		clear(e.soleDissents)
	})
}
