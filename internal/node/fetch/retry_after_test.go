package fetch

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestRetryAfterIsReadAsSecondsOrDate(t *testing.T) {
	const date = "\r\nDate: Sun, 06 Nov 1994 08:49:37 GMT"
	url, requests := startScriptedServer(t)
	client := newClient(t, Config{}, topology.Endpoint{URL: url})
	for value, expected := range map[string]time.Duration{
		"120": 2 * time.Minute, "99999999999999999999": limits.MaxDuration, "-1": 0, "soon": 0,
		"Sun, 06 Nov 1994 08:50:07 GMT" + date: 30 * time.Second,
		"Sun, 06 Nov 1994 08:50:07 GMT":        0,
	} {
		results := startFetch(client, "key")
		reply := "HTTP/1.1 429 Too Many Requests\r\nContent-Length: 0\r\nRetry-After: " + value + "\r\n\r\n"
		testkit.Receive(t, requests).sendReply(reply)
		if delay := expectStatus(t, results, platform.FetchReplied).RetryAfter; delay != expected {
			t.Errorf("Retry-After %q gives %v, expected %v", value, delay, expected)
		}
	}
}
