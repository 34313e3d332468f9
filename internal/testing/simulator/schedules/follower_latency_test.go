package schedules

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
	"github.com/gendry-freight/reprise/internal/topology"
)

// measureLatencies starts a transaction with a fetch every 10 ms for 3 s, and returns their sorted latencies. It
// calls injectFault once per millisecond.
func (s *scenario) measureLatencies(injectFault func(elapsedMillis int)) (latencies []time.Duration) {
	type probe struct {
		id        string
		startTime time.Duration
		wasOpen   bool
	}
	const durationMillis = 3000
	var probes []*probe
	leader, fetch := s.WaitForLeader(0), script.Instruction{Kind: script.KindFetch, Key: script.IdempotentEndpoint}
	for millis := 0; millis < durationMillis || len(probes) > 0; millis++ {
		s.require(millis < 2*durationMillis, "%d transactions have not finished", len(probes))
		injectFault(millis)
		if millis < durationMillis && millis%10 == 0 {
			start := newStart(s.newName("probe", 0), time.Hour, fetch)
			s.submitOnce(leader, &reprisev1.SubmitRequest{Starts: []*reprisev1.StartRequest{start}})
			probes = append(probes, &probe{id: start.Id, startTime: s.World.Now()})
		}
		s.World.RunFor(time.Millisecond)
		probes = slices.DeleteFunc(probes, func(p *probe) bool {
			if s.findOpen(0, p.id) != nil {
				p.wasOpen = true
				return false
			}
			if p.wasOpen {
				latencies = append(latencies, s.World.Now()-p.startTime)
			}
			return p.wasOpen
		})
	}
	slices.Sort(latencies)
	return latencies
}

func TestFaultyFollowerDelaysFewTransactions(t *testing.T) {
	const (
		faultStartMillis = 100
		// The leader waits for the follower once, until the first tick after the timeout.
		maxAddedLatency = topology.DefaultAttestationTimeout + 10*time.Millisecond
		// The p99 is the third highest latency. That transaction joins the wait two starts after the first.
		maxAddedP99 = maxAddedLatency - 20*time.Millisecond
	)
	// A fault is called once per millisecond after faultStartMillis.
	faults := map[string]func(follower *simulator.Node, millis int){
		"dead": func(follower *simulator.Node, millis int) {
			if millis == 0 {
				stopNodes(follower)
			}
		},
		"paused": func(follower *simulator.Node, millis int) {
			if millis == 0 {
				follower.Pause()
			}
		},
	}
	// The period divides the status interval, so at most phases every sample of the round trip includes a pause.
	for phase := 0; phase < 100; phase += 20 {
		faults[fmt.Sprint("slow at phase ", phase)] = func(follower *simulator.Node, millis int) {
			switch (millis - phase) % 100 {
			case 0:
				follower.Pause()
			case 80:
				follower.Resume()
			}
		}
	}
	for name, injectFault := range faults {
		runSchedule(t, name, simulator.Options{}, func(s *scenario) {
			s.commitTransactions(0, 1)
			s.World.RunFor(2 * time.Second)
			// The fault affects the follower that attests the fetches.
			var follower *simulator.Node
			s.Hooks.OnProposal = func(node *simulator.Node, entry *enginepb.Entry) {
				if node.ID.Group == 0 && entry.FetchAttesters != 0 {
					follower = s.GetGroup(0)[bits.TrailingZeros32(entry.FetchAttesters)]
				}
			}
			healthy := s.measureLatencies(func(int) {})
			faulty := s.measureLatencies(func(millis int) {
				if millis >= faultStartMillis {
					s.Hooks.OnProposal = nil
					injectFault(follower, millis-faultStartMillis)
				}
			})
			p99, last := len(healthy)*99/100, len(healthy)-1
			s.t.Logf("p99 %v and maximum %v, against %v and %v without the fault",
				faulty[p99], faulty[last], healthy[p99], healthy[last])
			s.require(faulty[p99] <= healthy[p99]+maxAddedP99 && faulty[last] <= healthy[last]+maxAddedLatency,
				"the fault adds more than %v to the p99 or %v to the maximum", maxAddedP99, maxAddedLatency)
		})
	}
}
