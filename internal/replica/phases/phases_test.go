package phases

import (
	"fmt"
	"maps"
	"math"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// entryDuration is the time from the proposal of an entry to the Tracer. The part Append takes 1 ms, and each later one 1 ms more.
const entryDuration = 21 * time.Millisecond

// testLeader has a Sampler, a Tracer, their clock and their state. The ID of a transaction is its number in decimal.
type testLeader struct {
	recorder Recorder
	sampler  Sampler
	*Tracer
	now     time.Duration
	index   uint64
	program string
	// waits has the open transactions. numbers has the IDs whose number differs from the default.
	waits   map[uint64]stateview.Wait
	numbers map[string]uint64
	// entry and result collect the next entry.
	entry  *enginepb.Entry
	result engine.Result

	outcomeCount   uint64
	outcomeLatency time.Duration
}

func newTestLeader() *testLeader {
	l := &testLeader{now: time.Hour, program: "settle", waits: map[uint64]stateview.Wait{}, numbers: map[string]uint64{}, entry: &enginepb.Entry{}}
	l.Tracer = NewTracer(&l.recorder, func() time.Duration { return l.now }, func(latency time.Duration, weight uint64) {
		l.outcomeCount, l.outcomeLatency = l.outcomeCount+weight, latency
	})
	return l
}

func (l *testLeader) FindTransaction(number uint64) (stateview.Transaction, bool) {
	_, isOpen := l.waits[number]
	record := engine.AppendChoice(nil, &programpb.Choice{Kind: programpb.OperationKind_OPERATION_KIND_SELECT, MessageId: "proof"})
	record = engine.AppendChoice(record, &programpb.Choice{Kind: programpb.OperationKind_OPERATION_KIND_NOW})
	return stateview.Transaction{Number: number, Program: l.program, Record: record}, isOpen
}

func (l *testLeader) FindTransactionNumber(id string) (number uint64, isOpen bool) {
	number = l.numbers[id]
	if number == 0 {
		_, _ = fmt.Sscan(id, &number)
	}
	_, isOpen = l.waits[number]
	return number, isOpen
}

func (l *testLeader) GetWait(number uint64) stateview.Wait { return l.waits[number] }

func (l *testLeader) advanceClock(milliseconds time.Duration) {
	l.now += milliseconds * time.Millisecond
}

func (l *testLeader) addStart(number uint64, wait stateview.Wait) {
	l.entry.Starts, l.waits[number] = append(l.entry.Starts, &enginepb.Start{Id: fmt.Sprint(number), Program: l.program}), wait
}

func (l *testLeader) addWakeUp(number uint64, wait stateview.Wait) {
	t := &engine.Transaction{}
	t.Number = number
	l.result.Resumed, l.waits[number] = append(l.result.Resumed, t), wait
}

func (l *testLeader) addStep(number uint64, wait stateview.Wait) {
	l.entry.Steps, l.waits[number] = append(l.entry.Steps, &enginepb.Step{Transaction: number}), wait
}

func (l *testLeader) addOutcome(number uint64, id, errorCode string) {
	delete(l.waits, number)
	l.result.Ended = append(l.result.Ended, number)
	l.result.Block.Outcomes = append(l.result.Block.Outcomes, &historypb.Outcome{Id: id, ErrorCode: errorCode})
}

// applyEntry applies the collected entry entryDuration after its proposal at proposeTime.
func (l *testLeader) applyEntry(proposeTime time.Duration) {
	getTime := func(milliseconds time.Duration) time.Duration { return proposeTime + milliseconds*time.Millisecond }
	times := consensus.EntryTimes{ProposeTime: proposeTime, AppendTime: getTime(1), SyncTime: getTime(3), CommitTime: getTime(6), ApplyTime: getTime(10)}
	l.index, l.now = l.index+1, proposeTime+entryDuration
	l.HandleApplied(l.entry, l.sampler.DescribeEntry(l, l.index, l.entry, &l.result, times, getTime(15)))
	l.entry, l.result = &enginepb.Entry{}, engine.Result{}
}

func sumValues(values [BucketCount]uint64) (sum uint64) {
	for _, value := range values {
		sum += value
	}
	return sum
}

// requireMilliseconds compares the sums of all parts that have occurred, and checks that they add up to that of the total.
func requireMilliseconds[Name interface {
	~uint8
	fmt.Stringer
}](t *testing.T, breakdown Breakdown, expected map[Name]uint64) {
	t.Helper()
	actual, totalMicros := map[Name]uint64{}, uint64(0)
	for part, histogram := range breakdown.Parts {
		if sumValues(histogram.Counts) > 0 {
			actual[Name(part)], totalMicros = sumValues(histogram.SumsMicros)/1000, totalMicros+sumValues(histogram.SumsMicros)
		}
	}
	if !maps.Equal(actual, expected) || totalMicros != sumValues(breakdown.Total.SumsMicros) {
		t.Errorf("the parts have %v ms and the total %d µs, expected %v and their sum", actual, sumValues(breakdown.Total.SumsMicros), expected)
	}
}

func TestPhasesAddUpToTheLatency(t *testing.T) {
	l := newTestLeader()
	arrivalTime := l.now
	l.advanceClock(2)
	l.RecordWrite(l.entry, nil, &enginepb.Message{Content: &enginepb.MessageContent{Id: "other"}}, 0)
	l.RecordWrite(l.entry, &enginepb.Start{Id: "proof"}, nil, 0)
	l.RecordWrite(l.entry, nil, &enginepb.Message{Content: &enginepb.MessageContent{Id: "proof"}}, arrivalTime)
	l.addWakeUp(1, stateview.WaitFetch)
	l.applyEntry(l.now + 3*time.Millisecond)
	for index, phase := range []Phase{FetchQueue, Fetch} {
		l.advanceClock(time.Duration(4 + index))
		l.BeginPhase(1, phase)
	}
	l.advanceClock(6)
	l.RecordCommand(1)
	l.advanceClock(1)
	l.RecordCommand(1) // The predicted step joins the reply.
	l.addStep(1, stateview.WaitAttestation)
	l.applyEntry(l.now)
	l.advanceClock(7)
	l.BeginPhase(1, Intent)
	l.advanceClock(8)
	l.RecordCommand(1)
	l.entry.Decisions, l.waits[1] = []*enginepb.Decision{{Transaction: 1}}, stateview.WaitPrepare
	l.applyEntry(l.now)
	l.addOutcome(1, "1", "")
	l.applyEntry(l.now + 9*time.Millisecond)
	outcomeTime := l.now
	l.HandleConfirmed(l.index - 1)
	l.advanceClock(10)
	l.HandleConfirmed(l.index)

	report := l.recorder.GetReport()
	breakdown := report.Programs[0].Triggers[TriggerWakeUp]
	requireMilliseconds(t, breakdown, map[Phase]uint64{
		Admission: 2, FirstEntry: 24, FetchAttestation: 4, FetchQueue: 5, Fetch: 6, FetchEntry: 22, Attestation: 7, Intent: 8,
		DecisionEntry: 21, Prepare: 9, OutcomeEntry: 21, Confirmation: 10,
	})
	requireMilliseconds(t, report.Entries, map[EntryPart]uint64{Batching: 4, Append: 4, Fsync: 8, Replication: 12, ApplyQueue: 16, Apply: 20, Dispatch: 24})
	if actual, expected := sumValues(breakdown.Total.SumsMicros), uint64((l.now - arrivalTime).Microseconds()); actual != expected {
		t.Errorf("the total is %d µs, expected %d", actual, expected)
	}
	if expected := outcomeTime - arrivalTime - 5*time.Millisecond; l.outcomeCount != 1 || l.outcomeLatency != expected {
		t.Errorf("%d outcomes have the latency %v, expected one with %v", l.outcomeCount, l.outcomeLatency, expected)
	}
}

func TestOverlappingEntryGetsOnlyItsRemainder(t *testing.T) {
	l := newTestLeader()
	proposeTime := l.now
	l.addStart(1, stateview.WaitStep)
	l.applyEntry(proposeTime)
	l.addStep(1, stateview.WaitExternal)
	l.applyEntry(proposeTime + 2*time.Millisecond)
	report := l.recorder.GetReport()
	requireMilliseconds(t, report.Programs[0].Triggers[TriggerStart], map[Phase]uint64{FirstEntry: 21, StepEntry: 2})
	requireMilliseconds(t, report.Entries, map[EntryPart]uint64{Append: 1, Fsync: 2, Replication: 3, ApplyQueue: 4, Apply: 5, Dispatch: 6})
}

func TestFetchContinuesAfterItsClaim(t *testing.T) {
	l := newTestLeader()
	l.addStart(1, stateview.WaitFetch)
	l.applyEntry(l.now)
	l.BeginPhase(1, FetchQueue)
	l.RecordCommand(1)
	l.entry.FetchClaims = []*enginepb.FetchClaim{{Transaction: 1}}
	l.applyEntry(l.now)
	l.advanceClock(3)
	l.BeginPhase(1, Fetch)
	l.addStep(1, stateview.WaitExternal)
	l.applyEntry(l.now + 4*time.Millisecond)
	requireMilliseconds(t, l.recorder.GetReport().Programs[0].Triggers[TriggerStart], map[Phase]uint64{FirstEntry: 21, FetchQueue: 3, Fetch: 4, FetchEntry: 42})
}

func TestOutcomeLatencyOmitsSuspensionsAndInterruptions(t *testing.T) {
	l := newTestLeader()
	l.addStart(1, stateview.WaitExternal)
	l.addStart(2, stateview.WaitLock)
	l.addStart(3, stateview.WaitFetch)
	l.applyEntry(l.now)
	l.addWakeUp(1, stateview.WaitAttestation)
	l.addWakeUp(3, stateview.WaitAttestation)
	l.applyEntry(l.now + time.Hour)
	l.addOutcome(1, "1", "")
	l.addOutcome(2, "2", abortcode.Deadline)
	l.addOutcome(3, "3", "")
	l.addOutcome(4, "resumed in an earlier term", "")
	l.applyEntry(l.now)
	if l.outcomeCount != 2 || l.outcomeLatency != 2*entryDuration || len(l.traces)+len(l.sampler.active) != 0 {
		t.Errorf("%d outcomes have the latency %v and %d traces remain, expected 2, %v and 0", l.outcomeCount, l.outcomeLatency, len(l.traces), 2*entryDuration)
	}
}

func TestEachStageHasAnOutcomeLatency(t *testing.T) {
	l := newTestLeader()
	l.addStart(1, stateview.WaitAttestation)
	l.applyEntry(l.now)
	l.addOutcome(1, keyspace.NewStageID("1", 1), "")
	l.numbers["1"], l.waits[2] = 2, stateview.WaitStep
	l.applyEntry(l.now)
	l.addOutcome(2, "1", "")
	l.applyEntry(l.now + 5*time.Millisecond)
	l.HandleConfirmed(l.index)
	if l.outcomeCount != 2 {
		t.Errorf("%d outcomes were counted, expected 2", l.outcomeCount)
	}
	requireMilliseconds(t, l.recorder.GetReport().Programs[0].Triggers[TriggerStart], map[Phase]uint64{FirstEntry: 21, DecisionEntry: 21, Step: 5, StepEntry: 21, Confirmation: 26})
}

func TestSampleIsWeightedAndBounded(t *testing.T) {
	const entryCount, entrySize = 4000, 100
	l := newTestLeader()
	for first := uint64(1); first < 2*entryCount*entrySize; first += 2 * entrySize {
		for number := first; number < first+2*entrySize; number += 2 {
			l.addStart(number, stateview.WaitAttestation)
			l.addStart(number+1, stateview.WaitLock) // It never ends.
			if first > 1 {
				l.addOutcome(number-2*entrySize, "", "")
			}
		}
		l.applyEntry(l.now)
		l.HandleConfirmed(l.index)
	}
	if math.Abs(float64(l.outcomeCount)/(entryCount*entrySize)-1) > 0.05 {
		t.Errorf("the samples stand for %d outcomes, expected about %d", l.outcomeCount, entryCount*entrySize)
	}
	if l.sampler.getPeriod() != 16 || len(l.traces) != len(l.sampler.active) || len(l.traces) > maxActiveCount+2*entrySize {
		t.Errorf("the period is %d with %d traces and %d active samples, expected 16 and twice the same count of at most %d",
			l.sampler.getPeriod(), len(l.traces), len(l.sampler.active), maxActiveCount+2*entrySize)
	}
	l.applyEntry(l.now + time.Hour)
	l.applyEntry(l.now + samplingWindow)
	if period := l.sampler.getPeriod(); period != 1 {
		t.Errorf("the period of an idle group is %d, expected 1", period)
	}
}

func TestProgramsAreBounded(t *testing.T) {
	l := newTestLeader()
	for number := range uint64(maxProgramCount + 10) {
		l.program = fmt.Sprint("program-", number%(maxProgramCount+5))
		l.addStart(number+1, stateview.WaitExternal)
	}
	l.applyEntry(l.now)
	programs := l.recorder.GetReport().Programs
	last := programs[len(programs)-1]
	if count := sumValues(last.Triggers[TriggerStart].Total.Counts); len(programs) != maxProgramCount+1 || last.Program != OtherProgram || count != 5 {
		t.Errorf("the last of %d programs is %q with %d resumptions, expected %d, %q and 5", len(programs), last.Program, count, maxProgramCount+1, OtherProgram)
	}
}

// BenchmarkContract has the hooks and the commands of 30,000 contracts per second on one group, without the state's look-ups.
func BenchmarkContract(b *testing.B) {
	const entrySize = 180
	l, origin := newTestLeader(), time.Now()
	l.getTime = func() time.Duration { return l.now + time.Since(origin)%time.Microsecond }
	for number := range uint64(entrySize) {
		l.addStart(number+1, stateview.WaitExternal)
		l.addWakeUp(number+1+entrySize, stateview.WaitFetch)
		l.entry.Messages = append(l.entry.Messages, &enginepb.Message{Content: &enginepb.MessageContent{Id: "proof"}})
		l.entry.FetchReplies = append(l.entry.FetchReplies, &enginepb.FetchReply{Transaction: number + 1})
		l.entry.Decisions = append(l.entry.Decisions, &enginepb.Decision{Transaction: number + 1})
		for range 3 {
			l.addStep(number+1, stateview.WaitExternal)
		}
		l.addOutcome(number+1+entrySize, "c-0a1b2c3d-0a1b-0a1b-0a1b-0a1b2c3d4e5f", "")
		l.waits[number+1+entrySize] = stateview.WaitFetch
	}
	for b.Loop() {
		for position, start := range l.entry.Starts {
			l.RecordWrite(l.entry, start, nil, l.now)
			l.RecordWrite(l.entry, nil, l.entry.Messages[position], l.now)
			l.BeginPhase(uint64(position), FetchQueue)
			l.BeginPhase(uint64(position), Fetch)
			for range 5 {
				l.RecordCommand(uint64(position))
			}
		}
		l.index, l.now = l.index+1, l.now+6*time.Millisecond
		l.HandleApplied(l.entry, l.sampler.DescribeEntry(l, l.index, l.entry, &l.result, consensus.EntryTimes{ProposeTime: l.now}, l.now))
		l.HandleConfirmed(l.index)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/entrySize, "ns/contract")
}
