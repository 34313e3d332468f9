package attestation

import (
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// lookupCountingState has one undecided transaction, whose number is zero.
type lookupCountingState struct {
	State
	lookupCount int
}

func (s *lookupCountingState) IsUndecided(number uint64) bool {
	s.lookupCount++
	return number == 0
}

func TestEvictionLooksUpNoEndedTransaction(t *testing.T) {
	const transactionCount, undecidedCount = 5 * minEvictionQueueLength, 1000
	for _, test := range []struct {
		reportsEnds                    bool
		maxLookupCount, maxReplayCount int
	}{
		{true, transactionCount / minEvictionQueueLength, undecidedCount + 1},
		{false, transactionCount, minEvictionQueueLength + 1},
	} {
		state := &lookupCountingState{}
		replayer := NewReplayer(ReplayerConfig{State: state})
		for number := range uint64(transactionCount) {
			replayer.RecordExecutions(1, slices.All([]stateview.Transaction{{Number: number}}))
			if test.reportsEnds && number > undecidedCount {
				replayer.DeleteReplays([]uint64{number - undecidedCount})
			}
		}
		if state.lookupCount > test.maxLookupCount || replayer.replays.Len() > test.maxReplayCount {
			t.Errorf("%d look-ups and %d replays exceed %+v", state.lookupCount, replayer.replays.Len(), test)
		}
		if replayer.findReplay(0) == nil {
			t.Errorf("the replay of the undecided transaction was evicted with reportsEnds=%t", test.reportsEnds)
		}
	}
}
