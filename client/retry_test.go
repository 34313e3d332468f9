package client_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/node/server/servertest"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestCancellationOfACommitFailsAlsoAfterALostAnswer(t *testing.T) {
	cluster, connection := startCluster(t, servertest.Config{GroupCount: 1})
	var callCount atomic.Int64
	cluster.Groups[0].SetSubmitHook(func(context.Context, *reprisev1.SubmitRequest, applyFunc) (*reprisev1.SubmitResponse, error) {
		if callCount.Add(1) == 1 {
			return nil, reprisev1.NewError(rpc.OutcomeUnknown, "the leader has changed")
		}
		result := &reprisev1.WriteResult{Error: reprisev1.NewError(rpc.FailedPrecondition, "has already committed")}
		return &reprisev1.SubmitResponse{Cancellations: []*reprisev1.WriteResult{result}}, nil
	})
	_, err := connection.Cancel(t.Context(), "c")
	requireError(t, err, client.ErrFailedPrecondition, "has already committed")
}

// With the race detector, copying these inputs occupies ten cores, so the test runs alone.
func TestRefusedStartsDoNotBlockOtherStarts(t *testing.T) {
	cluster, connection := startSerialCluster(t, servertest.Config{GroupCount: 1})
	cluster.Groups[0].SetSubmitHook(func(_ context.Context, request *reprisev1.SubmitRequest, _ applyFunc) (*reprisev1.SubmitResponse, error) {
		response := new(reprisev1.SubmitResponse)
		for _, start := range request.Starts {
			result := new(reprisev1.WriteResult)
			if start.Id != "accepted" {
				result.Error = reprisev1.NewError(rpc.Overloaded, "another group is congested")
			}
			response.Starts = append(response.Starts, result)
		}
		return response, nil
	})
	// These exceed the 40 MiB that can be in flight.
	for index := range 1000 {
		start := newStart(fmt.Sprint("refused-", index))
		start.Input = strings.Repeat("x", 60_000)
		enqueueStart(t, t.Context(), connection, start)
	}
	_, err := connection.Start(newTimeoutContext(t, testkit.Timeout), newStart("accepted"))
	testkit.RequireNoError(t, err)
}
