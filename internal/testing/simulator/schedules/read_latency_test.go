package schedules

import (
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
)

// measureHotReads returns the median duration of a read of an account that all groups credit, and of a second account.
// Each transfer has a third participant, and the log of group 1 syncs in slowSyncDelay.
func (s *scenario) measureHotReads(slowSyncDelay time.Duration) time.Duration {
	const readCount, transfersPerRead, transferInterval = 20, 2, 8 * time.Millisecond
	groupCount, payee := s.GetGroupCount(), s.createAccount(0, 1)
	var payers []string
	for group := range groupCount {
		payers = append(payers, s.createAccount(group, 1<<20))
	}
	s.World.SetTiming(simulation.Timing{})
	s.setRoundTrips(2 * time.Millisecond)
	s.setLogDelays(time.Millisecond)
	for _, node := range s.GetGroup(1) {
		node.SetLogDelay(slowSyncDelay)
	}
	var durations []time.Duration
	for round := 0; len(durations) < readCount; round++ {
		for home := range groupCount {
			s.startScript(home, newTransfer(payers[(home+round)%groupCount], payee, 1))
			s.World.RunFor(transferInterval / time.Duration(groupCount))
		}
		if startTime := s.World.Now(); round > 10 && round%transfersPerRead == 0 {
			s.ReadAt(s.FindLeader(2), newReadKeys(payers[2], payee), func(_ *reprisev1.ReadResponse, err *reprisev1.Error) {
				s.require(err == nil, "a read fails: %v", err)
				durations = append(durations, s.World.Now()-startTime)
			})
		}
	}
	slices.Sort(durations)
	return durations[len(durations)/2]
}

// A read that waited for the outcomes of the prepared transactions would wait for the slowest group twice.
func TestReadOfHotAccountAwaitsNoOutcome(t *testing.T) {
	for name, test := range map[string]struct{ slowSyncDelay, maxDuration time.Duration }{
		"equal groups": {time.Millisecond, 34 * time.Millisecond}, "one slow group": {10 * time.Millisecond, 48 * time.Millisecond},
	} {
		runSchedule(t, name, simulator.Options{GroupCount: 6}, func(s *scenario) {
			duration := s.measureHotReads(test.slowSyncDelay)
			s.require(duration <= test.maxDuration, "the median read takes %v, expected at most %v", duration, test.maxDuration)
		})
	}
}
