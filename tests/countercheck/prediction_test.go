package countercheck

import (
	"sync"
	"testing"

	"github.com/gendry-freight/reprise/tests/countercheck/schema"
)

// A leader may execute a program on the reply to another request, in order to predict its intents.
func TestProgramThatLoopsOnAnotherReplyIsNotDelayed(t *testing.T) {
	const clientCount, transactionsPerClient = 16, 40
	c := startCheck(t)
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			for index := 0; index < transactionsPerClient && !t.Failed(); index++ {
				c.requireOutcome("a credit commits", c.runTransaction(schema.Operation{FetchedKey: c.newID("private"), LoopsOnOtherReply: true}), "")
			}
		})
	}
	clients.Wait()
	c.Logf("CPU time of all nodes: %v", c.nodes.GetUsage().CPUTime)
	c.verifyDurations()
	c.verifyHealth()
}
