package engine

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// The source cluster of a restore ran on after its backup, and nothing in the backup tells what it sent. So a restored
// group infers nothing: it holds every endpoint with effects (held_requests.go) and stops its timers (timer_clock.go)
// until the operator's RestoreUpdates end that.

// RestoreOptions must be equal for all replicas of a group.
type RestoreOptions struct {
	BackupID string
	// OriginClusterID is the cluster ID from which idempotency keys derive.
	OriginClusterID string
	// BackupTime is the highest log time of any group in the backup.
	BackupTime int64
	// HistorySequence is the last block of the source in the backup. The conversion of an earlier format may have added more.
	HistorySequence uint64
	// AnsweredKeys has results of ListAnsweredKeys for the last transactions of the backup's history.
	AnsweredKeys []string
}

// MarkRestored turns a state that was loaded from a backup into the initial state of a new cluster's group.
// Every replica of that group calls it once, before its first entry.
func (s *State) MarkRestored(options RestoreOptions) {
	s.root.Time = max(s.root.Time, options.BackupTime)
	s.root.Clock = max(s.root.Clock, s.root.Time)
	s.root.Restoration = &enginepb.Restoration{
		BackupId: options.BackupID, OriginClusterId: options.OriginClusterID, BackupTime: s.getTimerTime(),
		HistorySequence: options.HistorySequence, Predecessors: s.ListRestorations(),
		HeldEndpoints: s.root.Restoration.GetHeldEndpoints(),
	}
	s.holdNewEndpoints(nil, s.root.Configuration)
	// The new cluster must not fetch from the source's URLs or expire results by its retention.
	s.root.BackupCut, s.root.Exclusion, s.root.Configuration = nil, nil, nil
	s.visitPendingFetches(s.holdSourceRequest)
	s.flushRecords()
	s.recordAnsweredKeys(options.AnsweredKeys)
}

// ListRestorations returns the restores from which the group descends, oldest first, without their holds.
func (s *State) ListRestorations() []*enginepb.Restoration {
	latest := proto.CloneOf(s.root.Restoration)
	if latest == nil {
		return nil
	}
	restorations := append(latest.Predecessors, latest)
	latest.Predecessors, latest.HeldEndpoints, latest.OriginClusterId = nil, nil, ""
	return restorations
}

// GetRestoration returns nil unless the group was restored from a backup. The caller must not modify it.
func (s *State) GetRestoration() *enginepb.Restoration { return s.root.Restoration }

// RestoreStatus shares no mutable memory with the state.
type RestoreStatus struct {
	Group int
	// Restoration and Configuration may be nil.
	Restoration                       *enginepb.Restoration
	Configuration                     *enginepb.Configuration
	OpenTransactionCount, HeldIDCount int
	// TimerLag is how far the timer clock is behind the log time.
	TimerLag int64
}

// GetRestoreStatus describes the group at logTime.
func (s *State) GetRestoreStatus(logTime int64) RestoreStatus {
	return RestoreStatus{
		Group: s.group, Restoration: proto.CloneOf(s.root.Restoration), Configuration: s.GetConfiguration(),
		OpenTransactionCount: s.GetUsage().OpenTransactionCount, HeldIDCount: s.heldIDs.GetCount(),
		TimerLag: logTime - s.convertLogTime(logTime),
	}
}

func (s *State) applyRestoreUpdate(update *enginepb.RestoreUpdate) {
	if s.root.Restoration == nil {
		return
	}
	s.updateSourceRequests(update)
	s.releaseEndpoint(update.ReleasedEndpoint)
	if update.ResumesTimers {
		s.resumeAllGroups()
	}
}

func (s *State) searchHeldEndpoints(name string) (index int, exists bool) {
	return slices.BinarySearchFunc(s.root.Restoration.GetHeldEndpoints(), name,
		func(endpoint *enginepb.HeldEndpoint, name string) int { return cmp.Compare(endpoint.Name, name) })
}

func (s *State) holdEndpoint(name string) {
	if index, exists := s.searchHeldEndpoints(name); !exists {
		restoration := s.root.Restoration
		restoration.HeldEndpoints = slices.Insert(restoration.HeldEndpoints, index,
			&enginepb.HeldEndpoint{Name: strings.Clone(name), BackupTime: restoration.BackupTime})
	}
}

func (s *State) releaseEndpoint(name string) {
	if index, exists := s.searchHeldEndpoints(name); exists {
		s.root.Restoration.HeldEndpoints = slices.Delete(s.root.Restoration.HeldEndpoints, index, index+1)
	}
}

// holdNewEndpoints holds each endpoint that has effects in next and not in previous. The source may have added it after
// the backup.
func (s *State) holdNewEndpoints(previous, next *enginepb.Configuration) {
	for _, endpoint := range next.GetEndpoints() {
		hadEffects := slices.ContainsFunc(previous.GetEndpoints(), func(other *enginepb.EndpointDeclaration) bool {
			return other.Name == endpoint.Name && !other.ReadOnly
		})
		if !endpoint.ReadOnly && !hadEffects {
			s.holdEndpoint(endpoint.Name)
		}
	}
}

// IsEndpointHeld reports whether a restore holds the new requests to an endpoint.
func (s *State) IsEndpointHeld(name string) bool {
	_, isHeld := s.searchHeldEndpoints(name)
	return isHeld
}
