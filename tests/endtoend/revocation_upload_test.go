package endtoend

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// delayedBody closes requested at its first Read, which returns only after released is closed.
type delayedBody struct {
	io.Reader
	requested, released chan struct{}
}

func (b *delayedBody) Read(buffer []byte) (int, error) {
	select {
	case <-b.released:
	default:
		close(b.requested)
		<-b.released
	}
	return b.Reader.Read(buffer)
}

func TestRequestWhoseBodyFollowsTheRevocationIsRefused(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{Secure: true})
	token, tokenPath := h.createToken("gateway", "--scope=start")
	const start = `{"id":"late","program":"deposit","input":{"account":"a","amount":1}}`
	h.depositFunds("shipper", 1)
	node := platform.NodeID{}
	h.requireAnswer(node, token, servicePath+"Submit", "{}", http.StatusOK, "starts")

	released, answers := make(chan struct{}), make(chan string, 2)
	bodiesByContentType := map[string]string{"application/json": start, "application/grpc+json": "\x00\x00\x00\x00" + string(rune(len(start))) + start}
	for contentType, text := range bodiesByContentType {
		body := &delayedBody{Reader: strings.NewReader(text), requested: make(chan struct{}), released: released}
		request, err := http.NewRequestWithContext(h.ctx, http.MethodPost, h.cluster.GetBaseURL(node)+servicePath+"Start", body)
		h.requireNoError(err)
		// The client reads the body after "100 Continue", which the node sends after it has accepted the headers.
		request.Header = http.Header{"Content-Type": {contentType}, "Authorization": {"Bearer " + token}, "Expect": {"100-continue"}}
		request.ContentLength = int64(len(text))
		transport := h.newBrowserClient().Transport.(*http.Transport)
		transport.ExpectContinueTimeout, transport.ForceAttemptHTTP2 = time.Hour, contentType != "application/json"
		go func() {
			response, err := transport.RoundTrip(request)
			if err != nil {
				answers <- err.Error()
				return
			}
			defer response.Body.Close()
			answer, _ := io.ReadAll(response.Body) // A truncated answer fails the comparison.
			answers <- string(answer) + response.Header.Get("Grpc-Message") + response.Trailer.Get("Grpc-Message")
		}()
		testkit.Receive(t, body.requested)
	}
	access := h.cluster.GetCredentials()
	requireCommand(t, true, "", "token", "revoke", tokenPath, "--address="+h.cluster.GetClientAddresses()[0], "--ca="+access.CAFile, "--token="+access.Token)
	close(released)
	for range bodiesByContentType {
		if answer := testkit.Receive(t, answers); !strings.Contains(answer, "is revoked") {
			t.Errorf("answer = %q, expected a refusal of the revoked token", answer)
		}
	}
	h.requireAnswer(node, access.Token, servicePath+"Lookup", `{"ids":["late"]}`, http.StatusOK, "not_found")
}
