package compatibility

import (
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/topology"
)

// bankMode decides the replies to requests whose body ends with "unavailable", "throttled" or "silent". One that ends with
// "lost" is always processed, and its connection is closed.
type bankMode int

const (
	// bankRecording answers them with 503, with 429, and not at all after processing.
	bankRecording bankMode = iota
	// bankRefusing answers "silent" with 503 too, so that no request stays in flight.
	bankRefusing
	bankServing
	// bankReplaced answers every request with 429. The recorded configuration still has this bank's URL and timeout, and
	// a restarted leader uses it until a majority has reported its topology files.
	bankReplaced
)

const (
	bankReply = `"paid"`
	// statusLost is a result of processRequest.
	statusLost = -1
	// requestTimeout is also how long a leader waits for a killed predecessor that has claimed a non-idempotent request. That
	// delays its stop and an upgrade's drain, so it is below upgrade.DefaultDrainTimeout and outcomeTimeout.
	requestTimeout = 20 * time.Second
)

// bankRequest is what the bank knows about the requests with one body.
type bankRequest struct {
	Key         string `json:"key"`
	IsProcessed bool   `json:"processed"`
}

// mockBank serves both endpoints of testdata/script. It fails the test if a body arrives with a second idempotency key,
// or if the non-idempotent endpoint processes one twice.
type mockBank struct {
	*workspace
	url string

	mutex    sync.Mutex
	mode     bankMode
	requests map[string]bankRequest
}

func (w *workspace) startBank(mode bankMode, earlierRequests map[string]bankRequest) *mockBank {
	bank := &mockBank{workspace: w, mode: mode, requests: map[string]bankRequest{}}
	maps.Copy(bank.requests, earlierRequests)
	server := httptest.NewServer(bank)
	w.Cleanup(server.Close)
	bank.url = server.URL
	return bank
}

// getEndpoints takes nil for an earlier release, which refuses the field read_only.
func (b *mockBank) getEndpoints(readOnly *bool) map[string]topology.Endpoint {
	keys, timeout := []string{getEndpointPublicKey()}, topology.Duration(requestTimeout)
	if b.mode == bankRecording { // A "silent" request stays in flight until the recording ends.
		timeout = topology.Duration(testTimeout)
	}
	return map[string]topology.Endpoint{
		"idempotent":     {URL: b.url, PublicKeys: keys, Timeout: timeout, Idempotent: true, ReadOnly: readOnly},
		"non-idempotent": {URL: b.url, PublicKeys: keys, Timeout: timeout},
	}
}

func (b *mockBank) setMode(mode bankMode) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.mode = mode
}

func (b *mockBank) copyRequests() map[string]bankRequest {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return maps.Clone(b.requests)
}

func (b *mockBank) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var text string
	body, err := io.ReadAll(request.Body)
	if err != nil || json.Unmarshal(body, &text) != nil {
		writer.WriteHeader(http.StatusBadRequest)
		return
	}
	switch status := b.processRequest(text, request.Header.Get(signing.IdempotencyKeyHeader)); status {
	case statusLost:
		panic(http.ErrAbortHandler)
	case 0:
		<-request.Context().Done()
	case http.StatusOK:
		writeSignedReply(writer, request, body, []byte(bankReply))
	default:
		writer.WriteHeader(status)
	}
}

// processRequest returns the status of the reply, or 0 for none.
func (b *mockBank) processRequest(body, key string) (status int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.mode == bankReplaced {
		return http.StatusTooManyRequests
	}
	earlier, isKnown := b.requests[body]
	if isKnown && earlier.Key != key {
		b.Errorf("the request %q has the idempotency key %q, expected %q", body, key, earlier.Key)
	}
	if earlier.IsProcessed && strings.Contains(body, " non-idempotent ") {
		b.Errorf("the request %q was sent again after it was processed", body)
	}
	status = http.StatusOK
	switch isSilent := strings.HasSuffix(body, " silent"); {
	case strings.HasSuffix(body, " lost"):
		status = statusLost
	case b.mode == bankServing:
	case isSilent && b.mode == bankRecording:
		status = 0
	case isSilent || strings.HasSuffix(body, " unavailable"):
		status = http.StatusServiceUnavailable
	case strings.HasSuffix(body, " throttled"):
		status = http.StatusTooManyRequests
	}
	b.requests[body] = bankRequest{key, earlier.IsProcessed || status <= http.StatusOK}
	return status
}
