package schedules

import (
	"fmt"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
	"github.com/gendry-freight/reprise/internal/topology"
)

// The hashes of the indexes are incremental, so a peer confirms an answer that rests on a damaged entry.
func TestDamagedIndexOfTheLeaderHidesNoRecord(t *testing.T) {
	for path, cacheBytes := range map[simulator.IndexPath]int{
		simulator.IndexOfIDs: 0, simulator.IndexOfWaiters: 0, simulator.IndexOfMessages: 0,
		simulator.IndexOfTransactions: 1 << 20, simulator.IndexOfTransactionsOnDisk: 1,
	} {
		runSchedule(t, string(path), simulator.Options{Settings: topology.Settings{StateCacheBytes: cacheBytes}}, func(s *scenario) {
			leader, id := s.WaitForLeader(0), s.startSuspended(0, newReceive("first"), newReceive("second"))
			s.WaitForResult(s.Send(newMessage(script.JobsChannel, "second", "buffered")))
			leader.DamageIndex(path, 40)
			s.World.RunFor(settleTime)

			s.LookupAt(leader, []string{id}, func(*reprisev1.LookupResponse, *reprisev1.Error) {})
			retry := s.Start(id, script.ProgramName, newScript(newReceive("first"), newReceive("second")), 0)
			s.require(s.WaitForResult(retry).Duplicate, "the repeated start has the result {%v}", retry.Result)
			s.Send(newMessage(script.JobsChannel, "first", "awaited"))
			s.requireOutcome(id, committed)
			s.requireRestartForDamage(leader)
		})
	}
}

func TestDamagedIndexOfTheDataCacheHidesNoValue(t *testing.T) {
	// The cache has all values, so an address that it lacks is taken as absent.
	options := simulator.Options{Settings: topology.Settings{DataCacheBytes: 1 << 20}}
	// An entry has a slot in its lower half, and the hash of an address in its upper half.
	for _, bit := range []int{0, 40} {
		runSchedule(t, fmt.Sprint("bit ", bit), options, func(s *scenario) {
			accounts, leader := []string{s.createAccount(0, 100), s.createAccount(0, 5)}, s.WaitForLeader(0)
			leader.DamageIndex(simulator.IndexOfCachedValues, bit)
			s.World.RunFor(settleTime)
			s.requireBalances(accounts, 100, 5)
			s.requireRestartForDamage(leader)
		})
	}
}
