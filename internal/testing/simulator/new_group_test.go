package simulator

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestNewGroupServesOnlyAfterAnotherHasReceivedItsChunk(t *testing.T) {
	c := newCluster(Options{GroupCount: 2, SegmentBytes: 32 << 10})
	c.World.SetMessageFilter(func(message simulation.Message) bool {
		frame := &peerpb.Frame{}
		if message.Channel == platform.ChannelReplica || message.Channel == platform.ChannelScheduling {
			testkit.RequireNoError(t, frame.UnmarshalVT(message.Payload))
		}
		if message.From.Group != 1 || len(frame.Chunks) == 0 {
			return true
		}
		// Dropping the frame would also hold back the acknowledgments that follow it.
		frame.Chunks = nil
		message.Payload = wire.Encode(frame)
		c.World.Deliver(message)
		return false
	})
	c.startNodes()
	c.WaitForLeader(0)
	if c.World.RunUntil(func() bool { return c.FindLeader(1) != nil }, 10*time.Second) {
		t.Fatal("group 1 serves although no other group has received its chunk")
	}
	c.World.SetMessageFilter(nil)
	c.WaitForLeader(1)
}
