// Command simulate runs random schedules of the cluster simulator, or replays one with its logs.
// It exits with status 1 if a schedule violates a check.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/checker"
)

var (
	firstSeed       = flag.Uint64("first", 1, "the first `seed`")
	seedCount       = flag.Uint64("count", 1000, "the `number` of seeds")
	workerCount     = flag.Int("workers", runtime.GOMAXPROCS(0), "the `number` of schedules that run at once")
	maxFailureCount = flag.Int("max-failures", 20, "stop after this `number` of failures")
	replaySeed      = flag.Uint64("replay", 0, "run only this `seed`, and print its logs")
	logDirectory    = flag.String("record", "", "write the committed logs of the seeds into `directory`, for the command replay")
	showsCoverage   = flag.Bool("coverage", false, "print in how many schedules each event occurred")
	profilePath     = flag.String("cpu-profile", "", "write a CPU profile to `file`")
)

// garbagePercent trades memory for speed: a schedule's live heap is only a few megabytes.
const garbagePercent = 800

// workerMemoryBytes bounds the heap. The coroutines of a finished schedule keep part of it live for one more
// collection, so garbagePercent alone would multiply the heap in every cycle.
const workerMemoryBytes = 512 << 20

func main() {
	flag.Parse()
	if flag.NArg() > 0 || *workerCount < 1 {
		flag.Usage()
		os.Exit(2)
	}
	debug.SetGCPercent(garbagePercent)
	debug.SetMemoryLimit(int64(*workerCount) * workerMemoryBytes)
	run := runRange
	if *replaySeed != 0 {
		run = replaySchedule
	} else if *logDirectory != "" {
		run = recordRange
	}
	if err := runProfiled(run); err != nil {
		fmt.Fprintln(os.Stderr, "simulate:", err)
		os.Exit(1)
	}
}

func runProfiled(run func() error) error {
	if *profilePath != "" {
		file, err := os.Create(*profilePath)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	return run()
}

func replaySchedule() error {
	output := bufio.NewWriter(os.Stdout)
	result := simulator.RunSchedule(*replaySeed, output)
	fmt.Fprintf(output, "seed %d: %d events in %v, digest %016x\n", *replaySeed, result.EventCount, result.Duration, result.Digest)
	if err := output.Flush(); err != nil || result.Violation == nil {
		return err
	}
	return result.Violation
}

func recordRange() error {
	err := os.MkdirAll(*logDirectory, 0o755)
	for seed := *firstSeed; err == nil && seed < *firstSeed+*seedCount; seed++ {
		_, err = simulator.RecordSchedule(seed, *logDirectory)
	}
	return err
}

func runRange() error {
	var (
		runCount, failureCount int
		eventCount             uint64
		simulatedTime          time.Duration
	)
	totals, scheduleCounts, startTime := checker.Coverage{}, checker.Coverage{}, time.Now()
	simulator.RunSchedules(*firstSeed, *seedCount, *workerCount, func(seed uint64, result simulator.Result) bool {
		runCount, eventCount, simulatedTime = runCount+1, eventCount+result.EventCount, simulatedTime+result.Duration
		for name, count := range result.Coverage {
			totals[name] += count
			scheduleCounts[name]++
		}
		if result.Violation != nil {
			failureCount++
			firstLine, _, _ := strings.Cut(result.Violation.Error(), "\n")
			fmt.Printf("seed %d: %s\n", seed, firstLine)
		}
		return failureCount < *maxFailureCount
	})
	if *showsCoverage {
		fmt.Printf("%10s %10s\n", "schedules", "total")
		for _, name := range slices.Sorted(maps.Keys(totals)) {
			fmt.Printf("%10d %10d  %s\n", scheduleCounts[name], totals[name], name)
		}
	}
	fmt.Printf("%d schedules, %d events, %v simulated in %v\n", runCount, eventCount, simulatedTime.Round(time.Second), time.Since(startTime).Round(time.Millisecond))
	if failureCount > 0 {
		return fmt.Errorf("%d schedules failed; run one with -replay SEED", failureCount)
	}
	return nil
}
