package attestation

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// attestEntry applies an entry that replays the transactions with the given numbers. Slot 4 mismatches on odd numbers.
func (f *fixture) attestEntry(numbers []uint64, isLate bool) {
	f.index++
	applied := &stateview.AppliedEntry{Index: f.index, StateHash: leaderStateHash}
	for _, number := range numbers {
		applied.Replays = append(applied.Replays, stateview.Transaction{Number: number})
	}
	f.collector.HandleApplied(&enginepb.Entry{}, applied)
	own := f.collector.rounds[f.index].attestations[0]
	differing := &peerpb.Attestation{Index: f.index, StateHash: leaderStateHash, Hashes: slices.Clone(own.Hashes)}
	for position, number := range numbers {
		if number%2 == 1 {
			differing.Hashes[position*sha256.Size]++
			differing.Mismatches = append(differing.Mismatches, &peerpb.Mismatch{Position: uint32(position)})
		}
	}
	for slot := 1; slot < 4; slot++ {
		f.collector.ReceiveAttestation(slot, own)
	}
	if isLate {
		f.advanceTime(2 * testTimeout)
	}
	f.collector.ReceiveAttestation(4, differing)
}

func TestExclusionCountsTransactionsInTheirOrder(t *testing.T) {
	for name, test := range map[string]struct {
		entries    [][]uint64
		isExcluded bool
	}{
		"three rounds of one transaction": {[][]uint64{{1}, {1}, {1}}, false},
		"three rounds of one entry":       {[][]uint64{{1, 3, 5}, {3}, {5}}, false},
		"match after a mismatch":          {[][]uint64{{1}, {3, 4}, {5}}, false},
		"match before a mismatch":         {[][]uint64{{1}, {3}, {4, 5}}, false},
		"consecutive mismatches":          {[][]uint64{{2, 3}, {5}, {7, 8}}, true},
	} {
		for _, isLate := range []bool{false, true} {
			f := newFixture(replayResults{})
			for _, numbers := range test.entries {
				f.attestEntry(numbers, isLate)
			}
			if isExcluded := f.entry.Exclusion != nil; isExcluded != test.isExcluded {
				t.Errorf("%s, isLate %t: isExcluded is %t", name, isLate, isExcluded)
			}
		}
	}
}

func TestExclusionEndsWithItsDeployment(t *testing.T) {
	f := newFixture(replayResults{})
	f.state.Exclusion = &enginepb.Exclusion{Slot: 4, Deployments: []uint32{7}}
	f.advanceTime(testTimeout)
	if f.entry.Exclusion == nil || len(f.entry.Exclusion.Deployments) > 0 {
		t.Errorf("the leader proposes the exclusion %v, expected one without deployments", f.entry.Exclusion)
	}
}
