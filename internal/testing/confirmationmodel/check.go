package confirmationmodel

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
)

var (
	errDamagedOutput     = errors.New("an output has a damaged hash")
	errLostEntry         = errors.New("the entry of an output is lost")
	errIndistinguishable = errors.New("no rule of recovery exists")
	errWrongRecovery     = errors.New("the simplest rule of recovery fails")
)

// faults selects what may go wrong beside the restart and the defective replay.
type faults struct {
	damagesLeader, damagesFollower, damagesTwoFollowers bool
	// damagesFile destroys the separate file of one replica.
	damagesFile    bool
	maxAbsentCount int
}

var allFaults = faults{true, true, true, true, groupSize - majority}

// listHashes returns the results of the first application. The followers are interchangeable.
func (f faults) listHashes() [][groupSize]hash {
	var results [][groupSize]hash
	addResult := func(isPossible bool, damagedSlots ...int) {
		hashes := [groupSize]hash{correctHash, correctHash, correctHash, correctHash, correctHash}
		for _, slot := range damagedSlots {
			hashes[slot] = damagedHash
		}
		if isPossible {
			results = append(results, hashes)
		}
	}
	addResult(true)
	addResult(f.damagesLeader, leaderSlot)
	addResult(f.damagesFollower, 1)
	addResult(f.damagesTwoFollowers, 1, 2)
	return results
}

// disk is what a restarted replica finds. Its hashes are numbered in the order of their appearance, and that of the replay is 1.
type disk struct {
	isAbsent, hasEntry                    bool
	leaderHash, confirmedHash, storedHash hash
}

// restart is the end of one execution.
type restart struct {
	state
	// absentSlots and damagedFileSlots have one bit for each slot.
	absentSlots, damagedFileSlots uint8
	replayHash                    hash
}

func (p *protocol) readDisks(r *restart) (disks [groupSize]disk) {
	numbers, lastNumber := [defectiveReplayHash + 1]hash{}, hash(0)
	getNumber := func(isPresent bool, value hash) hash {
		if !isPresent || value == 0 {
			return 0
		}
		if numbers[value] == 0 {
			lastNumber++
			numbers[value] = lastNumber
		}
		return numbers[value]
	}
	getNumber(true, r.replayHash)
	for slot, stored := range r.replicas {
		if r.absentSlots>>slot&1 != 0 {
			disks[slot].isAbsent = true
			continue
		}
		disks[slot] = disk{
			hasEntry: stored.hasEntry, leaderHash: getNumber(stored.hasEntry && p.logsLeaderHash, r.hashes[leaderSlot]),
			confirmedHash: getNumber(stored.hasConfirmation, r.confirmedHash), storedHash: getNumber(r.damagedFileSlots>>slot&1 == 0, stored.storedHash),
		}
	}
	return disks
}

// listRestarts returns the ways in which s can end. It omits those without an obligation.
func (p *protocol) listRestarts(s state, f faults) (restarts []restart) {
	damagedFileSlots := []uint8{0}
	for slot := 0; slot < groupSize && f.damagesFile && p.usesSeparateFile; slot++ {
		damagedFileSlots = append(damagedFileSlots, 1<<slot)
	}
	for absentSlots := range uint8(1 << groupSize) {
		for index := 0; index < len(damagedFileSlots) && bits.OnesCount8(absentSlots) <= f.maxAbsentCount; index++ {
			restarts = append(restarts, restart{s, absentSlots, damagedFileSlots[index], correctHash})
			if s.hasOutput {
				restarts = append(restarts, restart{s, absentSlots, damagedFileSlots[index], defectiveReplayHash})
			}
		}
	}
	return restarts
}

func (r *restart) mustHalt() bool { return r.replayHash != correctHash }

func (r *restart) describeExecution() string {
	return fmt.Sprintf("first hashes %v, output %t, replay %d, absent slots %05b, damaged files %05b",
		r.hashes, r.hasOutput, r.replayHash, r.absentSlots, r.damagedFileSlots)
}

// haltsBySimplestRule counts a mark as the witness of the leader and its follower.
func (p *protocol) haltsBySimplestRule(disks [groupSize]disk) bool {
	return slices.ContainsFunc(disks[:], func(d disk) bool { return d.confirmedHash > 1 || p.logsLeaderHash && d.storedHash > 1 })
}

// checkObligations returns a counterexample, or nil.
func (p *protocol) checkObligations(f faults) error {
	var states []state
	for _, hashes := range f.listHashes() {
		states = append(states, p.listStates(hashes)...)
	}
	if !slices.ContainsFunc(states, func(s state) bool { return s.hasOutput }) {
		return errors.New("no execution releases the output")
	}
	if index := slices.IndexFunc(states, func(s state) bool { return s.hasOutput && s.hashes[leaderSlot] != correctHash }); index >= 0 {
		return fmt.Errorf("%w: %+v", errDamagedOutput, states[index])
	}
	return p.checkRestarts(states, f)
}

func (p *protocol) checkRestarts(states []state, f faults) (counterexample error) {
	firstRestarts := map[[groupSize]disk]restart{}
	for _, s := range states {
		for _, r := range p.listRestarts(s, f) {
			disks := p.readDisks(&r)
			if s.hasOutput && !slices.ContainsFunc(disks[:], func(d disk) bool { return d.hasEntry }) {
				return fmt.Errorf("%w: %s", errLostEntry, r.describeExecution())
			}
			first, exists := firstRestarts[disks]
			if !exists {
				firstRestarts[disks] = r
			} else if first.mustHalt() != r.mustHalt() {
				return fmt.Errorf("%w: the disks %+v follow from both\n%s\n%s", errIndistinguishable, disks, first.describeExecution(), r.describeExecution())
			}
			if counterexample == nil && p.haltsBySimplestRule(disks) != r.mustHalt() {
				counterexample = fmt.Errorf("%w: %s", errWrongRecovery, r.describeExecution())
			}
		}
	}
	return counterexample
}
