package leader

import (
	"cmp"
	"time"

	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

// The limits at which a group refuses starts. Messages and cancellations resume or end transactions, so
// they are refused only at resumptionFactor times the queue limits.
const (
	maxUnfinishedBytes    = 32 << 20
	maxQueuedEntryBytes   = 16 << 20
	maxStoreBacklog       = 64 << 20
	maxCommitDelay        = time.Second
	resumptionFactor      = 2
	maxStateBytes         = 8 << 30
	maxBufferedMessageMiB = 1024
	// outboxFactor times the outbox limit refuses every start and publication. Only what congestionControl cannot
	// see gets that far: publications for an unreachable subscriber, and starts that transactions request.
	outboxFactor = 8
)

const busyTransactionsGauge = "transactions waiting for a step or a verdict"

// overloadStatus holds the reason for refusing each kind of write at one moment. A nil error admits.
type overloadStatus struct {
	start, resumption, publication, messageWithoutWaiter *request.Error
	// message also applies to a key with a waiter, whose filter may match none of the messages.
	message *request.Error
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

	state      *stateview.Summary
	proposals  *proposalQueue
	congestion *congestionControl
	steps      *stepScheduler
	// getUndecidedCount returns the number of transactions that wait for attestations.
	getUndecidedCount func() int
	// getStoreBacklog returns the number of bytes that the history and the data store have not written.
	getStoreBacklog func() int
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
		start:       m.checkGauges(1, queues...),
		resumption:  m.checkGauges(resumptionFactor, queues...),
		publication: m.congestion.checkLargestOutbox(outboxFactor),
	}
	status.messageWithoutWaiter, status.message = m.checkMessageBuffer(usage.MessageBytes)
	if status.start == nil {
		status.start = cmp.Or(status.publication, m.checkGauges(1,
			gauge{"open transactions", usage.OpenTransactionCount + backlog.startCount, m.maxOpenTransactions},
			gauge{"bytes of state in memory", usage.RecordBytes, maxStateBytes}))
	}
	return status
}

func (m *loadMeter) checkMessageBuffer(byteCount int) (withoutWaiter, withWaiter *request.Error) {
	buffer := gauge{"MiB of buffered messages", byteCount >> 20, maxBufferedMessageMiB}
	return m.checkGauges(1, buffer), m.checkGauges(resumptionFactor, buffer)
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
