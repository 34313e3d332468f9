package programtext

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

func TestUntilIsDescribedByItsTime(t *testing.T) {
	const kind, timeoutTime = programpb.OperationKind_OPERATION_KIND_SELECT, 1_800_000_000_000_000
	choice := &programpb.Choice{Kind: kind, Status: programpb.ChoiceStatus_CHOICE_STATUS_TIMEOUT, Number: timeoutTime}
	for prefix, actual := range map[string]string{
		"the time ":                         FormatOperation(&programpb.Operation{Kind: kind, TimeoutTime: timeoutTime}),
		"operation 0 (select): timeout at ": FormatChoice(choice),
	} {
		if expected := prefix + FormatTime(timeoutTime); actual != expected {
			t.Errorf("the description is %q, expected %q", actual, expected)
		}
	}
}
