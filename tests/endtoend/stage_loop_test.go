package endtoend

import (
	"fmt"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
)

func TestLoopsOfStagesAndFollowUps(t *testing.T) {
	t.Parallel()
	c := startStageCluster(t, 1)
	c.checkCancellationBehindProofs()
	c.checkCancellationWithReturnedProof()
	c.checkCrashOfNextStage()
	c.checkCrashOfFirstStage()
	c.checkMigrationOfRetries()
}

func (c stageCluster) checkCancellationBehindProofs() {
	const proofCount = 40
	var proofs []client.Message
	for index := range proofCount {
		proofs = append(proofs, client.Message{ID: fmt.Sprint(index), Name: "proofs", Key: []string{"amended"}})
	}
	c.startTransaction("amended", "amend", nil)
	c.requireCommand(true, "", "deployment", "pause", c.first.id)
	c.programs.sendAll(proofs...)
	c.requireNoError(c.client.CancelAsync(c.ctx, "amended", func(client.WriteResult, error) {}))
	c.waitForState("amended", "has a pending cancellation", func(found client.Transaction) bool { return found.CancellationPending })
	c.requireCommand(true, "", "deployment", "resume", c.first.id)
	if stage := c.cancelTransaction("amended").Stage; stage != proofCount+1 {
		c.Errorf("the cancellation aborts stage %d, expected the one after %d earlier proofs", stage, proofCount)
	}
}

func (c stageCluster) checkCancellationWithReturnedProof() {
	c.sendProof("listener", "proof")
	c.startTransaction("listener", "listen", nil)
	c.cancelTransaction("listener")
}

func (c stageCluster) checkCrashOfNextStage() {
	c.startTransaction("crashing", "crash", nil)
	if stage := c.requireOutcome("crashing", abortcode.WorkerCrash).Stage; stage != 2 {
		c.Errorf("the crash aborts stage %d, expected 2", stage)
	}
}

// A repetition without the look-ahead could succeed, and would then pass on the follow-up of the committed stage.
func (c stageCluster) checkCrashOfFirstStage() {
	c.startTransaction("crashing-first", "crash", nil)
	c.requireOutcome("crashing-first", abortcode.WorkerCrash)
	for id, isRepetitionExpected := range map[string]bool{"crashing-first": false, keyspace.NewStageID("crashing", 1): true} {
		description, err := c.client.DescribeTransaction(c.ctx, id)
		c.requireNoError(err)
		if isRepeated := strings.Contains(description.String(), "is repeated"); isRepeated != isRepetitionExpected {
			c.Errorf("isRepeated is %t for the step of %s, expected %t: %v", isRepeated, id, isRepetitionExpected, description)
		}
	}
}

func (c stageCluster) checkMigrationOfRetries() {
	c.startTransaction("attempt", "retry", nil)
	c.requireCommand(true, "", "deploy", c.second.path)
	c.requireNoUnreportedRetry(client.MigrateOptions{})
}

// requireNoUnreportedRetry migrates to the second release, and then pauses both.
func (c stageCluster) requireNoUnreportedRetry(options client.MigrateOptions) {
	report, err := c.client.Migrate(c.ctx, c.second.id, options)
	c.requireNoError(err)
	c.requireCommand(true, "", "deployment", "pause", c.first.id)
	c.requireCommand(true, "", "deployment", "pause", c.second.id)
	filter := &reprisev1.TransactionFilter{Statuses: []reprisev1.TransactionState{reprisev1.TransactionState_TRANSACTION_STATE_OPEN}, Program: "retry", Deployment: c.first.id}
	if count := c.countListed(filter); count > 0 && report.FailedCount == 0 {
		c.Errorf("%d attempts stay on the first release after a migration without failures", count)
	}
}

// The end of the first stage and the beginning of the second exceed the CPU limit only together.
func TestAbortAfterACostlyStageDoesNotCompensateIt(t *testing.T) {
	t.Parallel()
	c := startStageCluster(t, 1)
	c.startTransaction("costly", "book-slowly", nil)
	c.waitForState("costly", "has continued", func(found client.Transaction) bool { return found.Stage == 2 })
	_, err := c.client.Terminate(c.ctx, "costly")
	c.requireNoError(err)
	c.requireResult(c.requireOutcome("costly", abortcode.Terminated).FollowUpID, "2")
}
