package endtoend

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// submitUntilFinal repeats batch, which has one kind of write, while one of its errors is retryable.
func (h inspectionHarness) submitUntilFinal(batch *reprisev1.SubmitRequest) (results []*reprisev1.WriteResult) {
	api := reprisev1connect.NewRepriseServiceClient(http.DefaultClient, h.cluster.GetBaseURL(platform.NodeID{}))
	testkit.WaitUntil(h.harness, "every write has a final result", func() bool {
		response, err := api.Submit(h.ctx, batch)
		h.requireNoError(err)
		results = slices.Concat(response.Starts, response.Cancellations, response.Terminations)
		for _, result := range results {
			if result.Error != nil && rpc.IsRetryable(result.Error) {
				return false
			}
		}
		return true
	})
	return results
}

// cancelLargeTransactions starts transactions with inputs of inputBytes, and cancels them in one request.
func (h inspectionHarness) cancelLargeTransactions(idPrefix string, count, inputBytes int) (ids []string) {
	var starts errgroup.Group
	starts.SetLimit(16)
	batch, input := &reprisev1.SubmitRequest{}, strings.Repeat("x", inputBytes)
	for index := range count {
		id := fmt.Sprint(idPrefix, index)
		ids, batch.Cancellations = append(ids, id), append(batch.Cancellations, &reprisev1.CancelRequest{Id: id})
		starts.Go(func() error {
			_, err := h.client.Start(h.ctx, client.StartRequest{ID: id, Program: "hold", Input: input})
			return err
		})
	}
	h.requireNoError(starts.Wait())
	h.submitUntilFinal(batch)
	return ids
}

func TestOutcomesAboveTheLookupLimitAreLoadedInChunks(t *testing.T) {
	t.Parallel()
	h := startInspectedCluster(t, localcluster.Config{GroupCount: 1})
	batch := &reprisev1.SubmitRequest{}
	for _, id := range h.cancelLargeTransactions("large-", 601, 60_000) {
		batch.Starts = append(batch.Starts, &reprisev1.StartRequest{Id: id, Program: "sleep"})
	}
	for index, result := range h.submitUntilFinal(batch) {
		if result.Error.GetCode() != rpc.Conflict {
			t.Fatalf("start %d has the result %v, expected a conflict", index, result)
		}
	}
}

// streamWithinGRPCLimit returns the IDs of the first count outcomes, as a client with the default limit of gRPC
// receives them. With reopensStream, it opens another stream at the cursor of each batch that has outcomes.
func (h inspectionHarness) streamWithinGRPCLimit(count int, reopensStream bool) (ids []string, err error) {
	api := reprisev1connect.NewRepriseServiceClient(http.DefaultClient, h.cluster.GetBaseURL(platform.NodeID{}), connect.WithReadMaxBytes(4<<20))
	request := &reprisev1.StreamOutcomesRequest{IncludeAudit: true}
	readStream := func() error {
		ctx, cancel := context.WithCancel(h.ctx)
		defer cancel()
		stream, err := api.StreamOutcomes(ctx, request)
		h.requireNoError(err)
		for len(ids) < count && stream.Receive() {
			for _, transaction := range stream.Msg().Transactions {
				ids = append(ids, transaction.Id)
			}
			request.Cursor = stream.Msg().Cursor
			if reopensStream && len(stream.Msg().Transactions) > 0 {
				break
			}
		}
		return stream.Err()
	}
	for len(ids) < count && err == nil {
		err = readStream()
	}
	return ids, err
}

func requireSameIDs(t *testing.T, actual, expected []string) {
	t.Helper()
	if !slices.Equal(slices.Sorted(slices.Values(actual)), slices.Sorted(slices.Values(expected))) {
		t.Fatalf("the stream has the IDs %q, expected each of %q once", actual, expected)
	}
}

// The first entry has 1.8 MB of outcomes, which do not fill a batch, and the second has 3.8 MB.
func TestOutcomeBatchOfSeveralEntriesFitsDefaultLimitOfGRPC(t *testing.T) {
	t.Parallel()
	h := startInspectedCluster(t, localcluster.Config{GroupCount: 1})
	expected := append(h.cancelLargeTransactions("first-", 30, 60_000), h.cancelLargeTransactions("second-", 64, 60_000)...)
	for _, reopensStream := range []bool{false, true} {
		actual, err := h.streamWithinGRPCLimit(len(expected), reopensStream)
		h.requireNoError(err)
		requireSameIDs(t, actual, expected)
	}
}

// One entry has 64 cancellations, and each outcome has more than 64 KiB with its audit.
func TestOutcomesOfOneEntryAreDividedIntoBatches(t *testing.T) {
	t.Parallel()
	h := startInspectedCluster(t, localcluster.Config{GroupCount: 1})
	expected := append(h.cancelLargeTransactions("first-", 128, 65_500), h.cancelLargeTransactions("second-", 128, 65_500)...)
	for _, reopensStream := range []bool{false, true} {
		actual, err := h.streamWithinGRPCLimit(len(expected), reopensStream)
		h.requireNoError(err)
		requireSameIDs(t, actual, expected)
	}
}
