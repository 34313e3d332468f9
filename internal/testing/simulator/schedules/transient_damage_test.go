package schedules

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/node/replicaapi"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
	"github.com/gendry-freight/reprise/internal/topology"
)

// The damage in these schedules changes no later state hash.

func (s *scenario) requireRestartForDamage(node *simulator.Node) {
	s.t.Helper()
	s.runUntil("the damaged node has restarted", func() bool { return node.GetStartCount() > 1 })
	cause := node.GetLastError()
	s.require(errors.Is(cause, platform.ErrDamagedMemory), "the node has stopped with %v, expected damage", cause)
}

// startRefusedFetch returns a transaction whose fetch is retried until FetchFaults.HTTPStatus is reset.
func (s *scenario) startRefusedFetch(endpoint string) (id string) {
	s.FetchFaults.HTTPStatus = http.StatusTooManyRequests
	id = s.startScript(0, script.Instruction{Kind: script.KindFetch, Key: endpoint})
	s.World.RunFor(settleTime)
	return id
}

// newIncompressibleText returns letters that keep their size in the log.
func newIncompressibleText(length int) string {
	text, random := make([]byte, length), rand.New(rand.NewPCG(0, 0))
	for index := range text {
		text[index] = 'a' + byte(random.IntN(26))
	}
	return string(text)
}

func TestSnapshotIsNotConfirmedAfterItsDamageHasEnded(t *testing.T) {
	runSchedule(t, "", frequentSnapshots, func(s *scenario) {
		damaged := s.listPeers(s.WaitForLeader(0))[0]
		s.World.RunFor(3500 * time.Millisecond)
		snapshotIndex := damaged.GetStatus().SnapshotIndex

		// The size of the start triggers a snapshot. The transaction ends before the next audit.
		s.FetchFaults.HTTPStatus = http.StatusTooManyRequests
		id := s.startScript(0, script.Instruction{
			Kind: script.KindFetch, Key: script.ReadOnlyEndpoint, Destination: newIncompressibleText(8 << 10),
		})
		s.runUntil("the start is applied", func() bool { return damaged.GetStatus().OpenTransactionCount > 0 })
		damaged.DamageState(simulator.DamagedRequests)
		s.World.RunFor(70 * time.Millisecond)
		s.Terminate(id)
		s.runUntil("a snapshot is complete", func() bool { return damaged.GetStatus().SnapshotIndex > snapshotIndex })
		s.require(damaged.GetStartCount() == 1, "a state hash has shown the damage: %v", damaged.GetLastError())
		damaged.Crash()
	})
}

func TestCheckpointIsNotOfferedIfItsDamageEndsWithTheCut(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		leader, id := s.WaitForLeader(0), s.startRefusedFetch(script.IdempotentEndpoint)
		backup := s.BeginBackup(func(int) time.Duration { return settleTime })
		s.runUntil("the backup has an epoch", func() bool { return backup.Epoch != 0 })
		// Commands in one event share an entry. The cut follows the cancellation through its query of the state.
		leader.Post(0, func() {
			cancellation := &reprisev1.SubmitRequest{Cancellations: []*reprisev1.CancelRequest{{Id: id}}}
			s.Checker.BeginSubmit(cancellation)
			submit := replicaapi.PrepareWrites(rpc.FromSubmitRequest(cancellation), nil, nil)
			submit(leader.GetReplica(), func([]request.WriteResult, *reprisev1.Error) {})
			leader.GetStages()[platform.StageScheduling].PostTo(platform.StageState, func() {
				replicaapi.BeginBackup(leader.GetReplica(), backup.Epoch, func(*reprisev1.BackupCut, *reprisev1.Error) {})
			})
		})
		var cutSlot uint32
		s.injectAtEntry(&s.Hooks.OnProposal, 0, func(entry *enginepb.Entry) bool {
			cutSlot = entry.BackupCut.GetSlot()
			return entry.BackupCut != nil && len(entry.Cancellations) > 0
		}, func(*simulator.Node) { s.GetGroup(0)[cutSlot].DamageState(simulator.DamagedRequests) })
		s.World.RunFor(2 * time.Second)
		s.require(backup.Checkpoints[0] == nil, "the backup has the checkpoint {%v}", backup.Checkpoints[0])
	})
}

func TestValueThatIsDamagedBeforeAReadIsNotReturned(t *testing.T) {
	runSchedule(t, "", simulator.Options{Settings: topology.Settings{DataCacheBytes: 1 << 20}}, func(s *scenario) {
		account, leader := s.createAccount(0, 100), s.WaitForLeader(0)
		leader.DamageState(simulator.DamagedCachedValues, account)
		s.waitForRead(s.readOnce(leader, account))
		s.requireBalances([]string{account}, 100)
		s.requireRestartForDamage(leader)
	})
}

func TestValueThatIsDamagedDuringAReadIsNotReturned(t *testing.T) {
	// The damaged value must stay in the cache.
	options := simulator.Options{GroupCount: 2, Settings: topology.Settings{DataCacheBytes: 1 << 20}}
	// The read waits for group 1 before group 0 has completed it, or afterwards.
	for _, delaysOpening := range []bool{true, false} {
		runSchedule(t, fmt.Sprint("delayed opening ", delaysOpening), options, func(s *scenario) {
			accounts, leader := []string{s.createAccount(0, 100), s.createAccount(1, 5)}, s.WaitForLeader(0)
			s.World.SetMessageFilter(func(message simulation.Message) bool {
				replies := decodeFrame(message).ReadReplies
				return message.From.Group == 0 || len(replies) == 0 || (!delaysOpening && len(replies[0].Values) == 0)
			})
			pendingRead := s.readOnce(leader, accounts...)
			s.World.RunFor(settleTime)
			leader.DamageState(simulator.DamagedCachedValues, accounts[0])
			s.World.SetMessageFilter(nil)
			s.waitForRead(pendingRead)
			s.requireBalances(accounts, 100, 5)
			s.requireRestartForDamage(leader)
		})
	}
}

func TestDamagedRequestIsNotRetried(t *testing.T) {
	for _, endpoint := range []string{script.IdempotentEndpoint, script.OneShotEndpoint} {
		runSchedule(t, endpoint, simulator.Options{}, func(s *scenario) {
			leader, id := s.WaitForLeader(0), s.startRefusedFetch(endpoint)
			leader.DamageState(simulator.DamagedRequests)
			s.FetchFaults.HTTPStatus = 0
			s.requireOutcome(id, committed)
		})
		runSchedule(t, endpoint+" in the scheduling stage", simulator.Options{}, func(s *scenario) {
			leader, id := s.WaitForLeader(0), s.startRefusedFetch(endpoint)
			leader.DamageFetchJobs()
			s.FetchFaults.HTTPStatus = 0
			s.requireOutcome(id, committed)
			s.requireRestartForDamage(leader)
		})
	}
}

func TestDamagedHistoryBlockReachesNoClient(t *testing.T) {
	// The block waits for its confirmation, waits for its write, or has been written.
	for _, delay := range []time.Duration{0, 20 * time.Millisecond, time.Second} {
		for earlierCount := range 8 {
			runSchedule(t, fmt.Sprint("after ", delay, " and ", earlierCount), simulator.Options{}, func(s *scenario) {
				s.commitTransactions(0, earlierCount) // Each count selects another bit.
				accounts, leader := []string{s.createAccount(0, 100), s.newName("payee", 0)}, s.WaitForLeader(0)
				id, payment := s.newName("payment", 0), newScript(newTransfer(accounts[0], accounts[1], 10))
				s.Start(id, script.ProgramName, payment, 0)
				s.injectAtEntry(&s.Hooks.OnCommit, 0, hasDecision, func(*simulator.Node) {})
				s.World.RunFor(delay)
				leader.DamageState(simulator.DamagedHistory)
				s.LookupAt(leader, []string{accounts[0], id}, func(*reprisev1.LookupResponse, *reprisev1.Error) {})
				s.WaitForResult(s.Start(id, script.ProgramName, payment, 0))
				s.requireOutcome(id, committed)
				s.requireRestartForDamage(leader)
				s.requireBalances(accounts, 90, 10)
			})
		}
	}
}
