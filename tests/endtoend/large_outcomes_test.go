package endtoend

import (
	"fmt"
	"net/http"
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
		results = append(response.Starts, response.Cancellations...)
		for _, result := range results {
			if result.Error != nil && rpc.IsRetryable(result.Error) {
				return false
			}
		}
		return true
	})
	return results
}

// cancelLargeTransactions starts transactions with inputs of 60 kB, and cancels them in one request.
func (h inspectionHarness) cancelLargeTransactions(count int) (ids []string) {
	var starts errgroup.Group
	starts.SetLimit(16)
	batch, input := &reprisev1.SubmitRequest{}, strings.Repeat("x", 60_000)
	for index := range count {
		id := fmt.Sprint("large-", index)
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
	for _, id := range h.cancelLargeTransactions(601) {
		batch.Starts = append(batch.Starts, &reprisev1.StartRequest{Id: id, Program: "sleep"})
	}
	for index, result := range h.submitUntilFinal(batch) {
		if result.Error.GetCode() != rpc.Conflict {
			t.Fatalf("start %d has the result %v, expected a conflict", index, result)
		}
	}
}

func TestKnownIssueOutcomeBatchExceedsDefaultLimitOfGRPC(t *testing.T) {
	t.Parallel()
	h := startInspectedCluster(t, localcluster.Config{GroupCount: 1})
	remainingCount := len(h.cancelLargeTransactions(100))
	api := reprisev1connect.NewRepriseServiceClient(http.DefaultClient, h.cluster.GetBaseURL(platform.NodeID{}), connect.WithReadMaxBytes(4<<20))
	stream, err := api.StreamOutcomes(h.ctx, &reprisev1.StreamOutcomesRequest{IncludeAudit: true})
	h.requireNoError(err)
	defer stream.Close()
	for remainingCount > 0 && stream.Receive() {
		remainingCount -= len(stream.Msg().Transactions)
	}
	testkit.AllowFailure(t, stream.Err())
}
