package routing

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestCallsForAFailedGroupAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		topology := &reprisev1.Topology{Groups: []*reprisev1.GroupAddresses{{Addresses: []string{"unused"}}}}
		router := New(Config{Local: stalledNode{answersProbes: true}, Topology: topology, RetryTimeout: time.Minute})
		var hasRecovered atomic.Bool
		var successCount atomic.Int64
		runCall := func() {
			err := router.runCall(t.Context(), call{invoke: func(context.Context, Node, *attempt) error {
				if hasRecovered.Load() {
					return nil
				}
				return reprisev1.NewError(rpc.NotLeader, "no leader")
			}})
			if err == nil {
				successCount.Add(1)
			}
		}
		var calls sync.WaitGroup
		calls.Go(runCall)
		time.Sleep(2 * minOutageDuration)
		for range 2 * maxWaitingCalls {
			calls.Go(runCall)
			synctest.Wait()
		}
		hasRecovered.Store(true)
		calls.Wait()
		runCall()
		waitingCount := router.table.Load().groups[0].outage.waiting.calls.Load()
		if count, expected := successCount.Load(), int64(maxWaitingCalls+1); count != expected || waitingCount != 0 {
			t.Errorf("%d calls have succeeded and %d still count, expected %d and 0", count, waitingCount, expected)
		}
		time.Sleep(2 * probeTimeout) // The watchdog stops.
	})
}

// recoveringNode leads unless hasFailed is set.
type recoveringNode struct {
	Node
	hasFailed *atomic.Bool
}

func (n recoveringNode) GetNodeStatus(context.Context) (*reprisev1.NodeStatus, error) {
	return &reprisev1.NodeStatus{Serving: !n.hasFailed.Load()}, nil
}

func TestWaitsAboveTheBoundOutlastAFailover(t *testing.T) {
	// With several processors, the race detector itself crashes in this bubble (go.dev/issue/78156).
	if testkit.IsRaceEnabled {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, func(t *testing.T) {
		var hasFailed atomic.Bool
		topology := &reprisev1.Topology{Groups: []*reprisev1.GroupAddresses{{Addresses: []string{"unused"}}}}
		router := New(Config{Local: recoveringNode{hasFailed: &hasFailed}, Topology: topology, RetryTimeout: 5 * time.Second})
		failure, commit := make(chan struct{}), make(chan struct{})
		var failureCount atomic.Int64
		var calls sync.WaitGroup
		beginWaits := func(count int, attemptEnd <-chan struct{}) {
			for range count {
				calls.Go(func() {
					attemptEnd := attemptEnd
					err := router.runCall(t.Context(), call{isLongPoll: true, timeout: time.Minute, invoke: func(context.Context, Node, *attempt) error {
						if !hasFailed.Load() {
							<-attemptEnd
						}
						attemptEnd = commit
						if hasFailed.Load() {
							return reprisev1.NewError(rpc.NotLeader, "no leader")
						}
						return nil
					}})
					if err != nil {
						failureCount.Add(1)
					}
				})
			}
			synctest.Wait()
		}
		requireFailures := func(phase string, expected int64) {
			if count := failureCount.Swap(0); count != expected {
				t.Errorf("%d waits have failed %s, expected %d", count, phase, expected)
			}
		}
		beginWaits(maxWaitingLongPolls+100, failure)
		hasFailed.Store(true)
		close(failure)
		time.Sleep(minOutageDuration + 2*maxRetryDelay)
		requireFailures("that preceded the outage", 0)
		beginWaits(10, commit)
		requireFailures("that began during the outage", 10)
		hasFailed.Store(false)
		time.Sleep(2 * probeInterval)
		beginWaits(10, commit)
		close(commit)
		calls.Wait()
		requireFailures("after the recovery", 0)
		time.Sleep(2 * probeTimeout) // The watchdog stops.
	})
}

func TestWaitTimesOutWithItsGroupsOutage(t *testing.T) {
	const retryTimeout = 5 * time.Second
	for hasLeader, expected := range map[bool]time.Duration{false: retryTimeout, true: maxLongPollRetryFactor * retryTimeout} {
		synctest.Test(t, func(t *testing.T) {
			var hasFailed atomic.Bool
			hasFailed.Store(!hasLeader)
			topology := &reprisev1.Topology{Groups: []*reprisev1.GroupAddresses{{Addresses: []string{"unused"}}}}
			router := New(Config{Local: recoveringNode{hasFailed: &hasFailed}, Topology: topology, RetryTimeout: retryTimeout})
			startTime := time.Now()
			err := router.runCall(t.Context(), call{isLongPoll: true, invoke: func(context.Context, Node, *attempt) error {
				time.Sleep(probeInterval)
				return reprisev1.NewError(rpc.NotLeader, "no leader")
			}})
			if duration := time.Since(startTime); err == nil || duration < expected || duration > expected+3*probeInterval {
				t.Errorf("with hasLeader %v, the wait has ended after %v with %v, expected an error after %v", hasLeader, duration, err, expected)
			}
			time.Sleep(2 * probeTimeout) // The watchdog stops.
		})
	}
}
