package compatibility

import (
	"fmt"

	"github.com/gendry-freight/reprise/client"
)

// stagesName is the executable and the program of testdata/stages.
const stagesName = "stages"

// stagesCase has a second stage that commits, one that aborts after the upgrade, and the open follow-up of a third.
var stagesCase = releaseCase{
	name: "stages", minFormatVersion: 5,
	prepare: func(r *caseRun) {
		r.finishScript("@deposit", "add $a 30", "")
		r.startStages("early")
		r.cancelTransaction("@early")
	},
	setup: func(r *caseRun) {
		if r.isReference { // After a restart, the fourth release gives wrong answers about the stages of rows on disk.
			return
		}
		r.startStages("committed")
		r.startStages("late")
		r.requireWait(r.getFollowUpID("@early"), "message")
		r.requireValue("$b'", 12)
	},
	resume: func(r *caseRun) {
		r.finishScript("@excess", "transfer $a $c 1", "aborted:insufficient_funds")
		r.sendMessage("#committed", "go")
		r.requireOutcome("@committed", "go")
		r.cancelTransaction("@late")
		for _, name := range []string{"early", "late"} {
			r.sendMessage("#"+name, "go")
			r.requireOutcome(r.getFollowUpID("@"+name), "go cancelled")
		}
		r.requireValue("$a", 0)
		r.requireValue("$b'", 30)
	},
}

// startStages returns once the transaction waits in its second stage, and shows the result of the first.
func (r *caseRun) startStages(name string) {
	r.Helper()
	// A node that loads its indexes omits the record of a row on disk only if the input and the record are most of it.
	r.startRequest(client.StartRequest{ID: "@" + name, Program: stagesName, Input: "$a $b' #" + name + " " + longText})
	r.requireWait("@"+name, "message")
	found, result := r.lookUpTransaction("@"+name), ""
	if err := found.Result.Decode(&result); err != nil || found.Stage != 2 || result != "first" {
		r.Fatalf("the transaction is %+v with error %v, expected stage 2 and the result of the first", found, err)
	}
}

func (r *caseRun) lookUpTransaction(id string) client.Transaction {
	r.Helper()
	found, err := r.client.Lookup(r.ctx, r.expandNames(id))
	r.requireNoError(err)
	return found[0]
}

// getFollowUpID waits until the follow-up of an aborted transaction has started.
func (r *caseRun) getFollowUpID(id string) string {
	r.Helper()
	followUpID := r.lookUpTransaction(id).FollowUpID
	r.pollUntilNoError(func() error {
		if _, err := r.client.DescribeTransaction(r.ctx, followUpID); err != nil {
			return fmt.Errorf("describe the follow-up %q: %w", followUpID, err)
		}
		return nil
	})
	return followUpID
}
