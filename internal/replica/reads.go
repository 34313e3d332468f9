package replica

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

const (
	// readTimeout is the age after which a read gets no further attempt.
	readTimeout = 4 * time.Second
	// readAttemptTimeout leaves a leader the time to say why its session has not ended.
	readAttemptTimeout = 5*time.Second + 100*time.Millisecond
	// readResendInterval is when an unanswered request is repeated, in case it was lost or the leader has changed.
	readResendInterval = 500 * time.Millisecond
	minReadRetryDelay  = 2 * time.Millisecond
	maxReadRetryDelay  = 100 * time.Millisecond
	noLeaderFailure    = "it has no reachable leader"
)

// readCoordinator runs snapshot reads: it opens a session at the leader of each group, then completes all
// of them at the highest clock. Any failure starts the whole read again under a new ID.
type readCoordinator struct {
	*Replica
	attempts map[uint64]*read
}

type read struct {
	keys      []*reprisev1.ReadKey
	parts     []readPart
	done      func(*reprisev1.ReadResponse, *reprisev1.Error)
	startTime time.Duration

	// The remaining fields belong to the present attempt.
	id           uint64
	isCompleting bool
	timestamp    int64
}

// readPart is the share of one group.
type readPart struct {
	group int
	// positions are the indexes of the addresses in read.keys.
	positions []int
	addresses [][]byte
	// isAnswered refers to the present phase.
	isAnswered bool
	values     [][]byte
}

func (c *readCoordinator) attachReplica(r *Replica) { c.Replica, c.attempts = r, map[uint64]*read{} }

// Read returns one snapshot of validated keys in any groups.
func (r *Replica) Read(request *reprisev1.ReadRequest, done func(*reprisev1.ReadResponse, *reprisev1.Error)) {
	if r.shardMapRefusal != "" {
		done(nil, r.CheckServing())
		return
	}
	pending := &read{keys: request.Keys, done: done, startTime: r.config.Loop.Now()}
	for position, key := range request.Keys {
		address := keyspace.NewAddress(keyspace.Counter, key.Counter, key.Key)
		if key.Map != "" {
			address = keyspace.NewAddress(keyspace.Map, key.Map, key.Key)
		}
		group := r.shardMap.GetOwner(address)
		part := pending.findPart(group)
		if part == nil {
			pending.parts = append(pending.parts, readPart{group: group})
			part = &pending.parts[len(pending.parts)-1]
		}
		part.positions, part.addresses = append(part.positions, position), append(part.addresses, address)
	}
	if len(pending.parts) == 0 {
		done(&reprisev1.ReadResponse{}, nil)
		return
	}
	r.reads.startAttempt(pending)
}

func (r *read) findPart(group int) *readPart {
	if position := slices.IndexFunc(r.parts, func(part readPart) bool { return part.group == group }); position >= 0 {
		return &r.parts[position]
	}
	return nil
}

func (c *readCoordinator) startAttempt(pending *read) {
	id := c.config.Loop.Random().Uint64()
	pending.id, pending.isCompleting, pending.timestamp = id, false, 0
	c.attempts[id] = pending
	c.superviseAttempt(id, readAttemptTimeout)
	c.beginPhase(pending)
}

// superviseAttempt repeats the unanswered requests of an attempt, and fails it after remainingTime. A leader
// that already has a request ignores the repetition, so a session that waits keeps its progress.
func (c *readCoordinator) superviseAttempt(id uint64, remainingTime time.Duration) {
	c.config.Loop.After(min(remainingTime, readResendInterval), func() {
		pending := c.attempts[id]
		if pending == nil {
			return
		}
		for _, part := range pending.parts {
			if !part.isAnswered && remainingTime <= readResendInterval {
				c.failAttempt(pending, part.group, noLeaderFailure)
				return
			} else if !part.isAnswered {
				c.peers.Probe(part.group)
			}
		}
		c.superviseAttempt(id, remainingTime-readResendInterval)
		c.sendRequests(pending)
	})
}

func (c *readCoordinator) beginPhase(pending *read) {
	for i := range pending.parts {
		pending.parts[i].isAnswered = false
	}
	c.sendRequests(pending)
}

func (c *readCoordinator) sendRequests(pending *read) {
	for _, part := range pending.parts {
		if part.isAnswered {
			continue
		}
		request := &peerpb.ReadRequest{Id: pending.id, Timestamp: pending.timestamp}
		if !pending.isCompleting {
			request.Addresses = part.addresses
		}
		if !c.peers.SendToLeader(part.group, &peerpb.Frame{ReadRequests: []*peerpb.ReadRequest{request}}) {
			c.failAttempt(pending, part.group, noLeaderFailure)
			return
		}
	}
}

func (c *readCoordinator) failAttempt(pending *read, group int, failure string) {
	delete(c.attempts, pending.id)
	for _, part := range pending.parts {
		c.peers.SendToLeader(part.group, &peerpb.Frame{ReadRequests: []*peerpb.ReadRequest{{Id: pending.id, Timestamp: -1}}})
	}
	if failure == noLeaderFailure {
		c.peers.Probe(group)
	}
	elapsed := c.config.Loop.Now() - pending.startTime
	if elapsed >= readTimeout {
		pending.done(nil, reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "group %d cannot serve the read: %s", group, failure))
		return
	}
	c.config.Loop.After(min(max(elapsed, minReadRetryDelay), maxReadRetryDelay), func() { c.startAttempt(pending) })
}

func (c *readCoordinator) receiveReply(group int, reply *peerpb.ReadReply) {
	pending := c.attempts[reply.Id]
	if pending == nil {
		return
	}
	part := pending.findPart(group)
	switch {
	case part == nil:
	case reply.IsFinal:
		delete(c.attempts, pending.id)
		pending.done(nil, reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "keys: %s", reply.Failure))
	case reply.Failure != "":
		c.failAttempt(pending, group, reply.Failure)
	case !pending.isCompleting && len(reply.Values) == 0:
		part.isAnswered, pending.timestamp = true, max(pending.timestamp, reply.Clock)
		if pending.isAnswered() {
			pending.isCompleting = true
			c.beginPhase(pending)
		}
	case pending.isCompleting && len(reply.Values) == len(part.addresses):
		part.isAnswered, part.values = true, reply.Values
		if pending.isAnswered() {
			delete(c.attempts, pending.id)
			pending.done(pending.buildResponse(), nil)
		}
	}
}

func (r *read) isAnswered() bool {
	return !slices.ContainsFunc(r.parts, func(part readPart) bool { return !part.isAnswered })
}

func (r *read) buildResponse() *reprisev1.ReadResponse {
	response := &reprisev1.ReadResponse{Values: make([]*reprisev1.ReadValue, len(r.keys)), Timestamp: r.timestamp}
	for _, part := range r.parts {
		for i, position := range part.positions {
			value := &reprisev1.ReadValue{Group: uint32(part.group)}
			if r.keys[position].Map != "" {
				value.Value = newPayload(part.values[i])
			} else {
				value.Amount = engine.DecodeCounter(part.values[i])
			}
			response.Values[position] = value
		}
	}
	return response
}
