package sqlcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

const (
	defaultConnectTimeout = 10 * time.Second
	// transactionTimeout ends a transaction of bounded size on a server that no longer answers.
	transactionTimeout = 2 * time.Minute
	// beginFormat takes the schema. The timeouts free the locks of an exporter that is paused or whose machine has failed.
	beginFormat = `BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL search_path = %s, pg_temp;
		SET LOCAL idle_in_transaction_session_timeout = '60s';
		SET LOCAL tcp_keepalives_idle = 15; SET LOCAL tcp_keepalives_interval = 5; SET LOCAL tcp_keepalives_count = 3`
)

var (
	schemaPattern = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_]{0,62}$`)
	errSuperseded = errors.New("another exporter has claimed the schema")
)

// database is the schema of one copy.
type database struct {
	pool *pgxpool.Pool
	// schema is in lower case, to which SQL folds a name without quotes.
	schema string
}

// position is a row of the table streams. Times are microseconds since the Unix epoch.
type position struct {
	cursor    uint64
	watermark int64
}

// openDatabase does not connect yet.
func openDatabase(ctx context.Context, url, schema string) (*database, error) {
	if !schemaPattern.MatchString(schema) {
		return nil, fmt.Errorf("the schema is %q, expected 1 to 63 letters, digits and underscores, without a leading digit", schema)
	}
	config, err := pgxpool.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	config.ConnConfig.ConnectTimeout = cmp.Or(config.ConnConfig.ConnectTimeout, defaultConnectTimeout)
	// A pooler may run each transaction in another session, which does not have the prepared statements.
	if config.ConnConfig.DefaultQueryExecMode == pgx.QueryExecModeCacheStatement {
		config.ConnConfig.DefaultQueryExecMode = pgx.QueryExecModeCacheDescribe
	}
	// Of several hosts in url, the first may be a standby after a failover.
	if config.ConnConfig.ValidateConnect == nil {
		config.ConnConfig.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsReadWrite
	}
	parameters := config.ConnConfig.RuntimeParams
	parameters["application_name"], parameters["client_encoding"] = cmp.Or(parameters["application_name"], "reprise sync"), "UTF8"
	pool, err := pgxpool.NewWithConfig(ctx, config)
	return &database{pool, strings.ToLower(schema)}, err
}

func (d *database) quoteSchema() string { return pgx.Identifier{d.schema}.Sanitize() }

func (d *database) getTransactionOptions() pgx.TxOptions {
	return pgx.TxOptions{BeginQuery: fmt.Sprintf(beginFormat, d.quoteSchema())}
}

// runTransaction commits unless action fails. Names without a schema belong to the copy.
func (d *database) runTransaction(ctx context.Context, action func(pgx.Tx) error) error {
	return pgx.BeginTxFunc(ctx, d.pool, d.getTransactionOptions(), action)
}

// runWrite is runTransaction for an action that locks rows. The next claim can end it if the exporter is paused.
func (d *database) runWrite(ctx context.Context, claim int64, action func(pgx.Tx) error) error {
	tx, err := d.beginWrite(ctx, claim)
	if err != nil {
		return err
	}
	defer tx.Rollback(ctx)
	if err := action(tx); err != nil {
		return err
	}
	return tx.Commit(ctx)
}

// addPositions adds those that are missing below groupCount. A new group has no outcome below the watermark of the copy,
// because a batch that names further groups is stored only after this call.
func (d *database) addPositions(ctx context.Context, claim int64, groupCount int) error {
	ctx, cancel := context.WithTimeout(ctx, transactionTimeout)
	defer cancel()
	return d.runWrite(ctx, claim, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, `INSERT INTO streams (group_number, cursor, watermark)
			SELECT generate_series(count(*), $1::bigint - 1), 0, coalesce(min(watermark), 'epoch') FROM streams
			ON CONFLICT DO NOTHING`, groupCount)
		return err
	})
}

// loadPositions returns the positions by group.
func (d *database) loadPositions(ctx context.Context) (positions []position, err error) {
	ctx, cancel := context.WithTimeout(ctx, transactionTimeout)
	defer cancel()
	err = d.runTransaction(ctx, func(tx pgx.Tx) error {
		var cursor uint64
		var watermark time.Time
		rows, _ := tx.Query(ctx, `SELECT cursor, watermark FROM streams ORDER BY group_number`) // ForEachRow returns the error.
		_, err := pgx.ForEachRow(rows, []any{&cursor, &watermark}, func() error {
			positions = append(positions, position{cursor, watermark.UnixMicro()})
			return nil
		})
		return err
	})
	return positions, err
}

// beginWrite begins a transaction that delays the next claim until it ends, or fails with errSuperseded. It waits for no
// lock, because an earlier transaction of the same claim could not end meanwhile.
func (d *database) beginWrite(ctx context.Context, claim int64) (pgx.Tx, error) {
	ctx, cancel := context.WithTimeout(ctx, transactionTimeout)
	defer cancel()
	tx, err := d.pool.BeginTx(ctx, d.getTransactionOptions())
	if err != nil {
		return nil, err
	}
	// The second statement has its own snapshot, which follows the lock.
	var isAllowed bool
	err = tx.QueryRow(ctx, `SELECT pg_try_advisory_xact_lock_shared(`+lockKeySQL+`)`, d.schema).Scan(&isAllowed)
	if isAllowed {
		err = tx.QueryRow(ctx, `SELECT claim = $1 FROM copy_state`, claim).Scan(&isAllowed)
	}
	if err != nil || !isAllowed {
		_ = tx.Rollback(ctx) // A failed rollback closes the connection.
		return nil, cmp.Or(err, errSuperseded)
	}
	return tx, nil
}

// storeSegment inserts the rows of a group that follow start, and ends tx. It commits only after awaitPredecessor.
func storeSegment(ctx context.Context, tx pgx.Tx, group int, start position, stored *segment, awaitPredecessor func() error) error {
	ctx, cancel := context.WithTimeout(ctx, transactionTimeout)
	defer cancel()
	defer tx.Rollback(ctx)
	for index, rows := range stored.rows {
		if err := outcomeTables[index].insertRows(ctx, tx, rows); err != nil {
			return err
		}
	}
	if err := awaitPredecessor(); err != nil {
		return err
	}
	updated, err := tx.Exec(ctx, `UPDATE streams
		SET cursor = $3, watermark = $4, last_omitted_time = greatest(last_omitted_time, $5)
		WHERE group_number = $1 AND cursor = $2`,
		group, start.cursor, stored.end.cursor, time.UnixMicro(stored.end.watermark), toNullableTime(stored.lastOmittedTime))
	if err != nil {
		return err
	} else if updated.RowsAffected() == 0 {
		return fmt.Errorf("the stored cursor of group %d is not %d; the database may have lost commits", group, start.cursor)
	}
	return tx.Commit(ctx)
}

type table struct {
	name    string
	columns []string
}

func (t table) insertRows(ctx context.Context, tx pgx.Tx, rows [][]any) error {
	if len(rows) == 0 {
		return nil
	}
	if _, err := tx.CopyFrom(ctx, pgx.Identifier{t.name}, t.columns, pgx.CopyFromRows(rows)); err != nil {
		return fmt.Errorf("insert into %s: %w", t.name, err)
	}
	return nil
}
