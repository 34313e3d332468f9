package engine

import "github.com/gendry-freight/reprise/internal/format/pb/peerpb"

// This file implements deadlock.Group.

// GetLockWaitHash is [lock.State.GetWaitHash].
func (s *State) GetLockWaitHash() uint64 { return s.lock.GetWaitHash() }

// ScanLockRequests is [lock.State.ScanRequests].
func (s *State) ScanLockRequests(cursor *peerpb.LockCursor, limit int, seed uint64) ([]*peerpb.LockRequest, *peerpb.LockCursor) {
	return s.lock.ScanRequests(cursor, limit, seed)
}

// ConfirmLockRequestAtHome is [home.State.ConfirmLockRequest].
func (s *State) ConfirmLockRequestAtHome(r *peerpb.LockRequest) bool {
	return s.home.ConfirmLockRequest(r)
}

// HasAppliedReleases is [lock.State.HasAppliedReleases].
func (s *State) HasAppliedReleases(r *peerpb.LockRequest) bool { return s.lock.HasAppliedReleases(r) }

// ConfirmLockRequestAtOwner is [lock.State.ConfirmRequest].
func (s *State) ConfirmLockRequestAtOwner(r *peerpb.LockRequest) bool {
	return s.lock.ConfirmRequest(r)
}
