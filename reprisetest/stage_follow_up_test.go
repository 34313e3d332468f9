package reprisetest_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/reprisetest"
)

// followUpPlan pays 10 of a reservation of 30 in stage 1, and nothing in stages 2 and 3.
type followUpPlan struct {
	Payer string
	// Change is what stage 1 does to its follow-up at the commit: "", "replace" or "remove".
	Change string
}

var (
	firstStageProgram = reprise.NewProgram("first", func(tx *reprise.Tx, plan followUpPlan) (int, error) {
		escrow, err := stageAccounts.Reserve(tx, plan.Payer, 30)
		if err != nil {
			return 0, err
		}
		followUp := reprise.FollowUp{Program: "report", Input: followUpPlan{Payer: plan.Payer}, Reservations: []*reprise.Reservation{escrow}}
		tx.StartOnAbort(followUp)
		_ = escrow.Transfer("carrier", 10)
		followUp.Input = plan
		switch plan.Change {
		case "replace":
			return 0, tx.ContinueWithFollowUp("later", nil, &followUp)
		case "remove":
			return 0, tx.ContinueWithFollowUp("later", nil, nil)
		}
		return 0, tx.Continue("later", nil)
	})
	laterStageProgram = reprise.NewProgram("later", func(tx *reprise.Tx, _ struct{}) (int, error) {
		switch command := stageProofs.Key(tx.ID()).Receive(tx).Value; command {
		case "continue":
			return 0, tx.Continue("later", nil)
		case "fail":
			return 0, reprise.Errorf("failed", "stage %d fails", tx.GetStage())
		case "pay":
			_, _ = stageBank.Fetch(tx, command)
			stageProofs.Key(tx.ID()).Receive(tx)
		}
		return 0, nil
	})
	reportProgram = reprise.NewProgram("report", func(tx *reprise.Tx, plan followUpPlan) (string, error) {
		abort, _ := tx.GetParentAbort()
		tx.Sleep(time.Hour)
		return fmt.Sprintf("%s stage=%d change=%s amount=%d", abort.ErrorCode, abort.Stage, plan.Change, stageAccounts.GetInheritedAmount(tx, plan.Payer)), nil
	})
	followUpPrograms = []reprise.Program{firstStageProgram, laterStageProgram, reportProgram}
)

func TestFollowUpLastsAcrossStagesUntilItIsReplacedOrRemoved(t *testing.T) {
	aborts := map[string]func(*stageCluster, *reprisetest.Transaction){
		abortcode.Cancelled:  func(_ *stageCluster, x *reprisetest.Transaction) { x.Cancel() },
		abortcode.Terminated: func(_ *stageCluster, x *reprisetest.Transaction) { x.Terminate() },
		abortcode.Deadline:   func(*stageCluster, *reprisetest.Transaction) {},
		"failed": func(c *stageCluster, _ *reprisetest.Transaction) {
			reprisetest.Send(c.Cluster, stageProofs.Key("contract"), "fail")
		},
	}
	for code, abort := range aborts {
		for _, change := range []string{"", "replace", "remove"} {
			runWithPayers(t, func(t *testing.T, c *stageCluster) {
				x := c.Start("contract", "first", followUpPlan{c.payer, change}, reprisetest.WithDeadline(time.Hour))
				reprisetest.Send(c.Cluster, stageProofs.Key("contract"), "continue")
				abort(c, x)
				followUp := x.RequireAbort(code).FollowUp
				if (followUp == nil) != (change == "remove") {
					t.Fatalf("after the change %q, the abort with %s has the follow-up %v", change, code, followUp)
				}
				if followUp != nil {
					c.requireUnreserved(5)
					followUp.RequireCommit(fmt.Sprintf("%s stage=3 change=%s amount=20", code, change))
				}
				c.requireUnreserved(25)
			}, followUpPrograms...)
		}
	}
}

func TestInheritedFollowUpPermitsNoAbortAfterARequest(t *testing.T) {
	c := reprisetest.New(t, followUpPrograms...)
	c.SetCounter(stageAccounts, "a", 30)
	reprisetest.MockEndpoint(c, stageBank, func(string) (struct{}, error) { return struct{}{}, nil })
	x := c.Start("contract", "first", followUpPlan{Payer: "a"})
	reprisetest.Send(c, stageProofs.Key("contract"), "pay")
	if x.TryCancel() == nil {
		t.Fatal("Cancel aborts stage 2 after its request, expected a refusal")
	}
	reprisetest.Send(c, stageProofs.Key("contract"), "end")
	if outcome := x.Wait(); outcome.ErrorCode != "" || outcome.FollowUp != nil {
		t.Errorf("the transaction %v with the follow-up %v, expected a commit without one", outcome, outcome.FollowUp)
	}
}

func TestMigrationRequiresTheProgramOfAnInheritedFollowUp(t *testing.T) {
	c := reprisetest.New(t, followUpPrograms...)
	c.SetCounter(stageAccounts, "a", 30)
	x := c.Start("contract", "first", followUpPlan{Payer: "a"})
	c.Deploy(laterStageProgram)
	if err := x.TryMigrate(); err == nil || !strings.Contains(err.Error(), `follow-up of an earlier stage: program "report"`) {
		t.Fatalf("TryMigrate returns %v, expected an error that names the follow-up", err)
	}
	c.Deploy(laterStageProgram, reportProgram)
	x.Migrate()
	x.Terminate()
	x.Wait().FollowUp.RequireCommit("terminated stage=2 change= amount=20")
}
