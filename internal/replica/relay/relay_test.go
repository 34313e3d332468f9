package relay

import (
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
)

var seedCount = flag.Uint64("seeds", 100, "the number of random networks")

var forward, backward = flowKey{0, 5, platform.StageScheduling}, flowKey{5, 0, platform.StageState}

// Each phase fails other links, and may restart a node. The last one has no failure.
func TestFramesArriveWheneverTheModelHasARoute(t *testing.T) {
	const phaseCount, convergenceTimeout = 5, 20 * time.Second
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			n, random := newTestNetwork(t), rand.New(rand.NewPCG(seed, 0))
			keys := []flowKey{forward, backward, {0, 5, platform.StageState}, {7, 1, platform.StageState}}
			sendFor := func(duration time.Duration) {
				for range duration / roundDuration {
					n.sendFrame(keys[random.IntN(len(keys))], 1<<random.IntN(18))
					if random.IntN(20) == 0 {
						n.resetConnection(0, platform.GroupSize+random.IntN(platform.GroupSize))
					}
					n.runFor(roundDuration)
				}
			}
			maxDelay := int64(time.Millisecond << random.IntN(8))
			for phase := range phaseCount {
				failureProbability := 0.65 * random.Float64()
				n.forEachLink(func(_, _ int, link *testLink) {
					link.isBlocked = phase < phaseCount-1 && random.Float64() < failureProbability
					link.delay = time.Duration(random.Int64N(maxDelay))
				})
				n.restartNode(random.IntN(nodeCount))
				sendFor(convergenceTimeout)
				// The frames that a node has dropped before it found a route are missing for good.
				var lostCounts []uint64
				for _, key := range keys {
					n.sendFrame(key, 0)
				}
				n.runFor(5 * time.Second)
				for _, key := range keys {
					lostCounts = append(lostCounts, n.flows[key].lastReceived-n.flows[key].receivedCount)
				}
				sendFor(2 * time.Second)
				n.runFor(3 * time.Second)
				for index, key := range keys {
					f, hopCount := n.flows[key], n.countHops(key.from, key.to)
					if hopCount <= platform.MaxRelayCount+1 && f.receivedCount+lostCounts[index] != f.sentCount {
						t.Fatalf("phase %d: flow %v has a path of %d hops, but the counts %+v", phase, key, hopCount, *f)
					}
					if route := n.getRoute(key); hopCount == 1 && len(route) > 0 {
						t.Fatalf("phase %d: flow %v uses the relays %v, although its direct link works", phase, key, route)
					}
				}
			}
			n.packetCount = 0
			n.runFor(time.Minute)
			if n.packetCount > 0 {
				t.Errorf("the idle nodes have sent %d packets", n.packetCount)
			}
		})
	}
}

func TestDirectLinkCarriesOnePacketPerFrame(t *testing.T) {
	const exchangeCount = 500
	n := newTestNetwork(t)
	for range exchangeCount {
		n.sendFrame(forward, 30_000)
		n.sendFrame(backward, 100)
		n.runFor(stepDuration)
	}
	if n.packetCount != 2*exchangeCount {
		t.Errorf("%d frames needed %d packets", 2*exchangeCount, n.packetCount)
	}
}

func TestBacklogCrossesAnImpairedLink(t *testing.T) {
	const frameBytes, frameCount = 1 << 20, 2
	for _, test := range []struct {
		name                           string
		bytesPerSecond, maxPacketBytes int
		resetInterval, timeout         time.Duration
	}{
		{name: "resets at 2 Mbit/s", bytesPerSecond: 250_000, resetInterval: 500 * time.Millisecond, timeout: 13 * time.Second},
		{name: "a segment outlasts the route timeout", bytesPerSecond: 8000, timeout: 280 * time.Second},
		{name: "only small packets arrive", maxPacketBytes: 1400, timeout: 3 * time.Second},
	} {
		n := newTestNetwork(t)
		n.forEachLink(func(from, to int, link *testLink) {
			if from/platform.GroupSize != to/platform.GroupSize {
				link.bytesPerStep = test.bytesPerSecond / int(time.Second/stepDuration)
			}
		})
		n.links[forward.from][forward.to].maxPacketBytes = test.maxPacketBytes
		for range frameCount {
			n.sendFrame(forward, frameBytes)
		}
		for n.flows[forward].receivedCount < frameCount && n.now < test.timeout {
			n.runFor(stepDuration)
			if test.resetInterval > 0 && n.now%test.resetInterval == 0 {
				n.resetConnection(forward.from, forward.to)
			}
		}
		if count := n.flows[forward].receivedCount; count != frameCount || test.resetInterval == 0 && n.sentBytes > 4*frameCount*frameBytes {
			t.Errorf("%s: %d of %d frames have arrived after %v and %d sent bytes", test.name, count, frameCount, n.now, n.sentBytes)
		}
	}
}

type lastPayload struct{ payload []byte }

func (p *lastPayload) Send(_ platform.NodeID, _ platform.Channel, payload []byte) {
	p.payload = payload
}

// BenchmarkDirectFrame encodes, sends and decodes frames of 4 kB in alternating directions.
func BenchmarkDirectFrame(b *testing.B) {
	sent := &peerpb.Frame{Chunks: []*enginepb.Chunk{{Content: make([]byte, 4000)}}}
	for _, usesLayer := range []bool{false, true} {
		b.Run(fmt.Sprint("usesLayer=", usesLayer), func(b *testing.B) {
			from, to, network := New(platform.NodeID{}, 1, slog.Default()), New(platform.NodeID{Group: 1}, 2, slog.Default()), &lastPayload{}
			for b.Loop() {
				network.payload = wire.Append(make([]byte, 0, sent.SizeVT()+MaxHeaderBytes), sent)
				if usesLayer {
					from.Send(network, platform.StageScheduling, to.self, platform.ChannelReplica, network.payload)
				}
				frame := &peerpb.Frame{}
				if err := frame.UnmarshalVTUnsafe(network.payload); err != nil {
					b.Fatal(err)
				}
				if usesLayer {
					to.Receive(network, platform.ChannelReplica, frame, network.payload, func(platform.NodeID, *peerpb.Frame) {})
				}
				from, to = to, from
			}
		})
	}
}
