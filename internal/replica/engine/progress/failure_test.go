package progress

import (
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

func isFailure(code string, isProgramError *bool) bool {
	var step Step
	step.DecodeFields(wire.Encode(&programpb.Step{Completion: wire.Encode(&programpb.Completion{ErrorCode: code}), IsProgramError: isProgramError}))
	return step.GetFailure() != nil
}

func TestEveryErrorOfTheSDKExceptAMismatchIsAFailure(t *testing.T) {
	for _, code := range append([]string{"future_code"}, abortcode.BuiltIn...) {
		if actual, expected := isFailure(code, new(false)), code != abortcode.ReplayMismatch; actual != expected {
			t.Errorf("the SDK's error %s is a failure: %t, expected %t", code, actual, expected)
		}
		if isFailure(code, new(true)) {
			t.Errorf("the program's error %s is a failure", code)
		}
	}
}

func TestCodeIdentifiesAFailureOfAnEarlierSDK(t *testing.T) {
	for code, expected := range map[string]bool{
		abortcode.Panic: true, abortcode.LimitExceeded: true, abortcode.InvalidArgument: true,
		"": false, "declined": false, abortcode.ProgramError: false, abortcode.InsufficientFunds: false, abortcode.ReplayMismatch: false,
	} {
		if actual := isFailure(code, nil); actual != expected {
			t.Errorf("the error %q is a failure: %t, expected %t", code, actual, expected)
		}
	}
}

func TestDeadlockOfAnEarlierSDKIsAFailure(t *testing.T) {
	var step Step
	completion := &programpb.Completion{ErrorCode: abortcode.ProgramError, ErrorMessage: "deadlock: every branch waits for a private channel or another branch"}
	step.DecodeFields(wire.Encode(&programpb.Step{Completion: wire.Encode(completion)}))
	if step.GetFailure() == nil {
		t.Error("the deadlock counts as an error that the program has returned")
	}
}
