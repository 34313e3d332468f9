package simulator

import (
	"io"
	"math/rand/v2"
	"time"

	"github.com/gendry-freight/reprise/internal/topology"
)

// One schedule in longScheduleRate is long, and one in faultFreeRate has no faults. One in recoveryScheduleRate
// gives a single group time for several elections and rejoins under faults of machines and disks.
const (
	recoveryScheduleRate = 5
	longScheduleRate     = 100
	faultFreeRate        = 50
)

// RunSchedule runs the random schedule of a seed. logOutput may be nil.
//
// The seed selects the topology, the settings, and a subset of the actions and faults with their rates. A run
// that omits most kinds reaches states that a uniform mix of all kinds would almost never reach.
func RunSchedule(seed uint64, logOutput io.Writer) Result {
	return runSchedule(Options{Seed: seed, LogOutput: logOutput})
}

// runSchedule takes only the seed and the outputs from given.
func runSchedule(given Options) Result {
	seed := given.Seed
	random := rand.New(rand.NewPCG(seed, 0))
	options := Options{
		Seed: seed, LogOutput: given.LogOutput, recordEntry: given.recordEntry, HasArchive: seed%4 == 1,
		GroupCount:   drawElement(random, 1, 1, 2, 2, 2, 3),
		SegmentBytes: drawElement[int64](random, 8<<10, 16<<10, 32<<10),
		Settings: topology.Settings{
			AttestationTimeout: topology.Duration(drawElement(random, 0, time.Millisecond, 10*time.Millisecond, 200*time.Millisecond)),
			BatchInterval:      topology.Duration(drawElement(random, 0, 500*time.Microsecond, 10*time.Millisecond, 30*time.Millisecond)),
			SnapshotLogBytes:   drawElement[int64](random, 0, 512, 512, 2<<10, 8<<10),
		},
	}
	switch seed % 7 {
	case 0, 4:
		options.AddressHashBits = 2
	case 2, 5:
		options.HasDefaultDeadlines = true
	case 6:
		options.WorkBudget = 1 // No schedule is large enough for a continuation otherwise.
	}
	duration, actionCount := time.Duration(1000+random.IntN(3000))*time.Millisecond, 10+random.IntN(40)
	kinds := faultKinds
	if isOutageSeed(seed) {
		duration, actionCount, kinds = 6*time.Second+2*duration, 2*actionCount, outageFaultKinds
	} else if random.IntN(longScheduleRate) == 0 {
		duration, actionCount = longRunDuration+10*duration, 10*actionCount
	} else if random.IntN(recoveryScheduleRate) == 0 {
		duration, options.GroupCount, kinds = 4*duration, 1, recoveryFaultKinds
	}
	if seed >= FirstMoveSeed {
		duration, actionCount = configureMoves(&options, random, duration, actionCount)
	}
	hasFaults := random.IntN(faultFreeRate) != 0
	return Run(options, func(c *Cluster) {
		c.logDetail("schedule", "groups", options.GroupCount, "settings", options.Settings, "duration", duration, "actions", actionCount)
		startWorkload(c, duration, actionCount)
		if seed >= FirstMoveSeed {
			c.startMoves(duration)
		}
		if seed >= FirstDiskSpaceSeed {
			c.varyDiskSpace(duration)
		}
		if isUnlockedWriteSeed(seed) {
			scheduleUnlockedWrites(c, duration)
		}
		// The smallest logs hold less than the seconds that a snapshot takes to a slow store. They cover the order of fast uploads.
		if logBytes := options.Settings.SnapshotLogBytes; logBytes != 0 && logBytes < 2<<10 {
			c.Archive.Latency = 0
		}
		if options.HasArchive && hasFaults {
			c.startArchiveFaults(duration)
		}
		if isOutageSeed(seed) {
			startFaults(c, duration, kinds).scheduleOutages()
		} else if hasFaults {
			startFaults(c, duration, kinds)
		}
		c.World.RunFor(duration)
	})
}

// weighted is a choice with its relative frequency.
type weighted[T any] struct {
	value  T
	weight int
}

// drawSubset keeps each choice with the given probability, but at least one, and repeats it by its weight.
func drawSubset[T any](random *rand.Rand, probability float64, choices []weighted[T]) (subset []T) {
	for len(subset) == 0 {
		for _, choice := range choices {
			if random.Float64() >= probability {
				continue
			}
			for range choice.weight {
				subset = append(subset, choice.value)
			}
		}
	}
	return subset
}
