// Package sqlcopy copies the outcomes of a cluster into a PostgreSQL schema. docs/sql.md describes the result.
//
// All state is in the database. Each transaction inserts the rows of consecutive batches of one group, and replaces that
// group's cursor only if it is still the one from which those batches were read. So every outcome is inserted once,
// whichever side fails and however many exporters run.
//
// Each attempt claims the schema, and then reads the cursors. Only the latest claim may begin to write, because the
// overlapping transactions of two exporters would wait for each other's rows. A superseded exporter stands by.
//
// A copy begins with snapshots of all counters and maps. It may omit an outcome that precedes them, because opening.sql
// accounts for its changes. An expired outcome after them is an error.
package sqlcopy

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
	"github.com/gendry-freight/reprise/internal/rpc"
)

const (
	retryDelay = time.Second
	// standbyInterval exceeds the interval at which the watermark of an idle group advances.
	standbyInterval = 4 * time.Second
	// maxSilenceFactor limits the growth of Config.SilenceTimeout.
	maxSilenceFactor = 16
	newSchemaAdvice  = "begin a new copy with another --schema"
)

// Cluster is the part of client.Client that an exporter uses.
type Cluster interface {
	GetTopology() *reprisev1.Topology
	WatchOutcomes(context.Context, client.WatchOptions, func(client.OutcomeBatch) error) error
	ExportCounters(ctx context.Context, name string, callback func(*reprisev1.CounterBatch) error) error
	ExportMaps(ctx context.Context, name string, callback func(client.MapBatch) error) error
}

// Config holds the parameters of Run.
type Config struct {
	// RunWithCluster calls action with a new connection.
	RunWithCluster func(action func(Cluster) error) error
	// DatabaseURL is a connection string of libpq. The variables PGHOST and so on supply its defaults.
	DatabaseURL string
	Schema      string
	// FromLatest makes a new copy omit the existing history.
	FromLatest bool
	// SilenceTimeout is the wait for a batch after which the exporter connects again. It doubles each time.
	SilenceTimeout time.Duration
	Logger         *slog.Logger
}

// permanentError is a failure that a retry would repeat.
type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

func newPermanentError(format string, arguments ...any) error {
	return permanentError{fmt.Errorf(format, arguments...)}
}

// transientStates are prefixes of SQLSTATE: connection failures, rollbacks, exhausted resources, unavailable locks,
// shutdowns, I/O errors, a read-only server and an idle transaction.
var transientStates = []string{"08", "40", "53", "55P03", "57", "58", "25006", "25P03"}

func isPermanent(err error) bool {
	if _, isMarked := errors.AsType[permanentError](err); isMarked {
		return true
	}
	if refusal, isFromServer := errors.AsType[*pgconn.PgError](err); isFromServer {
		return !slices.ContainsFunc(transientStates, func(prefix string) bool { return strings.HasPrefix(refusal.Code, prefix) })
	}
	return errors.Is(err, client.ErrUnauthenticated) || errors.Is(err, client.ErrPermissionDenied) ||
		errors.Is(err, client.ErrInvalidArgument) || errors.Is(err, client.ErrDataLoss)
}

type exporter struct {
	Config
	database *database
}

// Run copies until ctx ends, and then returns nil. It returns an error only if a retry cannot succeed.
func Run(ctx context.Context, config Config) error {
	target, err := openDatabase(ctx, config.DatabaseURL, config.Schema)
	if err != nil {
		return err
	}
	defer target.pool.Close()
	e := &exporter{config, target}
	for {
		err := config.RunWithCluster(func(cluster Cluster) error { return e.copyGrowingCluster(ctx, cluster) })
		if errors.Is(err, errSuperseded) {
			e.Logger.Warn("another exporter writes this schema; standing by until it stops")
			err = e.waitUntilIdle(ctx)
		}
		switch {
		case ctx.Err() != nil:
			return nil
		case isPermanent(err):
			return err
		case err != nil:
			e.Logger.Warn("the copy is interrupted; retrying", "error", err)
			target.pool.Reset()             // The sessions may belong to a server that is no longer the primary.
			if errors.Is(err, errSilence) { // On a slow link, the same batch would exceed the timeout again.
				e.SilenceTimeout = min(2*e.SilenceTimeout, maxSilenceFactor*config.SilenceTimeout)
			}
			contexttime.Sleep(ctx, retryDelay)
		}
	}
}

// copyGrowingCluster keeps a connection that has learned of further groups. A new one may begin with the topology of a
// node that never learns of them, such as one of a drained group.
func (e *exporter) copyGrowingCluster(ctx context.Context, cluster Cluster) error {
	for {
		groupCount := rpc.GetShardMap(cluster.GetTopology()).GetGroupCount()
		err := e.copyCluster(ctx, cluster)
		if !errors.Is(err, errGrown) || rpc.GetShardMap(cluster.GetTopology()).GetGroupCount() == groupCount {
			return err
		}
	}
}

// copyCluster is one attempt. It always returns an error.
func (e *exporter) copyCluster(ctx context.Context, cluster Cluster) error {
	state, err := e.claimCopy(ctx, cluster)
	if err != nil {
		return err
	}
	if err := e.database.addPositions(ctx, state.claim, rpc.GetShardMap(cluster.GetTopology()).GetGroupCount()); err != nil {
		return err
	}
	positions, err := e.database.loadPositions(ctx)
	if err != nil {
		return err
	}
	e.Logger.Info("copying", "cluster", cluster.GetTopology().ClusterId, "groups", len(positions), "schema", e.Schema)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return e.copyStreams(ctx, cluster, positions, state) })
	if !state.hasOpeningRows {
		tasks.Go(func() error { return e.addOpeningRows(ctx, state.claim) })
	}
	return tasks.Wait()
}

// waitUntilIdle returns once no position has changed for standbyInterval.
func (e *exporter) waitUntilIdle(ctx context.Context) error {
	var previous []position
	for {
		current, err := e.database.loadPositions(ctx)
		if err != nil || slices.Equal(current, previous) {
			return err
		}
		previous = current
		contexttime.Sleep(ctx, standbyInterval)
	}
}
