package groupview

import (
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
)

// addChoiceTimes completes the choices of description from an encoded historypb.ChoiceTimes.
func addChoiceTimes(description *reprisev1.TransactionDescription, encoded []byte) error {
	var stored historypb.ChoiceTimes
	if err := stored.UnmarshalVTUnsafe(encoded); err != nil {
		return err
	}
	// A message that the program has rejected may have left the record, and its operation then has a later time too.
	times := map[uint32]*historypb.ChoiceTime{}
	for _, time := range stored.Times {
		times[time.Operation] = time
	}
	for _, choice := range slices.Backward(description.Choices) {
		time := times[choice.Operation]
		if time == nil || !slices.Contains([]string{"reserve", "select", "fetch", "lock", "read"}, choice.Kind) {
			continue
		}
		delete(times, choice.Operation)
		choice.TimeMicros = description.Summary.StartTimeMicros + time.Offset
		choice.FailedAttemptCount, choice.LastFailureHttpStatus = time.FailureCount, time.FailureHttpStatus
		if time.FailureCount > 0 {
			choice.Description += fmt.Sprint("; earlier attempts that failed: ", time.FailureCount)
		}
		if time.FailureHttpStatus != 0 {
			choice.Description += fmt.Sprint(", the last with HTTP status ", time.FailureHttpStatus)
		}
	}
	return nil
}
