package sqlcopy

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/outcomecursor"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
	"github.com/gendry-freight/reprise/internal/rpc"
)

const (
	// schemaVersion identifies schema.sql.
	schemaVersion       = 1
	minServerVersion    = 15
	openingPollInterval = 250 * time.Millisecond
)

var (
	//go:embed schema.sql
	schemaSQL string
	//go:embed opening.sql
	openingSQL string

	counterSnapshotTable = table{"counter_snapshot", []string{"counter", "key", "amount"}}
	mapSnapshotTable     = table{"map_snapshot", []string{"map", "key", "value"}}
)

// copyState is a part of the row of copy_state.
type copyState struct {
	// counterSnapshotTime is not after the snapshot of the maps.
	counterSnapshotTime time.Time
	hasOpeningRows      bool
	claim               int64
}

// claimCopy creates the copy unless it exists, and supersedes every earlier claim. That is one transaction, so a failure
// leaves nothing.
func (e *exporter) claimCopy(ctx context.Context, cluster Cluster) (state copyState, err error) {
	state.claim = rand.Int64()
	err = e.database.runTransaction(ctx, func(tx pgx.Tx) error {
		isNew, err := e.database.createSchema(ctx, tx)
		if err == nil && isNew {
			err = e.storeSnapshots(ctx, tx, cluster)
		}
		if err != nil {
			return fmt.Errorf("prepare schema %q: %w", e.Schema, err)
		}
		var storedID string
		err = tx.QueryRow(ctx, `UPDATE copy_state SET claim = $2 WHERE schema_version = $1
			RETURNING cluster_id, counter_snapshot_time, has_opening_rows`,
			schemaVersion, state.claim).Scan(&storedID, &state.counterSnapshotTime, &state.hasOpeningRows)
		if errors.Is(err, pgx.ErrNoRows) {
			return newPermanentError("%s.copy_state has no row with schema_version %d; use the release that created it", e.Schema, schemaVersion)
		}
		if clusterID := cluster.GetTopology().ClusterId; err == nil && clusterID != storedID {
			return newPermanentError("schema %q is a copy of cluster %q, not of %q; a restore creates a new cluster and undoes "+
				"the outcomes after its backup, so %s", e.Schema, storedID, clusterID, newSchemaAdvice)
		}
		return err
	})
	return state, err
}

// createSchema runs schema.sql unless the copy exists. It first waits for the transactions of other exporters.
func (d *database) createSchema(ctx context.Context, tx pgx.Tx) (isNew bool, err error) {
	if err := d.lockSchema(ctx, tx); err != nil {
		return false, err
	}
	var hasSchema, hasCopy bool
	var encoding string
	var version int
	err = tx.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_namespace WHERE nspname = $1),
		EXISTS (SELECT FROM pg_tables WHERE schemaname = $1 AND tablename = 'copy_state'),
		current_setting('server_encoding'), current_setting('server_version_num')::integer / 10000`,
		d.schema).Scan(&hasSchema, &hasCopy, &encoding, &version)
	statements := schemaSQL
	switch {
	case err != nil || hasCopy:
		return false, err
	case encoding != "UTF8" || version < minServerVersion:
		return false, newPermanentError("the database has PostgreSQL %d and the encoding %s, expected at least %d and UTF8",
			version, encoding, minServerVersion)
	case !hasSchema:
		// IF NOT EXISTS would need the right to create schemas even for an existing one.
		statements = "CREATE SCHEMA " + d.quoteSchema() + ";\n" + schemaSQL
	}
	_, err = tx.Exec(ctx, statements)
	return true, err
}

// storeSnapshots fills the tables of a new copy. Each export raises the clocks of all groups to its timestamp, so it
// includes every commit before the cursors, and the second one is not earlier than the first.
func (e *exporter) storeSnapshots(ctx context.Context, tx pgx.Tx, cluster Cluster) (err error) {
	e.Logger.Info("beginning a new copy with a snapshot of all counters and maps", "schema", e.Schema)
	cursors := listInitialCursors(cluster.GetTopology())
	if e.FromLatest {
		cursors, err = e.findLatestCursors(ctx, cluster)
		if err != nil {
			return err
		}
	}
	var counterTimestamp, mapTimestamp int64
	err = receiveExport(ctx, e.SilenceTimeout, cluster.ExportCounters, func(batch *reprisev1.CounterBatch) error {
		counterTimestamp = batch.Timestamp
		rows := make([][]any, len(batch.Values))
		for index, value := range batch.Values {
			rows[index] = []any{escapeText(value.Counter), escapeText(value.Key), value.Amount}
		}
		return counterSnapshotTable.insertRows(ctx, tx, rows)
	})
	if err != nil {
		return fmt.Errorf("export the counters: %w", err)
	}
	var converter jsonConverter
	err = receiveExport(ctx, e.SilenceTimeout, cluster.ExportMaps, func(batch client.MapBatch) error {
		mapTimestamp = batch.Timestamp
		rows := make([][]any, len(batch.Entries))
		for index, entry := range batch.Entries {
			rows[index] = []any{escapeText(entry.Map), escapeText(entry.Key), converter.convertPayload(entry.Value)}
			if converter.err != nil {
				return newPermanentError("key %q of map %q: %w", entry.Key, entry.Map, converter.err)
			}
		}
		return mapSnapshotTable.insertRows(ctx, tx, rows)
	})
	if err != nil {
		return fmt.Errorf("export the maps: %w", err)
	}
	inserts := &pgx.Batch{}
	inserts.Queue(`INSERT INTO copy_state VALUES ($1, $2, $3, $4)`,
		schemaVersion, cluster.GetTopology().ClusterId, time.UnixMicro(counterTimestamp), time.UnixMicro(mapTimestamp))
	for group, cursor := range cursors {
		var lastOmittedTime *time.Time
		if e.FromLatest || cursor != 0 {
			lastOmittedTime = new(time.UnixMicro(counterTimestamp))
		}
		inserts.Queue(`INSERT INTO streams VALUES ($1, $2, 'epoch', $3)`, group, cursor, lastOmittedTime)
	}
	return tx.SendBatch(ctx, inserts).Close()
}

// receiveExport passes all counters or all maps to handleBatch.
func receiveExport[Batch any](
	ctx context.Context, timeout time.Duration, export func(context.Context, string, func(Batch) error) error, handleBatch func(Batch) error,
) error {
	ctx, watchdog := startSilenceWatchdog(ctx, timeout, "the export")
	return watchdog.stopWatching(export(ctx, "", func(batch Batch) error {
		return watchdog.runSuspended(0, func() error { return handleBatch(batch) })
	}))
}

// listInitialCursors selects all history. It skips the retired groups, whose effects a later snapshot includes.
func listInitialCursors(topology *reprisev1.Topology) []uint64 {
	cursors := make([]uint64, rpc.GetShardMap(topology).GetGroupCount())
	for group, addresses := range topology.Groups {
		if group < len(cursors) && addresses.GetIsRetired() {
			cursors[group] = outcomecursor.Final
		}
	}
	return cursors
}

func (e *exporter) findLatestCursors(ctx context.Context, cluster Cluster) ([]uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, e.SilenceTimeout)
	defer cancel()
	cursors, isEstablished := make([]uint64, rpc.GetShardMap(cluster.GetTopology()).GetGroupCount()), false
	var mutex sync.Mutex
	options := client.WatchOptions{FromLatest: true, OnEstablished: func() {
		isEstablished = true
		cancel()
	}}
	err := cluster.WatchOutcomes(ctx, options, func(batch client.OutcomeBatch) error {
		mutex.Lock()
		defer mutex.Unlock()
		for len(cursors) <= batch.Group {
			cursors = append(cursors, 0)
		}
		cursors[batch.Group] = batch.Cursor
		return nil
	})
	if !isEstablished {
		return nil, err
	}
	return cursors, nil
}

// addOpeningRows runs opening.sql once every stream has passed the snapshots, unless another exporter does.
func (e *exporter) addOpeningRows(ctx context.Context, claim int64) error {
	for contexttime.Sleep(ctx, openingPollInterval) {
		var hasRows, isDue bool
		err := e.database.runWrite(ctx, claim, func(tx pgx.Tx) error {
			err := tx.QueryRow(ctx, `SELECT has_opening_rows, (SELECT min(watermark) FROM streams) > map_snapshot_time
				FROM copy_state FOR UPDATE`).Scan(&hasRows, &isDue)
			if err == nil && isDue && !hasRows {
				_, err = tx.Exec(ctx, openingSQL+`UPDATE copy_state SET has_opening_rows = true`)
			}
			return err
		})
		if errors.Is(err, errSuperseded) {
			continue // The streams report it, once their open transactions have committed.
		} else if err != nil {
			return fmt.Errorf("add the opening rows: %w", err)
		} else if isDue {
			e.Logger.Info("the copy has passed its snapshot, and has a watermark")
			return nil
		}
	}
	return ctx.Err()
}
