package fetch

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestRequestWaitsForAConnectionWhileNoHandshakeIsDue(t *testing.T) {
	addresses, release := make(chan string, 3), make(chan struct{}, 3)
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(signing.SignatureHeader, signReply(request.Header.Get(signing.IdempotencyKeyHeader), []byte(requestBody), nil))
		addresses <- request.RemoteAddr
		<-release
	}))
	defer server.Close()
	defer close(release)
	settings := newReusingEndpoint(server.URL)
	settings.CAFile = writeSecretFile(t, encodeCertificate(server))
	client := newClient(t, Config{}, settings)
	pool := client.getEndpoints()[endpointName].transport.(*pooledTransport)
	first := startFetch(client, "first")
	firstAddress := testkit.Receive(t, addresses)
	pool.mutex.Lock()
	pool.nextStartTime = time.Now().Add(time.Hour)
	pool.mutex.Unlock()
	expired, second, last := startFetch(client, "expired"), startFetch(client, "second"), startFetch(client, "last")
	pool.mutex.Lock()
	pool.waitingCalls[0].deadline = time.Now()
	pool.mutex.Unlock()

	release <- struct{}{}
	expectStatus(t, first, platform.FetchReplied)
	expectStatus(t, expired, platform.FetchNotSent)
	if address := testkit.Receive(t, addresses); address != firstAddress {
		t.Errorf("the second request came from %s, expected %s", address, firstAddress)
	}
	client.Close()
	expectStatus(t, second, platform.FetchLost)
	testkit.Receive(t, last) // Its connection may be opened before Close aborts it.
}
