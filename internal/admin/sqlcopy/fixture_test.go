package sqlcopy

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/outcomecursor"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
	"github.com/gendry-freight/reprise/internal/testing/postgrestest"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// snapshotSecond is the time of a fakeCluster's exports. The tests give times in seconds since the Unix epoch.
const snapshotSecond = 100

func toMicros(second int) int64 { return int64(second) * 1e6 }

// fakeCluster serves prepared batches. A cursor is the number of preceding batches.
type fakeCluster struct {
	counters []*reprisev1.CounterValue
	entries  []client.MapEntry

	mutex   sync.Mutex
	id      string
	batches [][]client.OutcomeBatch
	// retiredGroup, unless zero, has only a final batch.
	retiredGroup int
}

func (c *fakeCluster) retireGroup(group int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.retiredGroup = group
}

func (c *fakeCluster) addGroup() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batches = append(c.batches, nil)
}

func (c *fakeCluster) addBatch(group, watermarkSecond int, transactions ...client.Transaction) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batches[group] = append(c.batches[group], client.OutcomeBatch{
		Group: group, Transactions: transactions, Cursor: uint64(len(c.batches[group]) + 1),
		WatermarkMicros: toMicros(watermarkSecond), GroupCount: len(c.batches),
	})
}

func (c *fakeCluster) listBatches(group int) []client.OutcomeBatch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.batches[group]
}

func (c *fakeCluster) GetTopology() *reprisev1.Topology {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	groups := make([]*reprisev1.GroupAddresses, len(c.batches))
	if c.retiredGroup > 0 {
		groups[c.retiredGroup] = &reprisev1.GroupAddresses{IsRetired: new(true)}
	}
	return &reprisev1.Topology{ClusterId: c.id, Groups: groups}
}

func (c *fakeCluster) WatchOutcomes(ctx context.Context, options client.WatchOptions, callback func(client.OutcomeBatch) error) error {
	streams, ctx := errgroup.WithContext(ctx)
	for group, cursor := range options.Cursors {
		streams.Go(func() error {
			if c.GetTopology().Groups[group].GetIsRetired() {
				if cursor != outcomecursor.Final {
					return fmt.Errorf("%w: group %d was retired", client.ErrFailedPrecondition, group)
				}
				return callback(client.OutcomeBatch{Group: group, Cursor: outcomecursor.Final, IsFinal: true})
			}
			for contexttime.Sleep(ctx, time.Millisecond) {
				batches := c.listBatches(group)
				if cursor > uint64(len(batches)) {
					return client.ErrFailedPrecondition
				}
				for ; cursor < uint64(len(batches)); cursor++ {
					if err := callback(batches[cursor]); err != nil {
						return err
					}
				}
			}
			return ctx.Err()
		})
	}
	return streams.Wait()
}

func (c *fakeCluster) ExportCounters(_ context.Context, _ string, callback func(*reprisev1.CounterBatch) error) error {
	return callback(&reprisev1.CounterBatch{Timestamp: toMicros(snapshotSecond), Values: c.counters})
}

func (c *fakeCluster) ExportMaps(_ context.Context, _ string, callback func(client.MapBatch) error) error {
	return callback(client.MapBatch{Timestamp: toMicros(snapshotSecond), Entries: c.entries})
}

type fixture struct {
	testing.TB
	*postgrestest.Server
	cluster *fakeCluster
	config  Config
}

func newFixture(t testing.TB, groupCount int, settings ...string) *fixture {
	cluster := &fakeCluster{id: "original", batches: make([][]client.OutcomeBatch, groupCount)}
	server := postgrestest.Start(t, settings...)
	return &fixture{t, server, cluster, Config{
		RunWithCluster: func(action func(Cluster) error) error { return action(cluster) },
		DatabaseURL:    server.URL, Schema: "Reprise", SilenceTimeout: time.Minute, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}}
}

// startExporter calls Run until stop or the end of the test. result receives its error.
func (f *fixture) startExporter() (result <-chan error, stop func()) {
	ctx, cancel := context.WithCancel(f.Context())
	errs, config := make(chan error, 1), f.config
	var running sync.WaitGroup
	running.Go(func() { errs <- Run(ctx, config) })
	stop = func() {
		cancel()
		running.Wait()
	}
	f.Cleanup(stop)
	return errs, stop
}

func (f *fixture) waitForWatermark(second int) {
	f.Helper()
	query := fmt.Sprintf("SELECT watermark = to_timestamp(%d) FROM reprise.progress", second)
	testkit.WaitUntil(f, query, func() bool { return f.IsTrue(query) })
}

func encodeJSON(text string) []byte {
	if text == "" {
		return nil
	}
	encoded, err := payload.FromJSON([]byte(text))
	if err != nil {
		panic(err)
	}
	return encoded
}

func newCommit(id string, second int) client.Transaction {
	return client.Transaction{
		ID: id, Status: client.StatusCommitted, Timestamp: toMicros(second), EndTimeMicros: toMicros(second) - 1,
		Result: encodeJSON("{}"), Audit: &reprisev1.Audit{Program: "settle", Deployment: "ab", StartTimeMicros: 1},
	}
}

func newDeposit(id string, second int, key string, delta int64) client.Transaction {
	t := newCommit(id, second)
	t.Audit.CounterChanges = []*reprisev1.CounterChange{{Counter: "accounts", Key: key, Delta: delta}}
	return t
}

// newMapWrite deletes the entry if value is empty.
func newMapWrite(id string, second int, key, value string) client.Transaction {
	t := newCommit(id, second)
	t.Audit.MapChanges = []*reprisev1.MapEntry{{Map: "slots", Key: key, Value: apipayload.New(encodeJSON(value))}}
	return t
}

func expireOutcome(t client.Transaction) client.Transaction {
	t.Expired, t.Audit, t.Result = true, nil, client.Value(reprisev1.ExpiredResult)
	return t
}
