package endtoend

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestEmptyReplyWithoutALengthIsLost(t *testing.T) {
	t.Parallel()
	sendHeaders := func(response http.ResponseWriter, _ *http.Request) {
		if socket, _, err := http.NewResponseController(response).Hijack(); err == nil {
			_, _ = io.WriteString(socket, "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\n\r\n")
			socket.Close()
		}
	}
	server := httptest.NewServer(newScriptedService(map[string][]http.HandlerFunc{
		"idempotent": {sendHeaders, newReplies(http.StatusOK)[0]}, "once": {sendHeaders}, "notifications": {sendHeaders},
	}))
	t.Cleanup(server.Close)
	c := startProgramCluster(t, fetchProgramPath, localcluster.Config{Endpoints: map[string]topology.Endpoint{
		"idempotent": {URL: server.URL, Idempotent: true}, "once": {URL: server.URL}, "notifications": {URL: server.URL},
	}})
	for name, expected := range map[string]string{"idempotent": "price 7", "once": "outcome_unknown", "notifications": "price 0"} {
		c.startAll(newFetchCall(name, name, 0))
		c.checkFetchResult(name, expected)
	}
}
