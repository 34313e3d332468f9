package leader

import (
	"encoding/binary"
	"time"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/groupclock"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

const (
	// idleEntryInterval keeps the log time, the state hash comparison and outbox trimming current.
	idleEntryInterval = time.Second
	auditInterval     = 100 * time.Millisecond
	fullAuditInterval = 5 * time.Second
	// Each deferred answer adds a large value to a record. With maxBusyCountForAnswers busy transactions, only one entry
	// per minAnswerInterval delivers any.
	maxBusyCountForAnswers = 512
	minAnswerInterval      = 250 * time.Millisecond
)

type proposerConfig struct {
	term          *term
	loop          platform.Loop
	log           Log
	clock         *groupclock.Clock
	state         *stateview.Summary
	proposals     *proposalQueue
	background    *backgroundBudget
	configuration *configurationWriter
	backups       *backupManager
	streams       *streamManager

	getBusyTransactionCount func() int
	hasFetchBacklog         func() bool
	selectFetchAttester     func() uint32
}

// proposer takes entries from the proposalQueue, fills in the fields that are not commands, and appends them to the
// log. No component depends on it.
type proposer struct {
	proposerConfig
	lastProposeTime, lastAuditTime, lastFullAuditTime time.Duration
	// lastAnswerTime is when the last entry without PausesAnswers was proposed.
	lastAnswerTime time.Duration
	// encoded is reused for each entry.
	encoded []byte
}

// newProposer requests the first entry of the term. That entry is a full audit, so that its confirmation covers the
// transactions whose fetches this leader takes over.
func newProposer(config proposerConfig) *proposer {
	now := config.loop.Now()
	config.proposals.requestEntry()
	return &proposer{
		proposerConfig:  config,
		lastProposeTime: now, lastAuditTime: now - auditInterval, lastFullAuditTime: now - fullAuditInterval,
	}
}

func (p *proposer) requestFullAudit() { p.lastFullAuditTime = p.loop.Now() - fullAuditInterval }

// getIdleTime returns the time from the last proposal to now.
func (p *proposer) getIdleTime(now time.Duration) time.Duration { return now - p.lastProposeTime }

func (p *proposer) handleTick(now time.Duration) {
	if !p.proposals.hasUnappliedEntries() && p.getIdleTime(now) >= idleEntryInterval {
		p.proposals.requestEntry()
	}
	p.requestBackgroundEntry()
}

// requestBackgroundEntry makes sure that due timers and wake-ups get an entry even without commands.
func (p *proposer) requestBackgroundEntry() {
	if p.proposals.isEmpty() && (p.state.HasWakeUps || p.hasDueTimer()) {
		p.proposals.requestEntry()
	}
}

// hasDueTimer reports whether an entry that is proposed now would fire a timer.
func (p *proposer) hasDueTimer() bool {
	return p.state.HasDueTimer(p.clock.GetTime(), p.getElapsedTime(p.loop.Now()))
}

// getElapsedTime returns Entry.ElapsedTime for an entry that is proposed at now. The intervals of successive leaders
// do not overlap, because a Leader is created after it has applied its predecessors' entries.
func (p *proposer) getElapsedTime(now time.Duration) int64 {
	return groupclock.GetMinimumElapsedTime(p.getIdleTime(now))
}

func (p *proposer) proposeEntries() { p.proposals.flushEntries(p.tryProposeEntry) }

// tryProposeEntry fails while leadership is being handed over.
func (p *proposer) tryProposeEntry(entry *enginepb.Entry, commandCount int, now time.Duration) bool {
	entry.FormatVersion, entry.SchemaFingerprint = formatversion.Latest, formatversion.GetFingerprint()
	entry.Time = p.clock.GetTime()
	entry.LatestTime, entry.ElapsedTime = p.clock.GetLatestTime(entry.Time), p.getElapsedTime(now)
	entry.TimerBudget = uint32(p.background.getTimerBudget(commandCount))
	wakeBudget := p.background.takeWakeBudget(p.getBusyTransactionCount(), p.streams.hasRecoveringPeer())
	entry.WakeBudget = max(entry.WakeBudget, uint32(wakeBudget))
	entry.PausesAnswers = p.getBusyTransactionCount() >= maxBusyCountForAnswers && now-p.lastAnswerTime < minAnswerInterval
	entry.Audit = entry.FullAudit || now-p.lastAuditTime >= auditInterval
	entry.FullAudit = entry.FullAudit || (entry.Audit && now-p.lastFullAuditTime >= fullAuditInterval)
	p.backups.addCut(entry) // A cut overrides Audit and FullAudit.
	entry.FetchAttesters = p.selectFetchAttester()
	p.configuration.fillEntry(entry)
	entry.Acknowledgments = p.streams.appendAcknowledgments(entry.Acknowledgments)
	entry.RandomSeed = entry.RandomSeed[:0]
	for len(entry.RandomSeed) < 32 {
		entry.RandomSeed = binary.LittleEndian.AppendUint64(entry.RandomSeed, p.loop.Random().Uint64())
	}
	p.encoded = wire.Append(p.encoded[:0], entry)
	if err := p.log.Propose(p.encoded); err != nil {
		return false
	}
	p.configuration.handleProposed()
	if !entry.PausesAnswers {
		p.lastAnswerTime = now
	}
	if entry.Audit {
		p.lastAuditTime = now
	}
	if entry.FullAudit {
		p.lastFullAuditTime = now
	}
	p.lastProposeTime = now
	return true
}

// handleApplied returns the proposed entry that has been applied.
func (p *proposer) handleApplied(applied *stateview.AppliedEntry) (proposed *enginepb.Entry) {
	hasBacklog := p.state.HasDueTimer(p.state.Time, 0) || p.hasFetchBacklog()
	// The commit delay is that of the applied entry only while the queue still has it.
	p.background.adaptToDelay(p.loop.Now(), p.proposals.getCommitDelay(), p.state.HasWakeUps, hasBacklog)
	proposed = p.proposals.handleApplied(applied.RandomSeed)
	p.requestBackgroundEntry()
	return proposed
}
