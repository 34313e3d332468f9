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
	runInVirtualTime(t, 1, func(t *testing.T, cluster *servertest.Cluster, connection *client.Client) {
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
	})
}

func TestCancellationThatCausedAbortIsNoDuplicate(t *testing.T) {
	cluster, connection := startCluster(t, servertest.Config{GroupCount: 1})
	var attemptCount atomic.Int64
	cluster.Groups[0].SetSubmitHook(func(context.Context, *reprisev1.SubmitRequest, applyFunc) (*reprisev1.SubmitResponse, error) {
		result := &reprisev1.WriteResult{Duplicate: true}
		if attemptCount.Add(1) == 1 {
			result = &reprisev1.WriteResult{Error: &reprisev1.Error{Code: reprisev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, CausedAbort: new(true)}}
		}
		return &reprisev1.SubmitResponse{Cancellations: []*reprisev1.WriteResult{result}}, nil
	})
	result, err := connection.Cancel(newTimeoutContext(t, testkit.Timeout), "contract")
	if err != nil || result.Duplicate {
		t.Errorf("Cancel returns %+v and %v, expected success without Duplicate", result, err)
	}
}

func TestOnlyTheCallThatBeganACancellationIsNoDuplicate(t *testing.T) {
	for _, hasBegun := range []bool{false, true} {
		for _, wasCancelled := range []bool{false, true} {
			t.Run(fmt.Sprint(hasBegun, wasCancelled), func(t *testing.T) {
				cluster, connection := startCluster(t, servertest.Config{GroupCount: 1})
				var attemptCount atomic.Int64
				cluster.Groups[0].SetSubmitHook(func(context.Context, *reprisev1.SubmitRequest, applyFunc) (*reprisev1.SubmitResponse, error) {
					result := &reprisev1.WriteResult{Duplicate: true, WasCancelled: &wasCancelled}
					if attemptCount.Add(1) == 1 {
						result = &reprisev1.WriteResult{Error: &reprisev1.Error{
							Code: reprisev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, CancellationPending: new(true), BeganCancellation: &hasBegun,
						}}
					}
					return &reprisev1.SubmitResponse{Cancellations: []*reprisev1.WriteResult{result}}, nil
				})
				result, err := connection.Cancel(newTimeoutContext(t, testkit.Timeout), "contract")
				if err != nil || result.Duplicate == (hasBegun && wasCancelled) {
					t.Errorf("with hasBegun %t and wasCancelled %t, Cancel returns %+v and %v", hasBegun, wasCancelled, result, err)
				}
			})
		}
	}
}
