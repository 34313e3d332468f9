package phases

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/flatmap"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

const (
	// The sampling period is chosen so that one samplingWindow has between these numbers of sampled resumptions.
	samplingWindow       = time.Second
	minWindowSampleCount = 256
	maxWindowSampleCount = 1024
	// At maxActiveCount unfinished samples, all are dropped. That includes those whose shard has moved.
	maxActiveCount = 16 * maxWindowSampleCount
)

// StateReader is the part of stateview.Reader that a Sampler needs.
type StateReader interface {
	FindTransaction(number uint64) (view stateview.Transaction, isOpen bool)
	FindTransactionNumber(id string) (number uint64, isOpen bool)
	GetWait(number uint64) stateview.Wait
}

// AppliedEntry is what a Tracer learns about an entry. It shares no memory with the entry or the state.
type AppliedEntry struct {
	index        uint64
	times        consensus.EntryTimes
	applyEndTime time.Duration
	// dropsSamples precedes updates.
	dropsSamples bool
	updates      []update
}

// update describes a sampled transaction after an entry that may have changed it.
type update struct {
	number uint64
	// beginning is nil unless the entry begins the resumption.
	beginning *beginning
	wait      stateview.Wait
	hasStep   bool
	// hasOutcome ends the resumption. isDropped ends it without a measurement.
	hasOutcome, isDropped bool
}

type beginning struct {
	program string
	trigger Trigger
	weight  uint64
	// writeID is the ID of the start or the message, or empty.
	writeID string
	// isLaterStage means that the time of the entry belongs to the previous stage.
	isLaterStage bool
}

// Sampler selects the resumptions to measure. A resumption outside the sample costs one hash, and each of its commands one
// look-up in a small map. The zero value is empty.
type Sampler struct {
	// One of 2^periodExponent resumptions is sampled, which at a low rate is each.
	periodExponent        uint
	resumptionCount       uint64
	windowStartTime       time.Duration
	windowResumptionCount uint64
	// active maps the number of each transaction with an unfinished sample to the index of the last entry with an update of it.
	active map[uint64]uint64

	// The remaining fields belong to one call of DescribeEntry.
	state   StateReader
	applied *AppliedEntry
}

// DescribeEntry must be called for each entry that the leader has applied, at once. now is when Apply has returned.
func (s *Sampler) DescribeEntry(
	state StateReader, index uint64, entry *enginepb.Entry, result *engine.Result, times consensus.EntryTimes, now time.Duration,
) *AppliedEntry {
	s.state, s.applied = state, &AppliedEntry{index: index, times: times, applyEndTime: now}
	if s.active == nil || len(s.active) >= maxActiveCount {
		s.active, s.applied.dropsSamples = map[uint64]uint64{}, true
	}
	s.adaptPeriod(now, len(entry.Starts)+len(result.Resumed))
	for _, start := range entry.Starts {
		if s.drawSample() {
			s.beginStart(start, result.Block.Outcomes)
		}
	}
	stateview.VisitNumbers(result.Resumed, s.handleWakeUp)
	for position, number := range result.Ended {
		s.handleOutcome(number, result.Block.Outcomes[position])
	}
	if len(s.active) > 0 {
		s.visitCommands(entry)
		stateview.VisitNumbers(result.Runnable, func(number uint64) { s.updateSample(number, false) })
	}
	return s.applied
}

func (s *Sampler) visitCommands(entry *enginepb.Entry) {
	// The steps are first, because a transaction gets one update per entry.
	for _, step := range entry.Steps {
		s.updateSample(step.Transaction, true)
	}
	for _, claim := range entry.FetchClaims {
		s.updateSample(claim.Transaction, false)
	}
	for _, fetchUpdate := range entry.FetchUpdates {
		s.updateSample(fetchUpdate.Transaction, false)
	}
	for _, reply := range entry.FetchReplies {
		s.updateSample(reply.Transaction, false)
	}
	for _, decision := range entry.Decisions {
		s.updateSample(decision.Transaction, false)
	}
}

// getPeriod returns the number of resumptions that each sampled one stands for.
func (s *Sampler) getPeriod() uint64 { return 1 << s.periodExponent }

// adaptPeriod precedes resumptionCount calls of drawSample.
func (s *Sampler) adaptPeriod(now time.Duration, resumptionCount int) {
	if now-s.windowStartTime >= samplingWindow {
		for s.periodExponent > 0 && s.windowResumptionCount/s.getPeriod() < minWindowSampleCount {
			s.periodExponent--
		}
		s.windowStartTime, s.windowResumptionCount = now, 0
	}
	s.windowResumptionCount += uint64(resumptionCount)
	for s.windowResumptionCount/s.getPeriod() > maxWindowSampleCount {
		s.periodExponent++
	}
}

// drawSample hashes its counter, because a fixed stride could coincide with a pattern of the workload.
func (s *Sampler) drawSample() (isSampled bool) {
	s.resumptionCount++
	return flatmap.HashNumber(s.resumptionCount) <= math.MaxUint64>>s.periodExponent
}

func (s *Sampler) newBeginning(program string, trigger Trigger, writeID string) *beginning {
	return &beginning{program: strings.Clone(strings.ToValidUTF8(program, "?")), trigger: trigger, weight: s.getPeriod(), writeID: writeID}
}

func (s *Sampler) beginStart(start *enginepb.Start, outcomes []*historypb.Outcome) {
	first := s.newBeginning(start.Program, TriggerStart, strings.Clone(start.Id))
	if number, isOpen := s.state.FindTransactionNumber(start.Id); isOpen {
		s.addUpdate(update{number: number, beginning: first, wait: s.state.GetWait(number), hasStep: true})
		return
	}
	if position := slices.IndexFunc(outcomes, func(o *historypb.Outcome) bool { return o.Id == start.Id }); position >= 0 {
		s.addUpdate(update{beginning: first, hasOutcome: true, isDropped: isInterruption(outcomes[position])})
	}
}

// handleWakeUp drops an earlier sample of the transaction, which had another operation pending beside its wait.
func (s *Sampler) handleWakeUp(number uint64) {
	if _, isActive := s.active[number]; isActive {
		s.addUpdate(update{number: number, isDropped: true})
	}
	if !s.drawSample() {
		return
	}
	if t, isOpen := s.state.FindTransaction(number); isOpen {
		first := s.newBeginning(t.Program, TriggerWakeUp, t.CopyLastMessageID())
		s.addUpdate(update{number: number, beginning: first, wait: s.state.GetWait(number), hasStep: true})
	}
}

func (s *Sampler) handleOutcome(number uint64, outcome *historypb.Outcome) {
	if _, isActive := s.active[number]; isActive {
		s.addUpdate(update{number: number, hasOutcome: true, isDropped: isInterruption(outcome)})
	}
	id, stage := keyspace.SplitStageID(outcome.Id)
	if stage == 0 {
		return
	}
	s.adaptPeriod(s.applied.applyEndTime, 1)
	if next, isOpen := s.state.FindTransactionNumber(id); isOpen && s.drawSample() {
		t, _ := s.state.FindTransaction(next)
		first := s.newBeginning(t.Program, TriggerStart, "")
		first.isLaterStage = true
		s.addUpdate(update{number: next, beginning: first, wait: s.state.GetWait(next), hasStep: true})
	}
}

// isInterruption reports whether a deadline or a cancellation has ended a wait, whose length says nothing about the cluster.
func isInterruption(outcome *historypb.Outcome) bool {
	return outcome.ErrorCode == abortcode.Deadline || outcome.ErrorCode == abortcode.Cancelled
}

func (s *Sampler) updateSample(number uint64, hasStep bool) {
	if lastIndex, isActive := s.active[number]; isActive && lastIndex != s.applied.index {
		s.addUpdate(update{number: number, wait: s.state.GetWait(number), hasStep: hasStep})
	}
}

func (s *Sampler) addUpdate(next update) {
	s.applied.updates = append(s.applied.updates, next)
	if next.wait == stateview.WaitExternal {
		delete(s.active, next.number)
	} else {
		s.active[next.number] = s.applied.index
	}
}
