package endtoend

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/topology"
)

// gatedBank records the idempotency key of each transaction, and replies once repliesOpen is closed.
type gatedBank struct {
	keys        sync.Map
	repliesOpen chan struct{}
}

func (b *gatedBank) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	var id string
	if json.NewDecoder(request.Body).Decode(&id) != nil {
		response.WriteHeader(http.StatusBadRequest)
		return
	}
	b.keys.Store(id, request.Header.Get(signing.IdempotencyKeyHeader))
	select {
	case <-b.repliesOpen:
	case <-request.Context().Done():
	}
}

func (b *gatedBank) waitForKey(h *harness, id string) string {
	var key any
	h.waitUntil("the bank has the request of "+id, func() bool {
		key, _ = b.keys.Load(id)
		return key != nil
	})
	return key.(string)
}

func TestAbortsAfterPayments(t *testing.T) {
	t.Parallel()
	bank := &gatedBank{repliesOpen: make(chan struct{})}
	server := httptest.NewServer(bank)
	t.Cleanup(server.Close)
	h := startCluster(t, localcluster.Config{
		GroupCount: 2, Endpoints: map[string]topology.Endpoint{"bank": {URL: server.URL, Timeout: topology.Duration(time.Minute)}},
	})
	executable := filepath.Join(t.TempDir(), "aborts")
	requireCommand(t, true, "", "build", "./testdata/aborts", "--output", executable)
	h.requireCommand(true, "", "deploy", executable)
	h.startTransaction("fill", "change-total", math.MaxInt64)
	h.requireOutcome("fill", "")
	h.startTransaction("protected", "pay-and-credit", false)
	h.startTransaction("cancelled", "pay-and-credit", true)
	_, err := h.client.Start(h.ctx, client.StartRequest{ID: "overdue", Program: "pay-and-credit", Deadline: 5 * time.Second})
	h.requireNoError(err)

	for _, id := range []string{"protected", "cancelled"} {
		bank.waitForKey(h, id)
		h.waitUntil("the cancellation of "+id+" is pending", func() bool {
			ctx, cancel := context.WithTimeout(h.ctx, time.Second)
			defer cancel()
			_, err := h.client.Cancel(ctx, id)
			return errors.Is(err, client.ErrCancellationPending) && errors.Is(err, client.ErrOutcomeUnknown)
		})
		h.requireCommand(true, "a cancellation is pending", "tx", "get", id)
		h.requireCommand(true, "The abort waits for:\n  the answer to operation", "tx", "describe", id)
	}
	h.waitUntil("the deadline has passed", func() bool {
		transactions, err := h.client.Lookup(h.ctx, "overdue")
		return err == nil && transactions[0].Overdue
	})
	h.requireCommand(true, `"id":"overdue"`, "tx", "list", "--overdue", "--limit=1", "--json")
	h.requireCommand(true, "Terminated", "tx", "terminate", "overdue")
	h.requireCommand(true, "endpoint bank may have processed the request with key "+bank.waitForKey(h, "overdue"), "tx", "get", "overdue")

	close(bank.repliesOpen)
	followUpID, key := h.requireOutcome("cancelled", abortcode.Cancelled).FollowUpID, bank.waitForKey(h, "cancelled")
	var abort reprise.Abort
	h.requireNoError(h.requireOutcome(followUpID, "").Result.Decode(&abort))
	expected := []reprise.SentRequest{{Endpoint: "bank", IdempotencyKey: key, HasReply: true}}
	if abort.TransactionID != "cancelled" || abort.ErrorCode != abortcode.Cancelled || !slices.Equal(abort.SentRequests, expected) {
		t.Errorf("the follow-up has read %+v, expected the cancellation after %+v", abort, expected)
	}
	if _, err := h.client.Start(h.ctx, client.StartRequest{ID: followUpID + "0", Program: "compensate"}); !errors.Is(err, client.ErrInvalidArgument) {
		t.Errorf("the start of a reserved ID returns %v, expected invalid_argument", err)
	}
	for id, expectedText := range map[string]string{"cancelled": key, followUpID: "is verified"} {
		exportPath := filepath.Join(t.TempDir(), "export")
		h.requireCommand(true, "", "export", id, "--output", exportPath)
		requireCommand(t, true, expectedText, "verify", exportPath, "--executable", executable, "--unsigned=bank")
	}

	h.requireCommand(false, "does not allow an abort", "tx", "cancel", "protected")
	_, err = h.client.Send(h.ctx, client.Message{ID: "amount", Name: "amounts", Key: []string{"protected"}, Payload: 7})
	h.requireNoError(err)
	h.waitUntil("the overflow holds the transaction", func() bool {
		transactions, err := h.client.Lookup(h.ctx, "protected")
		return err == nil && transactions[0].Held && strings.HasPrefix(transactions[0].Diagnostic, abortcode.Overflow)
	})
	h.startTransaction("drain", "change-total", -7)
	h.requireOutcome("drain", "")
	h.requireCommand(true, "", "deploy", executable, "--migrate")
	h.requireOutcome("protected", "")
}
