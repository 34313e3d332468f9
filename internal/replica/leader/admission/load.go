package admission

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/leader/migration"
	"github.com/gendry-freight/reprise/internal/replica/leader/proposals"
	"github.com/gendry-freight/reprise/internal/replica/leader/steps"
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

const (
	busyTransactionsGauge = "transactions waiting for a step or a verdict"
	messageBufferGauge    = "bytes of buffered messages"
)

// OverloadStatus holds the reason for refusing each kind of write at one moment. A nil error admits.
type OverloadStatus struct {
	start, resumption *request.Error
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
type Backlog struct{ WriteCount, byteCount, StartCount int }

// gauge is a quantity with a limit.
type gauge struct {
	name         string
	value, limit int
}

// LoadConfig holds the limits and the sources of a LoadMeter.
type LoadConfig struct {
	Group, MaxBacklog, MaxOpenTransactions int

	Memory     MemoryLimits
	State      *stateview.Summary
	Proposals  *proposals.Queue
	Congestion *streams.CongestionControl
	Steps      *steps.Runner
	// GetUndecidedCount returns the number of transactions that wait for attestations.
	GetUndecidedCount func() int
	// GetStoreBacklog returns the number of bytes that the history and the data store have not written.
	GetStoreBacklog func() int
	// GetPacedCount returns the number of child starts and messages of other groups that wait for free capacity.
	GetPacedCount func() int
	GetFetchCount func() int
	GetStartGauge func() (value, limit int)
}

// LoadMeter compares the backlogs of the leader with their limits.
type LoadMeter struct{ LoadConfig }

// NewLoadMeter returns a LoadMeter.
func NewLoadMeter(config LoadConfig) *LoadMeter { return &LoadMeter{config} }

// MeasureLoad returns the refusals that apply now.
func (m *LoadMeter) MeasureLoad(backlog Backlog) OverloadStatus {
	usage, commitDelayMs := m.State.Usage, int(m.Proposals.GetCommitDelay().Milliseconds())
	queues := []gauge{
		{"unfinished writes", backlog.WriteCount, m.MaxBacklog},
		{"bytes of unfinished writes", backlog.byteCount, maxUnfinishedBytes},
		{busyTransactionsGauge, m.GetBusyTransactionCount(), m.MaxBacklog},
		{"bytes of uncommitted entries", m.Proposals.GetQueuedBytes(), maxQueuedEntryBytes},
		{"bytes of unwritten history and data", m.GetStoreBacklog(), maxStoreBacklog},
		{"milliseconds since the oldest uncommitted entry", commitDelayMs, int(maxCommitDelay.Milliseconds())},
	}
	status := OverloadStatus{
		start:          m.checkGauges(1, queues...),
		resumption:     m.checkGauges(resumptionFactor, queues...),
		maxSenderBytes: m.Memory.messageBytes / senderDivisor,
	}
	if m.Congestion.CheckLargestOutbox(outboxFactor) != nil {
		for group := range m.State.Streams {
			status.publications = append(status.publications, m.Congestion.CheckOutbox(group, outboxFactor))
		}
	}
	status.messageWithoutWaiter, status.message = m.checkMessageBuffer(usage.MessageBytes)
	// This limit lies between the other two, so that one publisher leaves capacity for the other senders.
	status.subscribedPublication = m.checkGauges(1,
		gauge{messageBufferGauge, usage.MessageBytes, m.Memory.messageBytes * 3 / 2})
	if status.start == nil {
		aheadCount, aheadLimit := m.GetStartGauge()
		status.start = m.checkGauges(1,
			gauge{"queued child starts and messages of other groups", m.GetPacedCount(), m.MaxBacklog},
			gauge{"open transactions", usage.OpenTransactionCount + backlog.StartCount, m.MaxOpenTransactions},
			gauge{"bytes of state in memory", usage.RecordBytes + m.GetFetchCount()*fetchJobBytes, m.Memory.stateBytes},
			gauge{"transactions ahead of inherited fetches", aheadCount, aheadLimit})
	}
	return status
}

func (m *LoadMeter) checkMessageBuffer(byteCount int) (withoutWaiter, withWaiter *request.Error) {
	buffer := gauge{messageBufferGauge, byteCount, m.Memory.messageBytes}
	return m.checkGauges(1, buffer), m.checkGauges(resumptionFactor, buffer)
}

// GetFreeCapacity returns how many more transactions paced work may make busy. The limit lies between those of starts
// and of messages. While the paced work alone refuses starts, a lower limit keeps the latency of other work low.
func (m *LoadMeter) GetFreeCapacity() int {
	limit := m.MaxBacklog * 3 / 2
	if m.GetPacedCount() >= m.MaxBacklog {
		limit = 1 + m.MaxBacklog/4
	}
	return limit - m.GetBusyTransactionCount()
}

// CheckMigrationLoad makes a migration yield to other work before starts are refused. requestCount is the number of
// migration requests in progress.
func (m *LoadMeter) CheckMigrationLoad(requestCount int) *request.Error {
	return m.checkGauges(1,
		gauge{"migration requests", requestCount, migration.MaxConcurrentChunks},
		gauge{busyTransactionsGauge, m.GetBusyTransactionCount(), max(1, m.MaxBacklog/2)})
}

// GetBusyTransactionCount counts the transactions that wait for this group rather than for an endpoint.
func (m *LoadMeter) GetBusyTransactionCount() int {
	return m.Steps.GetBacklog() + m.GetUndecidedCount()
}

// checkGauges returns an error for the first of gauges that has reached factor times its limit.
func (m *LoadMeter) checkGauges(factor int, gauges ...gauge) *request.Error {
	for _, g := range gauges {
		if g.value >= g.limit*factor {
			return request.NewError(request.Overloaded,
				"group %d is overloaded: it has %d %s, and the limit is %d", m.Group, g.value, g.name, g.limit*factor)
		}
	}
	return nil
}
