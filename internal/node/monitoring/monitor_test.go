package monitoring

import (
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func requireResponse(t *testing.T, handler http.Handler, expectedStatus int, expectedTexts ...string) {
	t.Helper()
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/", nil))
	for _, text := range expectedTexts {
		if response.Code != expectedStatus || !strings.Contains(response.Body.String(), text) {
			t.Fatalf("the status is %d, expected %d and %q in:\n%s", response.Code, expectedStatus, text, response.Body)
		}
	}
}

func TestStuckLoopFailsTheChecksButNotTheScrape(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var readCount atomic.Int32
		release := make(chan struct{})
		m := New(Config{DataDirectory: t.TempDir(), ReadReport: func() *reprisev1.NodeReport {
			if readCount.Add(1) == 2 {
				<-release
			}
			return &reprisev1.NodeReport{State: &reprisev1.ReplicaState{Role: "leader", Serving: true, AppliedIndex: 7}}
		}})
		const labels = `{group="0",slot="0"} `
		metrics, live, ready := m.newMetricsHandler(), healthCheck(m.findLivenessFailure), healthCheck(m.findUnreadyCause)
		requireResponse(t, metrics, http.StatusOK, "reprise_ready"+labels+"1", "reprise_loop_stall_seconds"+labels+"0\n")

		requireResponse(t, metrics, http.StatusOK,
			"reprise_ready"+labels+"0", "reprise_serving"+labels+"0", "reprise_applied_index"+labels+"7", "reprise_loop_stall_seconds"+labels+"0.4")
		requireResponse(t, ready, http.StatusServiceUnavailable, "the event loop has not responded")
		requireResponse(t, live, http.StatusOK, "ok")
		time.Sleep(maxLiveLoopDelay)
		requireResponse(t, live, http.StatusServiceUnavailable, "the event loop has not responded for 30.4s")
		if count := readCount.Load(); count != 2 {
			t.Errorf("the loop got %d reads, expected 2", count)
		}

		close(release)
		synctest.Wait()
		requireResponse(t, ready, http.StatusOK, "ok")
		requireResponse(t, live, http.StatusOK, "ok")
	})
}

func TestDiskUsageCountsHardLinksOnce(t *testing.T) {
	const fileBytes = 1 << 20
	directory, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	file, err := os.Create(filepath.Join(directory, "a"))
	testkit.RequireNoError(t, err)
	defer file.Close()
	_, err = io.CopyN(file, rand.Reader, fileBytes)
	testkit.RequireNoError(t, errors.Join(err, file.Sync(), os.Link(file.Name(), filepath.Join(directory, "b")), os.Symlink(directory, link)))
	if usage := measureDiskUsage(link); usage.DataDirectoryBytes < fileBytes || usage.DataDirectoryBytes >= 2*fileBytes || usage.AvailableBytes > usage.SizeBytes {
		t.Errorf("the usage is %v, expected one file of %d bytes", usage, fileBytes)
	}
}

// deferredFetcher keeps the callbacks of its requests.
type deferredFetcher struct {
	platform.Fetcher
	callbacks []func(platform.FetchResult)
}

func (f *deferredFetcher) Fetch(_ platform.FetchRequest, done func(platform.FetchResult)) {
	f.callbacks = append(f.callbacks, done)
}

func TestFetchesAreCountedByResultAndReachTheirCallers(t *testing.T) {
	m, next := New(Config{DataDirectory: t.TempDir(), ReadReport: func() *reprisev1.NodeReport { return NewStartingReport(consensus.RoleStarting, "") }}), &deferredFetcher{}
	fetcher := m.MeasureFetcher(next)
	results := []platform.FetchResult{
		{HTTPStatus: 204}, {HTTPStatus: 429}, {HTTPStatus: 503}, {HTTPStatus: 302}, {Status: platform.FetchNotSent}, {Status: platform.FetchLost},
		{Status: platform.FetchInvalidSignature, HTTPStatus: 200}, {Status: platform.FetchReplyTooLarge, HTTPStatus: 200},
	}
	var callbackCount int
	for range 2 {
		next.callbacks = nil
		for _, expected := range results {
			fetcher.Fetch(platform.FetchRequest{Endpoint: "quotes"}, func(result platform.FetchResult) {
				callbackCount++
				if result.Status != expected.Status || result.HTTPStatus != expected.HTTPStatus {
					t.Errorf("a caller got %v, expected %v", result, expected)
				}
			})
		}
		for index, done := range next.callbacks {
			done(results[index])
		}
	}
	if callbackCount != 2*len(results) {
		t.Errorf("%d callbacks ran, expected %d", callbackCount, 2*len(results))
	}
	for _, name := range fetchResultNames {
		requireResponse(t, m.newMetricsHandler(), http.StatusOK, `reprise_fetches_total{endpoint="quotes",group="0",result="`+name+`",slot="0"} 2`)
	}
}

func BenchmarkMeasuredFetch(b *testing.B) {
	next := &deferredFetcher{}
	fetcher := New(Config{}).MeasureFetcher(next)
	b.ReportAllocs()
	for b.Loop() {
		next.callbacks = next.callbacks[:0]
		fetcher.Fetch(platform.FetchRequest{Endpoint: "fuel-price"}, func(platform.FetchResult) {})
		next.callbacks[0](platform.FetchResult{HTTPStatus: 200})
	}
}
