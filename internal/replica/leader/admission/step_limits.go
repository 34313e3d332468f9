package admission

import (
	"cmp"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/leader/proposals"
)

// This file applies the limits of a group to the steps of programs, whose home may be any group. A client that is refused
// holds nothing, but a transaction that waits may be the one that would free the space. So these limits are higher:
//
//   - A parent's end frees its row, and its children may be what lets other transactions end.
//   - A receiver's commit removes its message from the buffer.
//   - A message with a waiter is admitted, so a pipeline advances from its last stage, however full the buffer is.
//
// No higher limit suffices for the bytes of the state, which messages, wake-ups and replies can raise beyond it. So last steps
// also have an allowance per window, which no size of the state limits. priorities.go has the rule for the disks.
//
// A transaction that has paid must not wait for others until its deadline aborts it. Its last step therefore passes the limits of the
// state and of the buffer, up to a ceiling of the memory. Refusing the starts of clients is what bounds these steps.

const (
	// The limits for the starts of programs, and for the messages of receivers, are this percentage of those for clients.
	programLimitPercent = 150
	// receiverSenderDivisor replaces senderDivisor for receivers.
	receiverSenderDivisor = 2
	// maxAwaitedBytes is how much one key gets per window for having a waiter, since concurrent steps all find the same one.
	maxAwaitedBytes = 256 << 10
	// lastStepAllowanceBytes applies to two windows, and a step takes at least minLastStepBytes of it.
	lastStepAllowanceBytes = 2 << 20
	minLastStepBytes       = 32 << 10
	// minItemBytes is the least that a step, a message or a start counts against the free bytes.
	minItemBytes = 64
	// All groups together add at most 1/unaskedDivisor of a group's free bytes per two windows without asking it.
	unaskedDivisor = 4
	// Apply never has more than unlimitedAnswerBytes of answers in flight to one group.
	unlimitedAnswerBytes = 16 << 20
)

// grantKey names a quantity that admitted steps will raise once they commit.
type grantKey struct {
	kind    grantKind
	subject uint64
}

type grantKind uint8

const (
	grantedStartCount grantKind = iota
	grantedStartBytes
	grantedMessageBytes
	grantedLastStepBytes
	grantedBorrowedBytes
	grantedSourceBytes  // By sender, and channel or topic.
	grantedChannelBytes // By channel or topic.
	grantedAwaitedBytes // By address.
	grantedOutboxBytes  // By subscribed group.
)

// capacity has the fields of peerpb.Capacity.
type capacity struct {
	freeBytes, freeDiskBytes, answerBytes, minPriority int
	refusesShards, limitsSmallAnswers                  bool
}

// measureCapacity returns the share of each group.
func (m *LoadMeter) measureCapacity() capacity {
	spareBytes, groupCount := m.getSpareDiskBytes(0), max(1, m.State.ShareCount)
	freeDiskBytes := (spareBytes - scaleDiskMargin(m.diskSpace, startMarginPercent)) / diskBytesPerLogByte
	c := capacity{
		freeBytes: min(m.getFreeBytes(), freeDiskBytes) / (unaskedDivisor * groupCount), freeDiskBytes: freeDiskBytes / (unaskedDivisor * groupCount),
		// Each group can have that much in its outbox, and this one in each unapplied entry.
		answerBytes:        min(max(0, spareBytes-scaleDiskMargin(m.diskSpace, answerMarginPercent))/diskBytesPerLogByte/(groupCount+proposals.MaxUnappliedEntries), unlimitedAnswerBytes),
		refusesShards:      spareBytes < scaleDiskMargin(m.diskSpace, logMarginPercent),
		limitsSmallAnswers: spareBytes < scaleDiskMargin(m.diskSpace, smallAnswerMarginPercent),
	}
	if c.answerBytes == 0 {
		c.answerBytes, c.minPriority = borrowedAnswerBytes, m.getMinBorrowerPriority()
	}
	return c
}

// getFreeBytes returns how much steps can add before a limit of checkCapacity other than that of the disks may apply.
func (m *LoadMeter) getFreeBytes() int {
	usage := m.State.Usage
	freeBytes := min(m.Memory.getMessageLimit(usage)-usage.MessageBytes, m.getFreePublicationBytes())
	gauges := m.listProgramStartGauges(usage)
	for i, scale := range [len(gauges)]int{minItemBytes, 1, 1} {
		freeBytes = min(freeBytes, min(gauges[i].limit-gauges[i].value, math.MaxInt32)*scale)
	}
	return freeBytes
}

func (m *LoadMeter) listProgramStartGauges(usage engine.Usage) [3]gauge {
	gauges := m.Memory.listStartGauges(usage, usage.ChildStartCount, m.GetFetchCount())
	for i := range gauges {
		gauges[i].limit = (gauges[i].limit*programLimitPercent + 99) / 100
	}
	return gauges
}

// checkCapacity returns the refusal of query, or nil, and then counts it. usages is parallel to query.Messages.
func (m *LoadMeter) checkCapacity(query *peerpb.CapacityQuery, usages []messageUsage) *request.Error {
	countErr, bytesErr := m.checkProgramStarts(query)
	allowance := grantKey{kind: grantedLastStepBytes}
	hasAllowance := m.grants.getAmount(allowance) < lastStepAllowanceBytes
	isExempt := query.FollowsPayment && m.Memory.isBelowCeiling(m.State.Usage, m.GetFetchCount())
	// Pending fetches end without this step, so it can wait for them.
	hasManyFetches := query.StartCount > 0 && m.GetFetchCount()*fetchJobBytes >= resumptionFactor*m.Memory.stateBytes
	usesAllowance := bytesErr != nil && query.IsLastStep && hasAllowance && !hasManyFetches
	if isExempt {
		countErr = nil
	}
	if isExempt || usesAllowance {
		bytesErr = nil
	}
	if err := cmp.Or(bytesErr, countErr, m.checkProgramMessages(query, usages, isExempt)); err != nil {
		return err
	}
	priority := int(query.Priority)
	for i := range usages {
		priority = max(priority, usages[i].waiterPriority) // The waiter may need this step in order to end.
	}
	if err := m.checkDiskMargin(query.DiskMarginPercent); err != nil {
		// A last step copies a record of any size to the history.
		if query.IsLastStep && !hasAllowance || !m.borrowDiskBytes(priority, int(query.ByteCount)) {
			return err
		}
		usesAllowance = usesAllowance || query.IsLastStep
	}
	if usesAllowance {
		m.grants.addAmount(allowance, max(minLastStepBytes, int(query.StartBytes)))
	}
	m.grants.addAmount(grantKey{kind: grantedStartCount}, int(query.StartCount))
	m.grants.addAmount(grantKey{kind: grantedStartBytes}, int(query.StartBytes))
	for i := range usages {
		awaited, source, channel := getMessageGrantKeys(query, i)
		byteCount := int(query.MessageSizes[i])
		if usages[i].hasMatchingWaiter {
			m.grants.addAmount(awaited, byteCount)
		}
		if !usages[i].hasMatchingWaiter || len(usages[i].subscribedGroups) > 0 {
			m.grants.addAmount(source, byteCount)
			m.grants.addAmount(channel, byteCount)
			m.grants.addAmount(grantKey{kind: grantedMessageBytes}, byteCount)
		}
		for _, group := range usages[i].subscribedGroups {
			m.grants.addAmount(grantKey{grantedOutboxBytes, uint64(group)}, byteCount)
		}
	}
	return nil
}

func getMessageGrantKeys(query *peerpb.CapacityQuery, index int) (awaited, source, channel grantKey) {
	content := query.Messages[index]
	nameHash := xxh3.Hash(keyspace.TrimKey(content.Address))
	return grantKey{grantedAwaitedBytes, xxh3.Hash(content.Address)},
		grantKey{grantedSourceBytes, xxh3.HashStringSeed(content.Sender, nameHash)}, grantKey{grantedChannelBytes, nameHash}
}

// checkDiskMargin admits any step if marginPercent is nil.
func (m *LoadMeter) checkDiskMargin(marginPercent *int32) *request.Error {
	if marginPercent == nil {
		return nil
	}
	return m.checkDisk(int(*marginPercent), 0, request.ScopeWrite)
}

func (m *LoadMeter) checkProgramStarts(query *peerpb.CapacityQuery) (countErr, bytesErr *request.Error) {
	if query.StartCount+query.StartBytes == 0 {
		return nil, nil
	}
	gauges, earlier := m.listProgramStartGauges(m.State.Usage), m.listProgramStartGauges(m.samples[0].usage)
	for i, kind := range [len(gauges)]grantKind{grantedStartCount, grantedStartBytes, grantedStartBytes} {
		gauges[i].value = max(gauges[i].value, earlier[i].value+m.grants.getAmount(grantKey{kind: kind}))
	}
	if query.StartCount > 0 {
		countErr = m.checkGauges(1, gauges[0])
	}
	if query.StartBytes > 0 {
		bytesErr = m.checkGauges(1, gauges[1:]...)
	}
	return countErr, bytesErr
}

// checkProgramMessages clears hasMatchingWaiter in the usages that exceed maxAwaitedBytes.
func (m *LoadMeter) checkProgramMessages(query *peerpb.CapacityQuery, usages []messageUsage, ignoresBuffer bool) *request.Error {
	if len(usages) == 0 {
		return nil
	}
	limit := m.Memory.getMessageLimit(m.State.Usage)
	bufferedBytes := max(m.State.Usage.MessageBytes, m.samples[0].usage.MessageBytes+m.grants.getAmount(grantKey{kind: grantedMessageBytes}))
	status := m.checkMessageBuffer(bufferedBytes, limit)
	if query.ReceivedBytes > 0 {
		status = m.checkMessageBuffer(bufferedBytes, limit*programLimitPercent/100)
		status.subscribedPublication, status.maxSenderBytes = status.messageWithoutWaiter, limit/receiverSenderDivisor
	}
	if ignoresBuffer {
		status = OverloadStatus{}
	}
	var sentBytes uint32
	for _, size := range query.MessageSizes {
		sentBytes += size
	}
	fullBuffer := status.message
	status.publications = m.checkSubscribers(func(group int) int { return m.grants.getAmount(grantKey{grantedOutboxBytes, uint64(group)}) })
	for i := range usages {
		awaited, source, channel := getMessageGrantKeys(query, i)
		usages[i].hasMatchingWaiter = usages[i].hasMatchingWaiter && m.grants.getAmount(awaited) < maxAwaitedBytes
		// Most programs name no sender, so each channel or topic has its own share.
		usage := usages[i]
		usage.senderBytes = min(usage.senderBytes, usage.sourceBytes) + m.grants.getAmount(source)
		channelBytes := usage.sourceBytes + m.grants.getAmount(channel)
		if query.ReceivedBytes > 0 && sentBytes > maxSmallBytes {
			usage.senderBytes = channelBytes // Each forwarder may name another sender.
		}
		usage.sourceBytes, usage.isLarge, status.message = usage.senderBytes, query.MessageSizes[i] > maxSmallBytes, fullBuffer
		if sentBytes <= query.ReceivedBytes && channelBytes < status.maxSenderBytes {
			status.message = nil // Other channels do not stop a step that frees more than it adds.
		}
		if err := status.checkMessage(usage); err != nil {
			return err
		}
	}
	return nil
}
