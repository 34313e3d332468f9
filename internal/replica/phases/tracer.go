package phases

import (
	"cmp"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// trace is an unfinished sample.
//
// Invariant: durations add up to the time from the beginning of the resumption to lastTime.
type trace struct {
	beginning
	durations [PhaseCount]time.Duration
	lastTime  time.Duration
	// proposeTime is that of the first entry.
	proposeTime time.Duration
	// phase is the wait that began at lastTime. If isQueued is set, it has ended at lastTime, and a command waits for its entry.
	phase    Phase
	isQueued bool
	// outcomeIndex is the entry whose confirmation ends the trace, or zero.
	outcomeIndex uint64
}

func newTrace(first *beginning, beginTime, proposeTime time.Duration) *trace {
	t := &trace{beginning: *first, lastTime: beginTime, proposeTime: proposeTime}
	for phase := range t.durations {
		t.durations[phase] = absentDuration
	}
	return t
}

// advanceTo charges the time up to endTime to phase, if there is any.
func (t *trace) advanceTo(endTime time.Duration, phase Phase) {
	if endTime > t.lastTime {
		t.durations[phase], t.lastTime = max(0, t.durations[phase])+endTime-t.lastTime, endTime
	}
}

// queuedWrite is a start or a message in an entry that is not applied yet.
type queuedWrite struct {
	id                     string
	isStart                bool
	arrivalTime, queueTime time.Duration
}

type entryWrites struct {
	entry  *enginepb.Entry
	writes []queuedWrite
}

// Tracer measures the samples of one term, on the scheduling stage. Its methods have no effect if it is nil.
type Tracer struct {
	recorder *Recorder
	getTime  func() time.Duration
	// observeOutcome gets the time from the proposal of the first entry of a resumption to its applied outcome.
	observeOutcome func(latency time.Duration, weight uint64)
	// traces has the keys of Sampler.active, as of the last applied entry.
	traces      map[uint64]*trace
	unconfirmed fifo.Queue[*trace]
	// queued has an element for each unapplied entry with writes. lastQueued is the newest, and spareWrites the list of an applied one.
	queued      fifo.Queue[*entryWrites]
	lastQueued  *entryWrites
	spareWrites []queuedWrite
}

// NewTracer returns a Tracer without samples. getTime is the Now of the scheduling stage.
func NewTracer(recorder *Recorder, getTime func() time.Duration, observeOutcome func(latency time.Duration, weight uint64)) *Tracer {
	return &Tracer{recorder: recorder, getTime: getTime, observeOutcome: observeOutcome, traces: map[uint64]*trace{}}
}

// RecordWrite is called when a write that has arrived at arrivalTime is added to entry. start and message may be nil.
func (r *Tracer) RecordWrite(entry *enginepb.Entry, start *enginepb.Start, message *enginepb.Message, arrivalTime time.Duration) {
	if r == nil || start == nil && message == nil {
		return
	}
	if r.lastQueued == nil || r.lastQueued.entry != entry {
		r.lastQueued, r.spareWrites = &entryWrites{entry, r.spareWrites}, nil
		r.queued.Push(r.lastQueued)
	}
	now, id := r.getTime(), cmp.Or(start.GetId(), message.GetContent().GetId())
	r.lastQueued.writes = append(r.lastQueued.writes, queuedWrite{id, start != nil, arrivalTime, now})
}

// BeginPhase ends the present wait of the transaction with the given number, and begins phase, which must be a wait too.
func (r *Tracer) BeginPhase(transaction uint64, phase Phase) {
	if t := r.findWaitingTrace(transaction); t != nil {
		t.advanceTo(r.getTime(), t.phase)
		t.phase = phase
	}
}

// RecordCommand ends the present wait of the transaction with the given number, because a command on it was added to an entry.
func (r *Tracer) RecordCommand(transaction uint64) {
	if t := r.findWaitingTrace(transaction); t != nil {
		t.advanceTo(r.getTime(), t.phase)
		t.isQueued = true
	}
}

func (r *Tracer) findWaitingTrace(transaction uint64) *trace {
	if r == nil {
		return nil
	}
	if t := r.traces[transaction]; t != nil && !t.isQueued {
		return t
	}
	return nil
}

// HandleApplied must be called for each entry, before the leader's roles act on it. proposed is the entry that RecordWrite got.
func (r *Tracer) HandleApplied(proposed *enginepb.Entry, applied *AppliedEntry) {
	if r == nil {
		return
	}
	var writes []queuedWrite
	if r.queued.Len() > 0 && r.queued.Peek().entry == proposed {
		writes = r.queued.Pop().writes
		defer func() { r.spareWrites = slices.Delete(writes, 0, len(writes)) }()
	}
	if applied.dropsSamples {
		clear(r.traces)
	}
	now := r.getTime()
	for _, next := range applied.updates {
		t := r.traces[next.number]
		delete(r.traces, next.number)
		switch {
		case next.isDropped:
			continue
		case next.beginning == nil:
			r.chargeEntry(t, applied, now)
		case next.beginning.isLaterStage:
			t = newTrace(next.beginning, now, applied.times.ProposeTime)
		default:
			t = beginTrace(next.beginning, writes, applied.times.ProposeTime)
			r.chargeEntry(t, applied, now)
		}
		r.continueTrace(t, &next, applied.index, now)
	}
}

// beginTrace begins at proposeTime unless the entry has the write that causes the resumption.
func beginTrace(first *beginning, writes []queuedWrite, proposeTime time.Duration) *trace {
	position := slices.IndexFunc(writes, func(w queuedWrite) bool { return w.id == first.writeID && w.isStart == (first.trigger == TriggerStart) })
	if position < 0 {
		return newTrace(first, proposeTime, proposeTime)
	}
	t := newTrace(first, writes[position].arrivalTime, proposeTime)
	t.advanceTo(writes[position].queueTime, Admission)
	t.isQueued = true
	return t
}

// chargeEntry advances t to now, when the scheduling stage has learned of applied.
func (r *Tracer) chargeEntry(t *trace, applied *AppliedEntry, now time.Duration) {
	times := &applied.times
	if !t.isQueued {
		t.advanceTo(times.ProposeTime, t.phase)
	}
	// An entry that overlaps the transaction's previous one is not divided, because only its end was awaited.
	if t.lastTime <= times.ProposeTime {
		endTimes := [EntryPartCount]time.Duration{
			Batching: times.ProposeTime, Append: times.AppendTime, Fsync: cmp.Or(times.SyncTime, times.CommitTime),
			Replication: times.CommitTime, ApplyQueue: times.ApplyTime, Apply: applied.applyEndTime, Dispatch: now,
		}
		var durations [EntryPartCount]time.Duration
		beginTime := t.lastTime
		for part, endTime := range endTimes {
			durations[part], beginTime = max(0, endTime-beginTime), max(beginTime, endTime)
		}
		if !t.isQueued {
			durations[Batching] = absentDuration
		}
		r.recorder.recordEntry(&durations, t.weight)
	}
	t.advanceTo(now, entryPhases[t.phase])
	t.isQueued = false
}

func (r *Tracer) continueTrace(t *trace, next *update, index uint64, now time.Duration) {
	switch isFetching := entryPhases[t.phase] == FetchEntry; {
	case next.hasOutcome:
		r.observeOutcome(now-t.proposeTime, t.weight)
		t.outcomeIndex = index
		r.unconfirmed.Push(t)
		return
	case next.wait == stateview.WaitExternal:
		r.recorder.recordResumption(t)
		return
	case next.wait == stateview.WaitFetch && isFetching && !next.hasStep:
		// A claim, a failed attempt or the reply to another fetch needs no further attestation.
	default:
		t.phase = waitPhases[next.wait]
	}
	r.traces[next.number] = t
}

// HandleConfirmed is called when the outputs of the entries up to index may leave.
func (r *Tracer) HandleConfirmed(index uint64) {
	for r != nil && r.unconfirmed.Len() > 0 && r.unconfirmed.Peek().outcomeIndex <= index {
		t := r.unconfirmed.Pop()
		t.advanceTo(r.getTime(), Confirmation)
		r.recorder.recordResumption(t)
	}
}
