package attestation

import (
	"log/slog"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

const (
	// maxSoleMismatches is the number of entries in which only one replica must mismatch for it to be excluded.
	// Another kind of mismatch ends the series, and so does a matching replay of the program on which the replica last
	// mismatched.
	maxSoleMismatches = 3
	// maxCountedTransactions bounds exclusionPolicy.countedTransactions.
	maxCountedTransactions = 32_768
	// minExclusionTime keeps a nondeterministic program from moving the exclusion, and with it the
	// leadership, from replica to replica.
	minExclusionTime = time.Minute
	// exclusionTimeout without a mismatch ends an exclusion, once the replica has agreed again.
	exclusionTimeout = 10 * time.Minute
	// renewalInterval is the age at which a mismatch renews the time of an exclusion, from which a new leader counts.
	renewalInterval = 2 * minExclusionTime
)

// exclusionPolicy keeps one faulty machine from refusing every transaction. At most one replica of a group
// is excluded. Only its mismatch is ignored, so a commit still needs a matching majority.
type exclusionPolicy struct {
	loop         platform.Loop
	logger       *slog.Logger
	state        *stateview.Summary
	reserveEntry func(done func(isApplied bool)) *enginepb.Entry

	soleMismatches map[uint32]*soleMismatchCount
	// countedTransactions holds those whose sole mismatch was counted, because one replay answers several rounds.
	// countedQueue has its keys, the oldest first.
	countedTransactions map[uint64]bool
	countedQueue        fifo.Queue[uint64]
	// lastMismatchTime concerns the excluded replica. hasAgreed is set if it has attested a transaction since.
	lastMismatchTime time.Duration
	hasAgreed        bool
	isChanging       bool
}

// soleMismatchCount is the present series of sole mismatches on one deployment.
type soleMismatchCount struct {
	slot, count int
	last        soleMismatch
}

type soleMismatch struct {
	transaction, programHash uint64
	// index is that of the entry, and position that of the transaction among the entry's replays.
	index    uint64
	position int
}

func newExclusionPolicy(
	loop platform.Loop, logger *slog.Logger, state *stateview.Summary,
	reserveEntry func(done func(isApplied bool)) *enginepb.Entry,
) *exclusionPolicy {
	lastMismatchTime := loop.Now()
	if state.Exclusion != nil {
		// Earlier releases renew nothing, so this leader still observes the replica for minExclusionTime.
		age := loop.WallTime().Sub(time.UnixMicro(state.Exclusion.Time))
		lastMismatchTime -= min(max(age, 0), exclusionTimeout-minExclusionTime)
	}
	return &exclusionPolicy{
		loop: loop, logger: logger, state: state, reserveEntry: reserveEntry,
		soleMismatches: map[uint32]*soleMismatchCount{}, countedTransactions: map[uint64]bool{}, lastMismatchTime: lastMismatchTime,
	}
}

func (e *exclusionPolicy) getExcluded(deployment uint32) slotSet {
	if exclusion := e.state.Exclusion; slices.Contains(exclusion.GetDeployments(), deployment) {
		return 1 << exclusion.Slot
	}
	return 0
}

// findSoleMismatchingReplica returns the one replica whose hash differs from that of an otherwise unanimous
// majority. It is the leader if everyone else agrees on a hash other than the logged one.
func findSoleMismatchingReplica(r *attestationRound, position int, matching, mismatching slotSet) int {
	if mismatching.getCount() == 1 && matching.getCount() >= platform.Majority {
		return mismatching.getFirstSlot()
	}
	if matching.getCount() != 1 || mismatching.getCount() < platform.Majority {
		return platform.NoSlot
	}
	commonHash := r.getHash(mismatching.getFirstSlot(), position)
	for slot := range platform.GroupSize {
		if mismatching.containsSlot(slot) && r.getHash(slot, position) != commonHash {
			return platform.NoSlot
		}
	}
	return matching.getFirstSlot()
}

func (e *exclusionPolicy) recordMismatch(r *attestationRound, position int, matching, mismatching slotSet) {
	deployment := r.candidates[position].deployment
	slot := findSoleMismatchingReplica(r, position, matching, mismatching)
	if slot == platform.NoSlot {
		// A tally of three or fewer says nothing either way.
		if (matching | mismatching).getCount() > platform.Majority {
			delete(e.soleMismatches, deployment)
		}
		return
	}
	c := &r.candidates[position]
	e.recordSoleMismatch(slot, deployment, soleMismatch{c.transaction, c.programHash, r.index, position})
}

func (e *exclusionPolicy) recordSoleMismatch(slot int, deployment uint32, mismatch soleMismatch) {
	if e.getExcluded(deployment).containsSlot(slot) {
		e.lastMismatchTime, e.hasAgreed = e.loop.Now(), false
		if present := e.state.Exclusion; e.state.Time-present.Time >= renewalInterval.Microseconds() {
			e.proposeExclusion(&enginepb.Exclusion{Slot: present.Slot, Deployments: present.Deployments})
		}
		return
	}
	if e.countedTransactions[mismatch.transaction] {
		return
	}
	if e.countedQueue.Len() == maxCountedTransactions {
		delete(e.countedTransactions, e.countedQueue.Pop())
	}
	e.countedTransactions[mismatch.transaction] = true
	e.countedQueue.Push(mismatch.transaction)
	soleMismatches := e.soleMismatches[deployment]
	if soleMismatches == nil || soleMismatches.slot != slot {
		soleMismatches = &soleMismatchCount{slot: slot}
		e.soleMismatches[deployment] = soleMismatches
	}
	if mismatch.index != soleMismatches.last.index {
		soleMismatches.count++
	}
	soleMismatches.last = mismatch
	if soleMismatches.count >= maxSoleMismatches {
		e.excludeReplica(slot, deployment)
	}
}

// recordMatch ends the series of a replica that has attested a later transaction, so that the rare mismatches of a
// nondeterministic program never add up to an exclusion, which would hide the next ones.
func (e *exclusionPolicy) recordMatch(r *attestationRound, position int, matching slotSet) {
	c := &r.candidates[position]
	series := e.soleMismatches[c.deployment]
	if series == nil || series.last.programHash != c.programHash || !matching.containsSlot(series.slot) {
		return
	}
	if series.last.index < r.index || series.last.index == r.index && series.last.position < position {
		delete(e.soleMismatches, c.deployment)
	}
}

// recordAttestations must be called for the candidates of r in their order.
func (e *exclusionPolicy) recordAttestations(r *attestationRound, position int, matching, mismatching slotSet) {
	// A leader matches its own logged execution even if it is the dissenter.
	if matching.getCount() >= platform.Majority {
		e.recordMatch(r, position, matching)
	}
	if mismatching != 0 {
		e.recordMismatch(r, position, matching, mismatching)
	}
}

// recordAgreements notes whether the excluded replica has agreed in r.
func (e *exclusionPolicy) recordAgreements(r *attestationRound) {
	if exclusion := e.state.Exclusion; exclusion != nil && len(r.attestations[exclusion.Slot].GetMismatches()) == 0 {
		matching, _ := r.countAttestations(0)
		e.hasAgreed = e.hasAgreed || matching.containsSlot(int(exclusion.Slot))
	}
}

func (e *exclusionPolicy) excludeReplica(slot int, deployment uint32) {
	next := &enginepb.Exclusion{Slot: uint32(slot), Deployments: []uint32{deployment}}
	if present := e.state.Exclusion; present != nil && present.Slot == next.Slot {
		next.Deployments = append(next.Deployments, present.Deployments...)
	} else if present != nil && e.state.Time-present.Time < minExclusionTime.Microseconds() {
		return
	}
	e.proposeExclusion(next)
}

func (e *exclusionPolicy) handleTick(now time.Duration, attesters *attesterSet) {
	isRemoved := func(deployment uint32) bool { return e.state.GetDeployment(deployment).Number != deployment }
	switch present := e.state.Exclusion; {
	case present == nil:
	case attesters.attesters[present.Slot].IsRebuilding:
		// The machine may be new, so its first agreement suffices.
		e.lastMismatchTime, e.hasAgreed = now-exclusionTimeout, false
	case e.hasAgreed && now-e.lastMismatchTime >= exclusionTimeout:
		e.proposeExclusion(&enginepb.Exclusion{})
	case slices.ContainsFunc(present.Deployments, isRemoved):
		remaining := slices.DeleteFunc(slices.Clone(present.Deployments), isRemoved)
		e.proposeExclusion(&enginepb.Exclusion{Slot: present.Slot, Deployments: remaining})
	}
}

func (e *exclusionPolicy) proposeExclusion(exclusion *enginepb.Exclusion) {
	if e.isChanging {
		return
	}
	e.logger.Warn("changing the replica that is excluded from attesting",
		"slot", exclusion.Slot, "deployments", exclusion.Deployments)
	e.isChanging, e.lastMismatchTime, e.hasAgreed = true, e.loop.Now(), false
	entry := e.reserveEntry(func(bool) {
		e.isChanging = false
		clear(e.soleMismatches)
	})
	entry.Exclusion = exclusion
}
