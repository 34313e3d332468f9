package schedules

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// outcomeSubscriber is a leader.BlockSubscriber that is called with the ID of each outcome.
type outcomeSubscriber func(id string)

func (outcomeSubscriber) IsActive() bool   { return true }
func (outcomeSubscriber) EndSubscription() {}

func (receiveOutcome outcomeSubscriber) ReceiveBlock(encodedBlock []byte) bool {
	var block historypb.Block
	err := block.UnmarshalVT(encodedBlock)
	for _, outcome := range block.Outcomes {
		receiveOutcome(outcome.Id)
	}
	return err == nil
}

func (s *scenario) setRoundTrips(roundTrip time.Duration) {
	for _, from := range s.ListNodes() {
		for _, to := range s.ListNodes() {
			s.World.SetLinkDelay(from.ID, to.ID, roundTrip/2)
		}
	}
}

// measureContracts returns the mean time from a proof to the streamed outcome, without that in the endpoint, beside 1,000
// other transactions per second. Each contract fetches a quote, and pays its own account of the last group.
func (s *scenario) measureContracts(roundTrip, syncDelay time.Duration) time.Duration {
	const contractCount, startsPerContract = 20, 20
	ids := make([]string, contractCount)
	for index := range ids {
		id := s.newName("contract", 0)
		ids[index] = id
		credit := script.Instruction{Kind: script.KindAddTally, Key: s.newName("tally", s.GetGroupCount()-1), Amount: 1}
		s.Start(id, script.ProgramName, newScript(newReceive(id), newPayment(script.ReadOnlyEndpoint, 0), credit), 0)
	}
	s.setRoundTrips(roundTrip)
	s.setLogDelays(syncDelay)
	totalLatency, endedCount := time.Duration(0), 0
	s.Hooks.OnFetch = func(_ *simulator.Node, stage simulator.FetchStage, _ platform.FetchRequest) {
		if stage == simulator.FetchSending {
			totalLatency += s.World.Now()
		} else if stage == simulator.FetchDelivered {
			totalLatency -= s.World.Now()
		}
	}
	leader, sendTimes := s.FindLeader(0), map[string]time.Duration{}
	leader.Post(0, func() {
		leader.GetReplica().Outcomes.SubscribeBlocks(outcomeSubscriber(func(id string) {
			if sendTime, isMeasured := sendTimes[id]; isMeasured {
				totalLatency += s.World.Now() - sendTime
				endedCount++
			}
		}), func(uint64, *request.Error) {})
	})
	s.World.RunFor(time.Second)
	for _, id := range ids {
		sendTimes[id] = s.World.Now()
		s.submitOnce(leader, &reprisev1.SubmitRequest{Sends: []*reprisev1.MessageRequest{newMessage(script.JobsChannel, id, "proof")}})
		for index := range startsPerContract {
			s.startScript(index % s.GetGroupCount())
			s.World.RunFor(time.Millisecond)
		}
	}
	s.runUntil("all contracts have ended", func() bool { return endedCount == contractCount })
	return totalLatency / contractCount
}

// Loopback hides a further round, so this test derives their number from the growth of the latency with each delay.
// A sync counts up to twice, because an entry also waits for the one in progress.
func TestSerialRoundsOfAContractUnderLoad(t *testing.T) {
	const roundTrip, syncDelay = 16 * time.Millisecond, 10 * time.Millisecond
	for name, test := range map[string]struct {
		groupCount                      int
		maxRoundTripCount, maxSyncCount float64
	}{"one group": {1, 6.7, 6.7}, "two groups": {2, 6.7, 6.7}} {
		runSchedule(t, name, simulator.Options{GroupCount: test.groupCount}, func(s *scenario) {
			s.World.SetTiming(simulation.Timing{})
			baseline := s.measureContracts(0, 0)
			roundTripCount := float64(s.measureContracts(roundTrip, 0)-baseline) / float64(roundTrip)
			syncCount := float64(s.measureContracts(0, syncDelay)-baseline) / float64(syncDelay)
			s.t.Logf("%v, %.1f round trips and %.1f syncs", baseline, roundTripCount, syncCount)
			s.require(roundTripCount <= test.maxRoundTripCount && syncCount <= test.maxSyncCount,
				"a contract waits for %.1f round trips and %.1f syncs, expected at most %v and %v",
				roundTripCount, syncCount, test.maxRoundTripCount, test.maxSyncCount)
		})
	}
}
