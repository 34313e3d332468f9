package engine

import (
	"cmp"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
	"github.com/gendry-freight/reprise/internal/replica/engine/restoration"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// GetBackupCut returns the group's latest cut, or nil. The caller must not modify it.
func (s *State) GetBackupCut() *enginepb.BackupCut { return s.shared.Root.BackupCut }

// BeginsBackupEpoch reports whether the present state is the group's part of a backup, given that entry is next.
func (s *State) BeginsBackupEpoch(entry *enginepb.Entry) bool {
	return entry.BackupCut.GetEpoch() > s.shared.Root.BackupCut.GetEpoch()
}

func (s *State) applyBackupCut(entry *enginepb.Entry) {
	if s.BeginsBackupEpoch(entry) {
		s.shared.Root.BackupCut = &enginepb.BackupCut{Epoch: entry.BackupCut.Epoch, Slot: entry.BackupCut.Slot}
	}
}

// addCutToOutputHash makes every later hash cover the present state, which is that of a backup's checkpoint. The next
// entry could otherwise delete a damaged record, and a peer's hash after it would confirm the checkpoint.
func (s *State) addCutToOutputHash() {
	s.shared.Root.OutputHash = s.GetHash()
}

// RestoreOptions must be equal for all replicas of a group.
type RestoreOptions struct {
	BackupID string
	// OriginClusterID is the cluster ID from which idempotency keys derive.
	OriginClusterID string
	// BackupTime is the highest log time of any group in the backup.
	BackupTime int64
	// EarliestTime, unless zero, is the lowest. The source may have sent unknown requests from then on.
	EarliestTime int64
	// IsExact means that the source has sent only requests whose claims are in the restored state.
	IsExact bool
	// HistorySequence is the last block of the source in the backup. The conversion of an earlier format may have added more.
	HistorySequence uint64
	// WasRestored means that the source began with a restore itself.
	WasRestored bool
	// SourceAborts covers all groups.
	SourceAborts []SourceAbort

	// AnsweredKeys and ambiguousKeys are the results of AddAnsweredKeys.
	AnsweredKeys  []string
	ambiguousKeys []restoration.AmbiguousKey
}

// AddAnsweredKeys takes the record of one of the last transactions of the backup's history.
func (o *RestoreOptions) AddAnsweredKeys(transactionID string, record []byte) {
	keys, ambiguous := home.ListAnsweredKeys(o.OriginClusterID, transactionID, record, o.WasRestored)
	o.AnsweredKeys, o.ambiguousKeys = append(o.AnsweredKeys, keys...), append(o.ambiguousKeys, ambiguous...)
}

// SourceAbort is a transaction that the source has aborted after the cut.
type SourceAbort = restoration.SourceAbort

// MarkRestored turns a state that was loaded from a backup into the initial state of a new cluster's group.
// Every replica of that group calls it once, before its first entry.
func (s *State) MarkRestored(options RestoreOptions) {
	// The timers stop at this group's own time. Another group's may be far ahead, if this one was lost first.
	timerTime, cutTime := s.shared.GetTimerTime(), cmp.Or(options.EarliestTime, s.shared.Root.Time)
	timerLead := s.shared.GetTimerLead(cutTime)
	s.shared.Root.Time = max(s.shared.Root.Time, options.BackupTime)
	s.shared.Root.Clock = max(s.shared.Root.Clock, s.shared.Root.Time)
	s.shared.Root.Restoration = &enginepb.Restoration{
		BackupId: options.BackupID, OriginClusterId: options.OriginClusterID, BackupTime: timerTime, TimerLead: timerLead, CutTime: cutTime,
		HistorySequence: options.HistorySequence, Predecessors: s.restoration.ListRestorations(),
		HeldEndpoints: s.shared.Root.Restoration.GetHeldEndpoints(), IsExact: options.IsExact,
	}
	for _, endpoint := range s.shared.Root.Restoration.HeldEndpoints {
		endpoint.IsReconciled = false // The source may have sent further requests.
	}
	s.restoration.AddSourceAborts(options.SourceAborts)
	s.restoration.HoldNewEndpoints(nil, s.shared.Root.Configuration)
	if s.IsSealed() {
		s.shared.Root.Upgrade = nil // No upgrade is in progress that would end the seal.
	}
	// The new cluster must not fetch from the source's URLs or expire results by its retention.
	s.shared.Root.BackupCut, s.shared.Root.Exclusion, s.shared.Root.Configuration = nil, nil, nil
	if placement := s.shared.Root.Placement; placement != nil {
		placement.Target, placement.StartTime = nil, 0 // It may name groups that the new cluster lacks.
	}
	if options.IsExact {
		s.home.HoldUnrepeatableRequests()
		for _, abort := range options.SourceAborts {
			s.home.ScheduleSourceAbort(abort.ID)
		}
		return
	}
	s.home.HoldSourceRequests()
	s.requireAllConfirmations()
	s.restoration.RecordAnsweredKeys(options.AnsweredKeys)
	s.restoration.RecordReplacedKeys(options.ambiguousKeys)
}

// AwaitsResumption reports whether new requests with effects must wait after an exact restore, because clients may still repeat
// the cancellations that the source has acknowledged.
func (s *State) AwaitsResumption() bool {
	restoration := s.shared.Root.Restoration
	return restoration.GetIsExact() && restoration.ResumptionTime == 0
}

// RestoreStatus shares no mutable memory with the state.
type RestoreStatus struct {
	Group int
	// Restoration and Configuration may be nil.
	Restoration                                         *enginepb.Restoration
	Configuration                                       *enginepb.Configuration
	OpenTransactionCount, HeldIDCount, UnconfirmedCount int
	// TimerLag is how far the timer clock is behind the log time.
	TimerLag int64
}

// GetRestoreStatus describes the group at logTime.
func (s *State) GetRestoreStatus(logTime int64) RestoreStatus {
	unconfirmedCount, _ := s.restoration.GetConfirmationCounts()
	return RestoreStatus{
		Group: s.shared.Group, Restoration: proto.CloneOf(s.shared.Root.Restoration), Configuration: s.catalog.GetConfiguration(),
		OpenTransactionCount: s.GetUsage().OpenTransactionCount, HeldIDCount: s.restoration.GetHeldIDCount(),
		UnconfirmedCount: unconfirmedCount, TimerLag: logTime - s.shared.ConvertLogTime(logTime),
	}
}

func (s *State) applyRestoreUpdate(update *enginepb.RestoreUpdate) {
	if s.shared.Root.Restoration == nil {
		return
	}
	s.restoration.UpdateSourceRequests(update)
	for _, id := range update.AbortedIds {
		s.restoration.AddSourceAborts([]SourceAbort{{ID: id, ErrorCode: abortcode.Terminated}})
		s.home.ScheduleSourceAbort(id)
	}
	s.restoration.SetReconciled(update.ComparedEndpoint, update.IsReconciled)
	s.restoration.ReleaseEndpoint(update.ReleasedEndpoint)
	if update.ResumesTimers {
		s.resumeAllGroups()
	}
}

// resumeAllGroups is the one decision that starts the timers. It travels through the outbox, so that an interrupted
// command cannot divide the groups.
func (s *State) resumeAllGroups() {
	restoration := s.shared.Root.Restoration
	if s.shared.Group != 0 || restoration.ResumptionTime != 0 {
		return
	}
	s.setResumptionTime(s.shared.Root.Time + core.ResumptionDelay.Microseconds())
	message := s.exchange.NewMessage(exchange.KindResume, 0)
	message.Timestamp, message.Sequence = restoration.ResumptionTime, xxh3.HashString(restoration.BackupId)
	for group := 1; group < s.shared.GroupCount; group++ {
		s.exchange.SendMessage(group, message)
	}
}

// handleResume ignores the message of an earlier restore, which was in its sender's outbox at the backup. If the message
// is late, the clock starts now: a jump would fire the timers that were set meanwhile too early.
func (s *State) handleResume(message *exchange.Message) {
	if restoration := s.shared.Root.Restoration; restoration != nil && message.Sequence == xxh3.HashString(restoration.BackupId) {
		s.setResumptionTime(max(message.Timestamp, s.shared.Root.Time))
	}
}

// setResumptionTime converts every marked cutoff, before any later message can be compared with it.
func (s *State) setResumptionTime(resumptionTime int64) {
	s.shared.Root.Restoration.ResumptionTime = resumptionTime
	s.restoration.DeleteObsoleteConfirmations()
	s.timers.ConvertCutoffs(func(timer timers.Timer) {
		switch timer.GetKind() {
		case timers.Wait:
			s.holds.ConvertWaitCutoff(timer.Subject, timer.GetOperationID())
		case timers.TopicTimeout:
			s.channel.ConvertTopicCutoff(timer)
		default:
			s.home.ConvertSleepCutoff(timer.Subject, timer.GetOperationID())
		}
		s.releaseRecords()
	})
}
