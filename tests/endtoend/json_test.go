package endtoend

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/topology"
)

// postJSON calls a method as curl would, on a different node each time, and checks the status and the body.
func (h *harness) postJSON(method, body string, expectedStatus int, expectedTexts ...string) {
	h.Helper()
	addresses := h.cluster.GetClientAddresses()
	url := fmt.Sprintf("http://%s/reprise.v1.RepriseService/%s", addresses[len(body)%len(addresses)], method)
	response, err := http.Post(url, "application/json", strings.NewReader(body))
	h.requireNoError(err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	h.requireNoError(err)
	isMissing := func(text string) bool { return !strings.Contains(string(answer), text) }
	if response.StatusCode != expectedStatus || slices.ContainsFunc(expectedTexts, isMissing) {
		h.Errorf("%s %.200s: status %d with %s, expected %d with %q", method, body, response.StatusCode, answer, expectedStatus, expectedTexts)
	}
}

func TestContractWithJSONAndBadInput(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int32
	feed := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		_, _ = io.WriteString(writer, `{"price":150}`)
	}))
	defer feed.Close()
	h := startCluster(t, localcluster.Config{GroupCount: 3, Endpoints: map[string]topology.Endpoint{"fuel-price": {URL: feed.URL}}})
	const ok, bad = http.StatusOK, http.StatusBadRequest
	newContract := func(id, escrow string) string {
		return `{"id":"` + id + `","program":"settle","input":{"shipper":"alice","carrier":"bob","lane":"A-B","base":1000,"fuel_litres":2,"escrow":` + escrow + `}}`
	}
	newProof := func(id, sender, payload string) string {
		return `{"id":"` + id + `","name":"proofs","key":"c-1","sender":"` + sender + `","payload":` + payload + `}`
	}

	h.postJSON("Start", `{"id":"d","program":"deposit","input":{"account":"alice","amount":9007199254740993}}`, ok, "{")
	h.postJSON("Wait", `{"id":"d"}`, ok, `"committed"`)

	h.postJSON("Start", `{"id":"c-1",`, bad, "invalid_argument")
	h.postJSON("Start", `{"id":"c-1","program":"absent"}`, bad, "program", "absent")
	h.postJSON("Start", newContract("c-1", "-1"), bad, "escrow", "-1")
	h.postJSON("Start", newContract("c-1", "9223372036854775808"), bad, "escrow", "int64")
	h.postJSON("Start", newContract(strings.Repeat("x", 257), "5000"), bad, "id", "256")
	h.postJSON("Send", newProof("p", "bob", `"`+strings.Repeat("x", 70_000)+`"`), bad, "payload", "65536")
	h.postJSON("Send", `{"id":"p","name":"absent","key":"c-1"}`, bad, "name", "absent")
	h.postJSON("Cancel", `{"id":"c-1"}`, http.StatusNotFound, "c-1")
	h.postJSON("Wait", `{"id":"c-1"}`, http.StatusNotFound, "c-1")

	h.postJSON("Start", newContract("c-1", "5000"), ok, "{")
	h.postJSON("Start", newContract("c-1", "1"), http.StatusConflict, "another input")
	h.postJSON("Send", newProof("p", "bob", `[1,2]`), bad, "payload")
	h.postJSON("Send", newProof("p", "mallory", `{}`), ok, "{")
	h.postJSON("Wait", `{"id":"c-1","timeout_ms":200}`, ok, `"open"`)
	h.requireBalances(accounts, 9007199254740993, 0)

	h.postJSON("Send", newProof("p", "bob", `{}`), ok, "{")
	h.postJSON("Wait", `{"id":"c-1"}`, ok, `"committed"`, `"payout":1300`)
	h.postJSON("Send", newProof("p", "bob", `{}`), ok, `"duplicate":true`)
	h.postJSON("Start", newContract("c-1", "5000"), ok, `"duplicate":true`)
	h.postJSON("Read", `{"keys":[{"counter":"accounts","key":"alice"},{"counter":"accounts","key":"bob"}]}`, ok, "9007199254739693", "1300")

	h.postJSON("Start", `{"id":"too-much","program":"deposit","input":{"account":"alice","amount":9223372036854775807}}`, ok, "{")
	h.postJSON("Wait", `{"id":"too-much"}`, ok, "overflow", "alice")
	h.requireBalances(accounts, 9007199254739693, 1300)
	if requestCount.Load() != 1 {
		t.Errorf("the feed got %d requests, expected 1", requestCount.Load())
	}
}
