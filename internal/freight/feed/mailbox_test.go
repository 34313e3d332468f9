package feed

import (
	"bytes"
	"crypto/rand"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/freight/trace"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestMailboxCarriesMessagesOfAnySize(t *testing.T) {
	feed := startTestFeed(t, Behavior{})
	for _, byteCount := range []int{0, 1, maxFragmentBytes, 2*maxFragmentBytes + 1} {
		content, sent := make([]byte, byteCount), make(chan error, 1)
		rand.Read(content)
		go func() { sent <- feed.PutMessage(t.Context(), "7 {1 2&3}", content) }()
		received, err := feed.TakeMessage(t.Context(), "7 {1 2&3}")
		testkit.RequireNoError(t, err)
		testkit.RequireNoError(t, <-sent)
		if !bytes.Equal(received, content) {
			t.Errorf("a message of %d bytes arrives as another one of %d bytes", byteCount, len(received))
		}
	}
}

func TestHeartbeatsRevealFailedAndSilentPlayers(t *testing.T) {
	var monitor heartbeats
	for _, step := range []struct {
		startedAt, now    trace.Time
		player            int
		hasFinished       bool
		failure, expected string
	}{
		{now: heartbeatTimeout, player: 1, hasFinished: true},
		{now: 5 * heartbeatTimeout},
		{startedAt: 1, now: heartbeatTimeout + 1},
		{startedAt: 1, now: heartbeatTimeout + 2, expected: "player 1/2 has sent no heartbeat"},
		{startedAt: 2, now: 3, player: 1, hasFinished: true, failure: "no disk", expected: "player 1/2 has failed: no disk"},
		{startedAt: 2, now: 4, hasFinished: true, failure: "a consequence", expected: "player 1/2 has failed: no disk"},
	} {
		failure := monitor.recordHeartbeat(Heartbeat{step.startedAt, trace.Shard{Index: step.player, Count: 2}, step.hasFinished, step.failure}, step.now)
		if !strings.HasPrefix(failure, step.expected) || (failure == "") != (step.expected == "") {
			t.Errorf("the heartbeat %+v returns %q", step, failure)
		}
	}
}
