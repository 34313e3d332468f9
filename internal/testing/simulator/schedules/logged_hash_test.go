package schedules

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

func (s *scenario) setLogDelays(delay time.Duration) {
	for _, node := range s.ListNodes() {
		node.SetLogDelay(delay)
	}
}

func TestReplayCheckCoversADefectInTheEntryOfADecision(t *testing.T) {
	runSchedule(t, "", rareSnapshots, func(s *scenario) {
		accounts := []string{s.createAccount(0, 100), s.newName("payee", 0), s.createAccount(0, 5)}
		s.writeSnapshots(s.ListNodes()...)
		// Each hash then follows its entry's commit, and an answer that does not wait for its sync arrives long before that.
		commitTime := time.Duration(0)
		s.Hooks.OnProposal = func(*simulator.Node, *enginepb.Entry) { commitTime = time.Hour }
		s.Hooks.OnCommit = func(*simulator.Node, *enginepb.Entry) { commitTime = s.World.Now() }
		s.World.SetMessageFilter(func(message simulation.Message) bool {
			return decodeFrame(message).Confirmation == nil || s.World.Now() > commitTime
		})
		s.setLogDelays(50 * time.Millisecond)
		s.requireOutcome(s.startScript(0, newTransfer(accounts[0], accounts[1], 30)), committed)
		s.plantDefect(simulator.StorageDefect{AccountLostAtDecision: accounts[2]})
		for _, node := range s.ListNodes() {
			node.LosePower()
		}
		s.setLogDelays(0)
		s.require(!s.World.RunUntil(func() bool { return s.FindLeader(0) != nil }, 70*time.Second), "a leader serves another state")
		s.removeDefect()
		s.requireBalances(accounts, 70, 30, 5)
	})
}

func TestOnlyReadOnlyRequestPrecedesItsLoggedHash(t *testing.T) {
	for _, endpoint := range []string{script.ReadOnlyEndpoint, script.IdempotentEndpoint, script.OneShotEndpoint} {
		runSchedule(t, endpoint, simulator.Options{}, func(s *scenario) {
			hasEffects, isSent, isCommitted := script.HasEffects(endpoint), false, false
			s.World.SetMessageFilter(func(message simulation.Message) bool { return decodeFrame(message).Confirmation == nil })
			s.Hooks.OnFetch = func(*simulator.Node, simulator.FetchStage, platform.FetchRequest) { isSent = true }
			s.Hooks.OnCommit = func(_ *simulator.Node, entry *enginepb.Entry) {
				if len(entry.FetchClaims) > 0 || !hasEffects && len(entry.Starts) > 0 {
					isCommitted = true
				}
			}
			id := s.startScript(0, newPayment(endpoint, 0))
			s.runUntil("the entry that permits the request has committed", func() bool { return isCommitted })
			s.World.RunFor(100 * time.Millisecond)
			for _, node := range s.ListNodes() {
				node.SetDiskStalled(true)
			}
			s.World.SetMessageFilter(nil)
			s.World.RunFor(300 * time.Millisecond)
			s.require(isSent != hasEffects, "isSent is %t while the log lacks the hash, expected %t", isSent, !hasEffects)
			for _, node := range s.ListNodes() {
				node.SetDiskStalled(false)
			}
			s.requireOutcome(id, committed)
		})
	}
}
