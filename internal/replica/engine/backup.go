package engine

import "github.com/gendry-freight/reprise/internal/format/pb/enginepb"

// GetBackupCut returns the group's latest cut, or nil. The caller must not modify it.
func (s *State) GetBackupCut() *enginepb.BackupCut { return s.root.BackupCut }

// BeginsBackupEpoch reports whether the present state is the group's part of a backup, given that entry is next.
func (s *State) BeginsBackupEpoch(entry *enginepb.Entry) bool {
	return entry.BackupCut.GetEpoch() > s.root.BackupCut.GetEpoch()
}

func (s *State) applyBackupCut(entry *enginepb.Entry) {
	if s.BeginsBackupEpoch(entry) {
		s.root.BackupCut = &enginepb.BackupCut{Epoch: entry.BackupCut.Epoch, Slot: entry.BackupCut.Slot}
	}
}
