package simulator_test

import (
	"io"
	"runtime"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/checker"
)

const fixedSeedCount = 600

// requiredEvents must each occur in some fixed schedule. Those with the prefix "log: " are log messages of replicas.
var requiredEvents = []string{
	"commit of settle", "commit of script", "start by a transaction", "deployment of version 2", "read", "look-up",
	"migration", "refused migration", "start during a pause",
	"abort with cancelled", "abort with deadline", "abort with insufficient_funds", "abort with escrow_exceeded",
	"abort with quote_failed", "abort with overflow", "abort with panic", "abort with cpu_limit", "abort with replay_mismatch",
	"abort before release", "cancellation disabled", "timeout of OPERATION_KIND_LOCK", "timeout of OPERATION_KIND_SELECT",
	"deadlock", "rejected message", "message precedes an overdue timeout", "timeout precedes an accepted message",
	"message precedes a timeout after a restore",
	"abort with start_conflict", "abort with invalid_argument", "identical start by a transaction",
	"write refused with ERROR_CODE_CONFLICT",
	"direct commit", "prepare instead of intents", "renewed intent", "refused intent",
	"voided step", "mispredicted step", "wake-up spans entries", "repeated replay", "exclusion",
	"repeated fetch", "fetch with unknown outcome", "write with unknown outcome", "duplicate write",
	"write refused with ERROR_CODE_OVERLOADED", "replica discards its data", "recovered from data loss", "disk marked current",
	"log: wrote snapshot", "log: installed snapshot", "log: history backfill finished", "log: joined as a learner",
	"log: the replica is corrupt; setting its data aside", "log: disk fault", "log: alarm", "log: transferring leadership",
	"fault: crash", "fault: power loss", "fault: crash during a write", "fault: several nodes stop", "fault: pause",
	"fault: deposed leader", "fault: bare majority",
	"fault: isolated minority", "fault: partial partition", "fault: partition between groups", "fault: degraded network",
	"fault: clock jump", "fault: stalled disk", "fault: full disk", "fault: failed sync", "fault: wiped disk",
	"fault: rolled-back disk", "fault: corrupt disk", "fault: altered executions", "fault: altered state", "fault: killed worker",
}

// regressionSeeds have each failed once. A change to the code changes what a seed does, so command plant also
// has bugs that undo fixes.
var regressionSeeds = []uint64{1449, 1623, 1787, 2436, 2673, 2750, 2895, 4148, 7330, 8969, 101215, 128649, 182022, 200565, 203375, 241564, 268481, 322082,
	501243, 501623, 502943, 503143, 512513, 529309, 703498, 706924, 714884, 714951, 723325, 1500000022, 2500000112, 2500000186}

func checkResult(t *testing.T, seed uint64, result simulator.Result) {
	t.Helper()
	if result.Violation != nil {
		t.Errorf("go run ./internal/testing/simulator/cmd/simulate -replay %d\n%v", seed, result.Violation)
	}
}

func TestFixedSchedules(t *testing.T) {
	seedCount, isComplete := uint64(fixedSeedCount), !testing.Short() && !isRaceEnabled
	if !isComplete {
		seedCount /= 20
	}
	coverage := checker.Coverage{}
	simulator.RunSchedules(1, seedCount, runtime.GOMAXPROCS(0), func(seed uint64, result simulator.Result) bool {
		checkResult(t, seed, result)
		for name, count := range result.Coverage {
			coverage[name] += count
		}
		return true
	})
	for _, name := range requiredEvents {
		if isComplete && coverage[name] == 0 {
			t.Errorf("none of %d schedules reaches %q", seedCount, name)
		}
	}
}

// Any change to the code changes what a seed does, so further seeds run until the rare events have occurred.
func runUntilCovered(t *testing.T, firstSeed, seedStride, minSeedCount uint64, expectedEvents ...string) {
	const maxSeedCount = 200
	coverage := checker.Coverage{}
	isMissing := func(name string) bool { return coverage[name] == 0 }
	for seedCount := uint64(0); seedCount < minSeedCount || seedCount < maxSeedCount && slices.ContainsFunc(expectedEvents, isMissing); seedCount++ {
		seed := firstSeed + seedCount*seedStride
		result := simulator.RunSchedule(seed, nil)
		checkResult(t, seed, result)
		for name, count := range result.Coverage {
			coverage[name] += count
		}
	}
	for _, name := range expectedEvents {
		if isMissing(name) {
			t.Errorf("none of %d schedules reaches %q", maxSeedCount, name)
		}
	}
}

func TestOutageSchedules(t *testing.T) {
	runUntilCovered(t, 603, 10, 20, "timer margin", "deadline by monotonic time")
}

func TestMoveSchedules(t *testing.T) {
	seedCount, coverage := uint64(8), checker.Coverage{}
	if testing.Short() || isRaceEnabled {
		seedCount = 3
	}
	simulator.RunSchedules(simulator.FirstMoveSeed, seedCount, runtime.GOMAXPROCS(0), func(seed uint64, result simulator.Result) bool {
		checkResult(t, seed, result)
		coverage["committed move"] += result.Coverage["committed move"]
		return true
	})
	if coverage["committed move"] == 0 {
		t.Errorf("none of %d schedules moves a shard", seedCount)
	}
}

func TestStageSchedules(t *testing.T) {
	runUntilCovered(t, simulator.FirstStageSeed, 1, 6, "committed stage", "patch", "message to an ended recipient")
}

func TestRegressionSeeds(t *testing.T) {
	for _, seed := range regressionSeeds {
		checkResult(t, seed, simulator.RunSchedule(seed, nil))
	}
}

func TestSeedReproducesRun(t *testing.T) {
	seedByDigest := map[uint64]uint64{}
	for seed := uint64(1); seed <= 20; seed++ {
		// Logging must not change the run either.
		first, second := simulator.RunSchedule(seed, nil), simulator.RunSchedule(seed, io.Discard)
		if first.Digest != second.Digest {
			t.Errorf("seed %d gives the digests %016x and %016x", seed, first.Digest, second.Digest)
		}
		if other, exists := seedByDigest[first.Digest]; exists {
			t.Errorf("the seeds %d and %d give the same digest", other, seed)
		}
		seedByDigest[first.Digest] = seed
	}
}

func BenchmarkSchedule(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		simulator.RunSchedule(seed, nil)
	}
}

func TestSchedulesAtTheDiskReserve(t *testing.T) {
	seedCount := uint64(20)
	if testing.Short() || isRaceEnabled {
		seedCount = 2
	}
	simulator.RunSchedules(simulator.FirstDiskSpaceSeed, seedCount, runtime.GOMAXPROCS(0), func(seed uint64, result simulator.Result) bool {
		checkResult(t, seed, result)
		return true
	})
}
