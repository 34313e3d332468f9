package fetch

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/retryafter"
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
		"Sun, 06 Nov 1994 08:50:07 GMT":        retryafter.MinDelay, "0": retryafter.MinDelay,
	} {
		results := startFetch(client, "key")
		reply := "HTTP/1.1 429 Too Many Requests\r\nContent-Length: 0\r\nRetry-After: " + value + "\r\n\r\n"
		testkit.Receive(t, requests).sendReply(reply)
		if delay := expectStatus(t, results, platform.FetchReplied).RetryAfter; delay != expected {
			t.Errorf("Retry-After %q gives %v, expected %v", value, delay, expected)
		}
	}
}

const largeHeaderBytes = 100_000

const rateLimitStatusLine = "HTTP/1.1 429 Too Many Requests\r\n"

// formatPaddingHeader returns a header line of byteCount bytes.
func formatPaddingHeader(byteCount int) string {
	return "X: " + strings.Repeat("a", byteCount-len("X: \r\n")) + "\r\n"
}

// checkRetryAfter answers a request with the status 429 and headers.
func checkRetryAfter(t *testing.T, headers string, expected time.Duration) error {
	url, requests := startScriptedServer(t)
	results := startFetch(newClient(t, Config{}, topology.Endpoint{URL: url}), "key")
	testkit.Receive(t, requests).sendReply(rateLimitStatusLine + headers + "Content-Length: 0\r\n\r\n")
	if delay := expectStatus(t, results, platform.FetchReplied).RetryAfter; delay != expected {
		return fmt.Errorf("RetryAfter is %v, expected %v", delay, expected)
	}
	return nil
}

func TestRetryAfterIsReadBeforeLargeHeaders(t *testing.T) {
	for headers, expected := range map[string]time.Duration{
		"Retry-After: 30\r\n": 30 * time.Second,
		"date: Sun, 06 Nov 1994 08:49:37 GMT\r\nretry-after: Sun, 06 Nov 1994 08:50:37 GMT\r\n": time.Minute,
		"X-Retry-After: 30\r\n": 0,
		"Retry-After: soon\r\n": 0,
	} {
		testkit.RequireNoError(t, checkRetryAfter(t, headers+formatPaddingHeader(largeHeaderBytes), expected))
	}
}

func TestRetryAfterIsReadAfterLargeHeaders(t *testing.T) {
	testkit.RequireNoError(t, checkRetryAfter(t, formatPaddingHeader(largeHeaderBytes)+"Retry-After: 30\r\n", 30*time.Second))
}
