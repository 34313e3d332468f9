package core

import (
	"cmp"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// exportBatchBytes is the size at which a batch is complete. ExportRowBytes is charged for the fixed fields of a row.
const (
	exportBatchBytes = 256 << 10
	ExportRowBytes   = 128
)

// Exporter collects rows, which share memory with the state.
type Exporter struct {
	// Shards selects the rows of a move. It is nil for the whole of a settled state.
	Shards    *keyspace.ShardSet
	add       func(*exportpb.Batch) error
	Batch     *exportpb.Batch
	byteCount int
	// err is the first failure.
	err error
}

// NewExporter passes header to add, and later each batch of rows.
func NewExporter(header *exportpb.Header, shards *keyspace.ShardSet, add func(*exportpb.Batch) error) *Exporter {
	e := &Exporter{Shards: shards, add: add, Batch: &exportpb.Batch{Header: header}}
	e.flushBatch()
	return e
}

// FinishExport passes on the last batch, and returns the first failure.
func (e *Exporter) FinishExport() error {
	e.flushBatch()
	return e.err
}

// RecordError fails the export unless err is nil.
func (e *Exporter) RecordError(err error) { e.err = cmp.Or(e.err, err) }

func (e *Exporter) flushBatch() {
	if e.err == nil {
		e.err = e.add(e.Batch)
	}
	e.Batch, e.byteCount = &exportpb.Batch{}, 0
}

// AddRow appends to rows, which is a field of e.batch. byteCount is the size of the row's variable fields.
func AddRow[T any](e *Exporter, rows *[]*T, row *T, byteCount int) {
	*rows = append(*rows, row)
	e.byteCount += ExportRowBytes + byteCount
	if e.byteCount >= exportBatchBytes {
		e.flushBatch()
	}
}

// ExportStart returns nil for nil.
func ExportStart(start *enginepb.Start) *exportpb.ScheduledStart {
	if start == nil {
		return nil
	}
	return &exportpb.ScheduledStart{
		Id: start.Id, Program: start.Program, Input: start.Input, Duration: start.Duration, Deployment: start.Deployment,
		Annotations: start.Annotations,
	}
}

// ImportStart reverses ExportStart.
func ImportStart(row *exportpb.ScheduledStart) *enginepb.Start {
	return &enginepb.Start{
		Id: row.Id, Program: row.Program, Input: row.Input, Duration: row.Duration, Deployment: row.Deployment, Annotations: row.Annotations,
	}
}

// IncludesShard reports whether the rows of shard are exported.
func (e *Exporter) IncludesShard(shard int) bool {
	return e.Shards == nil || e.Shards.Contains(shard)
}

// ListShards returns the selected shards, or tables.AllShards.
func (e *Exporter) ListShards() []int {
	if e.Shards == nil {
		return []int{tables.AllShards}
	}
	return e.Shards.ListShards()
}
