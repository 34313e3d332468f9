package server_test

import (
	"context"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

// twoBatchBackend has a history of a small batch and a large one.
type twoBatchBackend struct{ largeValueBackend }

func (b twoBatchBackend) StreamOutcomes(ctx context.Context, query *reprisev1.StreamOutcomesRequest, send func(*reprisev1.OutcomeBatch) error) error {
	large, _ := b.Lookup(ctx, &reprisev1.LookupRequest{Ids: append(make([]string, 130), "second-batch")})
	history := []*reprisev1.OutcomeBatch{
		{Cursor: 1, Transactions: []*reprisev1.Transaction{{Id: "first-batch"}}}, {Cursor: 2, Transactions: large.Transactions},
	}
	for _, batch := range append([]*reprisev1.OutcomeBatch{{Cursor: query.Cursor}}, history[query.Cursor:]...) {
		if err := send(batch); err != nil {
			return err
		}
	}
	<-ctx.Done()
	return ctx.Err()
}

const largeWriteBytes = 1000

// limitedWriter blocks a large write until ctx ends.
type limitedWriter struct {
	*httptest.ResponseRecorder
	ctx context.Context
}

func (w limitedWriter) Write(data []byte) (int, error) {
	if len(data) < largeWriteBytes {
		return len(data), nil
	}
	<-w.ctx.Done()
	return 0, w.ctx.Err()
}

// timedWriter records the time of its last large write.
type timedWriter struct {
	*httptest.ResponseRecorder
	largeWriteTime time.Time
}

func (w *timedWriter) Write(data []byte) (int, error) {
	if len(data) >= largeWriteBytes {
		w.largeWriteTime = time.Now()
	}
	return w.ResponseRecorder.Write(data)
}

func TestStreamOutlastsAFullResponsePool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &topology.Topology{ClusterID: "test", Groups: []topology.Group{{Nodes: make([]topology.Node, platform.GroupSize)}}}
		handler := server.New(server.Config{Topology: cluster, Backend: twoBatchBackend{}}).Handler()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		const emptyEnvelope = "\x00\x00\x00\x00\x00"
		var calls sync.WaitGroup
		for range 17 {
			calls.Go(func() {
				handler.ServeHTTP(limitedWriter{httptest.NewRecorder(), ctx}, newCall("StreamOutcomes", "connect+proto", emptyEnvelope).WithContext(ctx))
			})
		}
		synctest.Wait()
		response, startTime := &timedWriter{ResponseRecorder: httptest.NewRecorder()}, time.Now()
		calls.Go(func() {
			handler.ServeHTTP(response, newCall("StreamOutcomes", "connect+proto", emptyEnvelope).WithContext(ctx))
		})
		calls.Wait()
		if response.largeWriteTime.Equal(startTime) {
			t.Error("the stalled streams have not filled the pool")
		}
		time.Sleep(time.Minute) // The watchdog of the router ends.
		for _, id := range []string{"first-batch", "second-batch"} {
			if count := strings.Count(response.Body.String(), id); count != 1 {
				t.Errorf("the stream has %q %d times, expected once", id, count)
			}
		}
	})
}
