package sqlcopy

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/gendry-freight/reprise/internal/platform/contexttime"
)

const (
	// stallTimeout is the time for which a session must have received nothing before a claim terminates it.
	stallTimeout = 2 * time.Second
	// lockKeySQL names the advisory lock of the schema $1. A claim holds it exclusively, and each write shares it.
	lockKeySQL = `hashtext('reprise sync'), hashtext($1)`
	// waitingHoldersSQL lists this role's sessions that hold that lock and wait for their exporter. The column activity
	// changes with each statement and with the data of a COPY. The first claim may be waiting for an export, so a claim
	// is listed only after the idle timeout of beginFormat.
	waitingHoldersSQL = `SELECT pid, concat_ws(' ', pid, state_change, bytes_processed) AS activity
		FROM pg_locks JOIN pg_stat_activity AS session USING (pid) LEFT JOIN pg_stat_progress_copy USING (pid)
		WHERE locktype = 'advisory' AND (classid::integer, objid::integer) = (` + lockKeySQL + `) AND granted
			AND session.datname = current_database() AND usename = current_user AND wait_event_type = 'Client'
			AND (mode = 'ShareLock' OR state_change < clock_timestamp() - current_setting('idle_in_transaction_session_timeout')::interval)`
)

// lockSchema waits for the transactions of other exporters. Its timeout is a transient error, so the next attempt finds
// an exporter that has been paused meanwhile.
func (d *database) lockSchema(ctx context.Context, tx pgx.Tx) error {
	if err := d.terminateStalledSessions(ctx, tx); err != nil {
		return fmt.Errorf("terminate the sessions of a paused exporter: %w", err)
	}
	statements := &pgx.Batch{}
	statements.Queue(`SET LOCAL lock_timeout = '5s'`)
	statements.Queue(`SELECT pg_advisory_xact_lock(`+lockKeySQL+`)`, d.schema)
	statements.Queue(`SET LOCAL lock_timeout TO DEFAULT`)
	if err := tx.SendBatch(ctx, statements).Close(); err != nil {
		return fmt.Errorf("wait for the transactions of another exporter: %w", err)
	}
	return nil
}

// terminateStalledSessions rolls back the transactions of a paused exporter. No timeout of PostgreSQL ends a COPY that
// waits for data, and the exporter's kernel still answers keepalive probes.
func (d *database) terminateStalledSessions(ctx context.Context, tx pgx.Tx) error {
	var activities []string
	err := tx.QueryRow(ctx, `SELECT array_agg(activity) FROM (`+waitingHoldersSQL+`) AS holders`, d.schema).Scan(&activities)
	if err != nil || len(activities) == 0 {
		return err
	}
	contexttime.Sleep(ctx, stallTimeout)
	statements := &pgx.Batch{}
	statements.Queue(`SELECT pg_stat_clear_snapshot()`)
	statements.Queue(`SELECT pg_terminate_backend(pid) FROM (`+waitingHoldersSQL+`) AS holders WHERE activity = ANY($2)`, d.schema, activities)
	return tx.SendBatch(ctx, statements).Close()
}
