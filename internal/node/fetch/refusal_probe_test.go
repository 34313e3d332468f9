package fetch

import (
	"net/http"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestRefusalOnASharedConnectionIsAttributedByCountingReplies(t *testing.T) {
	const probeReply = "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 0\r\n\r\n"
	formatStatus := func(status string) string { return strings.Replace(probeReply, "200", status, 1) }
	for name, test := range map[string]struct {
		laterReplies string
		isAttributed bool
	}{
		"genuine":                     {probeReply, true},
		"OPTIONS is refused":          {formatStatus("405"), true},
		"OPTIONS is not implemented":  {formatStatus("501"), true},
		"no answer":                   {"", false},
		"surplus":                     {formatSignedReply("second", "{}") + probeReply, false},
		"surplus before a refusal":    {refusalReply + probeReply, false},
		"surplus before a last reply": {formatSignedReply("second", "{}"), false},
		"surplus before a last error": {formatStatus("500"), false},
	} {
		t.Run(name, func(t *testing.T) {
			url, requests := startScriptedServer(t)
			client := newClient(t, Config{}, newReusingEndpoint(url))
			results := startFetch(client, "first")
			testkit.Receive(t, requests).sendSignedReply("{}")
			expectStatus(t, results, platform.FetchReplied)
			results = startFetch(client, "second")
			request := testkit.Receive(t, requests)
			request.sendReply(refusalReply + test.laterReplies)
			_ = request.socket.CloseWrite()
			result := expectStatus(t, results, platform.FetchReplied)
			if result.HTTPStatus != http.StatusBadRequest || result.IsConnectionShared == test.isAttributed {
				t.Errorf("the status is %d, and IsConnectionShared is %t", result.HTTPStatus, result.IsConnectionShared)
			}
		})
	}
}

func TestRefusalInAPipelineIsAttributedOnlyIfTheLaterRepliesMatch(t *testing.T) {
	for signedKey, isAttributed := range map[string]bool{"second": true, "first": false} {
		url, requests := startScriptedServer(t)
		settings, callbacks := newReusingEndpoint(url), make(chan func(), 10)
		settings.PipelineDepth = 2
		client := newClient(t, Config{Post: func(callback func()) { callbacks <- callback }}, settings)
		first := startFetch(client, "first")
		startFetch(client, "second")
		request := testkit.Receive(t, requests)
		request.sendReply(refusalReply + formatSignedReply(signedKey, "{}") + refusalReply)
		_ = request.socket.CloseWrite()
		for len(first) == 0 {
			testkit.Receive(t, callbacks)()
		}
		if result := <-first; result.IsConnectionShared == isAttributed {
			t.Errorf("IsConnectionShared is %t before the reply to %q", result.IsConnectionShared, signedKey)
		}
	}
}
