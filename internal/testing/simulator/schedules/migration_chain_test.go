package schedules

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/node/replicaapi"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// migrateChunks migrates group 0 to compatibleVersion, and calls betweenChunks before each chunk but the first.
func (s *scenario) migrateChunks(betweenChunks func()) (failureCount int) {
	cursor := ""
	for {
		var chunk *reprisev1.MigrateTransactionsResponse
		request := &reprisev1.MigrateTransactionsRequest{Id: simulator.GetDeploymentID(compatibleVersion), Cursor: cursor}
		leader := s.WaitForLeader(0)
		leader.Post(0, func() {
			replicaapi.MigrateTransactions(leader.GetReplica(), request, func(response *reprisev1.MigrateTransactionsResponse, err *reprisev1.Error) {
				s.require(err == nil, "the chunk is refused with {%v}", err)
				chunk = response
			})
		})
		s.runUntil("the chunk is answered", func() bool { return chunk != nil })
		failureCount += len(chunk.Failures)
		cursor = chunk.Cursor
		if cursor == "" {
			return failureCount
		}
		betweenChunks()
	}
}

func TestMigrationMovesOrReportsAChainOfFollowUps(t *testing.T) {
	// Every scan needs several chunks for the deadlines of waiterCount transactions, which precede that of the chain.
	const waiterCount, batchSize, chainLength = 4100, 820, 8
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		var chain *script.Script
		// Each transaction has its own key, because an abort returns the message.
		for index := chainLength - 1; index >= 0; index-- {
			parent := newScript(newReceive(fmt.Sprint("abort-", index)), script.Instruction{Kind: script.KindFail})
			parent.FollowUp, chain = chain, &parent
		}
		s.WaitForResult(s.Start(s.newName("chain", 0), script.ProgramName, chain, script.FollowUpTimeout))
		s.deployVersion(compatibleVersion)
		wait := newSelect(0, script.Source{IsTopic: true, Key: "key"})
		for range waiterCount / batchSize {
			request := &reprisev1.SubmitRequest{}
			for range batchSize {
				request.Starts = append(request.Starts, newStart(s.newName("waiter", 0), script.FollowUpTimeout-time.Minute, wait))
			}
			s.waitForResults(s.submitOnce(s.WaitForLeader(0), request))
		}
		s.runUntil("all are open", func() bool { return s.Checker.GetState(0).GetUsage().OpenTransactionCount > waiterCount })
		abortCount := 0
		abortChainHead := func() {
			s.WaitForResult(s.Send(newMessage(script.JobsChannel, fmt.Sprint("abort-", abortCount), "message")))
			abortCount++
			s.World.RunFor(settleTime / 4)
		}

		failureCount := s.migrateChunks(abortChainHead)
		s.require(failureCount > 0 || s.findDeployment(1).OpenTransactionCount == 0, "the migration reports no failure, and version 1 still has an open transaction")
		failureCount = s.migrateChunks(func() {})
		openCount := s.findDeployment(1).OpenTransactionCount
		s.require(failureCount == 0 && openCount == 0, "a migration without aborts has %d failures and leaves %d transactions, expected 0", failureCount, openCount)

		s.publishNews()
		s.World.RunFor(settleTime)
		for abortCount < chainLength {
			abortChainHead()
		}
	})
}
