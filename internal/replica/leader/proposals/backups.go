package proposals

import "github.com/gendry-freight/reprise/internal/format/pb/enginepb"

// BackupManager logs the cuts of backups, and the operator's decisions after a restore.
//
// A frame carries the epoch that its sender has applied, and the next entry that this leader proposes cuts for
// that epoch before it applies anything. A chunk that was sealed after the sender's cut is therefore applied after
// the receiver's cut, and a chunk that was applied after the receiver's cut is trimmed after the sender's. So
// every stream of a backup has last_acknowledged <= the receiver's last_received <= last_sent: each message is
// either applied or still in its outbox.
type BackupManager struct {
	proposals  *Queue
	selectSlot func() int
	// knownEpoch is the highest epoch that was requested or received, and loggedEpoch the highest in an entry.
	knownEpoch, loggedEpoch uint64
}

// NewBackupManager takes selectSlot, which returns the replica that writes a checkpoint.
func NewBackupManager(proposals *Queue, appliedEpoch uint64, selectSlot func() int) *BackupManager {
	return &BackupManager{proposals: proposals, selectSlot: selectSlot, loggedEpoch: appliedEpoch}
}

// ObserveEpoch makes the next entry cut for epoch, unless the log has reached it.
func (m *BackupManager) ObserveEpoch(epoch uint64) { m.knownEpoch = max(m.knownEpoch, epoch) }

// BeginBackup is ObserveEpoch, and requests that entry.
func (m *BackupManager) BeginBackup(epoch uint64, done func(isApplied bool)) {
	m.ObserveEpoch(epoch)
	m.proposals.ReserveEntryWithCallback(0, done)
}

// addCut is called for each entry right before it is proposed. The audit confirms the checkpoint.
func (m *BackupManager) addCut(entry *enginepb.Entry) {
	if m.knownEpoch > m.loggedEpoch {
		m.loggedEpoch = m.knownEpoch
		entry.BackupCut = &enginepb.BackupCut{Epoch: m.knownEpoch, Slot: uint32(m.selectSlot())}
		entry.Audit, entry.FullAudit = true, true
	}
}

// UpdateRestore queues update. done is as for Queue.ReserveEntryWithCallback.
func (m *BackupManager) UpdateRestore(update *enginepb.RestoreUpdate, done func(isApplied bool)) {
	entry := m.proposals.ReserveEntryWithCallback(update.SizeVT(), done)
	entry.RestoreUpdates = append(entry.RestoreUpdates, update)
}
