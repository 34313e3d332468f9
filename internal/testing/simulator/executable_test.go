package simulator

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// Random schedules reach this case too rarely: the successes of one deployment must not hide the failures of another.
func TestCorruptExecutableIsRepairedWhileAnotherDeploymentRuns(t *testing.T) {
	result := Run(Options{Seed: 1}, func(c *Cluster) {
		sleep := script.Script{Instructions: []script.Instruction{{Kind: script.KindSelect, Duration: 2 * time.Second}}}
		c.WaitForResult(c.Start("pinned", script.ProgramName, sleep, 0))
		c.Deploy(2)
		c.World.RunFor(time.Second)
		path := fmt.Sprintf("%s/executables/%x", dataDirectory, sha256.Sum256(getExecutable(1)))
		if err := c.WaitForLeader(0).GetDisk().FlipByte(path, 0); err != nil {
			t.Error(err)
		}
		// The worker is killed when the transaction resumes, and must then start from the damaged file.
		c.WorkerFaults.FailureProbability = 1
		c.World.RunFor(1200 * time.Millisecond)
		c.WorkerFaults.FailureProbability = 0
		for i := range 40 {
			c.Start(fmt.Sprint("deposit-", i), settlement.DepositProgram, settlement.Deposit{Account: "account", Amount: 1}, 0)
			c.World.RunFor(200 * time.Millisecond)
		}
		if outcome := c.GetOutcome("pinned"); outcome == nil || outcome.ErrorCode != "" {
			t.Errorf("the transaction of the first deployment has the outcome {%v} after 8 s, expected a commit", outcome)
		}
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
}
