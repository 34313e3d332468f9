package leader

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// backupManager logs the cuts of backups, and holds back the fetches of a restored group.
//
// A frame carries the epoch that its sender has applied, and the next entry that this leader proposes cuts for
// that epoch before it applies anything. A chunk that was sealed after the sender's cut is therefore applied after
// the receiver's cut, and a chunk that was applied after the receiver's cut is trimmed after the sender's. So
// every stream of a backup has last_acknowledged <= the receiver's last_received <= last_sent: each message is
// either applied or still in its outbox.
type backupManager struct {
	*Leader
	// knownEpoch is the highest epoch that was requested or received, and loggedEpoch the highest in an entry.
	knownEpoch, loggedEpoch uint64
	// heldTransactions had a fetch when this Leader found its group paused. No fetch is added during a pause.
	heldTransactions []uint64
}

func (m *backupManager) attachLeader(l *Leader) {
	m.Leader, m.loggedEpoch = l, l.State.GetBackupCut().GetEpoch()
}

func (m *backupManager) observeEpoch(epoch uint64) { m.knownEpoch = max(m.knownEpoch, epoch) }

// addCut is called for each entry right before it is proposed. The audit confirms the checkpoint.
func (m *backupManager) addCut(entry *enginepb.Entry) {
	if m.knownEpoch > m.loggedEpoch && m.FormatVersion >= formatversion.Backups {
		m.loggedEpoch = m.knownEpoch
		entry.BackupCut = &enginepb.BackupCut{Epoch: m.knownEpoch, Slot: uint32(m.SelectBackupSlot())}
		entry.Audit, entry.FullAudit = true, true
	}
}

// BeginBackup cuts for epoch, unless the group has reached it. done gets true once the cut is applied, or false
// if the term ends first.
func (l *Leader) BeginBackup(epoch uint64, done func(isApplied bool)) {
	l.backups.observeEpoch(epoch)
	l.proposer.reserveWithCallback(done)
}

// ResumeRestore proposes resumption. done gets true once it is applied, or false if the term ends first.
func (l *Leader) ResumeRestore(resumption *enginepb.Resumption, done func(isApplied bool)) {
	if open := l.proposer.open; open != nil && open.entry.Resumption != nil {
		l.proposer.sealProposal()
	}
	l.proposer.reserveWithCallback(done).entry.Resumption = resumption
}

func (m *backupManager) checkNotPaused() *request.Error {
	if restoration := m.State.GetRestoration(); restoration.GetIsPaused() {
		return request.NewError(request.FailedPrecondition,
			"group %d is paused after the restore of backup %s; 'reprise restore resume' ends the pause", m.Self.Group, restoration.BackupId)
	}
	return nil
}

// resumeFetches takes over the fetches of a transaction from the previous leader, at once or after the pause.
func (m *backupManager) resumeFetches(t *engine.Transaction) {
	if !m.State.GetRestoration().GetIsPaused() {
		m.fetches.takeOverFetches(t)
	} else if slices.ContainsFunc(t.Pending, engine.IsFetch) {
		m.heldTransactions = append(m.heldTransactions, t.Number)
	}
}

func (m *backupManager) handleApplied(entry *enginepb.Entry) {
	if entry.Resumption == nil {
		return
	}
	for _, number := range m.heldTransactions {
		if t := m.State.FindTransaction(number); t != nil {
			m.fetches.takeOverFetches(t)
		}
	}
	m.heldTransactions = nil
	m.releases.isResuming, m.releases.nextResumed = true, 0
}
