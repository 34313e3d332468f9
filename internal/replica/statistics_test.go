package replica

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/topology"
)

// countedEntry is an entry with its result.
type countedEntry struct {
	entry  enginepb.Entry
	result engine.Result
}

func (e *countedEntry) addStart(id string) *countedEntry {
	e.entry.Starts = append(e.entry.Starts, &enginepb.Start{Id: id})
	return e
}

func (e *countedEntry) addResumption(id string) *countedEntry {
	e.result.Resumed = append(e.result.Resumed, &engine.Transaction{Transaction: enginepb.Transaction{Id: id}})
	return e
}

func (e *countedEntry) addOutcome(id, code string) *countedEntry {
	e.result.Block.Outcomes = append(e.result.Block.Outcomes, &historypb.Outcome{Id: id, ErrorCode: code})
	return e
}

func (e *countedEntry) recordInto(s *Statistics, now time.Duration) {
	s.prepareOwnEntry(&e.entry, &e.result)(now, time.Millisecond)
}

func getOutcomeLatency(s *Statistics) (count, sumMicros uint64) {
	histogram := s.GetCounts().OutcomeLatency
	for _, bucketCount := range histogram.Counts {
		count += bucketCount
	}
	return count, histogram.SumMicros
}

func TestOutcomeLatencyLeavesOutSuspensions(t *testing.T) {
	s := NewStatistics()
	new(countedEntry).addStart("resumed").addStart("expired").addStart("resumed elsewhere").recordInto(s, 0)
	new(countedEntry).addResumption("resumed").recordInto(s, time.Hour)
	new(countedEntry).addOutcome("resumed", "").addOutcome("expired", abortcode.Deadline).recordInto(s, time.Hour+9*time.Millisecond)
	s.recordTerm(3)
	new(countedEntry).addOutcome("resumed elsewhere", "").recordInto(s, 2*time.Hour)
	if count, sumMicros := getOutcomeLatency(s); count != 1 || sumMicros != 10_000 {
		t.Errorf("%d latencies have the sum %d µs, expected one of 10000 µs", count, sumMicros)
	}
}

func TestSampleIsIndependentOfTheHomeGroup(t *testing.T) {
	const groupCount, transactionCount = 4, 4000
	for group := range groupCount {
		s, starts, outcomes := NewStatistics(), new(countedEntry), new(countedEntry)
		for number := 0; len(starts.entry.Starts) < transactionCount; number++ {
			if id := fmt.Sprint(number); keyspace.GetHome(id, groupCount) == group {
				starts.addStart(id)
				outcomes.addOutcome(id, "")
			}
		}
		starts.recordInto(s, 0)
		outcomes.recordInto(s, time.Millisecond)
		if count, _ := getOutcomeLatency(s); math.Abs(float64(count)/transactionCount-1) > 0.15 {
			t.Errorf("group %d has %d observations, expected about %d", group, count, transactionCount)
		}
	}
}

func TestSampleIsWeightedAndBounded(t *testing.T) {
	const entryCount, entrySize = 4000, 100
	s, previous := NewStatistics(), []string(nil)
	for index := range entryCount {
		entry := new(countedEntry)
		for _, id := range previous {
			entry.addOutcome(id, "")
		}
		previous = nil
		for position := range entrySize {
			previous = append(previous, fmt.Sprint(index, "/", position))
			entry.addStart(previous[position]).addStart("suspended " + previous[position])
		}
		entry.recordInto(s, time.Duration(index)*20*time.Millisecond)
	}
	if count, _ := getOutcomeLatency(s); math.Abs(float64(count)/(entryCount*entrySize)-1) > 0.05 {
		t.Errorf("the histogram has %d observations, expected about %d", count, entryCount*entrySize)
	}
	if s.sampler.getPeriod() != 16 || s.sampler.previous == nil || max(len(s.sampler.current), len(s.sampler.previous)) > generationCapacity {
		t.Errorf("the period is %d with %d and %d samples, expected 16 and two generations of at most %d",
			s.sampler.getPeriod(), len(s.sampler.current), len(s.sampler.previous), generationCapacity)
	}
	new(countedEntry).recordInto(s, time.Hour)
	new(countedEntry).recordInto(s, time.Hour+samplingWindow)
	if period := s.sampler.getPeriod(); period != 1 {
		t.Errorf("the period of an idle group is %d, expected 1", period)
	}
}

func TestAbortCodesAreBounded(t *testing.T) {
	s, entry := NewStatistics(), new(countedEntry)
	entry.addOutcome("", "\xff").addOutcome("", strings.Repeat("x", maxProgramCodeBytes+1))
	for index := range maxProgramCodeCount + 10 {
		entry.addOutcome("", fmt.Sprint("code_", index))
	}
	entry.addOutcome("", abortcode.Panic).addOutcome("", "code_0").recordInto(s, 0)
	counts := s.GetCounts().AbortCounts
	actual := []uint64{uint64(len(counts)), counts[otherAbortCode], counts[abortcode.Panic], counts["code_0"]}
	if expected := []uint64{uint64(len(abortcode.BuiltIn)) + 1 + maxProgramCodeCount, 12, 1, 2}; !slices.Equal(actual, expected) {
		t.Errorf("the number of codes and the counts of other, panic and code_0 are %v, expected %v", actual, expected)
	}
}

// BenchmarkRecordEntry counts 30,000 contracts per second, each with a start, a resumption and an outcome.
func BenchmarkRecordEntry(b *testing.B) {
	const entrySize = 180
	entries := make([]countedEntry, 256)
	for index := range entries {
		for position := range entrySize {
			getID := func(age int) string {
				return fmt.Sprintf("contract-%06d-%06d", (index+len(entries)-age)%len(entries), position)
			}
			entries[index].addStart(getID(0)).addResumption(getID(2)).addOutcome(getID(4), "")
		}
	}
	s := NewStatistics()
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		entries[index%len(entries)].recordInto(s, time.Duration(index)*topology.DefaultBatchInterval)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/entrySize, "ns/contract")
}
