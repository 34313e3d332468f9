package fetch

import (
	"fmt"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

// startPipeline starts count fetches within one callback of a loop, with the keys 0 to count-1.
func startPipeline(t *testing.T, settings topology.Endpoint, count int) (results []<-chan platform.FetchResult) {
	callbacks := make(chan func(), 100)
	settings.Idempotent, settings.PublicKeys = true, publicKeys
	client := newClient(t, Config{Post: func(callback func()) { callbacks <- callback }}, settings)
	for index := range count {
		results = append(results, startFetch(client, fmt.Sprint(index)))
	}
	go func() {
		for {
			select {
			case callback := <-callbacks:
				callback()
			case <-t.Context().Done():
				return
			}
		}
	}()
	return results
}

func TestPipelineDeliversEarlyRepliesAndLosesTheRest(t *testing.T) {
	for name, ending := range map[string]string{"close header": "Connection: close\r\n", "dropped": ""} {
		t.Run(name, func(t *testing.T) {
			url, requests := startScriptedServer(t)
			results := startPipeline(t, topology.Endpoint{URL: url, PipelineDepth: 4}, 5)
			received := map[string]receivedRequest{}
			for range results {
				request := testkit.Receive(t, requests)
				received[request.key] = request
			}
			first := received["0"]
			if received["3"].socket != first.socket || received["4"].socket == first.socket {
				t.Fatal("expected one connection for requests 0 to 3, and another for request 4")
			}
			first.sendSignedReply("{}")
			expectStatus(t, results[0], platform.FetchReplied)
			first.sendReply(strings.Replace(formatSignedReply("1", "1"), "\r\n", "\r\n"+ending, 1))
			if ending == "" {
				first.socket.Close()
			}
			if result := expectStatus(t, results[1], platform.FetchReplied); string(result.Body) != "1" {
				t.Fatalf("body = %q, expected 1", result.Body)
			}
			expectStatus(t, results[2], platform.FetchLost)
			expectStatus(t, results[3], platform.FetchLost)
			received["4"].sendSignedReply("{}")
			expectStatus(t, results[4], platform.FetchReplied)
			if len(requests) > 0 {
				t.Fatalf("key %q was resent", (<-requests).key)
			}
		})
	}
}

func TestPipelinedRepliesAreVerifiedAgainstTheirOwnRequests(t *testing.T) {
	url, requests := startScriptedServer(t)
	results := startPipeline(t, topology.Endpoint{URL: url, PipelineDepth: 8, PublicKeys: publicKeys}, 4)
	var replies strings.Builder
	var request receivedRequest
	for _, signedKey := range []string{"0", "", "3", "3"} {
		request = testkit.Receive(t, requests)
		if signedKey == "" {
			replies.WriteString("HTTP/1.1 503 Unavailable\r\nContent-Length: 0\r\n\r\n")
		} else {
			fmt.Fprintf(&replies, "HTTP/1.1 200 OK\r\n%s: %s\r\nContent-Length: 2\r\n\r\n{}", signing.SignatureHeader, signReply(signedKey, []byte(`{"lane":"a"}`), []byte("{}")))
		}
	}
	request.sendReply(replies.String())
	for index, expected := range []platform.FetchStatus{platform.FetchReplied, platform.FetchReplied, platform.FetchInvalidSignature, platform.FetchReplied} {
		expectStatus(t, results[index], expected)
	}
}

func TestPipeliningRequiresIdempotentEndpoint(t *testing.T) {
	_, err := New(Config{Endpoints: map[string]topology.Endpoint{endpointName: {URL: "http://127.0.0.1:1/", PipelineDepth: 2}}})
	if err == nil || !strings.Contains(err.Error(), "pipeline_depth") {
		t.Fatalf("error = %v, expected one about pipeline_depth", err)
	}
}
