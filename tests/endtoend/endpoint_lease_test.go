package endtoend

import (
	"crypto/tls"
	"encoding/pem"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestRequestIsNotWrittenAfterItsFetchHasEnded(t *testing.T) {
	t.Parallel()
	// While handshakeGate is locked, a node's request waits for its TLS handshake.
	var handshakeGate sync.RWMutex
	var connectionCount atomic.Int64
	service := newScriptedService(map[string][]http.HandlerFunc{"terminated": newReplies(200), "paused": newReplies(200)})
	server := httptest.NewUnstartedServer(service)
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		handshakeGate.RLock()
		defer handshakeGate.RUnlock()
		return nil, nil
	}}
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		connectionCount.Add(map[http.ConnState]int64{http.StateNew: 1, http.StateClosed: -1}[state])
	}
	server.StartTLS()
	t.Cleanup(server.Close)
	certificatePath := filepath.Join(t.TempDir(), "service.pem")
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	testkit.RequireNoError(t, os.WriteFile(certificatePath, certificate, 0o600))
	c := startProgramCluster(t, fetchProgramPath, localcluster.Config{
		Environment: []string{"SSL_CERT_FILE=" + certificatePath},
		Endpoints:   map[string]topology.Endpoint{"once": {URL: server.URL, Timeout: topology.Duration(time.Minute)}},
	})
	endDuringHandshake := func(id string, timeout time.Duration, endFetch func()) {
		handshakeGate.Lock()
		defer handshakeGate.Unlock()
		c.startAll(newFetchCall(id, "once", timeout))
		c.waitForCondition("the leader connects", func() bool { return connectionCount.Load() > 0 })
		endFetch()
	}
	checkNotWritten := func(id string) {
		c.waitForCondition("the leader closes its connection", func() bool { return connectionCount.Load() == 0 })
		if count := len(service.getRequestTimes(id)); count != 0 {
			t.Errorf("%s: the service got %d requests after the client had seen the outcome, expected 0", id, count)
		}
	}

	endDuringHandshake("terminated", 0, func() {
		_, err := c.client.Terminate(c.ctx, "terminated")
		testkit.RequireNoError(t, err)
		c.requireCode(c.waitForAll(newFetchCall("terminated", "once", 0))[0], "terminated")
	})
	checkNotWritten("terminated")

	leader, err := c.nodes.FindLeader(c.ctx, 0)
	testkit.RequireNoError(t, err)
	endDuringHandshake("paused", 5*time.Second, func() {
		testkit.RequireNoError(t, c.nodes.Pause(leader))
		c.checkFetchResult("paused", "outcome_unknown")
	})
	testkit.RequireNoError(t, c.nodes.Resume(leader))
	checkNotWritten("paused")
}
