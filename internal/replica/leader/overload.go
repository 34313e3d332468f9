package leader

import (
	"cmp"
	"time"

	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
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

// load holds the reasons for refusing each kind of write at one moment. A nil error admits.
type load struct {
	state                                                *engine.State
	start, resumption, publication, messageWithoutWaiter *request.Error
	// message also applies to a key with a waiter, whose filter may match none of the messages.
	message *request.Error
}

// gauge is a quantity with a limit.
type gauge struct {
	name         string
	value, limit int
}

func (l *Leader) measureLoad() load {
	usage := l.State.GetUsage()
	queues := []gauge{
		{"unfinished writes", l.admission.writeCount, l.Settings.MaxBacklog},
		{"bytes of unfinished writes", l.admission.byteCount, maxUnfinishedBytes},
		{"transactions waiting for a step or a verdict", l.getBusyTransactionCount(), l.Settings.MaxBacklog},
		{"bytes of uncommitted entries", l.proposer.queuedBytes, maxQueuedEntryBytes},
		{"bytes of unwritten history and data", l.History.GetBacklogBytes() + l.Data.GetBacklogBytes(), maxStoreBacklog},
		{"milliseconds since the oldest uncommitted entry", int(l.proposer.getCommitDelay().Milliseconds()), int(maxCommitDelay.Milliseconds())},
	}
	measured := load{
		state:       l.State,
		start:       l.findExceeded(1, queues...),
		resumption:  l.findExceeded(resumptionFactor, queues...),
		publication: l.congestion.checkOutbox(l.congestion.largestGroup, outboxFactor),
	}
	measured.messageWithoutWaiter, measured.message = l.checkMessageBuffer(usage.MessageBytes)
	if measured.start == nil {
		measured.start = cmp.Or(measured.publication, l.findExceeded(1,
			gauge{"open transactions", usage.OpenTransactionCount + len(l.admission.starts), l.Settings.MaxOpenTransactions},
			gauge{"bytes of state in memory", usage.RecordBytes, maxStateBytes}))
	}
	return measured
}

func (l *Leader) checkMessageBuffer(byteCount int) (withoutWaiter, withWaiter *request.Error) {
	buffer := gauge{"MiB of buffered messages", byteCount >> 20, maxBufferedMessageMiB}
	return l.findExceeded(1, buffer), l.findExceeded(resumptionFactor, buffer)
}

// GetBacklog returns the two counts that Settings.MaxBacklog limits: the unfinished writes, and the transactions
// that wait for a step or a decision.
func (l *Leader) GetBacklog() (writeCount, transactionCount int) {
	return l.admission.writeCount, l.getBusyTransactionCount()
}

// GetCommitDelay returns the time since the proposal of the oldest entry that HandleApplied has not been given.
func (l *Leader) GetCommitDelay() time.Duration { return l.proposer.getCommitDelay() }

func (l *Leader) findExceeded(factor int, gauges ...gauge) *request.Error {
	for _, g := range gauges {
		if g.value >= g.limit*factor {
			return request.NewError(request.Overloaded,
				"group %d is overloaded: it has %d %s, and the limit is %d", l.Self.Group, g.value, g.name, g.limit*factor)
		}
	}
	return nil
}

func (l load) checkWrite(w *write) *request.Error {
	switch {
	case w.start != nil:
		return l.start
	case w.source.Kind == request.Publication && l.publication != nil:
		return l.publication
	case w.message != nil && l.messageWithoutWaiter != nil && !l.state.HasWaiter(w.message.Content.Address):
		return l.messageWithoutWaiter
	case w.message != nil && l.message != nil:
		return l.message
	default:
		return l.resumption
	}
}
