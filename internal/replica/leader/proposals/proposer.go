package proposals

import (
	"encoding/binary"
	"time"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/attestation"
	"github.com/gendry-freight/reprise/internal/replica/groupclock"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

const (
	// idleEntryInterval keeps the log time, the state hash comparison and outbox trimming current.
	idleEntryInterval = time.Second
	auditInterval     = 100 * time.Millisecond
	fullAuditInterval = 5 * time.Second
)

// ProposerConfig holds the dependencies of a Proposer.
type ProposerConfig struct {
	Loop          platform.Loop
	Propose       func(data []byte, notifiedSlots uint32, onCommit func(index uint64)) error
	Outputs       *attestation.OutputGate
	Clock         *groupclock.Clock
	State         *stateview.Summary
	Proposals     *Queue
	Allowances    *Allowances
	Configuration *ConfigurationWriter
	Backups       *BackupManager
	ArchiveEpochs *ArchiveEpochs

	SelectFetchAttester   func() uint32
	ListDeferredDeadlines func() []uint64
	ListGroupLimits       func() []*enginepb.GroupLimit
	AppendAcknowledgments func([]*enginepb.Acknowledgment) []*enginepb.Acknowledgment
}

// Proposer takes entries from the Queue, fills in the fields that are not commands, and appends them to the
// log. No component depends on it.
type Proposer struct {
	ProposerConfig
	lastProposeTime, lastAuditTime, lastFullAuditTime time.Duration
	// encoded is reused for each entry.
	encoded []byte
	// refusal is the log's error for the last attempt to propose an entry with commands.
	refusal error
}

// NewProposer requests the first entry of the term. That entry is a full audit, so that its confirmation covers the
// transactions whose fetches this leader takes over.
func NewProposer(config ProposerConfig) *Proposer {
	now := config.Loop.Now()
	config.Proposals.requestEntry()
	return &Proposer{
		ProposerConfig:  config,
		lastProposeTime: now, lastAuditTime: now - auditInterval, lastFullAuditTime: now - fullAuditInterval,
	}
}

// RequestFullAudit makes the next audit cover the records of the open transactions.
func (p *Proposer) RequestFullAudit() { p.lastFullAuditTime = p.Loop.Now() - fullAuditInterval }

// getIdleTime returns the time from the last proposal to now.
func (p *Proposer) getIdleTime(now time.Duration) time.Duration { return now - p.lastProposeTime }

// HandleTick requests an entry on an idle group.
func (p *Proposer) HandleTick(now time.Duration) {
	p.Proposals.flushSeparateCommands()
	if !p.Proposals.hasUnappliedEntries() && p.getIdleTime(now) >= idleEntryInterval {
		p.Proposals.requestEntry()
	}
	p.requestTimerEntry()
}

// requestTimerEntry makes sure that due timers get an entry even without commands.
func (p *Proposer) requestTimerEntry() {
	if p.Proposals.IsEmpty() && p.hasDueTimer() {
		p.Proposals.requestEntry()
	}
}

// hasDueTimer reports whether an entry that is proposed now would fire a timer.
func (p *Proposer) hasDueTimer() bool {
	return p.State.HasDueTimer(p.Clock.GetTime(), p.getElapsedTime(p.Loop.Now()))
}

// getElapsedTime returns Entry.ElapsedTime for an entry that is proposed at now. The intervals of successive leaders
// do not overlap, because a Leader is created after it has applied its predecessors' entries.
func (p *Proposer) getElapsedTime(now time.Duration) int64 {
	return groupclock.GetMinimumElapsedTime(p.getIdleTime(now))
}

// ProposeEntries appends the entries that are due to the log. A confirmation gets an entry of its own only if no command
// waits for one.
func (p *Proposer) ProposeEntries() {
	if p.Allowances.hasGrants() && p.Proposals.hasIdlePipeline() {
		p.Proposals.requestEntry()
	}
	p.Proposals.FlushEntries(p.tryProposeEntry)
	if p.Outputs.GetUnloggedConfirmation().Index != 0 && p.Proposals.tryAcquireEmptyEntry() {
		_ = p.appendToLog(nil) // The next call tries again.
	}
}

// appendToLog proposes entry, which may be nil, behind the latest confirmation that the log lacks.
func (p *Proposer) appendToLog(entry *enginepb.Entry) error {
	confirmation, proposeTime := p.Outputs.GetUnloggedConfirmation(), p.Loop.Now()
	p.encoded = confirmation.AppendTo(p.encoded[:0])
	if entry != nil {
		p.encoded = wire.Append(p.encoded, entry)
	}
	err := p.Propose(p.encoded, entry.GetFetchAttesters(), func(index uint64) {
		if entry != nil {
			p.Proposals.committedCount++
			p.Proposals.replicationDelay = p.Loop.Now() - proposeTime
		}
		p.Outputs.HandleCommitted(confirmation, index)
	})
	if err == nil {
		p.Outputs.HandleProposed()
	}
	return err
}

// tryProposeEntry fails while leadership is being handed over.
func (p *Proposer) tryProposeEntry(entry *enginepb.Entry, commandCount int, now time.Duration) bool {
	entry.FormatVersion, entry.SchemaFingerprint = formatversion.Latest, formatversion.GetFingerprint()
	entry.Time, entry.FollowsMove = p.Clock.GetTime(), p.State.HasSeenMove
	entry.LatestTime, entry.ElapsedTime = p.Clock.GetLatestTime(entry.Time), p.getElapsedTime(now)
	p.Allowances.fillEntry(entry, commandCount)
	entry.Audit = entry.FullAudit || now-p.lastAuditTime >= auditInterval
	entry.FullAudit = entry.FullAudit || (entry.Audit && now-p.lastFullAuditTime >= fullAuditInterval)
	p.Backups.addCut(entry) // A cut overrides Audit and FullAudit.
	p.ArchiveEpochs.fillEntry(entry, commandCount)
	entry.FetchAttesters = p.SelectFetchAttester()
	p.Configuration.fillEntry(entry)
	entry.DeferredDeadlines, entry.GroupLimits = p.ListDeferredDeadlines(), p.ListGroupLimits()
	entry.Acknowledgments = p.AppendAcknowledgments(entry.Acknowledgments)
	entry.RandomSeed = entry.RandomSeed[:0]
	for len(entry.RandomSeed) < 32 {
		entry.RandomSeed = binary.LittleEndian.AppendUint64(entry.RandomSeed, p.Loop.Random().Uint64())
	}
	p.refusal = p.appendToLog(entry)
	if p.refusal != nil {
		return false
	}
	p.Configuration.handleProposed()
	p.Allowances.handleProposed()
	if entry.Audit {
		p.lastAuditTime = now
	}
	if entry.FullAudit {
		p.lastFullAuditTime = now
	}
	p.lastProposeTime = now
	return true
}

// GetRefusal returns nil unless the log refuses the next entry. No later entry can overtake that one.
func (p *Proposer) GetRefusal() error { return p.refusal }

// HandleApplied returns the proposed entry that has been applied.
func (p *Proposer) HandleApplied(applied *stateview.AppliedEntry) (proposed *enginepb.Entry) {
	p.Allowances.handleApplied()
	proposed = p.Proposals.handleApplied(applied.RandomSeed)
	p.requestTimerEntry()
	return proposed
}
