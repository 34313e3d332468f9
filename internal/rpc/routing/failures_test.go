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

func TestRefusalOfAnOpenTransactionCoversOnlyAnsweredCancellations(t *testing.T) {
	unanswered, pending := &request.Error{Code: request.OutcomeUnknown}, &request.Error{Code: request.OutcomeUnknown, IsCancellationPending: true}
	committed, open := &request.Error{Code: request.FailedPrecondition}, &request.Error{Code: request.FailedPrecondition, MayCancelLater: true}
	combineErrors := func(errs ...*request.Error) *request.Error {
		var failures WriteFailures
		for _, err := range errs {
			failures.RecordFailure(err)
		}
		return failures.GetFinalError(request.Cancellation, 0)
	}
	for name, test := range map[string]struct {
		actual   *request.Error
		expected request.Code
	}{
		"no earlier attempt":       {combineErrors(open), request.FailedPrecondition},
		"pending":                  {combineErrors(combineErrors(pending), open), request.FailedPrecondition},
		"unanswered and committed": {combineErrors(unanswered, committed), request.FailedPrecondition},
		"unanswered":               {combineErrors(unanswered, pending, open), request.OutcomeUnknown},
		"unanswered in a node":     {combineErrors(combineErrors(unanswered, pending), open), request.OutcomeUnknown},
	} {
		if test.actual.Code != test.expected {
			t.Errorf("%s: the final error is %v, expected the code %d", name, test.actual, test.expected)
		}
	}
}
