package engine

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// exportBatchBytes is the size at which a batch is complete. exportRowBytes is charged for the fixed fields of a row.
const (
	exportBatchBytes = 256 << 10
	exportRowBytes   = 128
)

// ValueScanner passes each address and stored value of a data store to visit.
type ValueScanner func(visit func(address, stored []byte)) error

// exporter collects rows, which share memory with the state.
type exporter struct {
	state     *State
	add       func(*exportpb.Batch) error
	batch     *exportpb.Batch
	byteCount int
	// err is the first failure.
	err error
}

// Export passes the rows of a sealed state to add. It fails if the cluster was not settled.
func (s *State) Export(scanValues ValueScanner, add func(*exportpb.Batch) error) error {
	s.flushRecords()
	e := &exporter{state: s, add: add, batch: &exportpb.Batch{Header: s.exportHeader()}}
	e.flushBatch()
	e.recordError(scanValues(e.addValue))
	e.addQuarantinedKeys()
	e.addMessages()
	scanSorted(&s.transactions, e.addTransaction)
	scanSorted(&s.participations, e.addParticipation)
	e.addTopics()
	for _, sequence := range s.ListScheduledStarts() {
		row := exportStart(s.GetScheduledStart(sequence))
		row.Sequence = sequence
		addRow(e, &e.batch.ScheduledStarts, row, len(row.Input))
	}
	e.addRestoreItems()
	e.flushBatch()
	return e.err
}

func (e *exporter) recordError(err error) { e.err = cmp.Or(e.err, err) }

func (e *exporter) flushBatch() {
	if e.err == nil {
		e.err = e.add(e.batch)
	}
	e.batch, e.byteCount = &exportpb.Batch{}, 0
}

// addRow appends to rows, which is a field of e.batch. byteCount is the size of the row's variable fields.
func addRow[T any](e *exporter, rows *[]*T, row *T, byteCount int) {
	*rows = append(*rows, row)
	e.byteCount += exportRowBytes + byteCount
	if e.byteCount >= exportBatchBytes {
		e.flushBatch()
	}
}

// scanSorted is scanRecords in ascending order of number.
func scanSorted[T any, P decodedRecord[T]](table *recordTable[T, P], visit func(P)) {
	numbers := make([]uint64, 0, table.cells.GetCount())
	table.cells.Scan(func(number uint64, _ []byte) { numbers = append(numbers, number) })
	slices.Sort(numbers)
	storage := P(new(T))
	for batch := range slices.Chunk(numbers, PrefetchBatchSize) {
		table.cells.PrefetchCells(batch)
		for _, number := range batch {
			visit(table.peekRecord(number, storage))
		}
	}
}

func (e *exporter) addValue(address, stored []byte) {
	value, isWellFormed := decodeAccountValue(address, stored)
	if kind := keyspace.GetKind(address); !isWellFormed || kind != keyspace.Counter && kind != keyspace.Map {
		e.recordError(fmt.Errorf("the %d stored bytes at address %q are neither a counter nor a map entry", len(stored), address))
	}
	if value.amount != 0 || len(value.value) > 0 {
		row := &exportpb.Value{Address: bytes.Clone(address), Amount: value.amount, Content: value.value}
		addRow(e, &e.batch.Values, row, len(address)+len(stored))
	}
}

func (e *exporter) getMonotonicTime(kind timerKind, operationID uint32, subject uint64) int64 {
	if dueTime, exists := e.state.findMonotonicTimer(newTimer(0, kind, operationID, subject)); exists {
		return max(1, int64(dueTime))
	}
	return 0
}

func (e *exporter) addQuarantinedKeys() {
	s := e.state
	s.quarantineIndex.Scan(func(item memory.Item) bool {
		var key numberKey
		if address, isKey := s.quarantinedAddresses.Get(key.encodeKey(item.Rank)); isKey {
			_, amount, _ := s.findQuarantinedKey(address)
			addRow(e, &e.batch.QuarantinedKeys, &exportpb.QuarantinedKey{Address: address, InitialAmount: &amount}, len(address))
		}
		return true
	})
}

func (s *State) exportHeader() *exportpb.Header {
	root := s.root
	header := &exportpb.Header{
		FormatVersion: formatversion.Latest, Group: uint32(s.group), GroupCount: uint32(s.groupCount),
		Time: root.Time, MonotonicTime: root.MonotonicTime, Clock: root.Clock,
		Sequence: root.Sequence, PublicationSequence: root.PublicationSequence,
		HistorySequence: root.HistorySequence, HistoryHash: root.HistoryHash,
		LastVersion2HistorySequence: root.LastVersion2HistorySequence, BackupEpoch: root.BackupCut.GetEpoch(),
		LastDeploymentNumber: root.LastDeploymentNumber, DeploymentRevision: root.DeploymentRevision,
		MapFields: root.MapFields, Configuration: exportConfiguration(root.Configuration), Restorations: s.exportRestorations(),
	}
	for _, stream := range root.Streams {
		header.Streams = append(header.Streams, &exportpb.Stream{LastSent: stream.LastSent, LastReceived: stream.LastReceived})
	}
	for _, d := range root.Deployments {
		header.Deployments = append(header.Deployments, &exportpb.Deployment{
			Number: d.Number, Digest: d.Digest, Manifest: wire.Encode(d.Manifest), Revision: d.Revision, IsPaused: d.Paused,
			Activation: d.Activation, FirstActivation: d.FirstActivation, ActivationTime: d.ActivationTime,
			FirstActivationTime: d.FirstActivationTime, StagingTime: d.StagingTime, LastOutcomeTime: d.LastOutcomeTime,
		})
	}
	if exclusion := root.Exclusion; exclusion != nil {
		header.Exclusion = &exportpb.Exclusion{Slot: exclusion.Slot, Deployments: exclusion.Deployments, Time: exclusion.Time}
	}
	if root.ShardMap != nil {
		header.ShardMap = &exportpb.ShardMap{Epoch: root.ShardMap.Epoch, Groups: root.ShardMap.Groups}
	}
	for _, a := range root.PastActivations {
		header.PastActivations = append(header.PastActivations, &exportpb.Activation{Sequence: a.Sequence, Time: a.Time, Digest: a.Digest, Programs: a.Programs})
	}
	return header
}
