package routing

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/request"
)

func TestOnlyConflictResolvesAnUnknownOutcome(t *testing.T) {
	for refusal, expected := range map[request.Code]request.Code{
		request.Conflict: request.Conflict, request.InvalidArgument: request.OutcomeUnknown,
		request.FailedPrecondition: request.OutcomeUnknown,
	} {
		var failures WriteFailures
		failures.RecordFailure(request.NewError(request.OutcomeUnknown, "no answer"))
		failures.RecordFailure(request.NewError(refusal, "refused"))
		if code := failures.GetFinalError(request.Start, 0).Code; code != expected {
			t.Errorf("the final code after %d is %d, expected %d", refusal, code, expected)
		}
	}
}
