package payload

import (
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

func TestMovingEqualElementsTakesLinearTime(t *testing.T) {
	measureAllocatedBytes := func(extraMember string, elementCount int) uint64 {
		elements := "[" + strings.Repeat(`{"N":1},`, elementCount-1) + `{"N":1}]`
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		testkit.RequireNoError(t, mergeTexts[struct{ Pending, Done []struct{ N int } }](t,
			`{"Pending":`+elements+extraMember+`}`, `{"Pending":null,"Done":`+elements+`}`))
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	for _, extraMember := range []string{"", `,"Undeclared":1`} {
		if ratio := measureAllocatedBytes(extraMember, 4000) / measureAllocatedBytes(extraMember, 500); ratio > 16 {
			t.Errorf("extraMember %q: 8 times as many elements allocate %d times as many bytes, expected at most 16", extraMember, ratio)
		}
	}
}

func TestRecordPointersDoesNotAllocatePerPointer(t *testing.T) {
	data, err := FromJSON([]byte("[" + strings.Repeat(`{"N":1},`, 1999) + `{"N":1}]`))
	testkit.RequireNoError(t, err)
	var value []*struct{ N int }
	testkit.RequireNoError(t, Unmarshal(data, &value))
	if count := testing.AllocsPerRun(5, func() { RecordPointers(&PointerOrigins{}, nil, data, value) }); count > 20 {
		t.Errorf("RecordPointers makes %v allocations for %d pointers, expected at most 20", count, len(value))
	}
}
