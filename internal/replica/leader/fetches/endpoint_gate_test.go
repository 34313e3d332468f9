package fetches

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

const wallClockOffset = 1_800_000_000 * time.Second

func newClosedGate() *endpointGate {
	gate := &endpointGate{}
	gate.closeBreaker()
	return gate
}

// startAttempts starts as many attempts as gate permits, and returns their number.
func startAttempts(gate *endpointGate, limits groupLimits, now time.Duration, startedCount int) (addedCount int) {
	for reading := (gateTime{now, wallClockOffset + now}); gate.permitsStart(&limits, reading, startedCount+addedCount); addedCount++ {
		gate.recordStart(&limits, reading, startedCount+addedCount)
	}
	return addedCount
}

func TestGroupsShareMaxConcurrency(t *testing.T) {
	for _, test := range []struct{ limit, groupCount, expected int }{{4096, 12, 4096}, {13, 12, 13}, {7, 1, 7}, {2, 12, 12}} {
		startedCount := 0
		for group := range test.groupCount {
			startedCount += startAttempts(newClosedGate(), newGroupLimits(&platform.Endpoint{MaxConcurrency: test.limit}, group, test.groupCount), 0, 0)
		}
		if startedCount != test.expected {
			t.Errorf("startedCount = %d for %+v", startedCount, test)
		}
	}
}

func TestNoSecondExceedsTheRateOfAllGroups(t *testing.T) {
	const seconds = 20
	random := rand.New(rand.NewPCG(1, 1))
	for _, test := range []struct{ rate, groupCount int }{{1, 1}, {10, 12}, {10, 2}, {333, 5}, {30_000, 12}} {
		gates, endpoint := make([]*endpointGate, test.groupCount), &platform.Endpoint{MaxConcurrency: 65535, MaxRequestsPerSecond: float64(test.rate)}
		for group := range gates {
			gates[group] = newClosedGate()
		}
		var startTimes []time.Duration
		for now := time.Duration(0); now < seconds*time.Second; now += time.Millisecond {
			for group, gate := range gates {
				if random.IntN(10) > 0 {
					continue
				}
				for range startAttempts(gate, newGroupLimits(endpoint, group, test.groupCount), now, 0) {
					startTimes = append(startTimes, now)
				}
			}
		}
		for index, startTime := range startTimes[test.rate:] {
			if interval := startTime - startTimes[index]; interval < time.Second {
				t.Fatalf("%+v: %d attempts start within %v", test, test.rate+1, interval)
			}
		}
		if minCount := test.rate * seconds * 9 / 10; len(startTimes) < minCount {
			t.Errorf("%+v: %d attempts have started, expected at least %d", test, len(startTimes), minCount)
		}
	}
}

func TestRateLimitSurvivesAStepOfTheClock(t *testing.T) {
	gate, limits := newClosedGate(), newGroupLimits(&platform.Endpoint{MaxConcurrency: 1000, MaxRequestsPerSecond: 105}, 0, 1)
	for _, now := range []time.Duration{time.Hour, 0, 2 * time.Hour} {
		if startedCount := startAttempts(gate, limits, now, 0); startedCount != 5 {
			t.Errorf("%d attempts start at %v, expected the 5 within slotTolerance", startedCount, now)
		}
	}
}

func TestOpenBreakerProbesAndThenDoublesTheConcurrency(t *testing.T) {
	gate, limits := newClosedGate(), groupLimits{maxConcurrency: 100}
	for index := range maxFailureCount {
		if gate.isBreakerOpen() {
			t.Fatalf("the breaker is open after %d failures", index)
		}
		gate.recordFailure(0, 0)
	}
	var probeTimes []time.Duration
	for now := time.Duration(0); now < 4*time.Second; now += 10 * time.Millisecond {
		for range startAttempts(gate, limits, now, len(probeTimes)) { // Every probe hangs.
			probeTimes = append(probeTimes, now)
		}
	}
	if text, expected := fmt.Sprint(probeTimes), "[100ms 300ms 700ms 1.5s 2.5s 3.5s]"; text != expected {
		t.Errorf("the probes start at %s, expected %s", text, expected)
	}
	gate.recordSuccess()
	for _, expected := range []int{1, 2, 4, 8, 16, 32, 64, 100} {
		if startedCount := startAttempts(gate, limits, 4*time.Second, 0); startedCount != expected {
			t.Fatalf("%d attempts start, expected %d", startedCount, expected)
		}
		for range expected {
			gate.recordSuccess()
		}
	}
}

func TestThrottlingOpensTheBreakerOnlyIfItPrevails(t *testing.T) {
	for successCount, expectsOpen := range map[int]bool{1: true, 3: false} {
		gate := newClosedGate()
		for range 100 {
			for range successCount {
				gate.recordSuccess()
			}
			gate.recordThrottling(0, time.Hour, 0)
			gate.recordThrottling(0, time.Hour, 0)
		}
		limits := groupLimits{maxConcurrency: 1}
		if isOpen := startAttempts(gate, limits, maxRetryDelay-1, 0) == 0; isOpen != expectsOpen || startAttempts(gate, limits, maxRetryDelay, 0) != 1 {
			t.Errorf("with %d successes per 2 refusals, the gate is %+v", successCount, gate)
		}
	}
}
