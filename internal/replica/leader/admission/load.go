package admission

import (
	"cmp"
	"time"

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
)

const messageBufferGauge = "bytes of buffered messages"

// OverloadStatus holds the reason for refusing each kind of write at one moment. A nil error admits.
type OverloadStatus struct {
	start, resumption *request.Error
	// maxStartCount, if positive, is the number of unfinished starts at which the limit of open transactions is reached.
	maxStartCount int
	// messageWithoutWaiter applies to a sender that has maxSenderBytes buffered, and subscribedPublication replaces it
	// for a subscribed key. message applies to all senders. None applies to a message that matches a waiter.
	messageWithoutWaiter, subscribedPublication, message *request.Error
	maxSenderBytes                                       int
	// publications is nil, or holds for each group the refusal of a publication to which it subscribes.
	publications []*request.Error
}

// messageUsage is what the state knows about the receivers and the sender of a message.
type messageUsage struct {
	hasMatchingWaiter bool
	subscribedGroups  []int
	senderBytes       int
}

// needsMessageUsage reports whether checkMessage can return an error.
func (o *OverloadStatus) needsMessageUsage() bool {
	return o.messageWithoutWaiter != nil || o.publications != nil
}

func (o *OverloadStatus) checkMessage(usage messageUsage) *request.Error {
	for _, group := range usage.subscribedGroups {
		if o.publications != nil && o.publications[group] != nil {
			return o.publications[group]
		}
	}
	switch {
	case usage.hasMatchingWaiter:
		return nil
	case len(usage.subscribedGroups) == 0 && usage.senderBytes >= o.maxSenderBytes:
		return o.messageWithoutWaiter
	case o.subscribedPublication != nil && usage.senderBytes >= o.maxSenderBytes:
		return o.subscribedPublication
	}
	return o.message
}

// Backlog counts the writes that admission has not finished.
type Backlog struct{ WriteCount, byteCount, startCount int }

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
type LoadMeter struct{ LoadConfig }

// NewLoadMeter returns a LoadMeter.
func NewLoadMeter(config LoadConfig) *LoadMeter { return &LoadMeter{config} }

// MeasureLoad returns the refusals that apply now.
func (m *LoadMeter) MeasureLoad(backlog Backlog) OverloadStatus {
	usage, commitDelayMs := m.State.Usage, int(m.Proposals.GetCommitDelay().Milliseconds())
	queues := []gauge{
		{"bytes of unfinished writes", backlog.byteCount, maxUnfinishedBytes},
		{"bytes of uncommitted entries", m.Proposals.GetQueuedBytes(), maxQueuedEntryBytes},
		{"bytes of unwritten history and data", m.GetStoreBacklog(), maxStoreBacklog},
		{"milliseconds since the oldest uncommitted entry", commitDelayMs, int(maxCommitDelay.Milliseconds())},
	}
	messageLimit := m.Memory.getMessageLimit(usage)
	status := OverloadStatus{
		start:          m.checkGauges(1, queues...),
		resumption:     m.checkGauges(resumptionFactor, queues...),
		maxSenderBytes: messageLimit / senderDivisor,
		maxStartCount:  m.Memory.transactionCount - usage.OpenTransactionCount,
	}
	if m.Congestion.CheckLargestOutbox(outboxFactor) != nil {
		for group := range m.State.Streams {
			status.publications = append(status.publications, m.Congestion.CheckOutbox(group, outboxFactor))
		}
	}
	status.messageWithoutWaiter, status.message = m.checkMessageBuffer(usage)
	// This limit lies between the other two, so that one publisher leaves capacity for the other senders.
	status.subscribedPublication = m.checkGauges(1,
		gauge{messageBufferGauge, usage.MessageBytes, messageLimit * 3 / 2})
	if status.start == nil {
		sizes := m.Memory.listStartGauges(usage, backlog.startCount, m.GetFetchCount())
		status.start = cmp.Or(m.checkGauges(1, sizes[:]...),
			m.checkGauges(1, gauge{"transactions waiting for a verdict", m.GetUndecidedCount(), m.MaxBacklog}))
	}
	return status
}

func (m *LoadMeter) checkMessageBuffer(usage engine.Usage) (withoutWaiter, withWaiter *request.Error) {
	buffer := gauge{messageBufferGauge, usage.MessageBytes, m.Memory.getMessageLimit(usage)}
	return m.checkGauges(1, buffer), m.checkGauges(resumptionFactor, buffer)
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
