package engine

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// An import is a pure function from the rows of export.proto to a state. It derives all counts, indexes, timers, locks and
// reserved amounts. It may queue messages to other groups, but must not end a transaction or accept a message, because it
// writes no history. Such work gets a timer instead.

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
		return s.importRows(batch, header.FormatVersion)
	})
	if err != nil {
		return err
	}
	defer recoverImportFailure(&err)
	s.chooseSelectors()
	s.flushRecords()
	if s.root.HistorySequence != header.HistorySequence {
		return fmt.Errorf("the import has advanced the history from block %d to %d", header.HistorySequence, s.root.HistorySequence)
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
	if header.FormatVersion > formatversion.Latest {
		return formatversion.CheckSupported(header.FormatVersion)
	}
	if int(header.Group) != s.group || len(header.Streams) != s.groupCount {
		return fmt.Errorf("the rows are from group %d of %d, expected group %d of %d",
			header.Group, len(header.Streams), s.group, s.groupCount)
	}
	header, root := proto.CloneOf(header), s.root
	root.Time, root.MonotonicTime, root.Clock = header.Time, header.MonotonicTime, header.Clock
	root.Sequence, root.PublicationSequence = header.Sequence, header.PublicationSequence
	root.HistorySequence, root.HistoryHash = header.HistorySequence, header.HistoryHash
	root.LastVersion2HistorySequence = header.LastVersion2HistorySequence
	root.LastDeploymentNumber, root.DeploymentRevision = header.LastDeploymentNumber, header.DeploymentRevision
	root.MapFields = header.MapFields
	for _, row := range header.PastActivations {
		root.PastActivations = append(root.PastActivations, &enginepb.Activation{Sequence: row.Sequence, Time: row.Time, Digest: row.Digest, Programs: row.Programs})
	}
	for group, row := range header.Streams {
		root.Streams[group] = &enginepb.Stream{LastSent: row.LastSent, LastAcknowledged: row.LastSent, LastReceived: row.LastReceived}
	}
	if header.BackupEpoch != 0 {
		root.BackupCut = &enginepb.BackupCut{Epoch: header.BackupEpoch}
	}
	if row := header.Exclusion; row != nil {
		root.Exclusion = &enginepb.Exclusion{Slot: row.Slot, Deployments: row.Deployments, Time: row.Time}
	}
	if row := header.ShardMap; row != nil {
		root.ShardMap = &enginepb.ShardMap{Epoch: row.Epoch, GroupCount: header.GroupCount, Groups: row.Groups}
	}
	root.Configuration = importConfiguration(header.Configuration)
	s.importRestorations(header.Restorations)
	for _, row := range header.Deployments {
		if err := s.importDeployment(row); err != nil {
			return err
		}
	}
	s.buildRoutes()
	return s.checkShardMap(root.ShardMap)
}

func (s *State) importDeployment(row *exportpb.Deployment) error {
	manifest := &programpb.Manifest{}
	if err := manifest.UnmarshalVT(row.Manifest); err != nil {
		return fmt.Errorf("decode the manifest of deployment %d: %w", row.Number, err)
	}
	s.root.Deployments = append(s.root.Deployments, &enginepb.Deployment{
		Number: row.Number, Digest: row.Digest, Manifest: manifest, Revision: row.Revision, Paused: row.IsPaused,
		Activation: row.Activation, FirstActivation: row.FirstActivation, ActivationTime: row.ActivationTime,
		FirstActivationTime: row.FirstActivationTime, StagingTime: row.StagingTime, LastOutcomeTime: row.LastOutcomeTime,
	})
	return nil
}

// importRows treats batch as one entry, so that the memory of its records is reused.
func (s *State) importRows(batch *exportpb.Batch, formatVersion uint32) error {
	s.beginEntry()
	for _, row := range batch.Values {
		value := accountValue{amount: row.Amount, value: row.Content}
		s.data.Put(row.Address, value.encodeValue(s.accounts.currentBuffer[:0]))
		if row.Amount < 0 {
			s.coverReservations(s.accounts.getAccount(row.Address))
		}
	}
	for _, row := range batch.QuarantinedKeys {
		s.quarantineKey(row.Address, *cmp.Or(row.InitialAmount, &s.accounts.getAccount(row.Address).amount))
	}
	for _, row := range batch.Messages {
		s.importMessage(row)
	}
	for rows := range slices.Chunk(batch.Transactions, PrefetchBatchSize) {
		s.prefetchImport(rows)
		applyEach(s, rows, func(row *exportpb.Transaction) { s.importTransaction(row, formatVersion) })
	}
	applyEach(s, batch.Participations, s.importParticipation)
	applyEach(s, batch.Subscriptions, s.importSubscription)
	applyEach(s, batch.Subscribers, s.importSubscriber)
	applyEach(s, batch.ScheduledStarts, s.importScheduledStart)
	applyEach(s, batch.RestoreItems, s.importRestoreItem)
	s.endEntry()
	return nil
}

// coverReservations raises and quarantines a counter that is negative or below its reservations. Format version 2 has
// accepted such changes from a worker without the SDK.
func (s *State) coverReservations(a *account) {
	if a.amount < a.reserved {
		a.amount = a.reserved
		s.quarantineKey(a.address, a.amount)
	}
}
