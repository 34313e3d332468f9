package leader

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/pacer"
)

const (
	// entryTargetBytes is the size at which an entry is sealed. One command can add about 1 MiB more.
	entryTargetBytes = 192 << 10
	// commandOverheadBytes is charged for each command, which bounds their number in an entry.
	commandOverheadBytes = 64
	maxUnappliedEntries  = 8
	largeEntryBytes      = 32 << 10
	// entryBurstCount lets the whole path of a few transactions pass without pacing on an idle group.
	entryBurstCount = 16
	// idleEntryInterval keeps the log time, the state hash comparison and outbox trimming current.
	idleEntryInterval = time.Second
	auditInterval     = 100 * time.Millisecond
	fullAuditInterval = 5 * time.Second
)

// proposal is an entry and whoever waits for it.
type proposal struct {
	entry                   enginepb.Entry
	byteCount, commandCount int
	// These are parallel to the entry's fields of the same name.
	starts, messages, cancellations []*write
	// callbacks get true once the entry is applied, or false if the term ends first.
	callbacks   []func(isApplied bool)
	proposeTime time.Duration
}

// proposer batches commands into entries.
type proposer struct {
	*Leader
	pacer *pacer.Pacer
	// open collects commands, or is nil. sealed are full, and unapplied are proposed.
	open              *proposal
	sealed, unapplied fifo.Queue[*proposal]
	background        backgroundBudget
	configuration     configurationWriter
	// lastByteCount is the byteCount of the last proposal.
	lastByteCount int
	// queuedBytes covers all three.
	queuedBytes                                       int
	lastProposeTime, lastAuditTime, lastFullAuditTime time.Duration
}

func (p *proposer) attachLeader(l *Leader) {
	p.Leader, p.background = l, newBackgroundBudget(l.Loop.Now())
	p.pacer = pacer.New(l.Loop, l.Settings.BatchInterval, entryBurstCount)
	p.lastProposeTime, p.lastAuditTime = l.Loop.Now(), l.Loop.Now()
	p.reserveBytes(0)
}

// reserveBytes returns the proposal to which the caller adds one command of about byteCount bytes.
func (p *proposer) reserveBytes(byteCount int) *proposal {
	if p.open != nil && p.open.byteCount >= entryTargetBytes {
		p.sealProposal()
	}
	if p.open == nil {
		p.open = &proposal{}
	}
	p.open.commandCount++
	p.open.byteCount += byteCount + commandOverheadBytes
	p.queuedBytes += byteCount + commandOverheadBytes
	return p.open
}

func (p *proposer) sealProposal() {
	p.sealed.Push(p.open)
	p.open = nil
}

func (p *proposer) handleTick(now time.Duration) {
	if p.unapplied.Len() == 0 && now-p.lastProposeTime >= idleEntryInterval {
		p.reserveBytes(0)
	}
	p.requestBackgroundEntry()
}

// requestBackgroundEntry makes sure that due timers and wake-ups get an entry even without commands.
func (p *proposer) requestBackgroundEntry() {
	if p.open == nil && p.sealed.Len()+p.unapplied.Len() == 0 && (p.State.HasWakeUps() || p.hasDueTimer()) {
		p.reserveBytes(0)
	}
}

func (p *proposer) flushProposals() {
	for p.unapplied.Len() < maxUnappliedEntries {
		if p.sealed.Len() == 0 {
			if p.open == nil || !p.pacer.TryAcquire(p.open.commandCount) {
				return
			}
			p.sealProposal()
		}
		if !p.proposeEntry(p.sealed.Peek()) {
			return
		}
		p.unapplied.Push(p.sealed.Pop())
	}
}

// proposeEntry fails while leadership is being handed over. The next flush tries again.
func (p *proposer) proposeEntry(next *proposal) bool {
	now, entry := p.Loop.Now(), &next.entry
	entry.FormatVersion, entry.Time = p.FormatVersion, p.Clock.GetTime()
	p.setTimerFields(entry, now)
	entry.TimerBudget = uint32(p.background.getTimerBudget(next.commandCount))
	entry.WakeBudget = uint32(p.background.takeWakeBudget(p.getBusyTransactionCount(), p.streams.hasRecoveringPeer))
	entry.Audit = entry.FullAudit || now-p.lastAuditTime >= auditInterval
	entry.FullAudit = entry.FullAudit || (entry.Audit && now-p.lastFullAuditTime >= fullAuditInterval)
	p.backups.addCut(entry)
	entry.FetchAttesters = uint32(p.fetchGate.selectAttester())
	p.configuration.fillEntry(entry, p.State)
	entry.Acknowledgments = p.streams.appendAcknowledgments(entry.Acknowledgments)
	entry.RandomSeed = entry.RandomSeed[:0]
	for len(entry.RandomSeed) < 32 {
		entry.RandomSeed = binary.LittleEndian.AppendUint64(entry.RandomSeed, p.Loop.Random().Uint64())
	}
	if err := p.Log.Propose(wire.Encode(entry)); err != nil {
		return false
	}
	p.configuration.handleProposed(entry)
	if entry.Audit {
		p.lastAuditTime = now
	}
	if entry.FullAudit {
		p.lastFullAuditTime = now
	}
	p.lastProposeTime, next.proposeTime, p.lastByteCount = now, now, next.byteCount
	return true
}

// CanDeferCommitIndex reports whether the followers can learn the commit index from the next entry. That spares
// messages, which pays only while entries are small: followers need milliseconds to apply and replay a large one.
// Where outputs wait for a follower's confirmation, it would delay each of them by up to a batch interval.
func (l *Leader) CanDeferCommitIndex() bool {
	return !l.outputs.isEnabled && l.proposer.open != nil && l.proposer.lastByteCount < largeEntryBytes
}

// getBusyTransactionCount counts the transactions that wait for this group rather than for an endpoint.
func (l *Leader) getBusyTransactionCount() int {
	return l.steps.getBacklog() + l.decisions.undecidedCount
}

// getCommitDelay returns for how long the oldest proposed entry has been unapplied.
func (p *proposer) getCommitDelay() time.Duration {
	if p.unapplied.Len() == 0 {
		return 0
	}
	return p.Loop.Now() - p.unapplied.Peek().proposeTime
}

func (p *proposer) handleApplied(entry *enginepb.Entry) *proposal {
	applied := p.unapplied.Pop()
	// The random seed identifies an entry. A wrong pairing would acknowledge writes that are not in the log.
	if !bytes.Equal(entry.RandomSeed, applied.entry.RandomSeed) {
		panic(fmt.Sprintf("leader: the applied entry has time %d and seed %x, but the oldest proposal has %d and %x",
			entry.Time, entry.RandomSeed, applied.entry.Time, applied.entry.RandomSeed))
	}
	p.queuedBytes -= applied.byteCount
	hasBacklog := p.State.HasDueTimer(p.State.GetTime()) || p.State.HasDueMonotonicTimer(0) || p.fetches.hasBacklog()
	p.background.adaptToDelay(p.Loop.Now(), p.Loop.Now()-applied.proposeTime, p.State.HasWakeUps(), hasBacklog)
	for _, callback := range applied.callbacks {
		callback(true)
	}
	p.requestBackgroundEntry()
	return applied
}

func (p *proposer) close() {
	if p.open != nil {
		p.sealProposal()
	}
	for _, queue := range []*fifo.Queue[*proposal]{&p.unapplied, &p.sealed} {
		for queue.Len() > 0 {
			for _, callback := range queue.Pop().callbacks {
				callback(false)
			}
		}
	}
}

// ChangeDeployment proposes change. done gets true once it is applied, or false if the term ends first.
func (l *Leader) ChangeDeployment(change *enginepb.DeploymentChange, done func(isApplied bool)) {
	next := l.proposer.reserveBytes(change.SizeVT())
	next.entry.DeploymentChanges = append(next.entry.DeploymentChanges, change)
	next.callbacks = append(next.callbacks, done)
}

// reserveWithCallback returns a proposal that is not yet proposed, and adds done to its callbacks.
func (p *proposer) reserveWithCallback(done func(isApplied bool)) *proposal {
	next := p.reserveBytes(0)
	next.callbacks = append(next.callbacks, done)
	return next
}
