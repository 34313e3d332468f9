package intents

import (
	"cmp"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

const (
	// A counter is hot from two commits within reuseTimeout, until it has had none for that long.
	reuseTimeout = 50 * time.Millisecond
	// probeDelay is the time without a commit after which a hot counter is renewed, to learn whether its owner answers.
	probeDelay = reuseTimeout / 2
	// Every ID is overdue after one to two agingInterval, so that an owner can refuse the renewal of a hot counter.
	agingInterval = 100 * time.Millisecond
	// These bound the age at which an unanswered request counts as refused.
	minAnswerTimeout, maxAnswerTimeout = 400 * time.Millisecond, 2 * time.Second

	// The limits apply to each owner. A transaction that would exceed one prepares.
	maxCounters           = 1 << 15
	maxUnansweredRequests = 1024
	maxRequestAddresses   = 1024
)

// owner holds the intents of this group in one other group.
type owner struct {
	group int
	// counterList has the values of counters, in a deterministic order.
	counters    map[string]*counter
	counterList []*counter
	// floor is the highest that is applied or queued for the log. It is at most nextID.
	floor, nextID uint64
	// The intents below overdueFloor must end as soon as the needed ones among them are renewed.
	overdueFloor uint64
	// agingID was nextID at agingTime.
	agingID   uint64
	agingTime time.Duration
	// unanswered is in order of ID. The requests from sentCount on wait for the next flush.
	unanswered []*request
	sentCount  int
	// open is the last of them if it has never been sent, or nil. An answer would also grant an address that is added later.
	open *request
	// answerDelay is the time that the last answer has taken. A late one counts if it belongs to firstExpired, which is the oldest
	// request that has timed out since the answer before, or nil.
	answerDelay  time.Duration
	firstExpired *request
	// waiters holds the transactions whose decision waits for an answer of the group.
	waiters []*transaction

	// hasCommit is set if a decision has named the group since the last flush.
	hasCommit bool
	// isQueued is set while Requester.changedOwners has the owner.
	isQueued bool
	// queuedFloor belongs to floorEntry, and may be raised while that entry is open.
	queuedFloor *enginepb.IntentFloor
	floorEntry  *enginepb.Entry
}

// counter is an address of an owner that a transaction needs or has recently needed.
type counter struct {
	owner   *owner
	address []byte
	// grant is the latest answer that has not refused the address, or nil.
	grant *enginepb.IntentAnswer
	// requestedID is that of the latest request, or zero. isPending is set until its answer or timeout, and isSilent from that
	// timeout until the next answer.
	requestedID         uint64
	isPending, isSilent bool
	isHot               bool
	// userCount counts the queued steps and the undecided transactions that need the intent.
	userCount int
	// commitTime is zero before the first commit.
	requestTime, commitTime, releaseTime time.Duration
}

type request struct {
	message enginepb.IntentRequest
	// counters is parallel to message.Addresses.
	counters []*counter
	sendTime time.Duration
}

func (c *counter) isGranted() bool { return c.grant != nil && c.grant.Id >= c.owner.floor }

// awaitsAnswer ignores a request that the floor has passed.
func (c *counter) awaitsAnswer() bool { return c.isPending && c.requestedID >= c.owner.floor }

// getNeededID returns the ID that the floor must not pass for the sake of c.
func (c *counter) getNeededID() (id uint64, isNeeded bool) {
	switch {
	case c.userCount == 0 && !c.isHot:
		return 0, false
	case c.isGranted():
		return c.grant.Id, true
	}
	return c.requestedID, c.awaitsAnswer()
}

// acquireCounter adds a user, and requests an intent unless one is granted or requested. It returns nil at maxCounters.
func (o *owner) acquireCounter(address []byte, now time.Duration) *counter {
	c := o.counters[string(address)]
	if c == nil {
		if len(o.counterList) == maxCounters {
			return nil
		}
		c = &counter{owner: o, address: slices.Clone(address)}
		o.counters[string(address)], o.counterList = c, append(o.counterList, c)
	}
	c.userCount++
	if !c.isGranted() {
		o.requestIntent(c, now)
	}
	return c
}

func (c *counter) releaseCounter(now time.Duration) { c.userCount, c.releaseTime = c.userCount-1, now }

func (c *counter) recordCommit(now time.Duration) {
	c.isHot = c.isHot || c.commitTime != 0 && now-c.commitTime < reuseTimeout
	c.commitTime = now
}

// requestIntent adds c to an unsent request, unless it awaits an answer or maxUnansweredRequests is reached.
func (o *owner) requestIntent(c *counter, now time.Duration) {
	if c.awaitsAnswer() {
		return
	}
	open := o.open
	if open == nil || len(open.counters) == maxRequestAddresses || open.message.Id < o.floor {
		if len(o.unanswered) == maxUnansweredRequests {
			return
		}
		open = &request{message: enginepb.IntentRequest{Id: o.nextID}, sendTime: now}
		o.open, o.unanswered, o.nextID = open, append(o.unanswered, open), o.nextID+1
	}
	open.message.Addresses, open.counters = append(open.message.Addresses, c.address), append(open.counters, c)
	c.requestedID, c.requestTime, c.isPending = open.message.Id, now, true
}

// takeUnsentRequests returns the requests that the next frame must carry.
func (o *owner) takeUnsentRequests() (messages []*enginepb.IntentRequest) {
	for _, unsent := range o.unanswered[o.sentCount:] {
		messages = append(messages, &unsent.message)
	}
	o.open, o.sentCount = nil, len(o.unanswered)
	return messages
}

// recordAnswer grants nothing for a duplicate, or for an answer that follows its timeout or belongs to an earlier term.
func (o *owner) recordAnswer(answer *enginepb.IntentAnswer, now time.Duration) {
	if o.firstExpired != nil && o.firstExpired.message.Id == answer.Id {
		o.answerDelay = now - o.firstExpired.sendTime
	}
	o.firstExpired = nil
	position := slices.IndexFunc(o.unanswered, func(r *request) bool { return r.message.Id == answer.Id })
	if position < 0 {
		return
	}
	answered := o.removeRequest(position)
	o.answerDelay = now - answered.sendTime
	for index, c := range answered.counters {
		_, isRefused := slices.BinarySearch(answer.RefusedIndexes, uint32(index))
		if c.requestedID != answer.Id {
			continue
		}
		c.isPending, c.isSilent = false, false
		if isRefused {
			// The earlier grant must not hold the floor, because a large credit or a move may wait for its end.
			c.grant, c.isHot = nil, false
		} else {
			c.grant = answer
		}
	}
}

func (o *owner) removeRequest(position int) (removed *request) {
	removed = o.unanswered[position]
	o.unanswered = slices.Delete(o.unanswered, position, position+1)
	if position < o.sentCount {
		o.sentCount--
	}
	if removed == o.open {
		o.open = nil
	}
	return removed
}

// expireRequests reports whether a request has timed out. A prepare would be no faster in an owner that is merely slow or distant,
// so the timeout is twice its last delay, and at least twice minDelay.
func (o *owner) expireRequests(now, minDelay time.Duration) (hasExpired bool) {
	answerTimeout := min(max(minAnswerTimeout, 2*o.answerDelay, 2*minDelay), maxAnswerTimeout)
	for len(o.unanswered) > 0 && now-o.unanswered[0].sendTime >= answerTimeout {
		expired := o.removeRequest(0)
		o.firstExpired = cmp.Or(o.firstExpired, expired)
		for _, c := range expired.counters {
			if c.requestedID == expired.message.Id {
				c.isPending, c.isSilent = false, true
			}
		}
		hasExpired = true
	}
	return hasExpired
}

// expireCounters forgets the counters that nothing has needed for reuseTimeout.
func (o *owner) expireCounters(now time.Duration) {
	o.counterList = slices.DeleteFunc(o.counterList, func(c *counter) bool {
		if c.isHot && now-c.commitTime >= reuseTimeout && (c.isProbeAnswered() || !c.isGranted()) {
			c.isHot = false
		}
		if c.isHot || c.userCount > 0 || now-c.releaseTime < reuseTimeout {
			return false
		}
		o.overdueFloor = max(o.overdueFloor, c.requestedID+1)
		delete(o.counters, string(c.address))
		return true
	})
}

func (c *counter) isProbeAnswered() bool {
	return c.requestTime > c.commitTime && !c.isPending && !c.isSilent
}

// renewIntents requests a higher ID for each needed intent below overdueFloor, and probes the idle hot counters.
func (o *owner) renewIntents(now time.Duration) {
	if now-o.agingTime >= agingInterval {
		o.overdueFloor, o.agingID, o.agingTime = max(o.overdueFloor, o.agingID), o.nextID, now
	}
	for _, c := range o.counterList {
		id, isNeeded := c.getNeededID()
		if isNeeded && (id < o.overdueFloor || c.isHot && now-c.commitTime >= probeDelay && !c.isProbeAnswered()) {
			o.requestIntent(c, now)
		}
	}
}

// findHighestFloor returns the floor that ends all intents below the first needed one. After a silence of hours it ends
// that one too, because the owner would refuse all further IDs.
func (o *owner) findHighestFloor() (floor uint64) {
	floor = o.nextID
	for _, c := range o.counterList {
		if id, isNeeded := c.getNeededID(); isNeeded {
			floor = min(floor, id)
		}
	}
	if o.nextID-floor > engine.IntentIDWindow/2 {
		return o.nextID
	}
	return floor
}
