package engine

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
)

// An import is a pure function from the rows of export.proto to a state. It derives all counts, indexes, timers, locks and
// reserved amounts. It may queue messages to other groups, but must not end a transaction or accept a message, because it
// writes no history. Such work gets a timer instead.

const firstVersionWithConfirmations = 7

// Import fills a new State, whose empty data store is attached, from the batches that readBatches passes to add. The
// State is unusable after an error.
func (s *State) Import(readBatches func(add func(*exportpb.Batch) error) error) (err error) {
	var header *exportpb.Header
	err = readBatches(func(batch *exportpb.Batch) (err error) {
		defer recoverImportFailure(&err)
		if header == nil {
			header = batch.Header
			return s.importHeader(header)
		}
		s.importRows(batch)
		if header.FormatVersion < firstVersionWithConfirmations {
			s.restoration.DeriveConfirmations(header, batch)
		}
		return nil
	})
	if err != nil {
		return err
	}
	defer recoverImportFailure(&err)
	modifyInEntries(s, s.channel.ListLaterWaiters(), s.channel.ChooseSelectors)
	if s.shared.Root.HistorySequence != header.HistorySequence {
		return fmt.Errorf("the import has advanced the history from block %d to %d", header.HistorySequence, s.shared.Root.HistorySequence)
	}
	return nil
}

// recoverImportFailure must be deferred directly. Rows that contradict each other fail an assertion.
func recoverImportFailure(err *error) {
	if failure := recover(); failure != nil {
		*err = fmt.Errorf("the rows describe no valid state: %v", failure)
	}
}

func (s *State) importHeader(header *exportpb.Header) error {
	if err := formatversion.CheckRestorable(header.FormatVersion); err != nil {
		return err
	}
	if row := header.ShardMap; row != nil {
		s.shared.Root.ShardMap = proto.CloneOf(&enginepb.ShardMap{Epoch: row.Epoch, GroupCount: header.GroupCount, Groups: row.Groups, RemovedGroups: row.RemovedGroups})
	}
	if err := s.adoptChangedShardMap(); err != nil {
		return err
	}
	if !s.shared.ShardMap.IsInitial() {
		s.shared.Root.Handover = &enginepb.Handover{}
	}
	if int(header.Group) != s.shared.Group || len(header.Streams) != s.shared.GroupCount {
		return fmt.Errorf("the rows are from group %d of %d, expected group %d of %d",
			header.Group, len(header.Streams), s.shared.Group, s.shared.GroupCount)
	}
	header, root := proto.CloneOf(header), s.shared.Root
	root.Time, root.MonotonicTime, root.Clock = header.Time, header.MonotonicTime, header.Clock
	root.Sequence, root.PublicationSequence = header.Sequence, header.PublicationSequence
	root.HistorySequence, root.HistoryHash = header.HistorySequence, header.HistoryHash
	root.LastVersion2HistorySequence = header.LastVersion2HistorySequence
	for group, row := range header.Streams {
		root.Streams[group] = &enginepb.Stream{LastSent: row.LastSent, LastAcknowledged: row.LastSent, LastReceived: row.LastReceived}
	}
	if header.BackupEpoch != 0 {
		root.BackupCut = &enginepb.BackupCut{Epoch: header.BackupEpoch}
	}
	if err := s.catalog.ImportHeader(header); err != nil {
		return err
	}
	s.shared.Root.AbortCount = header.AbortCount
	s.handover.ImportPlacement(header.Placement)
	s.restoration.ImportRestorations(header.Restorations)
	return s.checkShardMap(root.ShardMap)
}

// importRows treats batch as one entry, so that the memory of its records is reused.
func (s *State) importRows(batch *exportpb.Batch) {
	s.beginEntry()
	for _, row := range batch.Values {
		s.participant.ImportValue(row)
	}
	applyEach(s, batch.Messages, s.channel.ImportMessage)
	applyPrefetched(s, batch.Transactions, s.home.PrefetchImport, s.home.ImportTransaction)
	applyEach(s, batch.Participations, s.participant.ImportParticipation)
	applyEach(s, batch.Subscriptions, s.channel.ImportSubscription)
	applyEach(s, batch.Subscribers, s.channel.ImportSubscriber)
	applyEach(s, batch.ScheduledStarts, s.children.ImportScheduledStart)
	applyEach(s, batch.RestoreItems, s.restoration.ImportRestoreItem)
	applyEach(s, batch.ConfirmationItems, s.restoration.ImportConfirmation)
	s.endEntry()
}

// pauseMargin is the longest pause that a lock timeout outlasts. It equals the default timeout of 'cluster upgrade'.
const pauseMargin = 10 * time.Minute

// ExcludePauseFromLockTimeouts follows the Import of a state that an upgrade has sealed. No holder can release a lock during
// the pause, so each waiter keeps its remaining timeout as a monotonic timer, whose clock has stood still since the drain.
func (s *State) ExcludePauseFromLockTimeouts() {
	modifyInEntries(s, s.lock.ListWaiters(), func(waiter holds.Waiter) { s.holds.AddTimeoutMargin(waiter, pauseMargin.Microseconds()) })
}

// modifyInEntries calls modify as in a series of entries, so that the memory of the records is reused.
func modifyInEntries[T any](s *State, elements []T, modify func(T)) {
	const elementsPerEntry = 1024
	for batch := range slices.Chunk(elements, elementsPerEntry) {
		s.beginEntry()
		applyEach(s, batch, modify)
		s.endEntry()
	}
	s.registry.FlushRecords()
}
