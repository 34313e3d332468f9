package fetch

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/nginxtest"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestNoRequestCrossesASecondGoAwayOfNginx(t *testing.T) {
	t.Parallel()
	const maxRequestCount = 7
	backend := httptest.NewServer(http.HandlerFunc(replyWithAddress))
	t.Cleanup(backend.Close)
	proxy := nginxtest.StartHTTP2Proxy(t, backend.Listener.Addr().String(), fmt.Sprint("keepalive_requests ", maxRequestCount))
	client := newClient(t, Config{}, topology.Endpoint{URL: proxy.URL, HTTP2: true, Timeout: topology.Duration(time.Minute)})
	for range maxRequestCount {
		expectStatus(t, startFetch(client, "key"), platform.FetchReplied)
	}
	var burst []<-chan platform.FetchResult
	for range 10 * maxRequestCount {
		burst = append(burst, startFetch(client, "key"))
	}
	for _, results := range burst {
		expectStatus(t, results, platform.FetchReplied)
	}
}

func TestStreamQuotaRecoversFromTheGoAwayOfARestart(t *testing.T) {
	var quota streamQuota
	quota.recordGoAway(3)
	for _, expected := range []uint32{3, initialStreamQuota, maxStreamQuota, maxStreamQuota} {
		quota.recordClientClose(expected - 1)
		if quota.isReached(expected-1) || !quota.isReached(expected) {
			t.Fatalf("the quota is %d, expected %d", quota.learnedCount.Load(), expected)
		}
		quota.recordClientClose(expected)
	}
}
