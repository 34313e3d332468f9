package endtoend

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/recipes/contracts"
	"github.com/gendry-freight/reprise/examples/recipes/webhook"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/topology"
)

// recipeCluster runs examples/recipes.
type recipeCluster struct {
	*harness
	executable string
}

func TestRecipes(t *testing.T) {
	t.Parallel()
	bank := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { fmt.Fprint(response, `{"id":"payment"}`) }))
	t.Cleanup(bank.Close)
	h := recipeCluster{
		startCluster(t, localcluster.Config{GroupCount: 2, Endpoints: map[string]topology.Endpoint{"bank": {URL: bank.URL}}}),
		filepath.Join(t.TempDir(), "recipes"),
	}
	requireCommand(t, true, "", "build", "../../examples/recipes", "--output", h.executable)
	h.requireCommand(true, "", "deploy", h.executable)
	// The IDs of the stages of the second exceed MaxIDBytes.
	for _, id := range []string{"short", strings.Repeat("long", 60)} {
		h.checkStages(id)
	}
	h.checkDeadlineExtension()
	h.requireCommand(false, "has ended", "tx", "send", "proofs", "--recipient=short")
	h.requireCommand(false, "equal to recipient", "tx", "send", "proofs", "key", "--recipient=other")
}

// startShipment starts one with three legs and a shipper of its own.
func (h recipeCluster) startShipment(start client.StartRequest) client.StartRequest {
	shipper := start.ID + "/shipper"
	h.startTransaction(shipper, "deposit", contracts.Posting{Account: shipper, Amount: 1000})
	h.requireOutcome(shipper, "")
	leg := contracts.Leg{Carrier: "truck", Price: 300}
	start.Program, start.Input = "ship", contracts.Shipment{Shipper: shipper, Escrow: 1000, Legs: []contracts.Leg{leg, leg, leg}}
	_, err := h.client.Start(h.ctx, start)
	h.requireNoError(err)
	return start
}

func (h recipeCluster) checkStages(id string) {
	h.postProof(id, 1, http.StatusOK)
	start := h.startShipment(client.StartRequest{ID: id, Labels: map[string]string{"route": "north"}})
	for stage := 1; stage <= 2; stage++ {
		h.postProof(id, stage, http.StatusOK)
		h.waitUntil("the result of the stage is visible", func() bool {
			var unpaidCount int
			found, err := h.client.Lookup(h.ctx, id)
			return err == nil && found[0].Status == client.StatusOpen && found[0].Stage == stage+1 &&
				found[0].Result.Decode(&unpaidCount) == nil && unpaidCount == 3-stage
		})
	}
	h.checkRepeatedStart(start)
	h.requireCommand(true, client.GetStageID(id, 2)+", committed with 1", "tx", "describe", id)
	h.requireCommand(true, "stage 3 begins, inheriting 400", "tx", "describe", id)
	h.requireCommand(true, `"id":"`+id+`"`, "tx", "list", "--status=open", "--label=route=north", "--json")
	h.startTransaction(id+"/other", "payout", contracts.Posting{Account: id + "/shipper", Amount: 1})
	h.requireOutcome(id+"/other", abortcode.InsufficientFunds)

	h.requireCommand(true, "", "tx", "cancel", id)
	followUpID := h.requireOutcome(id, abortcode.Cancelled).FollowUpID
	h.requireOutcome(followUpID, "")
	h.checkRepeatedStart(start)
	h.requireBalances([]string{id + "/shipper"}, 360)
	h.postProof(id, 2, http.StatusOK)
	h.postProof(id, 3, http.StatusGone)
	h.checkStreamedPostings(id, 360)
	for _, auditedID := range []string{client.GetStageID(id, 1), client.GetStageID(id, 2), id, followUpID} {
		exportPath := filepath.Join(h.TempDir(), "export")
		h.requireCommand(true, "", "export", auditedID, "--output", exportPath)
		requireCommand(h.T, true, "is verified", "verify", exportPath, "--executable", h.executable, "--outcome", h.getOutcomeName(auditedID))
	}
}

func (h recipeCluster) getOutcomeName(id string) string {
	found, err := h.client.Lookup(h.ctx, id)
	h.requireNoError(err)
	if found[0].ErrorCode == "" {
		return "committed"
	}
	return "aborted:" + found[0].ErrorCode
}

func (h recipeCluster) checkRepeatedStart(start client.StartRequest) {
	if result, err := h.client.Start(h.ctx, start); err != nil || !result.Duplicate {
		h.Errorf("the repeated start returns %+v and %v, expected a duplicate", result, err)
	}
	start.Program = "fee"
	if _, err := h.client.Start(h.ctx, start); !errors.Is(err, client.ErrConflict) {
		h.Errorf("the start with another program returns %v, expected a conflict", err)
	}
}

// checkStreamedPostings deduplicates by ID, like a consumer that does not know stages.
func (h recipeCluster) checkStreamedPostings(id string, expectedBalance int64) {
	errComplete, isSeen, balance := errors.New("complete"), map[string]bool{}, int64(0)
	err := h.client.WatchOutcomes(h.ctx, client.WatchOptions{IncludeAudit: true}, func(batch client.OutcomeBatch) error {
		for _, outcome := range batch.Transactions {
			for _, change := range outcome.Audit.CounterChanges {
				if change.Key == id+"/shipper" && !isSeen[outcome.ID] && (outcome.Audit.Program != "ship" || outcome.StageOf == id) {
					isSeen[outcome.ID], balance = true, balance+change.Delta
				}
			}
		}
		if balance == expectedBalance {
			return errComplete
		}
		return nil
	})
	if !errors.Is(err, errComplete) {
		h.Fatalf("the streams end with %v and the balance %d, expected %d", err, balance, expectedBalance)
	}
}

func (h recipeCluster) checkDeadlineExtension() {
	const day = 24 * time.Hour
	for id, deadline := range map[string]time.Duration{"voyage-1": day, "voyage-2": 2 * day, "voyage-3": 0, "other": day} {
		h.startShipment(client.StartRequest{ID: id, Deadline: deadline})
	}
	h.requireCommand(false, "either transaction IDs, or filters", "tx", "extend", "--by=30d")
	h.requireCommand(true, "Would extend 3 deadlines; 1 are unchanged", "tx", "extend", "--all", "--remove", "--dry-run")
	h.requireCommand(true, "Extended 2 deadlines; 1 are unchanged", "tx", "extend", "--id-prefix=voyage-", "--by=30d")
	h.requireCommand(true, "Extended 0 deadlines; 1 are unchanged, and 1", "tx", "extend", "voyage-1", "short", "--until", time.Now().Add(3*day).Format(time.DateOnly))
	h.requireCommand(true, "Extended 1 deadlines", "tx", "extend", "voyage-2", "--remove")
	for id, expected := range map[string]time.Duration{"voyage-1": 31 * day, "voyage-2": 0, "voyage-3": 0, "other": day} {
		description, err := h.client.DescribeTransaction(h.ctx, id)
		h.requireNoError(err)
		actual := time.Duration(max(0, description.Summary.DeadlineMicros-description.Summary.StartTimeMicros)) * time.Microsecond
		if actual.Round(time.Hour) != expected {
			h.Errorf("transaction %q has the deadline %v, expected %v", id, actual, expected)
		}
	}
}

func (h recipeCluster) postProof(id string, leg, expectedStatus int) {
	gateway := webhook.Gateway{Cluster: h.client, Carrier: "truck", Secret: []byte("secret")}
	body, signature := fmt.Sprintf(`{"id":"event-%d","shipment":%q,"leg":%[1]d}`, leg, id), hmac.New(sha256.New, gateway.Secret)
	signature.Write([]byte(body))
	request, response := httptest.NewRequestWithContext(h.ctx, http.MethodPost, "/", strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Signature", hex.EncodeToString(signature.Sum(nil)))
	gateway.ServeHTTP(response, request)
	if response.Code != expectedStatus {
		h.Fatalf("the proof of leg %d gets %d %s, expected %d", leg, response.Code, response.Body, expectedStatus)
	}
}
