package client_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/node/server/servertest"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestUnansweredCancellationsDoNotBlockOtherWrites(t *testing.T) {
	const maxBatchesInFlight = 20
	cluster, connection := startCluster(t, servertest.Config{GroupCount: 1})
	var receivedCount, endedCount atomic.Int64
	cluster.Groups[0].SetSubmitHook(func(ctx context.Context, request *reprisev1.SubmitRequest, apply applyFunc) (*reprisev1.SubmitResponse, error) {
		if len(request.Cancellations) == 0 {
			return apply(request), nil
		}
		receivedCount.Add(1)
		<-ctx.Done()
		endedCount.Add(1)
		return nil, ctx.Err()
	})
	for index := range int64(maxBatchesInFlight) {
		go connection.Cancel(t.Context(), fmt.Sprint("c-", index))
		testkit.WaitUntil(t, "the cancellation has arrived", func() bool { return receivedCount.Load() > index })
	}
	ctx := newTimeoutContext(t, testkit.Timeout)
	_, err := connection.Start(ctx, newStart("local"))
	testkit.RequireNoError(t, err)
	_, err = connection.Send(ctx, client.Message{ID: "m", Name: "proofs"})
	testkit.RequireNoError(t, err)
	if count := endedCount.Load(); count != 0 {
		t.Errorf("the writes waited until %d attempts of cancellations had timed out", count)
	}
}
