package admission

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/leader/term"
	"github.com/gendry-freight/reprise/internal/replica/peers"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

const (
	// minMeasuredStepBytes is the size below which a step is not decoded while every group has free bytes.
	minMeasuredStepBytes = 512
	// localAnswerDivisor covers the entries between two ticks, since no outbox paces the answers within a group.
	localAnswerDivisor   = 4
	capacityQueryTimeout = 3 * time.Second
)

// StepGateConfig holds the dependencies of a StepGate.
type StepGateConfig struct {
	Group int
	Loop  platform.Loop
	State *stateview.Summary
	Link  term.StateLink
	Peers *peers.Directory
	Load  *LoadMeter
}

// StepGate decides whether the limits of all groups admit a step; see step_limits.go. Each group tells the others how many
// bytes they may add without asking. Beyond that, the home group sends a query for each step, because only the owner of a key
// knows its waiters and subscribers. The gate precedes the log, so a step that waits has prepared nothing, and blocks no read.
type StepGate struct {
	StepGateConfig
	// destinations is indexed by group, and unaskedBytes is keyed by it.
	destinations []destination
	unaskedBytes recentAmounts[int]
	announced    *peerpb.Capacity
	// isLimited is set if a group had no free bytes at the last tick.
	isLimited bool
	// queries holds the callbacks of the unanswered queries by ID. timeouts also has answered ones.
	queries     map[uint64]func(*request.Error)
	timeouts    fifo.Queue[queryTimeout]
	lastQueryID uint64
}

type destination struct {
	capacity
	// isSilent is set from the timeout of a query until the group's next frame. No step is held in memory meanwhile.
	isSilent bool
}

type queryTimeout struct {
	id    uint64
	group int
	time  time.Duration
}

// NewStepGate returns a gate that assumes free bytes in each other group until it has that group's frame.
func NewStepGate(config StepGateConfig) *StepGate {
	// A late reply to an earlier leader on this node must match no query.
	return &StepGate{StepGateConfig: config, queries: map[uint64]func(*request.Error){}, lastQueryID: uint64(config.Loop.Now())}
}

func (g *StepGate) getDestination(group int) *destination {
	for len(g.destinations) <= group {
		g.destinations = append(g.destinations, destination{capacity: capacity{math.MaxInt, math.MaxInt, unlimitedAnswerBytes, 0, false, false}})
	}
	return &g.destinations[group]
}

// GetCapacity returns that of this group at the last tick. The caller must not modify it.
func (g *StepGate) GetCapacity() *peerpb.Capacity { return g.announced }

// ListGroupLimits returns enginepb.Entry.GroupLimits.
func (g *StepGate) ListGroupLimits() (limits []*enginepb.GroupLimit) {
	for group, d := range g.destinations {
		if d.hasGroupLimit() && !g.State.ShardMap.IsRemoved(group) {
			if group == g.Group {
				d.answerBytes = (d.answerBytes + localAnswerDivisor - 1) / localAnswerDivisor
			}
			limits = append(limits, &enginepb.GroupLimit{
				Group: uint32(group), AnswerBytes: uint64(d.answerBytes), RefusesShards: d.refusesShards,
				LimitsSmallAnswers: d.limitsSmallAnswers, MinPriority: uint32(d.minPriority),
			})
		}
	}
	return limits
}

func (d *destination) hasGroupLimit() bool {
	return d.answerBytes < unlimitedAnswerBytes || d.refusesShards
}

// IsLimited reports whether a step without a query would be the exception.
func (g *StepGate) IsLimited() bool { return g.isLimited }

// HandleTick measures this group, and runs the timeouts. beginsWindow is the result of LoadMeter.HandleTick.
func (g *StepGate) HandleTick(now time.Duration, beginsWindow bool) {
	g.Load.destinations = g.destinations
	if own := g.Load.measureCapacity(); own != g.getDestination(g.Group).capacity || g.announced == nil {
		g.destinations[g.Group].capacity = own
		g.announced = &peerpb.Capacity{
			FreeBytes: new(int64(own.freeBytes)), FreeDiskBytes: new(int64(own.freeDiskBytes)),
			AnswerBytes: new(uint64(own.answerBytes)), RefusesShards: new(own.refusesShards), LimitsSmallAnswers: new(own.limitsSmallAnswers),
			MinPriority: new(uint32(own.minPriority)),
		}
	}
	if beginsWindow {
		g.unaskedBytes.beginWindow()
	}
	g.isLimited = false
	for group, d := range g.destinations {
		if g.State.ShardMap.IsRemoved(group) {
			continue
		}
		g.isLimited = g.isLimited || d.freeBytes <= g.unaskedBytes.getAmount(group)
		if d.isSilent && beginsWindow {
			g.Peers.ProbeGroup(group)
		} else if beginsWindow && group != g.Group && d.refusesShards {
			// Nothing else may flow that would tell when the limit ends.
			g.Peers.SendToScheduler(group, &peerpb.Frame{CapacityQueries: []*peerpb.CapacityQuery{{}}})
		}
	}
	for g.timeouts.Len() > 0 && g.timeouts.Peek().time <= now {
		if timeout := g.timeouts.Pop(); g.queries[timeout.id] != nil {
			g.getDestination(timeout.group).isSilent = true
			g.finishQuery(timeout.id, newSilenceError(timeout.group))
		}
	}
}

func newSilenceError(group int) *request.Error {
	return request.NewOverloadError(request.ScopeWrite, 0, "group %d is near a limit, and does not answer", group)
}

// AdmitsUnchecked reports whether the caller may omit CheckStep, and so need not allocate its callback.
func (g *StepGate) AdmitsUnchecked(step []byte) bool {
	return len(step) < minMeasuredStepBytes && !g.isLimited
}

// CheckStep reports whether step, an encoded programpb.Step of task, is admitted at once. Otherwise a later event calls done
// with the refusal or nil.
func (g *StepGate) CheckStep(task *programpb.Task, step []byte, done func(*request.Error)) (isAdmitted bool) {
	growth := engine.MeasureGrowth(g.State.ShardMap, g.Group, step)
	var refusal *request.Error
	var unansweredCount int
	handleAnswer := func(err *request.Error) {
		refusal, unansweredCount = cmp.Or(refusal, err), unansweredCount-1
		if unansweredCount == 0 {
			done(refusal)
		}
	}
	for i := range growth.Additions {
		addition := &growth.Additions[i]
		itemCount, d := len(addition.Messages)+addition.StartCount, g.getDestination(addition.Group)
		byteCount, freeBytes := addition.ByteCount+minItemBytes*(1+itemCount), d.freeBytes
		if itemCount == 0 {
			freeBytes = d.freeDiskBytes
		}
		if byteCount+g.unaskedBytes.getAmount(addition.Group) <= freeBytes {
			g.unaskedBytes.addAmount(addition.Group, byteCount)
			continue
		}
		query := newCapacityQuery(task, &growth, addition)
		switch hasMessages := len(query.Messages) > 0; {
		case !hasMessages && query.DiskMarginPercent == nil:
		case addition.Group != g.Group:
			unansweredCount++
			g.sendQuery(addition.Group, query, handleAnswer)
		case hasMessages || g.Load.checkCapacity(query, nil) != nil:
			unansweredCount++
			g.answerQuery(query, handleAnswer)
		}
	}
	return unansweredCount == 0
}

// getDiskMarginPercent lets a small step use the reserve of the disks unless it causes further work, so that transactions can still
// end, or reach a wait at which they can be cancelled. Only their home can afford all of those, since it admits no new ones. A
// client's start, and a large step that starts or continues, need what a start needs in each group.
func getDiskMarginPercent(task *programpb.Task, growth *engine.Growth, isHome bool) *int32 {
	hasSuccessor := growth.HasContinuation || growth.HasFollowUp || startsChildren(growth)
	switch isLarge := growth.Additions[0].ByteCount > maxSmallBytes && !growth.HasError; {
	case isLarge && hasSuccessor, task.IsNewInput && !isHome:
		return new(int32(startMarginPercent))
	case isLarge || hasSuccessor:
		return new(int32(0))
	case !growth.HasCompletion || !isHome:
		return new(int32(smallStepMarginPercent))
	}
	return nil
}

func startsChildren(growth *engine.Growth) bool {
	return slices.ContainsFunc(growth.Additions, func(a engine.Addition) bool { return a.StartCount > 0 })
}

// getStepPriority bounds a loop of stages: each begins without a priority, and gains one only by work that has passed a limit.
func getStepPriority(task *programpb.Task, growth *engine.Growth, endsFetchingStage bool) int {
	isSmall := !task.IsNewInput && len(task.Record) < engine.MaxSmallRecordBytes && growth.Additions[0].ByteCount <= maxSmallBytes && !startsChildren(growth)
	switch {
	case growth.HasContinuation && !endsFetchingStage:
		return engine.GetRecordPriority(engine.MeasureLargeChoices(task.Record))
	case growth.HasContinuation && growth.Additions[0].ByteCount < engine.MaxSmallRecordBytes:
		return engine.MaxRecordPriority // Loops that messages drive leave room for last steps.
	case growth.HasContinuation:
		return engine.GetRecordPriority(max(len(task.Record), minLastStepBytes))
	case endsFetchingStage || isSmall:
		return endPriority
	}
	return engine.GetRecordPriority(len(task.Record))
}

func newCapacityQuery(task *programpb.Task, growth *engine.Growth, addition *engine.Addition) *peerpb.CapacityQuery {
	freedCount, freedBytes := 0, len(task.Record)
	if !growth.HasContinuation {
		freedCount, freedBytes = 1, freedBytes+len(task.Input)
	}
	receivedBytes := 0
	if len(addition.Messages) > 0 {
		receivedBytes = engine.MeasureReceivedBytes(task.Record)
	}
	isHome := addition == &growth.Additions[0]
	byteCount := addition.ByteCount
	if isHome {
		byteCount += len(task.Record)
	}
	endsFetchingStage := growth.HasCompletion && engine.HasFetch(task.Record)
	return &peerpb.CapacityQuery{
		DiskMarginPercent: getDiskMarginPercent(task, growth, isHome), ByteCount: uint32(byteCount),
		Priority:       uint32(getStepPriority(task, growth, endsFetchingStage)),
		IsLastStep:     endsFetchingStage || growth.HasCompletion && !growth.HasContinuation && len(task.Record) > 0,
		FollowsPayment: endsFetchingStage && !growth.HasContinuation,
		Messages:       addition.Messages, MessageSizes: addition.MessageSizes,
		ReceivedBytes: uint32(receivedBytes),
		StartCount:    uint32(max(0, addition.StartCount-freedCount)), StartBytes: uint32(max(0, addition.StartBytes-freedBytes)),
	}
}

func (g *StepGate) sendQuery(group int, query *peerpb.CapacityQuery, done func(*request.Error)) {
	g.lastQueryID++
	id := g.lastQueryID
	query.Id, g.queries[id] = id, done
	if g.getDestination(group).isSilent {
		term.QueryState(g.Link, func(*stateview.Copier) *request.Error { return newSilenceError(group) },
			func(err *request.Error) { g.finishQuery(id, err) })
		return
	}
	g.timeouts.Push(queryTimeout{id, group, g.Loop.Now() + capacityQueryTimeout})
	g.Peers.SendToScheduler(group, &peerpb.Frame{CapacityQueries: []*peerpb.CapacityQuery{query}})
}

func (g *StepGate) finishQuery(id uint64, refusal *request.Error) {
	if done := g.queries[id]; done != nil {
		delete(g.queries, id)
		done(refusal)
	}
}

func (g *StepGate) answerQuery(query *peerpb.CapacityQuery, done func(*request.Error)) {
	term.QueryState(g.Link, func(copier *stateview.Copier) []messageUsage {
		usages := make([]messageUsage, len(query.Messages))
		for i, content := range query.Messages {
			usages[i] = readMessageUsage(copier.GetState(), content)
		}
		return usages
	}, func(usages []messageUsage) { done(g.Load.checkCapacity(query, usages)) })
}

// ReceiveFrame handles a frame of another group.
func (g *StepGate) ReceiveFrame(group int, frame *peerpb.Frame) {
	if c := frame.Capacity; c != nil {
		*g.getDestination(group) = destination{
			capacity: capacity{
				int(c.GetFreeBytes()), int(c.GetFreeDiskBytes()), int(c.GetAnswerBytes()), int(c.GetMinPriority()), c.GetRefusesShards(), c.GetLimitsSmallAnswers(),
			},
		}
	}
	for _, reply := range frame.CapacityReplies {
		var refusal *request.Error
		if reply.Refusal != "" {
			refusal = request.NewOverloadError(request.ScopeWrite, 0, "%s", reply.Refusal)
		}
		g.finishQuery(reply.Id, refusal)
	}
	for _, query := range frame.CapacityQueries {
		g.answerQuery(query, func(refusal *request.Error) {
			reply := &peerpb.CapacityReply{Id: query.Id}
			if refusal != nil {
				reply.Refusal = refusal.Message
			}
			g.Peers.SendToScheduler(group, &peerpb.Frame{CapacityReplies: []*peerpb.CapacityReply{reply}, Capacity: g.GetCapacity()})
		})
	}
}
