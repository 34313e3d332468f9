package fetch

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestRevokedRequestIsOmittedFromItsPipeline(t *testing.T) {
	keys := []string{"first", "revoked", "third"}
	url, requests := startScriptedServer(t)
	callbacks := make(chan func(), 2*len(keys))
	client := newClient(t, Config{Post: func(callback func()) { callbacks <- callback }},
		topology.Endpoint{URL: url, Idempotent: true, PublicKeys: publicKeys, PipelineDepth: len(keys)})
	results := map[string]platform.FetchResult{}
	for _, key := range keys {
		request := platform.FetchRequest{Endpoint: endpointName, IdempotencyKey: key}
		request.MaySend = func() bool { return key != "revoked" }
		client.Fetch(request, func(result platform.FetchResult) { results[key] = result })
	}
	for range len(keys) - 1 {
		request := testkit.Receive(t, requests)
		request.sendReply("HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\n" + request.key)
	}
	for len(results) < len(keys) {
		testkit.Receive(t, callbacks)()
	}
	bodies := string(results["first"].Body) + " " + string(results["third"].Body)
	if bodies != "first third" || results["revoked"].Status != platform.FetchRevoked {
		t.Errorf("the results are %+v, expected each key as its own body, and one revocation", results)
	}
}
