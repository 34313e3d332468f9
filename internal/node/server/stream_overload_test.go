package server_test

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestKnownIssueFullResponsePoolEndsStream(t *testing.T) {
	var calls sync.WaitGroup
	t.Cleanup(calls.Wait)
	handler, prefixes := newLargeValueHandler(), make(chan string)
	const emptyEnvelope = "\x00\x00\x00\x00\x00"
	var violation error
	for index := 0; index < 40 && violation == nil; index++ {
		calls.Go(func() {
			handler.ServeHTTP(stalledWriter{httptest.NewRecorder(), t.Context(), prefixes}, newCall("StreamOutcomes", "connect+proto", emptyEnvelope))
		})
		if strings.Contains(<-prefixes, "resource_exhausted") {
			violation = fmt.Errorf("stream %d ended with resource_exhausted instead of waiting for the pool", index)
		}
	}
	testkit.AllowFailure(t, violation)
}
