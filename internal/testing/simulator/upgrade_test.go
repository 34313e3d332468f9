package simulator_test

import (
	"errors"
	"runtime"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// runUpgradeSchedules returns the number of schedules that reach event.
func runUpgradeSchedules(t *testing.T, seedCount uint64, event string) uint64 {
	const firstSeed, seedStride = 800_001, 5
	var reachingCount atomic.Uint64
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for index := range seedCount {
		runs.Go(func() error {
			seed := firstSeed + index*seedStride
			result := simulator.RunSchedule(seed, nil)
			checkResult(t, seed, result)
			if result.Coverage[event] > 0 {
				reachingCount.Add(1)
			}
			return nil
		})
	}
	testkit.RequireNoError(t, runs.Wait())
	return reachingCount.Load()
}

func TestUpgradeSchedules(t *testing.T) {
	seedCount := uint64(150)
	if testing.Short() || isRaceEnabled {
		seedCount /= 10
	}
	if raiseCount := runUpgradeSchedules(t, seedCount, "log: raised the format version"); raiseCount < seedCount/2 {
		t.Errorf("%d of %d schedules raise the format version, expected at least half", raiseCount, seedCount)
	}
}

func TestKnownIssueRandomSchedulesNeverConvertVersion2(t *testing.T) {
	var violation error
	if runUpgradeSchedules(t, 10, "log: converted the state") == 0 {
		violation = errors.New("no upgrade schedule converts a state of format version 2")
	}
	testkit.ExpectFailure(t, violation)
}
