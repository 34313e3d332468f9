package leader

import (
	"time"

	"github.com/gendry-freight/reprise/internal/format/request"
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

// overloadStatus holds the reason for refusing each kind of write at one moment. A nil error admits.
type overloadStatus struct {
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
func (o *overloadStatus) needsMessageUsage() bool {
	return o.messageWithoutWaiter != nil || o.publications != nil
}

func (o *overloadStatus) checkMessage(usage messageUsage) *request.Error {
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

// writeBacklog counts the writes that admission has not finished.
type writeBacklog struct{ writeCount, byteCount, startCount int }

// gauge is a quantity with a limit.
type gauge struct {
	name         string
	value, limit int
}

type loadConfig struct {
	group, maxBacklog, maxOpenTransactions int

	memory     MemoryLimits
	state      *stateview.Summary
	proposals  *proposalQueue
	congestion *congestionControl
	steps      *stepScheduler
	// getUndecidedCount returns the number of transactions that wait for attestations.
	getUndecidedCount func() int
	// getStoreBacklog returns the number of bytes that the history and the data store have not written.
	getStoreBacklog func() int
	// getPacedCount returns the number of child starts and messages of other groups that wait for free capacity.
	getPacedCount func() int
	getFetchCount func() int
}

// loadMeter compares the backlogs of the leader with their limits.
type loadMeter struct{ loadConfig }

func newLoadMeter(config loadConfig) *loadMeter { return &loadMeter{config} }

func (m *loadMeter) measureLoad(backlog writeBacklog) overloadStatus {
	usage, commitDelayMs := m.state.Usage, int(m.proposals.getCommitDelay().Milliseconds())
	queues := []gauge{
		{"unfinished writes", backlog.writeCount, m.maxBacklog},
		{"bytes of unfinished writes", backlog.byteCount, maxUnfinishedBytes},
		{busyTransactionsGauge, m.getBusyTransactionCount(), m.maxBacklog},
		{"bytes of uncommitted entries", m.proposals.getQueuedBytes(), maxQueuedEntryBytes},
		{"bytes of unwritten history and data", m.getStoreBacklog(), maxStoreBacklog},
		{"milliseconds since the oldest uncommitted entry", commitDelayMs, int(maxCommitDelay.Milliseconds())},
	}
	status := overloadStatus{
		start:          m.checkGauges(1, queues...),
		resumption:     m.checkGauges(resumptionFactor, queues...),
		maxSenderBytes: m.memory.messageBytes / senderDivisor,
	}
	if m.congestion.checkLargestOutbox(outboxFactor) != nil {
		for group := range m.state.Streams {
			status.publications = append(status.publications, m.congestion.checkOutbox(group, outboxFactor))
		}
	}
	status.messageWithoutWaiter, status.message = m.checkMessageBuffer(usage.MessageBytes)
	// This limit lies between the other two, so that one publisher leaves capacity for the other senders.
	status.subscribedPublication = m.checkGauges(1,
		gauge{messageBufferGauge, usage.MessageBytes, m.memory.messageBytes * 3 / 2})
	if status.start == nil {
		status.start = m.checkGauges(1,
			gauge{"queued child starts and messages of other groups", m.getPacedCount(), m.maxBacklog},
			gauge{"open transactions", usage.OpenTransactionCount + backlog.startCount, m.maxOpenTransactions},
			gauge{"bytes of state in memory", usage.RecordBytes + m.getFetchCount()*fetchJobBytes, m.memory.stateBytes})
	}
	return status
}

func (m *loadMeter) checkMessageBuffer(byteCount int) (withoutWaiter, withWaiter *request.Error) {
	buffer := gauge{messageBufferGauge, byteCount, m.memory.messageBytes}
	return m.checkGauges(1, buffer), m.checkGauges(resumptionFactor, buffer)
}

// getFreeCapacity returns how many more transactions paced work may make busy. The limit lies between those of starts
// and of messages. While the paced work alone refuses starts, a lower limit keeps the latency of other work low.
func (m *loadMeter) getFreeCapacity() int {
	limit := m.maxBacklog * 3 / 2
	if m.getPacedCount() >= m.maxBacklog {
		limit = 1 + m.maxBacklog/4
	}
	return limit - m.getBusyTransactionCount()
}

// checkMigrationLoad makes a migration yield to other work before starts are refused. requestCount is the number of
// migration requests in progress.
func (m *loadMeter) checkMigrationLoad(requestCount int) *request.Error {
	return m.checkGauges(1,
		gauge{"migration requests", requestCount, maxConcurrentChunks},
		gauge{busyTransactionsGauge, m.getBusyTransactionCount(), max(1, m.maxBacklog/2)})
}

// getBusyTransactionCount counts the transactions that wait for this group rather than for an endpoint.
func (m *loadMeter) getBusyTransactionCount() int {
	return m.steps.getBacklog() + m.getUndecidedCount()
}

// checkGauges returns an error for the first of gauges that has reached factor times its limit.
func (m *loadMeter) checkGauges(factor int, gauges ...gauge) *request.Error {
	for _, g := range gauges {
		if g.value >= g.limit*factor {
			return request.NewError(request.Overloaded,
				"group %d is overloaded: it has %d %s, and the limit is %d", m.group, g.value, g.name, g.limit*factor)
		}
	}
	return nil
}
