package endtoend

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

// pointAward and plannedFailure mirror the inputs of testdata/results.
type (
	pointAward struct {
		From, To string
		Amount   int64
	}
	plannedFailure struct{ Kind string }
)

// deployResultPrograms deploys testdata/results with namePrefix before the names of its counters and maps.
func (h *harness) deployResultPrograms(namePrefix string) client.Deployment {
	h.Helper()
	executable, err := os.ReadFile(buildExecutable(h.T, "testdata/results", "-X main.namePrefix="+namePrefix))
	h.requireNoError(err)
	deployment, err := h.client.Deploy(h.ctx, executable)
	h.requireNoError(err)
	return deployment
}

func (h *harness) commitAwards(ids ...string) {
	h.Helper()
	for _, id := range ids {
		h.startTransaction(id, "award", pointAward{To: "carrier", Amount: 90_160})
		h.requireOutcome(id, "")
	}
}

// streamUntil returns the outcomes of a cluster with one group, up to the batch with lastID, and that batch's cursor.
func (h *harness) streamUntil(
	consumer *client.Client, options client.WatchOptions, lastID string,
) (outcomes []client.Transaction, cursor uint64) {
	h.Helper()
	errComplete := errors.New("the stream has reached lastID")
	err := consumer.WatchOutcomes(h.ctx, options, func(batch client.OutcomeBatch) error {
		outcomes, cursor = append(outcomes, batch.Transactions...), batch.Cursor
		if len(outcomes) > 0 && outcomes[len(outcomes)-1].ID == lastID {
			return errComplete
		}
		return nil
	})
	if err != errComplete {
		h.Fatalf("the stream with %+v ends with %v before transaction %q", options, err, lastID)
	}
	return outcomes, cursor
}

func TestExpiredOutcomeIsMarkedInEveryInterface(t *testing.T) {
	t.Parallel()
	const retention = time.Second
	h := startCluster(t, localcluster.Config{Settings: topology.Settings{Retention: topology.Duration(retention)}})
	h.deployResultPrograms("")
	h.commitAwards("paid")
	h.startTransaction("failed", "fail", plannedFailure{"error"})
	h.requireOutcome("failed", "program_error")
	// Retention counts from the time of the latest outcome.
	lastID, fillerCount := "", 0
	h.waitUntil("the outcomes have expired", func() bool {
		lastID, fillerCount = fmt.Sprint("filler-", fillerCount), fillerCount+1
		h.commitAwards(lastID)
		found, err := h.client.Lookup(h.ctx, "failed")
		h.requireNoError(err)
		return found[0].ErrorMessage != "the lane is closed"
	})

	// The repetition depends on the duration alone, and not on the answers.
	var found, streamed, awaited []client.Transaction
	h.waitUntil("an outcome is read within its retention", func() bool {
		startTime := time.Now()
		lastID, fillerCount = fmt.Sprint("filler-", fillerCount), fillerCount+1
		h.commitAwards(lastID)
		var err error
		found, err = h.client.Lookup(h.ctx, "paid", "failed", lastID)
		h.requireNoError(err)
		streamed, _ = h.streamUntil(h.client, client.WatchOptions{}, lastID)
		awaited = []client.Transaction{
			h.requireOutcome("paid", ""), h.requireOutcome("failed", "program_error"), h.requireOutcome(lastID, ""),
		}
		return time.Since(startTime) < retention
	})
	for source, outcomes := range map[string][]client.Transaction{"Lookup": found, "stream": streamed, "Wait": awaited} {
		paid, failed, last := outcomes[0], outcomes[1], outcomes[len(outcomes)-1]
		var amount int64
		err := paid.Result.Decode(&amount)
		if !paid.Expired || paid.Status != client.StatusCommitted || !errors.Is(err, client.ErrExpired) {
			t.Errorf("%s: %+v decodes as %d with error %v, expected ErrExpired", source, paid, amount, err)
		}
		if !failed.Expired || !strings.Contains(failed.ErrorMessage, "retention period") {
			t.Errorf("%s: the abort is %+v, expected an expired one", source, failed)
		}
		err = failed.Result.Decode(&amount)
		if !errors.Is(err, client.ErrNoValue) {
			t.Errorf("%s: the abort decodes as %d with error %v, expected ErrNoValue", source, amount, err)
		}
		err = last.Result.Decode(&amount)
		if last.Expired || last.Audit != nil || err != nil || amount != 90_160 {
			t.Errorf("%s: the retained outcome %+v decodes as %d with error %v", source, last, amount, err)
		}
	}

	for _, node := range h.cluster.GetTopology().ListNodeIDs() {
		status, answer := h.callWithToken(node, "", servicePath+"Wait", `{"id":"paid"}`)
		if status != http.StatusOK || !strings.Contains(answer, `"expired":true`) || strings.Contains(answer, "result") {
			t.Errorf("node %v answers %d %s, expected an expired outcome without a result", node, status, answer)
		}
	}
	// A client that does not know the field expired must not decode a value either.
	service := reprisev1connect.NewRepriseServiceClient(
		h.cluster.GetHTTPClient(), h.cluster.GetBaseURL(platform.NodeID{}), connect.WithGRPC())
	transaction, err := service.Wait(h.ctx, &reprisev1.WaitRequest{Id: "paid"})
	h.requireNoError(err)
	if !transaction.Expired || payload.Unmarshal(transaction.Result.GetCbor(), new(any)) == nil {
		t.Errorf("gRPC returns %v, expected a result that does not decode", transaction)
	}
	h.requireCommand(true, "(expired)", "tx", "wait", "paid")
	h.requireCommand(true, `"expired":true`, "tx", "get", "paid", "--json")
	h.requireCommand(true, `"expired":true`, "tx", "watch", "--from-start", "--limit=1", "--json")
	h.requireCommand(false, "retention period", "export", "paid")
}

func TestUnknownNameAndEmptyKeyAreRefused(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{GroupCount: 2})
	removed := h.deployResultPrograms("old-")
	h.commitAwards("paid")
	h.deployResultPrograms("")
	_, err := h.client.RemoveDeployment(h.ctx, removed.ID)
	h.requireNoError(err)

	unknownKeys := []client.ReadKey{{Counter: "pionts"}, {Counter: "notes"}, {Map: "points"}, {Counter: "old-unused"}}
	for _, key := range unknownKeys {
		key.Key = "carrier"
		_, err := h.client.Read(h.ctx, client.ReadKey{Counter: "points", Key: "carrier"}, key)
		h.requireErrorCode(err, client.ErrInvalidArgument, fmt.Sprintf("%q", key.Counter+key.Map))
	}
	h.postJSON("Read", `{"keys":[{"counter":"pionts","key":"carrier"}]}`, http.StatusBadRequest, "pionts")
	for _, readKey := range []string{`{"counter":"points"}`, `{"map":"notes","key":null}`} {
		h.postJSON("Read", `{"keys":[`+readKey+`]}`, http.StatusBadRequest, "keys[0].key", "is required")
	}
	const refusal = `no deployment declares a counter "pionts"`
	h.requireCommand(false, refusal, "tx", "read", "--counter=pionts", "carrier")
	h.requireCommand(false, refusal, "counter", "reserved", "pionts", "carrier")
	h.requireCommand(false, refusal, "counter", "reserved", "pionts")
	h.requireCommand(false, refusal, "counter", "export", "pionts")

	// The names of the removed deployment have data in one group, and are readable in both.
	keys := []client.ReadKey{{Counter: "old-points", Key: "carrier"}, {Counter: "unused"}}
	for index := range 10 {
		key := fmt.Sprint("absent-", index)
		keys = append(keys, client.ReadKey{Counter: "old-points", Key: key}, client.ReadKey{Map: "old-notes", Key: key})
	}
	snapshot, err := h.client.Read(h.ctx, keys...)
	if err != nil || snapshot.Values[0].Amount != 90_160 {
		t.Errorf("the snapshot is %+v with error %v, expected 90160 first", snapshot, err)
	}
	err = snapshot.Values[len(keys)-1].Value.Decode(new(any))
	if !errors.Is(err, client.ErrNoValue) {
		t.Errorf("an absent map entry decodes with error %v, expected ErrNoValue", err)
	}
	h.requireCommand(true, "90160", "counter", "export", "old-points")

	h.commitAwards("funded")
	for id, input := range map[string]pointAward{"add": {Amount: 5}, "transfer": {From: "carrier", Amount: 5}} {
		h.startTransaction(id, "award", input)
		message := h.requireOutcome(id, "invalid_argument").ErrorMessage
		if !strings.Contains(message, "empty key") {
			t.Errorf("%s aborts with %q, expected a message about the empty key", id, message)
		}
	}
	h.postJSON("Read", `{"keys":[{"counter":"points","key":"carrier"}]}`, http.StatusOK, `"amount":90160`)
}
