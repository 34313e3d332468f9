package client_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/node/server/servertest"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestUnansweredStartsDoNotDelayMessages(t *testing.T) {
	const maxBatchesInFlight = 20
	for name, test := range map[string]struct {
		batchCount   int
		writeMessage func(*client.Client, context.Context, client.Message) (client.WriteResult, error)
	}{
		"send beside a queued start":         {3, (*client.Client).Send},
		"publication beside a queued start":  {3, (*client.Client).Publish},
		"send at the in-flight limit":        {maxBatchesInFlight, (*client.Client).Send},
		"publication at the in-flight limit": {maxBatchesInFlight, (*client.Client).Publish},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, 1, func(t *testing.T, cluster *servertest.Cluster, connection *client.Client) {
				cluster.Groups[0].SetSubmitHook(func(ctx context.Context, request *reprisev1.SubmitRequest, apply applyFunc) (*reprisev1.SubmitResponse, error) {
					if len(request.Starts) == 0 {
						return apply(request), nil
					}
					<-ctx.Done()
					return nil, ctx.Err()
				})
				for index := range test.batchCount {
					time.Sleep(2 * routing.MaxBatchDelay)
					enqueueStart(t, t.Context(), connection, newStart(fmt.Sprint("c-", index)))
					synctest.Wait()
				}
				// With three or more writes in flight, this start stays queued for at least routing.MaxBatchDelay.
				enqueueStart(t, t.Context(), connection, newStart("queued"))
				_, err := test.writeMessage(connection, newTimeoutContext(t, 2*routing.MaxBatchDelay), client.Message{ID: "m", Name: "proofs"})
				testkit.RequireNoError(t, err)
			})
		})
	}
}
