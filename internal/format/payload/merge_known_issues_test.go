package payload

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func mergeTexts[T any](t *testing.T, storedText, updatedText string) error {
	stored, err := FromJSON([]byte(storedText))
	testkit.RequireNoError(t, err)
	updated, err := FromJSON([]byte(updatedText))
	testkit.RequireNoError(t, err)
	_, err = KeepUnknownFields[T](stored, updated)
	return err
}

func TestKnownIssueUpdateToStateOfDeletedEntryIsRefused(t *testing.T) {
	testkit.ExpectFailure(t, mergeTexts[map[string]struct{ State string }](t,
		`{"1":{"State":"active"},"2":{"State":"planned","Note":"fragile"}}`, `{"2":{"State":"active"}}`))
}

func TestKnownIssueMovingEqualElementsTakesQuadraticTime(t *testing.T) {
	measureAllocatedBytes := func(elementCount int) uint64 {
		elements := "[" + strings.Repeat(`{"N":1},`, elementCount-1) + `{"N":1}]`
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		testkit.RequireNoError(t, mergeTexts[struct{ Pending, Done []struct{ N int } }](t,
			`{"Pending":`+elements+`}`, `{"Pending":null,"Done":`+elements+`}`))
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	var violation error
	if ratio := measureAllocatedBytes(4000) / measureAllocatedBytes(500); ratio > 16 {
		violation = fmt.Errorf("8 times as many elements allocate %d times as many bytes, expected at most 16", ratio)
	}
	testkit.ExpectFailure(t, violation)
}

func TestKnownIssueRecordingPointersCostsMoreThanDecoding(t *testing.T) {
	data, err := FromJSON([]byte("[" + strings.Repeat(`{"N":1},`, 1999) + `{"N":1}]`))
	testkit.RequireNoError(t, err)
	var value []*struct{ N int }
	decodingCount := testing.AllocsPerRun(1, func() {
		value = nil
		testkit.RequireNoError(t, Unmarshal(data, &value))
	})
	var violation error
	if count := testing.AllocsPerRun(1, func() { RecordPointers(&PointerOrigins{}, nil, data, value) }); count > decodingCount {
		violation = fmt.Errorf("RecordPointers makes %v allocations, expected at most the %v of Unmarshal", count, decodingCount)
	}
	testkit.ExpectFailure(t, violation)
}
