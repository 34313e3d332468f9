package leader

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/peers"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// payloadRecorder keeps the last payload that was sent.
type payloadRecorder struct {
	platform.Stage
	payload []byte
}

func (r *payloadRecorder) Send(_ platform.NodeID, _ platform.Channel, payload []byte) {
	r.payload = payload
}

func (*payloadRecorder) PostTo(platform.StageID, func()) {}

// The previous release cannot skip repeated messages. It reads Frame.Chunks and ignores Frame.RepairedChunks.
func TestOnlyUpgradedReceiverGetsUncertainChunksOfDamagedSender(t *testing.T) {
	for _, test := range []struct {
		mayRepeat, hasLostMapValues bool
		expectedRepairedCount       int
	}{{false, false, 0}, {false, true, 0}, {true, false, 0}, {true, true, 1}} {
		var stage payloadRecorder
		directory := peers.New(platform.NodeID{}, 2, &stage, nil)
		directory.StartRouter(peers.RouterConfig{})
		state := &stateview.Summary{
			HasLostMapValues: test.hasLostMapValues, Streams: []stateview.StreamPosition{{}, {MayRepeat: test.mayRepeat}},
		}
		pacer := newChunkPacer(chunkPacerConfig{}, 2)
		config := streamConfig{groupCount: 2, loop: &manualLoop{}, state: state, peers: directory, chunks: pacer}
		sender, receiver := newStreamManager(config), newStreamManager(config)
		directory.Flush()
		directory.LearnLeader(platform.NodeID{Group: 1}, &peerpb.Frame{LeaderSlot: new(uint32(0))})

		sender.sendFrame(1, &enginepb.Chunk{Sequence: 1})
		directory.Flush()
		var frame peerpb.Frame
		testkit.RequireNoError(t, frame.UnmarshalVT(stage.payload))
		if len(frame.RepairedChunks) != test.expectedRepairedCount || len(frame.Chunks) != 1-test.expectedRepairedCount {
			t.Errorf("with %+v the frame is %v", test, &frame)
		}
		receiver.receiveFrame(platform.NodeID{}, &frame, false)
		if !pacer.hasQueuedChunk(0) || pacer.queues[0].Peek().MayRepeat != test.mayRepeat {
			t.Errorf("with %+v the receiver has no chunk with that MayRepeat", test)
		}
	}
}
