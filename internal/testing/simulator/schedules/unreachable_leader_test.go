package schedules

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
)

// The deposed leader still echoes pings, and the nodes that know its successor are reachable only through a relay.
func TestLeaderFindsTheSuccessorOfAReachableDeposedLeader(t *testing.T) {
	for _, isRelayed := range []bool{true, false} {
		runSchedule(t, fmt.Sprint("isRelayed=", isRelayed), simulator.Options{GroupCount: 2}, func(s *scenario) {
			account := s.createAccount(1, 100)
			if isRelayed {
				s.disconnectLeaderFromOtherGroup(0)
			}
			defer s.World.Heal()
			s.requireTransferWithin(routeChangeTimeout, account)
			s.commitTransactions(1, 1) // The entry trims the outbox, so the next leader has no chunk to send.
			s.World.RunFor(settleTime)
			leaders := listIDs(s.WaitForLeader(0), s.WaitForLeader(1))
			for slot := range platform.GroupSize {
				if slot != leaders[1].Slot {
					s.World.Partition(leaders, []platform.NodeID{{Group: 1, Slot: slot}})
				}
			}
			s.World.RunFor(routeChangeTimeout)
			s.requireTransferWithin(30*time.Second, account)
		})
	}
}

// Each connection carries between one and two round trips after its handshake.
func TestReadsSurvivePeriodicResets(t *testing.T) {
	for _, milliseconds := range [][2]time.Duration{{30, 165}, {100, 500}, {100, 550}, {300, 1650}} {
		linkDelay, period := milliseconds[0]*time.Millisecond, milliseconds[1]*time.Millisecond
		runSchedule(t, period.String(), simulator.Options{GroupCount: 2}, func(s *scenario) {
			accounts, coordinator := []string{s.createAccount(1, 100), s.createAccount(0, 100)}, s.WaitForLeader(0)
			leaders, startTime := listIDs(coordinator, s.WaitForLeader(1)), s.World.Now()
			for index := range time.Duration(60) {
				s.World.After(index*period, func() { s.World.RecordDisconnect(leaders[0], leaders[1]) })
			}
			s.World.SetMessageFilter(func(message simulation.Message) bool {
				if !slices.Contains(leaders, message.From) || !slices.Contains(leaders, message.To) {
					return true
				}
				connectionAge := (s.World.Now() - startTime) % period
				if arrivalAge := max(connectionAge, 2*linkDelay) + linkDelay; arrivalAge < period {
					s.World.After(arrivalAge-connectionAge, func() { s.World.Deliver(message) })
				}
				return false
			})
			defer s.World.SetMessageFilter(nil)
			s.World.RunFor(period - linkDelay)
			var results []*read
			for range 20 {
				results = append(results, s.readOnce(coordinator, accounts[0]), s.readOnce(coordinator, accounts...))
				s.World.RunFor(period / 20)
			}
			for index, result := range results {
				s.require(s.waitForRead(result).err == nil, "read %d has failed: %v", index, result.err)
			}
			s.requireTransferWithin(10*period, accounts[0])
		})
	}
}

// The session in group 0 expires before the coordinator's timeout for group 1.
func TestFailedReadNamesTheUnreachableGroup(t *testing.T) {
	runSchedule(t, "", simulator.Options{GroupCount: 2}, func(s *scenario) {
		remoteAccount, localAccount := s.createAccount(1, 100), s.createAccount(0, 100)
		s.World.SetMessageFilter(func(message simulation.Message) bool { return message.To.Group != 1 })
		defer s.World.SetMessageFilter(nil)
		for _, accounts := range [][]string{{remoteAccount, localAccount}, {localAccount, remoteAccount}, {remoteAccount}} {
			result := s.waitForRead(s.readOnce(s.WaitForLeader(0), accounts...))
			s.require(result.err != nil && strings.Contains(result.err.Message, "group 1"),
				"the read of %q has the error %v, expected one that names group 1", accounts, result.err)
		}
	})
}
