package bankcheck

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/topology"
	"github.com/gendry-freight/reprise/tests/bankcheck/schema"
)

const (
	attemptTimeout             = 2 * time.Second
	bankIssuer, operatorIssuer = "bank", "operator"
)

// behavior is how the bank treats the first attempt of a transfer. It confirms later ones, unless it has declined the first.
type behavior struct {
	name        string
	isProcessed bool
	// status is that of the reply. With 0 the bank closes the connection, and with -1 it never answers.
	status int
	// body replaces the receipt.
	body string
}

var behaviors = []behavior{
	{"confirm", true, http.StatusOK, ""},
	{"disconnect-after", true, 0, ""},
	{"disconnect-before", false, 0, ""},
	{"hang", true, -1, ""},
	{"queue", true, http.StatusAccepted, `{"job":1}`},
	{"garble", true, http.StatusOK, "<html>"},
	{"fail-after", true, http.StatusInternalServerError, "{}"},
	{"fail-before", false, http.StatusServiceUnavailable, "{}"},
	{"throttle", false, http.StatusTooManyRequests, "{}"},
	{"decline", false, http.StatusPaymentRequired, "{}"},
}

// bankEntry is what the bank knows about one transfer.
type bankEntry struct {
	attemptTimes []time.Time
	// paidKeys has the idempotency key of each payment.
	paidKeys []string
	// isDeclined is set by the behavior "decline", and by an operator who has found the transfer unpaid.
	isDeclined bool
}

// mockBank is safe for concurrent use.
type mockBank struct {
	server *httptest.Server
	// onAttempt runs while an attempt is in flight.
	onAttempt func(transfer schema.Transfer, key string, request *http.Request)

	mutex sync.Mutex
	// entries is indexed by Transfer.GetAccount.
	entries map[string]bankEntry
}

func startBank(t *testing.T, onAttempt func(schema.Transfer, string, *http.Request)) *mockBank {
	bank := &mockBank{entries: map[string]bankEntry{}, onAttempt: onAttempt}
	routes := http.NewServeMux()
	routes.HandleFunc("/transfers", bank.serveTransfer)
	routes.HandleFunc("/quotes", func(writer http.ResponseWriter, _ *http.Request) {
		time.Sleep(30 * time.Millisecond)
		_, _ = io.WriteString(writer, "1")
	})
	bank.server = httptest.NewServer(routes)
	t.Cleanup(bank.server.Close)
	return bank
}

func (b *mockBank) getEndpoints() map[string]topology.Endpoint {
	return map[string]topology.Endpoint{
		schema.Idempotent:    {URL: b.server.URL + "/transfers", Timeout: topology.Duration(attemptTimeout), Idempotent: true},
		schema.NonIdempotent: {URL: b.server.URL + "/transfers", Timeout: topology.Duration(attemptTimeout)},
		schema.Quotes:        {URL: b.server.URL + "/quotes", Timeout: topology.Duration(time.Minute), ReadOnly: new(true)},
	}
}

func (b *mockBank) serveTransfer(writer http.ResponseWriter, request *http.Request) {
	var transfer schema.Transfer
	if body, err := io.ReadAll(request.Body); err != nil || json.Unmarshal(body, &transfer) != nil {
		panic(http.ErrAbortHandler)
	}
	key := request.Header.Get(signing.IdempotencyKeyHeader)
	selected := b.processAttempt(transfer, key)
	b.onAttempt(transfer, key, request)
	time.Sleep(transfer.Delay)
	switch selected.status {
	case -1:
		<-request.Context().Done()
		return
	case 0:
		panic(http.ErrAbortHandler)
	case http.StatusAccepted:
		writer.Header().Set("Location", "/jobs/1")
	}
	writer.WriteHeader(selected.status)
	if selected.body == "" {
		selected.body = string(encodeReceipt(transfer, bankIssuer))
	}
	_, _ = io.WriteString(writer, selected.body)
}

func encodeReceipt(transfer schema.Transfer, issuer string) []byte {
	encoded, _ := json.Marshal(schema.Receipt{Account: transfer.GetAccount(), Issuer: issuer}) // Strings always encode.
	return encoded
}

func (b *mockBank) processAttempt(transfer schema.Transfer, key string) behavior {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	entry, name := b.entries[transfer.GetAccount()], transfer.Behavior
	if entry.isDeclined {
		name = "decline"
	} else if len(entry.attemptTimes) > 0 {
		name = "confirm"
	}
	selected := behaviors[slices.IndexFunc(behaviors, func(b behavior) bool { return b.name == name })]
	entry.attemptTimes, entry.isDeclined = append(entry.attemptTimes, time.Now()), name == "decline"
	if selected.isProcessed && (transfer.Endpoint == schema.NonIdempotent || !slices.Contains(entry.paidKeys, key)) {
		entry.paidKeys = append(entry.paidKeys, key)
	}
	b.entries[transfer.GetAccount()] = entry
	return selected
}

// settleTransfer reports whether transfer is paid. Otherwise the bank declines it from now on.
func (b *mockBank) settleTransfer(transfer schema.Transfer) (isPaid bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	entry := b.entries[transfer.GetAccount()]
	entry.isDeclined = len(entry.paidKeys) == 0
	b.entries[transfer.GetAccount()] = entry
	return !entry.isDeclined
}

func (b *mockBank) getEntry(transfer schema.Transfer) bankEntry {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.entries[transfer.GetAccount()]
}
