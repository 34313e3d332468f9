package engine

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func (c *cluster) endQuarantine(group int, release *enginepb.QuarantineRelease) {
	c.Helper()
	testkit.RequireNoError(c, c.states[group].CheckRelease(release))
	c.next[group].QuarantineRelease = release
	c.advanceTime(time.Second)
	if err := c.states[group].CheckRelease(release); !errors.Is(err, ErrNotQuarantined) {
		c.Fatalf("a repeated release yields %v, expected %v", err, ErrNotQuarantined)
	}
}

func TestQuarantinedTransactionSendsNothingAndOutlastsItsDeadline(t *testing.T) {
	c := newCluster(t, 1)
	c.startWithOperations("payment", &programpb.Operation{Kind: progress.OperationFetch, Endpoint: "bank"})
	c.completeWith()
	c.applyNext(0)
	c.next[0].Reset() // The request stays unsent.
	c.convertStates(func(rows *exportpb.Batch) {
		rows.Transactions[0].IsHeldAfterPanic, rows.Transactions[0].MayHaveReadDamagedKey = true, true
	})
	number, _ := c.states[0].home.FindTransactionNumber("payment")
	tryClaim := func() bool {
		c.next[0].FetchClaims = []*enginepb.FetchClaim{{Transaction: number}}
		c.runUntilIdle()
		return c.states[0].home.FindTransaction(number).Pending[0].Claimed
	}
	if tryClaim() {
		t.Fatal("the request of a quarantined transaction is claimed")
	}
	c.next[0].FetchReplies = []*enginepb.FetchReply{{Transaction: number, Choice: &programpb.Choice{Status: programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED, Number: 400}}}
	c.advanceTime(1000 * time.Hour)
	c.requireOutcome("payment", "")
	if ids, _ := c.states[0].ListQuarantine(0, 10); !slices.Equal(ids, []string{"payment"}) {
		t.Fatalf("the quarantine has %q, expected the transaction", ids)
	}
	c.endQuarantine(0, &enginepb.QuarantineRelease{TransactionId: "payment"})
	c.requireOutcome("payment", "committed")
}
