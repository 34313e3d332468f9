package admission

import (
	"cmp"
	"math"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/leader/proposals"
	"github.com/gendry-freight/reprise/internal/replica/leader/streams"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// The limits at which a group refuses starts. Messages and cancellations resume or end transactions, so
// they are refused only at resumptionFactor times the queue limits.
const (
	maxUnfinishedBytes  = 32 << 20
	maxQueuedEntryBytes = 16 << 20
	maxStoreBacklog     = 64 << 20
	maxCommitDelay      = time.Second
	resumptionFactor    = 2
	// outboxFactor times the outbox limit refuses the publications to which the destination subscribes.
	outboxFactor = 8
	// A message or a step of up to maxSmallBytes adds about as much as a cancellation, and is refused last.
	maxSmallBytes = 1 << 10
)

const messageBufferGauge = "bytes of buffered messages"

// OverloadStatus holds the reason for refusing each kind of write at one moment. A nil error admits.
type OverloadStatus struct {
	start, resumption *request.Error
	// largeMessage and smallMessage apply by maxSmallBytes, unless meter admits the message for its priority. atFloor applies to all.
	largeMessage, smallMessage, atFloor *request.Error
	meter                               *LoadMeter
	// maxStartCount, if positive, is the number of unfinished starts at which the limit of open transactions is reached.
	maxStartCount int
	// maxUnfinishedBytes is the size of the unfinished writes at which the disks refuse large ones.
	maxUnfinishedBytes int
	// messageWithoutWaiter applies to a sender that has maxSenderBytes buffered, and subscribedPublication replaces it
	// for a subscribed key. message applies to all senders. None applies to a channel's message that matches a waiter.
	messageWithoutWaiter, subscribedPublication, message *request.Error
	maxSenderBytes                                       int
	// publications is nil, or holds for each group the refusal of a publication to which it subscribes.
	publications []subscriberRefusal
}

// subscriberRefusal applies to all publications, or to those for which isLight does not hold.
type subscriberRefusal struct{ all, heavy *request.Error }

// messageUsage is what the state knows about the receivers and the sender of a message.
type messageUsage struct {
	hasMatchingWaiter bool
	subscribedGroups  []int
	// sourceBytes covers all senders on the message's channel or topic.
	senderBytes, sourceBytes int
	isLarge                  bool
	waiterPriority           int
}

func (u *messageUsage) isLight() bool { return !u.isLarge || u.sourceBytes < maxLightTopicBytes }

// readMessageUsage runs on the state stage.
func readMessageUsage(state *engine.State, content *enginepb.MessageContent) messageUsage {
	priority, hasWaiter := state.FindWaiterPriority(content)
	return messageUsage{
		hasMatchingWaiter: hasWaiter, waiterPriority: priority, subscribedGroups: state.ListSubscribedGroups(content.Address),
		senderBytes: state.GetBufferedBytes(content.Sender), sourceBytes: state.GetSourceBytes(content.Address),
		isLarge: content.SizeVT() > maxSmallBytes,
	}
}

// isOutdated reports whether the writes of backlog have reached a limit since o was measured.
func (o *OverloadStatus) isOutdated(backlog Backlog) bool {
	return o.start == nil && o.maxStartCount > 0 && backlog.startCount >= o.maxStartCount ||
		o.largeMessage == nil && o.maxUnfinishedBytes > 0 && backlog.getUnloggedBytes() > o.maxUnfinishedBytes
}

// getSizeRefusal returns what applies to a message of byteCount without a priority.
func (o *OverloadStatus) getSizeRefusal(byteCount int) *request.Error {
	if byteCount > maxSmallBytes {
		return o.largeMessage
	}
	return o.smallMessage
}

// needsMessageUsage reports whether checkMessage can return an error.
func (o *OverloadStatus) needsMessageUsage() bool {
	return o.messageWithoutWaiter != nil || o.publications != nil
}

func (o *OverloadStatus) checkMessage(usage messageUsage) *request.Error {
	for _, group := range usage.subscribedGroups {
		if group >= len(o.publications) {
			continue
		}
		if refusal := o.publications[group]; refusal.all != nil || !usage.isLight() && refusal.heavy != nil {
			return cmp.Or(refusal.all, refusal.heavy)
		}
	}
	switch {
	case usage.hasMatchingWaiter && (len(usage.subscribedGroups) == 0 || usage.sourceBytes < o.maxSenderBytes):
		return nil // A publication stays in the buffer, so a waiter does not exempt a topic that fills it.
	case len(usage.subscribedGroups) == 0 && usage.senderBytes >= o.maxSenderBytes:
		return o.messageWithoutWaiter
	case o.subscribedPublication != nil && usage.senderBytes >= o.maxSenderBytes:
		return o.subscribedPublication
	}
	return o.message
}

// Backlog counts the writes that admission has not finished.
type Backlog struct {
	WriteCount, byteCount, startCount int
	// borrowerBytes is the part of byteCount that is refused unless LoadMeter.borrowDiskBytes counts it.
	borrowerBytes int
}

func (b Backlog) getUnloggedBytes() int { return b.byteCount - b.borrowerBytes }

// gauge is a quantity with a limit.
type gauge struct {
	name         string
	value, limit int
}

// LoadConfig holds the limits and the sources of a LoadMeter.
type LoadConfig struct {
	Group, MaxBacklog int

	Memory     MemoryLimits
	State      *stateview.Summary
	Proposals  *proposals.Queue
	Congestion *streams.CongestionControl
	// GetUndecidedCount returns the number of transactions that wait for attestations.
	GetUndecidedCount func() int
	// GetStoreBacklog returns the number of bytes that the history and the data store have not written.
	GetStoreBacklog func() int
	GetFetchCount   func() int
}

// LoadMeter compares the backlogs of the leader with their limits.
type LoadMeter struct {
	LoadConfig
	// diskSpace is nil if it is unknown.
	diskSpace *peerpb.DiskSpace
	// destinations is that of the StepGate, which renews it at each tick.
	destinations []destination
	// samples are from the beginnings of the previous window and the present one, which lasts until windowEndTime.
	samples       [2]loadSample
	windowEndTime time.Duration
	grants        recentAmounts[grantKey]
}

type loadSample struct {
	usage       engine.Usage
	loggedBytes int
}

// NewLoadMeter returns a LoadMeter.
func NewLoadMeter(config LoadConfig) *LoadMeter { return &LoadMeter{LoadConfig: config} }

// SetDiskSpace takes the disk on which the group's majority depends, or nil.
func (m *LoadMeter) SetDiskSpace(space *peerpb.DiskSpace) { m.diskSpace = space }

// HandleTick must precede the first admission.
func (m *LoadMeter) HandleTick(now time.Duration) (beginsWindow bool) {
	if now < m.windowEndTime {
		return false
	}
	sample := loadSample{m.State.Usage, m.Proposals.GetTotalBytes()}
	if m.windowEndTime == 0 {
		m.samples[1] = sample
	}
	m.samples, m.windowEndTime = [2]loadSample{m.samples[1], sample}, now+windowInterval
	m.grants.beginWindow()
	return true
}

// getSpareDiskBytes returns the space above the reserve. It subtracts what diskSpace may not show yet, and what
// admitted writes of unloggedBytes will take.
func (m *LoadMeter) getSpareDiskBytes(unloggedBytes int) int {
	if m.diskSpace == nil {
		return math.MaxInt
	}
	earlier := &m.samples[0]
	return GetSpareDiskBytes(m.diskSpace, m.State.Usage) - max(0, m.State.Usage.RecordBytes-earlier.usage.RecordBytes) -
		m.GetStoreBacklog() - diskBytesPerLogByte*(m.Proposals.GetTotalBytes()-earlier.loggedBytes) - diskBytesPerWriteByte*unloggedBytes
}

// checkDisk returns an error unless the disks have marginPercent of a margin above their reserve.
func (m *LoadMeter) checkDisk(marginPercent, unloggedBytes int, scope request.Scope) *request.Error {
	return m.checkSpareBytes(scaleDiskMargin(m.diskSpace, marginPercent), unloggedBytes, scope)
}

func (m *LoadMeter) checkSpareBytes(minBytes, unloggedBytes int, scope request.Scope) *request.Error {
	spareBytes := m.getSpareDiskBytes(unloggedBytes)
	if spareBytes >= minBytes {
		return nil
	}
	availableBytes := int(m.diskSpace.AvailableBytes)
	return request.NewOverloadError(scope, 0, "group %d is overloaded: its disks have %d bytes available, and the reserve is %d",
		m.Group, availableBytes, availableBytes+minBytes-spareBytes)
}

// MeasureLoad returns the refusals that apply now.
func (m *LoadMeter) MeasureLoad(backlog Backlog) OverloadStatus {
	usage, commitDelayMs := m.State.Usage, int(m.Proposals.GetCommitDelay().Milliseconds())
	queues := []gauge{
		{"bytes of unfinished writes", backlog.byteCount, maxUnfinishedBytes},
		{"bytes of uncommitted entries", m.Proposals.GetQueuedBytes(), maxQueuedEntryBytes},
		{"bytes of unwritten history and data", m.GetStoreBacklog(), maxStoreBacklog},
		{"milliseconds since the oldest uncommitted entry", commitDelayMs, int(maxCommitDelay.Milliseconds())},
	}
	status := m.checkMessageBuffer(usage.MessageBytes, m.Memory.getMessageLimit(usage))
	status.start, status.resumption = m.checkGauges(1, queues...), m.checkGauges(resumptionFactor, queues...)
	status.maxStartCount = m.Memory.transactionCount - usage.OpenTransactionCount
	if m.getFreePublicationBytes() <= 0 {
		status.publications = m.checkSubscribers(func(int) int { return 0 })
	}
	unloggedBytes := backlog.getUnloggedBytes()
	sizes := m.Memory.listStartGauges(usage, backlog.startCount, m.GetFetchCount())
	if status.start == nil {
		status.start = cmp.Or(m.checkGauges(1, sizes[:]...), m.checkDisk(startMarginPercent, unloggedBytes, request.ScopeClass),
			m.checkGauges(1, gauge{"transactions waiting for a verdict", m.GetUndecidedCount(), m.MaxBacklog}))
	}
	status.maxUnfinishedBytes = (m.getSpareDiskBytes(0) - scaleDiskMargin(m.diskSpace, startMarginPercent)) / diskBytesPerWriteByte
	status.meter, status.atFloor = m, m.checkSpareBytes(-getBorrowableBytes(m.diskSpace, usage), unloggedBytes, request.ScopeClass)
	status.smallMessage = m.checkDisk(0, unloggedBytes, request.ScopeWrite)
	status.largeMessage = cmp.Or(m.checkGauges(resumptionFactor, sizes[1:]...), m.checkDisk(startMarginPercent, unloggedBytes, request.ScopeWrite))
	if status.largeMessage != nil {
		status.largeMessage.Scope = request.ScopeWrite // The client's small messages need no pause.
	}
	return status
}

// checkMessageBuffer returns a status with only the refusals of the buffer.
func (m *LoadMeter) checkMessageBuffer(bufferedBytes, limit int) OverloadStatus {
	buffer := gauge{messageBufferGauge, bufferedBytes, limit}
	return OverloadStatus{
		messageWithoutWaiter: m.checkGauges(1, buffer), message: m.checkGauges(resumptionFactor, buffer),
		// This limit lies between the other two, so that one publisher leaves capacity for the other senders.
		subscribedPublication: m.checkGauges(1, gauge{messageBufferGauge, bufferedBytes, limit * 3 / 2}),
		maxSenderBytes:        limit / senderDivisor,
	}
}

// checkGauges returns an error for the first of gauges that has reached factor times its limit.
func (m *LoadMeter) checkGauges(factor int, gauges ...gauge) *request.Error {
	for _, g := range gauges {
		if g.value >= g.limit*factor {
			scope := request.ScopeClass
			if g.name == messageBufferGauge {
				scope = request.ScopeWrite
			}
			return request.NewOverloadError(scope, 0,
				"group %d is overloaded: it has %d %s, and the limit is %d", m.Group, g.value, g.name, g.limit*factor)
		}
	}
	return nil
}
