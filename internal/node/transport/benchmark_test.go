package transport

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/eventloop"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

// echoVariable holds the topology, in JSON, of a process that echoes for slot 0 of groups 1 and above.
const echoVariable = "REPRISE_BENCHMARK_ECHO"

// TestMain runs the echoing peers if echoVariable is set. They are a separate process so that they
// share neither threads nor CPU time with the sender.
func TestMain(m *testing.M) {
	if os.Getenv(echoVariable) == "" {
		os.Exit(m.Run())
	}
	var cluster topology.Topology
	if err := json.Unmarshal([]byte(os.Getenv(echoVariable)), &cluster); err != nil {
		panic(err)
	}
	for group := 1; group < len(cluster.Groups); group++ {
		id := platform.NodeID{Group: group}
		sender, loop := startLoopNode(&cluster, id, func(sender *Sender, from platform.NodeID, payload []byte) {
			sender.Send(from, platform.ChannelReplica, payload)
		})
		go loop.Run(context.Background(), sender.Flush)
	}
	fmt.Println("listening")
	select {}
}

// startLoopNode wires a transport to an event loop as a node does.
func startLoopNode(
	cluster *topology.Topology, id platform.NodeID, receive func(*Sender, platform.NodeID, []byte),
) (*Sender, *eventloop.Loop) {
	listener, err := net.Listen("tcp", cluster.GetNode(id).Peer)
	if err != nil {
		panic(err)
	}
	loop := eventloop.New()
	var sender *Sender
	sender = New(Config{
		Self: id, Topology: cluster, Listener: listener,
		Deliver: func(from platform.NodeID, _ platform.Channel, payload []byte, release func()) {
			loop.Post(func() {
				receive(sender, from, payload)
				release()
			})
		},
	}).NewSender()
	return sender, loop
}

// BenchmarkFanOut sends one small message to each peer, waits for all replies and then for a
// millisecond. It reports the sender's CPU time and time in Flush per round, and the round's duration.
func BenchmarkFanOut(b *testing.B) {
	for _, peerCount := range []int{1, 4, 47} {
		b.Run(fmt.Sprintf("peers=%d", peerCount), func(b *testing.B) {
			cluster := newTopology(b, peerCount+1)
			encodedCluster, err := json.Marshal(cluster)
			testkit.RequireNoError(b, err)
			testkit.StartHelperProcess(b, echoVariable+"="+string(encodedCluster))
			var (
				sender         *Sender
				loop           *eventloop.Loop
				replyCount     int
				roundStartTime time.Time
				roundDurations []time.Duration
				flushTime      time.Duration
				startCPUTime   time.Duration
			)
			payload := make([]byte, 300)
			startRound := func() {
				roundStartTime = time.Now()
				for group := 1; group <= peerCount; group++ {
					sender.Send(platform.NodeID{Group: group}, platform.ChannelReplica, payload)
				}
			}
			sender, loop = startLoopNode(cluster, firstID, func(*Sender, platform.NodeID, []byte) {
				replyCount++
				if replyCount%peerCount != 0 {
					return
				}
				if replyCount == peerCount { // The first round only connects.
					startCPUTime, flushTime = testkit.GetCPUTime(), 0
				} else {
					roundDurations = append(roundDurations, time.Since(roundStartTime))
					if len(roundDurations) == b.N {
						loop.Restart(nil)
					}
				}
				loop.After(time.Millisecond, startRound)
			})
			defer sender.transport.Close()
			loop.Post(startRound)
			testkit.RequireNoError(b, loop.Run(context.Background(), func() {
				startTime := time.Now()
				sender.Flush()
				flushTime += time.Since(startTime)
			}))
			testkit.ReportCPUTime(b, startCPUTime, b.N)
			testkit.ReportPercentiles(b, roundDurations)
			b.ReportMetric(flushTime.Seconds()*1e6/float64(b.N), "flush-µs/round")
		})
	}
}

func BenchmarkReconnectAfterRestart(b *testing.B) {
	cluster := newTopology(b, 1)
	sender := startNode(b, cluster, firstID, nil)
	var durations []time.Duration
	for b.Loop() {
		for range 2 + len(durations)%50 {
			sender.sendText(secondID, "heartbeat")
			time.Sleep(time.Millisecond)
		}
		receiver, startTime := startNode(b, cluster, secondID, nil), time.Now()
		sender.sendText(secondID, "heartbeat")
		testkit.Receive(b, receiver.deliveries)
		durations = append(durations, time.Since(startTime))
		receiver.Close()
	}
	testkit.ReportPercentiles(b, durations)
}
