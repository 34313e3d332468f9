package checker

import (
	"cmp"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// arrival is the beginning of a wait in the log of a key's owner. A void step or a repeated request leaves it open within
// a range.
type arrival struct {
	// The wait does not end before timeout has passed since start, and has ended at latestTimeoutTime.
	start                      timerStart
	timeout, latestTimeoutTime int64
}

// getArrival returns false until the request of the operation has reached owner.
func (o *issuedOperation) getArrival(owner int) (arrival, bool) {
	found, exists := o.arrivals[owner]
	if owner == o.transaction.home {
		found, exists = arrival{o.timerStart, o.Timeout, o.latestStartTime + o.Timeout}, true
	}
	moved, hasMoved := o.movedArrivals[owner]
	switch {
	case !hasMoved:
		return found, exists
	case !exists:
		return moved, true
	}
	return found.mergeWith(moved), true
}

// mergeWith returns a range that contains both.
func (a arrival) mergeWith(other arrival) arrival {
	if other.start.logTime+other.timeout < a.start.logTime+a.timeout {
		a, other = other, a
	}
	a.latestTimeoutTime = max(a.latestTimeoutTime, other.latestTimeoutTime)
	return a
}

// getFirstArrival is getArrival for the request that preceded all rejections of the wait, and has set its timeout.
func (o *issuedOperation) getFirstArrival(owner int) (arrival, bool) {
	if rejected := o.findRejected(); rejected != nil {
		return rejected.getFirstArrival(owner)
	}
	if first, exists := o.firstArrivals[owner]; exists {
		return first, true
	}
	return o.getArrival(owner)
}

// noteArrivals is called before the group applies chunks.
func (c *Checker) noteArrivals(g *groupLog, chunks []*enginepb.Chunk, start timerStart) {
	appliedCounts := make([]uint64, len(c.groups))
	for _, chunk := range chunks {
		if chunk.Sequence != g.state.GetStream(int(chunk.Group)).LastReceived+appliedCounts[chunk.Group]+1 {
			continue
		}
		appliedCounts[chunk.Group]++
		var content enginepb.ChunkContent
		decodeMessage(chunk.Content, &content)
		for _, message := range content.Messages {
			if message.Kind == enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_REQUEST ||
				message.Kind == enginepb.GroupMessageKind_GROUP_MESSAGE_KIND_START {
				c.noteArrival(c.groups[chunk.Group], g.group, message, start)
			}
		}
	}
}

// noteArrival requires that a request has its operation's timeout, or what remains of it.
func (c *Checker) noteArrival(home *groupLog, owner int, request *enginepb.GroupMessage, start timerStart) {
	stored := home.state.FindTransaction(request.Transaction)
	if stored == nil {
		return
	}
	pending := stored.FindPending(cmp.Or(request.Operation.GetId(), request.OperationId))
	if pending == nil {
		return
	}
	t := c.transactions[stored.Id]
	wait := t.operations[operationKey{engine.GetOperationID(pending.Id), pending.Digest}]
	_, isRepeated := wait.arrivals[owner]
	isRepeated = isRepeated || wait.movedArrivals != nil || pending.Id != wait.Id || wait.continuedOperation != 0
	maxTimeout := wait.Timeout
	if rejected := wait.findRejected(); rejected != nil && wait.Timeout != 0 {
		maxTimeout = max(1, rejected.latestStartTime+wait.Timeout-wait.issueTime)
	}
	if request.Timeout > maxTimeout || (request.Timeout != wait.Timeout && !isRepeated) {
		Fail(CheckTime, "operation %d of transaction %q reaches group %d with a timeout of %d µs, expected %d µs",
			wait.Id, t.id, owner, request.Timeout, maxTimeout)
	}
	if wait.arrivals == nil {
		wait.arrivals, wait.firstArrivals = map[int]arrival{}, map[int]arrival{}
	}
	wait.arrivals[owner] = arrival{start, request.Timeout, max(start.logTime, c.raisedTime) + request.Timeout}
	if _, hasArrived := wait.firstArrivals[owner]; !hasArrived {
		wait.firstArrivals[owner] = wait.arrivals[owner]
	}
	wait.lockWait = lockWait{}
}

// findRejected returns the operation that o continues after a rejection, or nil.
func (o *issuedOperation) findRejected() *issuedOperation {
	if rejected := o.transaction.findAnswered(o.continuedOperation - 1); o.continuedOperation != 0 && rejected != nil && rejected.isRejected {
		return rejected
	}
	return nil
}

// listDecidingGroups returns the groups whose clocks decide the timeout of an operation.
func (c *Checker) listDecidingGroups(operation *issuedOperation) (groups []int) {
	for _, selectCase := range operation.Cases {
		groups = append(groups, c.getOwner(selectCase.Address))
	}
	if len(operation.Address) > 0 {
		return []int{c.getOwner(operation.Address)}
	}
	if len(groups) == 0 {
		return []int{operation.transaction.home}
	}
	return groups
}
