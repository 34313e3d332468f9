package trace

import (
	"errors"
	"testing"
)

func TestReadAheadKeepsOrderAndReturnsTheFirstError(t *testing.T) {
	const eventCount = 3*readAheadChunkCount*eventsPerChunk + 7
	sourceErr, consumerErr := errors.New("source"), errors.New("consumer")
	for limit, expectedErr := range map[Time]error{5: consumerErr, eventCount: consumerErr, Never: sourceErr} {
		isSourceRunning, consumedCount := true, Time(0)
		err := ReadAhead(func(consume func(*Event) error) error {
			defer func() { isSourceRunning = false }()
			for at := range Time(eventCount) {
				if err := consume(&Event{At: at}); err != nil {
					return err
				}
			}
			return sourceErr
		})(func(event *Event) error {
			if event.At != consumedCount {
				t.Fatalf("event %d has the time %d", consumedCount, event.At)
			}
			consumedCount++
			if consumedCount == limit {
				return consumerErr
			}
			return nil
		})
		if err != expectedErr || consumedCount != min(limit, eventCount) || isSourceRunning {
			t.Errorf("limit %d: error %v after %d events; source running: %v",
				limit, err, consumedCount, isSourceRunning)
		}
	}
}
