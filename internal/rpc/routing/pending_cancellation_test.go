package routing

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/request"
)

func TestLaterFailureDoesNotHideAPendingCancellation(t *testing.T) {
	pending := request.NewError(request.OutcomeUnknown, "the cancellation is pending")
	pending.IsCancellationPending = true
	var failures WriteFailures
	failures.RecordFailure(pending)
	failures.RecordFailure(request.NewError(request.NotLeader, "node 1/0 does not lead its group"))
	if err := failures.GetFinalError(request.Cancellation, 1); err.Code != pending.Code || !err.IsCancellationPending || err.Message != pending.Message {
		t.Fatalf("the final error is %#v, expected %#v", err, pending)
	}
}
