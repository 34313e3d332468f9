package client_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/node/server/servertest"
)

func TestCallsWithStartsDoNotGrowWithTheGroups(t *testing.T) {
	const groupCount, startsPerMillisecond, millisecondCount, maxCallsPerSecond = 24, 30, 300, 8500
	runInVirtualTime(t, groupCount, func(t *testing.T, cluster *servertest.Cluster, connection *client.Client) {
		var callCount atomic.Int64
		for _, group := range cluster.Groups {
			group.SetSubmitHook(func(_ context.Context, request *reprisev1.SubmitRequest, apply applyFunc) (*reprisev1.SubmitResponse, error) {
				callCount.Add(1)
				time.Sleep(20 * time.Millisecond)
				return apply(request), nil
			})
		}
		for index := range startsPerMillisecond * millisecondCount {
			enqueueStart(t, t.Context(), connection, newStart(fmt.Sprint("c-", index)))
			time.Sleep(time.Millisecond / startsPerMillisecond)
		}
		if rate := callCount.Load() * 1000 / millisecondCount; rate > maxCallsPerSecond {
			t.Errorf("the client makes %d calls/s, expected at most %d", rate, maxCallsPerSecond)
		}
		time.Sleep(time.Second)
	})
}
