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
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestKnownIssueUnansweredStartsDelayMessages(t *testing.T) {
	const maxBatchesInFlight = 20
	cluster, connection := startCluster(t, servertest.Config{GroupCount: 1})
	var receivedCount atomic.Int64
	cluster.Groups[0].SetSubmitHook(func(ctx context.Context, request *reprisev1.SubmitRequest, apply applyFunc) (*reprisev1.SubmitResponse, error) {
		if len(request.Starts) == 0 {
			return apply(request), nil
		}
		receivedCount.Add(1)
		<-ctx.Done()
		return nil, ctx.Err()
	})
	for index := range int64(maxBatchesInFlight) {
		go connection.Start(t.Context(), newStart(fmt.Sprint("c-", index)))
		testkit.WaitUntil(t, "the start has arrived", func() bool { return receivedCount.Load() > index })
	}
	_, err := connection.Send(newTimeoutContext(t, time.Second), client.Message{ID: "m", Name: "proofs"})
	testkit.AllowFailure(t, err)
}
