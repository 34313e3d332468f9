package read

import (
	"cmp"
	"container/list"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// readTimeout is the age after which a read gets no further attempt.
	readTimeout = 4 * time.Second
	// readAttemptTimeout leaves a leader the time to say why its session has not ended, which it does at a tick.
	readAttemptTimeout = sessionTimeout + 500*time.Millisecond
	// readResendInterval is when an unanswered request is repeated, if the leader has changed or it may be lost.
	readResendInterval = 500 * time.Millisecond
	minReadRetryDelay  = 2 * time.Millisecond
	maxReadRetryDelay  = 100 * time.Millisecond
	// assumedSampleDelay is the part of a difference to the leaders' time that a coordinator attributes to the network.
	assumedSampleDelay = 2 * time.Millisecond
)

// ErrNoLeader has the text of the ReadReply.Failure with which a replica that does not lead refuses a request. The
// reply has no code, so the text is part of the peer protocol.
var ErrNoLeader = errors.New("it has no reachable leader")

// Peers sends frames to other nodes. *peers.Directory implements it.
type Peers interface {
	Send(to platform.NodeID, part *peerpb.Frame)
	// SendToLeader reports whether a leader of group is known.
	SendToLeader(group int, part *peerpb.Frame) bool
	// GetLeaderSlot returns the destination of SendToLeader.
	GetLeaderSlot(group int) int
	// RepeatsLostFrames reports whether a frame for group arrives as long as its destination is reachable.
	RepeatsLostFrames(group int) bool
	// ProbeGroup asks the nodes of group for their leader.
	ProbeGroup(group int)
}

// Coordinator runs snapshot reads on any node: it asks the leader of each group for the values at the present time. If one
// replies with a higher timestamp, it asks the others for that one. A failure starts the whole read again under a new ID.
type Coordinator struct {
	loop     platform.Loop
	peers    Peers
	getTime  func() int64
	getOwner func(address []byte) int
	// IsCutOff, unless nil, reports whether the node hears from no majority of its group. A read then fails instead of
	// waiting for a silent leader, so that the client tries another node.
	IsCutOff func() bool
	// Counters may be nil.
	Counters *Counters
	// fastestClock gets its samples from replies.
	fastestClock FastestClock
	attempts     map[uint64]*pendingRead
	// initialBudget serves the first attempt of a read until readResendInterval, and delayedBudget all the rest. So the
	// reads that wait for an unavailable group leave memory for the others.
	initialBudget, delayedBudget memoryBudget
	// delayedCount covers the reads with isDelayed.
	delayedCount int
}

// Snapshot is the result of a read.
type Snapshot struct {
	Timestamp int64
	// Values is parallel to the addresses of the read.
	Values []Value
}

// Value is a counter or a map entry at the timestamp of a Snapshot.
type Value struct {
	// Group owns the address.
	Group int
	// Stored has the encoding of engine.State.GetValue.
	Stored []byte
}

type pendingRead struct {
	addresses [][]byte
	parts     []readPart
	done      func(*Snapshot, *request.Error)
	startTime time.Duration
	// maxBytes is what each attempt reserves. queueElement is set while the read waits for that.
	maxBytes     int
	queueElement *list.Element
	// isDelayed is set once the read is known to wait for a group.
	isDelayed bool

	// The remaining fields belong to the present attempt.
	id     uint64
	budget *memoryBudget
	// timestamp is that of the requests. isRepeated is set once it is the highest of the replies instead of a time.
	timestamp  int64
	isRepeated bool
}

// readPart is the share of one group.
type readPart struct {
	group int
	// positions are the indexes of the addresses in the argument of Read.
	positions []int
	addresses [][]byte
	// requestedSlot is platform.NoSlot before the first request with the timestamp of the read.
	requestedSlot int
	// reply is nil until the group has answered that request.
	reply *peerpb.ReadReply
}

// NewCoordinator returns a Coordinator. getTime is ServerConfig.GetTime, and getOwner returns the group that owns an address.
func NewCoordinator(loop platform.Loop, peers Peers, getTime func() int64, getOwner func(address []byte) int) *Coordinator {
	return &Coordinator{loop: loop, peers: peers, getTime: getTime, getOwner: getOwner, attempts: map[uint64]*pendingRead{}}
}

// Read returns one snapshot of addresses in any groups.
func (c *Coordinator) Read(addresses [][]byte, done func(*Snapshot, *request.Error)) {
	c.Counters.countEvent(ReadStarted)
	pending := &pendingRead{addresses: addresses, done: done, startTime: c.loop.Now()}
	c.assignParts(pending)
	if len(pending.parts) == 0 {
		done(&Snapshot{}, nil)
		return
	}
	c.startWithinBudget(pending, &c.initialBudget, func() {
		done(nil, request.NewError(request.Overloaded, "the node has reached its limit of %d bytes in pending reads", budgetBytes))
	})
}

// assignParts precedes each attempt, because shards can move.
func (c *Coordinator) assignParts(pending *pendingRead) {
	pending.parts = nil
	for position, address := range pending.addresses {
		group := c.getOwner(address)
		part := pending.findPart(group)
		if part == nil {
			pending.parts = append(pending.parts, readPart{group: group, requestedSlot: platform.NoSlot})
			part = &pending.parts[len(pending.parts)-1]
		}
		part.positions, part.addresses = append(part.positions, position), append(part.addresses, address)
	}
	pending.maxBytes = estimateBytes(pending.parts)
}

func (r *pendingRead) findPart(group int) *readPart {
	position := slices.IndexFunc(r.parts, func(part readPart) bool { return part.group == group })
	if position >= 0 {
		return &r.parts[position]
	}
	return nil
}

func (c *Coordinator) startAttempt(pending *pendingRead) {
	id := c.loop.Random().Uint64()
	pending.id, pending.isRepeated, pending.timestamp = id, false, 0
	if len(pending.parts) > 1 {
		pending.timestamp = c.estimateFastestTime() + timestampLead.Microseconds()
	}
	c.attempts[id] = pending
	c.superviseAttempt(id, readAttemptTimeout)
	c.sendRequests(pending)
}

// estimateFastestTime prefers the leaders' time to a faster clock of this node, with which the read would raise the logged clocks
// above the timestamps of all other coordinators.
func (c *Coordinator) estimateFastestTime() int64 {
	estimate := c.fastestClock.estimateTime(c.loop.Now())
	if estimate == math.MinInt64 {
		return c.getTime()
	}
	return min(max(c.getTime(), estimate), estimate+assumedSampleDelay.Microseconds())
}

// superviseAttempt repeats the unanswered requests of an attempt, and fails it after remainingTime. A leader
// that already has a request ignores the repetition, so a session that waits keeps its progress.
func (c *Coordinator) superviseAttempt(id uint64, remainingTime time.Duration) {
	c.loop.After(min(remainingTime, readResendInterval), func() {
		pending := c.attempts[id]
		if pending == nil {
			return
		}
		for _, part := range pending.parts {
			if part.reply == nil && (remainingTime <= readResendInterval || c.isCutOff()) {
				c.handleUnreachableLeader(pending, part.group)
				return
			} else if part.reply == nil && !(c.countDelayedRead(pending) && c.moveToDelayedBudget(pending)) {
				c.closeSessions(pending)
				c.retryRead(pending, part.group, "it has not answered in time")
				return
			} else if part.reply == nil {
				c.peers.ProbeGroup(part.group)
			}
		}
		c.superviseAttempt(id, remainingTime-readResendInterval)
		c.sendRequests(pending)
	})
}

func (c *Coordinator) isCutOff() bool { return c.IsCutOff != nil && c.IsCutOff() }

func (c *Coordinator) sendRequests(pending *pendingRead) {
	for index := range pending.parts {
		part := &pending.parts[index]
		leaderSlot := c.peers.GetLeaderSlot(part.group)
		isUnderWay := leaderSlot != platform.NoSlot && leaderSlot == part.requestedSlot && c.peers.RepeatsLostFrames(part.group)
		if part.reply != nil || isUnderWay {
			continue
		}
		part.requestedSlot = leaderSlot
		message := &peerpb.ReadRequest{Id: pending.id, Timestamp: pending.timestamp}
		if !pending.isRepeated {
			message.Addresses, message.IsOnlyGroup = part.addresses, len(pending.parts) == 1
		}
		if !c.peers.SendToLeader(part.group, &peerpb.Frame{ReadRequests: []*peerpb.ReadRequest{message}}) {
			c.handleUnreachableLeader(pending, part.group)
			return
		}
	}
}

// endAttempt releases the memory of the present attempt.
func (c *Coordinator) endAttempt(pending *pendingRead) {
	delete(c.attempts, pending.id)
	for index := range pending.parts {
		pending.parts[index].reply = nil
	}
	c.releaseBytes(pending.budget, pending.maxBytes)
}

// closeSessions ends the present attempt, also at the leaders.
func (c *Coordinator) closeSessions(pending *pendingRead) {
	c.endAttempt(pending)
	frame := &peerpb.Frame{ReadRequests: []*peerpb.ReadRequest{{Id: pending.id, Timestamp: closingTimestamp}}}
	for _, part := range pending.parts {
		c.peers.SendToLeader(part.group, frame)
	}
}

func (c *Coordinator) handleUnreachableLeader(pending *pendingRead, group int) {
	c.closeSessions(pending)
	c.peers.ProbeGroup(group)
	c.retryRead(pending, group, ErrNoLeader.Error())
}

// retryRead schedules the next attempt, or reports the failure of group once readTimeout has passed.
func (c *Coordinator) retryRead(pending *pendingRead, group int, failure string) {
	elapsed := c.loop.Now() - pending.startTime
	reportFailure := func() {
		pending.done(nil, request.NewError(request.Unavailable, "group %d cannot serve the read: %s", group, failure))
	}
	if elapsed >= readTimeout || elapsed >= readResendInterval && c.isCutOff() ||
		elapsed >= maxReadRetryDelay && !c.countDelayedRead(pending) {
		reportFailure()
		return
	}
	c.Counters.countEvent(ReadRestarted)
	c.loop.After(min(max(elapsed, minReadRetryDelay), maxReadRetryDelay), func() {
		c.assignParts(pending)
		c.startWithinBudget(pending, &c.delayedBudget, reportFailure)
	})
}

// ReceiveReply handles a reply from a node of group.
func (c *Coordinator) ReceiveReply(group int, reply *peerpb.ReadReply) {
	c.fastestClock.ObserveTime(reply.FastestTime, c.loop.Now())
	pending := c.attempts[reply.Id]
	if pending == nil {
		return
	}
	part := pending.findPart(group)
	switch {
	case part == nil || part.reply != nil:
		// A reply stays valid if its session fails afterwards.
	case reply.IsFinal:
		c.closeSessions(pending)
		pending.done(nil, request.NewError(request.InvalidArgument, "keys: %s", reply.Failure))
	case reply.Failure == overloadFailure: // A retry would add to the load.
		c.closeSessions(pending)
		pending.done(nil, request.NewError(request.Overloaded, "group %d is overloaded: %s", group, reply.Failure))
	case reply.Failure == ErrNoLeader.Error():
		c.handleUnreachableLeader(pending, group)
	case reply.Failure != "":
		c.closeSessions(pending)
		c.retryRead(pending, group, reply.Failure)
	case len(reply.Values) == len(part.addresses) && (!pending.isRepeated || reply.Timestamp >= pending.timestamp):
		part.reply = reply
		if !slices.ContainsFunc(pending.parts, func(part readPart) bool { return part.reply == nil }) {
			c.finishOrRepeatRead(pending)
		}
	}
}

// finishOrRepeatRead is called when each part has a reply.
func (c *Coordinator) finishOrRepeatRead(pending *pendingRead) {
	pending.timestamp = slices.MaxFunc(pending.parts, func(a, b readPart) int {
		return cmp.Compare(a.reply.Timestamp, b.reply.Timestamp)
	}).reply.Timestamp
	pending.isRepeated = false
	for index := range pending.parts {
		if part := &pending.parts[index]; part.reply.Timestamp < pending.timestamp {
			part.reply, part.requestedSlot, pending.isRepeated = nil, platform.NoSlot, true
		}
	}
	if pending.isRepeated {
		c.Counters.countEvent(ReadRepeated)
		c.sendRequests(pending)
		return
	}
	snapshot := pending.buildSnapshot()
	if len(pending.parts) > 1 {
		c.closeSessions(pending)
	} else {
		c.endAttempt(pending)
	}
	pending.done(snapshot, nil)
}

func (r *pendingRead) buildSnapshot() *Snapshot {
	snapshot := &Snapshot{Timestamp: r.timestamp, Values: make([]Value, len(r.addresses))}
	for _, part := range r.parts {
		for i, position := range part.positions {
			snapshot.Values[position] = Value{Group: part.group, Stored: part.reply.Values[i]}
		}
	}
	return snapshot
}
