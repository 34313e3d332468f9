package leader

import "github.com/gendry-freight/reprise/internal/format/pb/enginepb"

// backupManager logs the cuts of backups, and the operator's decisions after a restore.
//
// A frame carries the epoch that its sender has applied, and the next entry that this leader proposes cuts for
// that epoch before it applies anything. A chunk that was sealed after the sender's cut is therefore applied after
// the receiver's cut, and a chunk that was applied after the receiver's cut is trimmed after the sender's. So
// every stream of a backup has last_acknowledged <= the receiver's last_received <= last_sent: each message is
// either applied or still in its outbox.
type backupManager struct {
	proposals  *proposalQueue
	selectSlot func() int
	// knownEpoch is the highest epoch that was requested or received, and loggedEpoch the highest in an entry.
	knownEpoch, loggedEpoch uint64
}

func newBackupManager(proposals *proposalQueue, appliedEpoch uint64, selectSlot func() int) *backupManager {
	return &backupManager{proposals: proposals, selectSlot: selectSlot, loggedEpoch: appliedEpoch}
}

func (m *backupManager) observeEpoch(epoch uint64) { m.knownEpoch = max(m.knownEpoch, epoch) }

func (m *backupManager) beginBackup(epoch uint64, done func(isApplied bool)) {
	m.observeEpoch(epoch)
	m.proposals.reserveEntryWithCallback(0, done)
}

// addCut is called for each entry right before it is proposed. The audit confirms the checkpoint.
func (m *backupManager) addCut(entry *enginepb.Entry) {
	if m.knownEpoch > m.loggedEpoch {
		m.loggedEpoch = m.knownEpoch
		entry.BackupCut = &enginepb.BackupCut{Epoch: m.knownEpoch, Slot: uint32(m.selectSlot())}
		entry.Audit, entry.FullAudit = true, true
	}
}

func (m *backupManager) updateRestore(update *enginepb.RestoreUpdate, done func(isApplied bool)) {
	entry := m.proposals.reserveEntryWithCallback(update.SizeVT(), done)
	entry.RestoreUpdates = append(entry.RestoreUpdates, update)
}
