package execution

import (
	"cmp"
	"container/list"
	"fmt"
	"slices"
	"sort"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// Case is one alternative of Select. Exactly one of Err, Address, Private, Timeout and TimeoutTime is set.
type Case struct {
	// Err is an invalid argument of the case. It aborts the transaction that selects on it.
	Err error

	// Address is a channel key or a topic key.
	Address    []byte
	Sender     string
	Attributes []*programpb.Attribute
	// Accept stores the message of a choice for the program, or returns why it is invalid.
	Accept func(*Execution, *programpb.Choice) error

	Private *PrivateChannel
	// Store, unless nil, receives the value of the private channel.
	Store func(any)

	// Timeout is in microseconds, and TimeoutTime in microseconds since the Unix epoch.
	Timeout, TimeoutTime int64
}

// PrivateChannel is a FIFO queue between the branches of one execution.
//
// Invariant: values is empty or waiters is.
type PrivateChannel struct {
	// owner is the handle of the execution that created the channel.
	owner     **Execution
	values    []privateValue
	sentCount uint64
	// waiters holds privateWaiter values in order of arrival.
	waiters list.List
}

type privateWaiter struct {
	branch    *branch
	caseIndex int
}

// privateWait is the position of a blocked branch in the waiters of a channel.
type privateWait struct {
	channel *PrivateChannel
	element *list.Element
}

// privateValue is a value with its position among those that were sent to its channel.
type privateValue struct {
	value    any
	sequence uint64
}

type privateDelivery struct {
	privateValue
	channel   *PrivateChannel
	caseIndex int
}

// NewPrivateChannel returns an empty channel.
func (e *Execution) NewPrivateChannel() *PrivateChannel { return &PrivateChannel{owner: e.handle} }

// Send hands value to the branch that has waited longest, or buffers it. It never blocks.
func (c *PrivateChannel) Send(value any) {
	e := *c.owner
	e.requireActive()
	if c.waiters.Len() == 0 {
		e.RequireNoError(CheckLimit("number of values in a private channel", len(c.values)+1, "MaxOperations", limits.MaxOperations))
	}
	c.sentCount++
	c.values = append(c.values, privateValue{value, c.sentCount})
	c.wakeWaiters()
}

func (c *PrivateChannel) takeValue() privateValue {
	first := c.values[0]
	c.values[0], c.values = privateValue{}, c.values[1:]
	return first
}

// wakeWaiters assigns the buffered values to the branches that have waited longest.
func (c *PrivateChannel) wakeWaiters() {
	for e := *c.owner; len(c.values) > 0 && c.waiters.Len() > 0; {
		waiter := c.waiters.Front().Value.(privateWaiter)
		waiter.branch.privateDelivery = &privateDelivery{c.takeValue(), c, waiter.caseIndex}
		e.stopWaiting(waiter.branch)
		e.ready = append(e.ready, waiter.branch)
	}
}

// returnValue buffers a value again whose branch was cancelled before it could receive it.
func (c *PrivateChannel) returnValue(returned privateValue) {
	index := sort.Search(len(c.values), func(i int) bool { return c.values[i].sequence > returned.sequence })
	c.values = slices.Insert(c.values, index, returned)
}

// Select blocks until one of cases is ready and returns its index.
//
// A message that Accept refuses is rejected, and a further operation continues the wait.
func (e *Execution) Select(cases []Case) int {
	e.checkCases(cases)
	var continuedOperation uint32
	for {
		if index, found := takeBufferedValue(cases); found {
			return index
		}
		waiter := e.current
		timeoutIndex, timeoutTimeIndex := e.startWaiting(cases, continuedOperation)
		e.blockBranch()
		if delivery := waiter.privateDelivery; delivery != nil {
			waiter.privateDelivery = nil
			cases[delivery.caseIndex].storeValue(delivery.value)
			return delivery.caseIndex
		}
		choice := &e.workspace.choice
		index := int(choice.CaseIndex)
		if choice.Number != 0 {
			timeoutIndex = timeoutTimeIndex
		}
		switch timedOut := choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_TIMEOUT; {
		case timedOut && timeoutIndex >= 0:
			return timeoutIndex
		case timedOut || uint(index) >= uint(len(cases)) || cases[index].Address == nil:
			e.recordMismatch(e.deliveredCount-1, fmt.Errorf("operation %d has no case for status %v and case_index %d", choice.Operation, choice.Status, index))
			e.requireActive()
		}
		selected, sequence := &cases[index], choice.Number
		continuedOperation = choice.Operation + 1
		if !e.rejections.isMarked[choice.Operation] {
			err := selected.Accept(e, choice)
			if err == nil {
				e.advanceTopicSequence(selected.Address, "", sequence)
				return index
			}
			e.rejections.addRejection(choice.Operation, err)
		}
		e.advanceTopicSequence(selected.Address, keyspace.HashFilter(selected.Sender, selected.Attributes), sequence)
		e.rejections.skippedCount++
	}
}

func (e *Execution) checkCases(cases []Case) {
	if len(cases) == 0 {
		e.RequireNoError(Errorf(abortcode.InvalidArgument, "Select has no case"))
	}
	e.RequireNoError(CheckLimit("number of Select cases", len(cases), "MaxSelectCases", limits.MaxSelectCases))
	for index := range cases {
		c := &cases[index]
		e.RequireNoError(c.Err)
		if c.Address == nil && c.Timeout == 0 && c.TimeoutTime == 0 && (c.Private == nil || c.Private.owner != e.handle) {
			e.RequireNoError(Errorf(abortcode.InvalidArgument, "Select case %d is uninitialized or belongs to another execution", index))
		}
	}
}

// takeBufferedValue receives from the first private channel of cases that has a value.
func takeBufferedValue(cases []Case) (index int, found bool) {
	for index := range cases {
		if channel := cases[index].Private; channel != nil && len(channel.values) > 0 {
			cases[index].storeValue(channel.takeValue().value)
			return index, true
		}
	}
	return 0, false
}

func (c *Case) storeValue(value any) {
	if c.Store != nil {
		c.Store(value)
	}
}

// startWaiting enqueues the current branch on the private cases and issues one operation for all
// other cases. It returns the indexes of the shortest Timeout and of the earliest TimeoutTime, or -1.
func (e *Execution) startWaiting(cases []Case, continuedOperation uint32) (timeoutIndex, timeoutTimeIndex int) {
	timeoutIndex, timeoutTimeIndex = -1, -1
	waiter, w := e.current, e.workspace
	request := programpb.Operation{Kind: programpb.OperationKind_OPERATION_KIND_SELECT, Cases: w.caseList[:0]}
	for index := range cases {
		switch c := &cases[index]; {
		case c.Address != nil:
			w.cases[index] = programpb.SelectCase{
				Index: uint32(index), Address: c.Address, Sender: c.Sender, Attributes: c.Attributes,
				AfterSequence: e.getTopicSequence(c),
			}
			request.Cases = append(request.Cases, &w.cases[index])
		case c.Private != nil:
			element := c.Private.waiters.PushBack(privateWaiter{waiter, index})
			waiter.privateWaits = append(waiter.privateWaits, privateWait{c.Private, element})
		case c.TimeoutTime != 0:
			if timeoutTimeIndex < 0 || c.TimeoutTime < request.TimeoutTime {
				timeoutTimeIndex, request.TimeoutTime = index, c.TimeoutTime
			}
		case timeoutIndex < 0 || c.Timeout < request.Timeout:
			timeoutIndex, request.Timeout = index, c.Timeout
		}
	}
	if len(request.Cases) > 0 || timeoutIndex >= 0 || timeoutTimeIndex >= 0 {
		request.ContinuedOperation = continuedOperation
		e.issueOperation(&request, waiter)
	}
	return timeoutIndex, timeoutTimeIndex
}

// topicKey has the keyspace.HashFilter of the case that has rejected a publication, or "" for all cases.
type topicKey struct{ address, filterHash string }

func compareTopicKeys(a, b topicKey) int {
	return cmp.Or(cmp.Compare(a.address, b.address), cmp.Compare(a.filterHash, b.filterHash))
}

// getTopicSequence returns the sequence up to which c skips publications.
func (e *Execution) getTopicSequence(c *Case) int64 {
	if e.topicSequences == nil || keyspace.GetKind(c.Address) != keyspace.Topic {
		return 0
	}
	address := string(c.Address)
	return max(e.topicSequences[topicKey{address, ""}], e.topicSequences[topicKey{address, keyspace.HashFilter(c.Sender, c.Attributes)}])
}

// advanceTopicSequence makes later waits on a topic key skip the publications up to sequence. filterHash is as in topicKey.
func (e *Execution) advanceTopicSequence(address []byte, filterHash string, sequence int64) {
	if keyspace.GetKind(address) != keyspace.Topic {
		return
	}
	if key := (topicKey{string(address), filterHash}); sequence > e.topicSequences[key] {
		if e.topicSequences == nil {
			e.topicSequences = map[topicKey]int64{}
		}
		e.topicSequences[key] = sequence
	}
}
