package endtoend

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/payload/payloadtest"
	"github.com/gendry-freight/reprise/internal/format/payload/payloadtest/relay"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestValuesMeanWhatEncodingJSONSays(t *testing.T) {
	t.Parallel()
	echo := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // An incomplete body fails the comparison.
		_, _ = writer.Write(body)
	}))
	defer echo.Close()
	executable := buildExecutable(t, "testdata/relay", "")
	endpoints := map[string]topology.Endpoint{relay.Echo.GetName(): {URL: echo.URL, Idempotent: true}}
	h := startCluster(t, localcluster.Config{GroupCount: 2, Endpoints: endpoints})
	h.requireCommand(true, "", "deploy", executable)

	const seedCount, minValidCount = 120, 10
	channel, validCount := relay.FromClient.GetName(), 0
	for seed := range uint64(seedCount) {
		text, expected, expectedErr := payloadtest.NewSample(seed)
		jsonID, commandID, goID := fmt.Sprint("json-", seed), fmt.Sprint("command-", seed), fmt.Sprint("go-", seed)
		start := fmt.Sprintf(`{"id":%q,"program":"store","input":%s}`, jsonID, text)
		if expectedErr != nil {
			h.postJSON("Start", start, http.StatusBadRequest, "input")
			h.requireCommand(false, "input", "tx", "start", "store", commandID, "--input", text)
			continue
		}
		validCount++
		h.postJSON("Start", start, http.StatusOK)
		h.postJSON("Send", fmt.Sprintf(`{"id":"m","name":%q,"key":%q,"payload":%s}`, channel, jsonID, text),
			http.StatusOK)
		h.requireCommand(true, "", "tx", "start", "store", commandID, "--input", text)
		h.requireCommand(true, "", "tx", "send", channel, commandID, "--id", "m", "--payload", text)
		h.startTransaction(goID, "store", expected)
		_, err := h.client.Send(h.ctx, client.Message{ID: "m", Name: channel, Key: []string{goID}, Payload: expected})
		h.requireNoError(err)
		for _, id := range []string{jsonID, commandID, goID} {
			h.requireRelayedValue(id, expected)
		}
	}
	if validCount < minValidCount || validCount == seedCount {
		t.Errorf("%d of %d samples are valid, expected both valid and invalid ones", validCount, seedCount)
	}
}

// requireRelayedValue checks what the programs have read, and what the Go client and the JSON API return.
func (h *harness) requireRelayedValue(id string, expected payloadtest.Sample) {
	h.Helper()
	h.requireOutcome(id, "")
	h.waitUntil("the start of "+id+" has reached its home group", func() bool {
		_, err := h.client.DescribeTransaction(h.ctx, id+relay.ReportSuffix)
		return err == nil
	})
	var fromGo relay.Report
	h.requireNoError(h.requireOutcome(id+relay.ReportSuffix, "").Result.Decode(&fromGo))

	url := "http://" + h.cluster.GetClientAddresses()[0] + "/reprise.v1.RepriseService/Wait"
	response, err := http.Post(url, "application/json", strings.NewReader(`{"id":"`+id+relay.ReportSuffix+`"}`))
	h.requireNoError(err)
	defer response.Body.Close()
	var fromJSON struct{ Result relay.Report }
	h.requireNoError(json.NewDecoder(response.Body).Decode(&fromJSON))
	for reader, report := range map[string]relay.Report{"Go client": fromGo, "JSON API": fromJSON.Result} {
		if err := report.CheckValues(expected); err != nil {
			h.Fatalf("%s through the %s: %v", id, reader, err)
		}
	}

	snapshot, err := h.client.Read(h.ctx, client.ReadKey{Map: relay.Stored.GetName(), Key: id})
	h.requireNoError(err)
	var stored payloadtest.Sample
	h.requireNoError(snapshot.Values[0].Value.Decode(&stored))
	if relay.FormatSample(stored) != relay.FormatSample(expected) {
		h.Fatalf("%s: the map has %s, expected %s", id, snapshot.Values[0].Value, relay.FormatSample(expected))
	}
}
