// Package slowstore is an S3 service in memory with the latency of a real one, for the tests of the archive.
package slowstore

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// Latency is the initial duration of a request. Amazon states 100-200 ms for small objects in S3.
const Latency = 150 * time.Millisecond

// Store is safe for concurrent use.
type Store struct {
	// URL is that of an archive in the store.
	URL     string
	handler http.Handler
	latency atomic.Int64
	// refusedText is nil, or the argument of RefuseObjects.
	refusedText atomic.Pointer[string]
}

// Start returns an empty store, which stops at the end of the test.
func Start(t testing.TB) *Store {
	backend := s3mem.New()
	testkit.RequireNoError(t, backend.CreateBucket("bucket"))
	s := &Store{handler: gofakes3.New(backend).Server()}
	s.SetLatency(Latency)
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	s.URL = "s3://bucket/archive?region=local&endpoint=" + server.URL
	return s
}

// SetLatency sets the duration of the further requests.
func (s *Store) SetLatency(latency time.Duration) { s.latency.Store(int64(latency)) }

// RefuseObjects makes the further requests fail without an effect if their paths contain text, which may be empty.
func (s *Store) RefuseObjects(text string) { s.refusedText.Store(&text) }

// AcceptAllObjects reverses RefuseObjects.
func (s *Store) AcceptAllObjects() { s.refusedText.Store(nil) }

// ServeHTTP lets a request take effect in the middle of its duration.
func (s *Store) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	delay, recorder := time.Duration(s.latency.Load()/2), httptest.NewRecorder()
	time.Sleep(delay)
	if text := s.refusedText.Load(); text != nil && strings.Contains(request.URL.Path, *text) {
		http.Error(response, "the store is down", http.StatusServiceUnavailable)
		return
	}
	s.handler.ServeHTTP(recorder, request)
	time.Sleep(delay)
	maps.Copy(response.Header(), recorder.Header())
	response.WriteHeader(recorder.Code)
	_, _ = recorder.Body.WriteTo(response) // The caller may have gone.
}
