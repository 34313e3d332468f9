package endtoend

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestWaitGetsAMessageThatExpiresDuringAnOutageOfItsGroup(t *testing.T) {
	t.Parallel()
	const groupCount, ttl = 2, 10 * time.Second
	c := startProgramCluster(t, "./testdata/ordering", localcluster.Config{GroupCount: groupCount})
	findName := func(name string, group int) string {
		for keyspace.GetHome(name, groupCount) != group {
			name += "x"
		}
		return name
	}
	startReceiver := func(name string) (id string) {
		id = findName(name, 0)
		c.startAll(client.StartRequest{ID: id, Program: "receive", Input: map[string]any{"Keys": []string{findName(name, 1)}, "Timeout": time.Second}})
		return id
	}
	for _, name := range []string{"early", "late"} {
		c.sendAll(client.Message{ID: name, Name: "proofs", Key: []string{findName(name, 1)}, Sender: "carrier", Payload: map[string]string{"Currency": "EUR"}, TTL: ttl})
	}
	expiryTime := time.Now().Add(ttl)
	for slot := range platform.GroupSize {
		testkit.RequireNoError(t, c.nodes.Pause(platform.NodeID{Group: 1, Slot: slot}))
	}
	earlyID := startReceiver("early")
	time.Sleep(time.Until(expiryTime) + core.MaxClockDifference)
	lateID := startReceiver("late")
	testkit.RequireNoError(t, c.nodes.Recover())
	c.checkFetchResult(earlyID, "carrier")
	c.checkFetchResult(lateID, "timeout")
}
