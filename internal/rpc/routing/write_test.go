package routing

import (
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/rpc"
)

func TestOnlyConflictResolvesAnUnknownOutcome(t *testing.T) {
	for refusal, expected := range map[reprisev1.ErrorCode]reprisev1.ErrorCode{
		rpc.Conflict: rpc.Conflict, rpc.InvalidArgument: rpc.OutcomeUnknown,
	} {
		var write Write
		write.RecordFailure(reprisev1.NewError(rpc.OutcomeUnknown, "no answer"))
		write.RecordFailure(reprisev1.NewError(refusal, "refused"))
		if code := write.GetFinalError(0).Code; code != expected {
			t.Errorf("the final code after %s is %s, expected %s", refusal, code, expected)
		}
	}
}
