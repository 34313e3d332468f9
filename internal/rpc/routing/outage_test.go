package routing

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/rpc"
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
		if count, expected := successCount.Load(), int64(maxWaitingCalls+1); count != expected || router.waiting.calls.Load() != 0 {
			t.Errorf("%d calls have succeeded and %d still count, expected %d and 0", count, router.waiting.calls.Load(), expected)
		}
		time.Sleep(2 * probeTimeout) // The watchdog stops.
	})
}
