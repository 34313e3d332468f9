package endtoend

import (
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/topology"
)

var buildParentProgram = newSharedBuild("./testdata/parent", "")

// childStart mirrors the type of testdata/parent.
type childStart struct {
	ID, Program string
	Input       settlement.Deposit
}

func newChildDeposit(id, account string, amount int64) childStart {
	return childStart{id, settlement.DepositProgram, settlement.Deposit{Account: account, Amount: amount}}
}

// startParentCluster deploys testdata/parent, and gives the account "payer" 10,000.
func startParentCluster(t *testing.T, config localcluster.Config) *harness {
	h := startCluster(t, config)
	requireCommand(t, true, "withdraw", "deploy", buildParentProgram(t), "--address", h.cluster.GetClientAddresses()[0])
	h.depositFunds("payer", 10_000)
	return h
}

// startParent withdraws 700 from the account "payer".
func (h *harness) startParent(id string, children ...childStart) {
	h.Helper()
	h.startTransaction(id, "withdraw", map[string]any{"Account": "payer", "Amount": 700, "Children": children})
}

func (h *harness) waitForStart(id string) {
	h.Helper()
	h.waitUntil(id+" has started", func() bool {
		transactions, err := h.client.Lookup(h.ctx, id)
		h.requireNoError(err)
		return transactions[0].Status != client.StatusNotFound
	})
}

func TestKnownID(t *testing.T) {
	t.Parallel()
	shared := startParentCluster(t, localcluster.Config{GroupCount: 2})
	for name, runCase := range map[string]func(*harness){
		"starts": checkRepeatedStarts, "messages": checkRepeatedMessages, "children": checkChildStarts,
	} {
		t.Run(name, func(t *testing.T) {
			h := *shared
			h.T = t
			runCase(&h)
		})
	}
}

func checkRepeatedStarts(h *harness) {
	h.depositFunds("s", 100)
	h.startTransaction("c", settlement.SettleProgram,
		settlement.Contract{Shipper: "s", Carrier: "k", Lane: "A-B", Base: 1, FuelLitres: 2, Escrow: 50, Voyage: "v"})
	requireAnswers := func() {
		const format = `{"id":"c", "deadline_ms":5, "program":%q,
			"input":{"voyage":"v", "escrow":%d, "fuel_litres":2, "base":1, "lane":"A-B", "carrier":"k", "shipper":"s"}}`
		h.postJSON("Start", fmt.Sprintf(format, "settle", 50), http.StatusOK, `"duplicate":true`)
		h.postJSON("Start", fmt.Sprintf(format, "settle", 51), http.StatusConflict, "another input")
		h.postJSON("Start", fmt.Sprintf(format, "pay", 50), http.StatusConflict, "another program")
	}
	requireAnswers()
	h.postJSON("Cancel", `{"id":"c"}`, http.StatusOK)
	h.requireOutcome("c", abortcode.Cancelled)
	requireAnswers()
	h.postJSON("Cancel", `{"id":"c"}`, http.StatusOK, `"duplicate":true`)
	h.postJSON("Cancel", `{"id":"deposit-s"}`, http.StatusBadRequest, "failed_precondition", "already committed")

	requireCommand(h.T, false, "another input", "tx", "start", "deposit", "deposit-s", "--wait",
		"--input", `{"account":"s","amount":999}`, "--address", h.cluster.GetClientAddresses()[0])

	const start = `{"id":"batch","program":"deposit","input":{"account":"s","amount":%d}}`
	h.postJSON("Submit", fmt.Sprintf(`{"starts":[`+start+","+start+","+start+","+start+"]}", -1, 1, 2, 1),
		http.StatusOK, "another input", `"duplicate":true`)
	h.requireOutcome("batch", "")
	h.requireBalances([]string{"s"}, 101)
}

func checkRepeatedMessages(h *harness) {
	message := client.Message{
		ID: "m", Name: "offers", Key: []string{"k"}, Payload: settlement.Deposit{Account: "a", Amount: 1},
	}
	_, sendErr := h.client.Send(h.ctx, message)
	message.Name = "rates"
	_, publishErr := h.client.Publish(h.ctx, message)
	h.requireNoError(errors.Join(sendErr, publishErr))

	const format = `{"id":"m","name":%q,"key":"k","payload":{"amount":%d, "account":"a"}%s}`
	for method, name := range map[string]string{"Send": "offers", "Publish": "rates"} {
		h.postJSON(method, fmt.Sprintf(format, name, 1, `,"ttl_ms":5000`), http.StatusOK, `"duplicate":true`)
		h.postJSON(method, fmt.Sprintf(format, name, 2, ""), http.StatusConflict, "another payload")
		h.postJSON(method, fmt.Sprintf(format, name, 1, `,"attributes":{"a":"b"}`), http.StatusConflict)
		h.postJSON(method, fmt.Sprintf(format, name, 2, `,"sender":"other"`), http.StatusOK)
	}
	h.postJSON("Send", fmt.Sprintf(format, "offers", 1, `,"consumers":1`), http.StatusOK, `"duplicate":true`)
	h.postJSON("Send", fmt.Sprintf(format, "offers", 1, `,"consumers":2`), http.StatusConflict)

	newSend := func(amount int) string { return fmt.Sprintf(format, "offers", amount, `,"sender":"batch"`) }
	h.postJSON("Submit", fmt.Sprintf(`{"sends":[%s,%s,%s]}`, newSend(1), newSend(2), newSend(1)),
		http.StatusOK, "another payload", `"duplicate":true`)
}

func checkChildStarts(h *harness) {
	for _, test := range []struct {
		id, code string
		child    childStart
	}{
		{"invalid-input", abortcode.InvalidArgument, newChildDeposit("other", "payee", -700)},
		{"unknown-program", abortcode.InvalidArgument, childStart{ID: "other", Program: "absent"}},
		{"used-id", abortcode.StartConflict, newChildDeposit("deposit-payer", "payee", 700)},
		{"own-id", abortcode.StartConflict, newChildDeposit("own-id", "payee", 700)},
		{"one-id-twice", abortcode.StartConflict, newChildDeposit("child", "payee", 2)},
	} {
		h.startParent(test.id, newChildDeposit("child", "payee", 1), test.child)
		h.requireOutcome(test.id, test.code)
	}
	h.requireBalances([]string{"payer", "payee"}, 10_000, 0)
	exportPath := filepath.Join(h.TempDir(), "export")
	h.requireCommand(true, "", "export", "used-id", "--output", exportPath)
	requireCommand(h.T, true, "the cluster aborted with start_conflict",
		"verify", exportPath, "--executable", buildParentProgram(h.T))

	// The aborted parents have released the ID, and identical starts commit.
	child := newChildDeposit("child", "payee", 700)
	for _, id := range []string{"first", "identical"} {
		h.startParent(id, child, child)
		h.requireOutcome(id, "")
		h.waitForStart("child")
		h.requireOutcome("child", "")
	}
	h.requireBalances([]string{"payer", "payee"}, 8600, 700)
}

func TestKnownIDAfterRetention(t *testing.T) {
	t.Parallel()
	h := startParentCluster(t, localcluster.Config{Settings: topology.Settings{Retention: topology.Duration(time.Second)}})
	const message = `{"id":"m","name":"offers","key":"k","payload":{"account":"a","amount":%d}}`
	h.postJSON("Send", fmt.Sprintf(message, 1), http.StatusOK)
	h.depositFunds("payee", 1)

	same, other := newChildDeposit("deposit-payee", "payee", 1), newChildDeposit("deposit-payee", "payee", 700)
	attemptCount := 0
	h.waitUntil("the deposit has expired", func() bool {
		// Retention is determined by the time of the latest outcome.
		attemptCount++
		h.depositFunds(fmt.Sprint("account-", attemptCount), 1)
		result, err := h.client.Start(h.ctx, client.StartRequest{ID: same.ID, Program: same.Program, Input: same.Input})
		if err != nil || !result.Duplicate {
			t.Fatalf("the result is %+v and the error %v, expected a duplicate", result, err)
		}
		_, err = h.client.Start(h.ctx, client.StartRequest{ID: other.ID, Program: other.Program, Input: other.Input})
		if !errors.Is(err, client.ErrConflict) {
			t.Fatalf("after the duplicate %+v, another input has the error %v, expected a conflict", result, err)
		}
		return result.Expired
	})
	h.startParent("parent", other)
	h.requireOutcome("parent", abortcode.StartConflict)
	h.requireBalances([]string{"payer", "payee"}, 10_000, 1)
	// A receipt keeps its content digest until the message's TTL has passed.
	h.postJSON("Send", fmt.Sprintf(message, 2), http.StatusConflict)
}
