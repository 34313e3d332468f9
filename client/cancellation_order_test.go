package client_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/node/server/servertest"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestCancellationWaitsOnlyForMessagesThatNameItsTransaction(t *testing.T) {
	runInVirtualTime(t, 1, func(t *testing.T, cluster *servertest.Cluster, connection *client.Client) {
		var cancellationCount atomic.Int64
		cluster.Groups[0].SetSubmitHook(func(ctx context.Context, request *reprisev1.SubmitRequest, _ applyFunc) (*reprisev1.SubmitResponse, error) {
			if len(request.Sends) > 0 && request.Sends[0].Id == "stalled" {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			cancellationCount.Add(int64(len(request.Cancellations)))
			if len(request.Sends) > 0 {
				return &reprisev1.SubmitResponse{Sends: []*reprisev1.WriteResult{{}}}, nil
			}
			return &reprisev1.SubmitResponse{Cancellations: []*reprisev1.WriteResult{{}}}, nil
		})
		const messageTimeout = 5 * time.Second
		stalled, startTime := client.Message{ID: "stalled", Name: "proofs", Key: []string{"leg", "contract"}}, time.Now()
		testkit.RequireNoError(t, connection.SendAsync(newTimeoutContext(t, messageTimeout), stalled, func(client.WriteResult, error) {}))
		time.Sleep(time.Second)

		expired := make(chan error, 1)
		testkit.RequireNoError(t, connection.CancelAsync(newTimeoutContext(t, time.Second), "contract", func(_ client.WriteResult, err error) { expired <- err }))
		_, err := connection.Send(newTimeoutContext(t, 2*time.Second), client.Message{ID: "later", Name: "proofs", Recipient: "contract"})
		testkit.RequireNoError(t, err)
		if err := <-expired; !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "an earlier write") || cancellationCount.Load() != 0 {
			t.Fatalf("the blocked cancellation returns %v after %d attempts, expected ErrUnavailable and none", err, cancellationCount.Load())
		}
		_, err = connection.Cancel(newTimeoutContext(t, time.Second), "unrelated")
		testkit.RequireNoError(t, err)
		_, err = connection.Cancel(newTimeoutContext(t, 2*messageTimeout), "contract")
		if elapsed := time.Since(startTime); err != nil || elapsed < messageTimeout {
			t.Errorf("Cancel returns %v after %v, expected success after the message's timeout of %v", err, elapsed, messageTimeout)
		}
	})
}

func TestLaterMessageWaitsUntilACancellationIsDurable(t *testing.T) {
	runInVirtualTime(t, 1, func(t *testing.T, cluster *servertest.Cluster, connection *client.Client) {
		const answerDelay = time.Second
		cluster.Groups[0].SetSubmitHook(func(_ context.Context, request *reprisev1.SubmitRequest, apply applyFunc) (*reprisev1.SubmitResponse, error) {
			if len(request.Cancellations) == 0 {
				return apply(request), nil
			}
			time.Sleep(answerDelay)
			pending := &reprisev1.Error{Code: reprisev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, CancellationPending: new(true)}
			return &reprisev1.SubmitResponse{Cancellations: []*reprisev1.WriteResult{{Error: pending}}}, nil
		})
		startTime := time.Now()
		testkit.RequireNoError(t, connection.CancelAsync(t.Context(), "contract", func(client.WriteResult, error) {}))
		_, err := connection.Send(newTimeoutContext(t, 2*answerDelay), client.Message{ID: "m", Name: "proofs", Key: []string{"contract"}})
		if elapsed := time.Since(startTime); err != nil || elapsed < answerDelay {
			t.Errorf("Send returns %v after %v, expected success after %v", err, elapsed, answerDelay)
		}
	})
}
