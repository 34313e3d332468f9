package summary

import (
	"reflect"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// newPhaseReport has fastCount resumptions with an entry of 1.5 ms, and slowCount that also have a fetch of 2 ms.
func newPhaseReport(fastCount, slowCount uint64) *reprisev1.PhaseReport {
	newHistogram := func(name string, counts []uint64, fastMicros, slowMicros uint64) *reprisev1.PhaseHistogram {
		return &reprisev1.PhaseHistogram{Name: name, Counts: counts, SumsMicros: []uint64{0, fastCount * fastMicros, slowCount * slowMicros, 0}}
	}
	return &reprisev1.PhaseReport{BucketBoundsMicros: []uint64{1000, 2000, 4000}, Resumptions: []*reprisev1.PhaseBreakdown{{
		Program: "settle", Trigger: "wake_up", Total: newHistogram("total", []uint64{0, fastCount, slowCount, 0}, 1500, 3500),
		Parts: []*reprisev1.PhaseHistogram{
			newHistogram("first_entry", []uint64{0, fastCount + slowCount, 0, 0}, 1500, 1500), {Name: "lock"},
			newHistogram("fetch", []uint64{0, slowCount, 0, 0}, 0, 2000),
		},
	}}}
}

func TestPhaseTableCoversTheIncreaseOfEachGroup(t *testing.T) {
	var counter PhaseCounter
	counter.AddIncrease(0, newPhaseReport(7, 1000), newPhaseReport(107, 1000))
	counter.AddIncrease(1, nil, newPhaseReport(96, 4))
	counter.AddIncrease(1, nil, nil)
	counter.AddIncrease(2, newPhaseReport(5, 5), newPhaseReport(5, 5))
	expected := []PhaseTable{{Program: "settle", Trigger: "wake_up", Count: 200, Rows: []PhaseRow{
		{Name: "first_entry", Percent: 100, P50: 1500, P99: 1990, Mean: 1500, TailMean: 1500, LeaderMeans: [3]trace.Time{1500, 1500, 1500}, LastGroup: 1},
		{Name: "fetch", Percent: 2, P50: 1500, P99: 1990, Mean: 40, TailMean: 2000, LeaderMeans: [3]trace.Time{0, 80, 80}, LastGroup: 1},
		{Name: "total", Percent: 100, P50: 1510, P99: 3000, Mean: 1540, TailMean: 3500, LeaderMeans: [3]trace.Time{1500, 1580, 1580}, LastGroup: 1},
	}}}
	if actual := counter.ListTables(); !reflect.DeepEqual(actual, expected) {
		t.Errorf("the tables are\n%+v, expected\n%+v", actual, expected)
	}
}
