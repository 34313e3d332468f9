package engine

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/accounts"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func (c *cluster) importWithQuarantine(address []byte, readerIDs ...string) {
	c.convertStates(func(rows *exportpb.Batch) {
		if int(rows.Header.Group) == keyspace.GetOwner(address, len(c.states)) {
			rows.QuarantinedKeys = []*exportpb.QuarantinedKey{{Address: address}}
		}
		for _, row := range rows.Transactions {
			row.MayHaveReadDamagedKey = slices.Contains(readerIDs, row.Id)
		}
	})
}

func (c *cluster) endQuarantine(group int, release *enginepb.QuarantineRelease) {
	c.Helper()
	testkit.RequireNoError(c, c.states[group].CheckRelease(release))
	c.next[group].QuarantineRelease = release
	c.advanceTime(2 * home.QuarantineRetryInterval)
	if err := c.states[group].CheckRelease(release); !errors.Is(err, ErrNotQuarantined) {
		c.Fatalf("a repeated release yields %v, expected %v", err, ErrNotQuarantined)
	}
}

func TestQuarantinedCounterDelaysDebitsAndKeepsCredits(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		key := c.createCounter("account", 1, 10)
		address := keyspace.NewAddress(keyspace.Counter, "order-funds", key)
		c.importWithQuarantine(address)
		covered, uncovered := c.runBody(home, newDebitBody(1, key)), c.runBody(home, newDebitBody(100, key))
		cancelled := c.runBody(home, newDebitBody(1, key))
		c.requireOutcome(c.runBody(home, newCreditBody(5, key)), "committed")
		c.next[home].Cancellations = []string{cancelled}
		c.advanceTime(time.Minute)
		c.requireOutcome(cancelled, abortcode.Cancelled)
		c.requireOutcome(covered, "")
		c.requireOutcome(uncovered, "")
		c.convertStates(func(*exportpb.Batch) {})
		if c.states[1].CheckRelease(&enginepb.QuarantineRelease{Address: address, Amount: math.MaxInt64}) == nil {
			c.Fatal("an amount that overflows with the later credit is accepted")
		}
		c.endQuarantine(1, &enginepb.QuarantineRelease{Address: address, Amount: 200})
		c.requireOutcome(covered, "committed")
		c.requireOutcome(uncovered, "committed")
		if amount := accounts.DecodeCounter(c.states[1].GetValue(address)); amount != 200+5-101 {
			c.Fatalf("the counter has %d, expected 104", amount)
		}
	})
}

func TestQuarantinedMapEntryReachesNoWaiter(t *testing.T) {
	runForEachGroup(t, func(c placementCluster, home int) {
		documents, key := reprise.NewMap[string, int]("quarantined").WithLockTimeout(time.Minute), c.findKey("key", 1)
		address := keyspace.NewAddress(keyspace.Map, "quarantined", key)
		requireAbsence := func(tx *reprise.Tx) error {
			if _, exists, err := documents.GetForUpdate(tx, key); exists || err != nil {
				return reprise.Errorf("misread", "exists=%t, error %v", exists, err)
			}
			return nil
		}
		c.runBody(home, func(tx *reprise.Tx) error { return documents.Set(tx, key, 1) })
		holder := c.runBody(home, func(tx *reprise.Tx) error {
			err := documents.Set(tx, key, 2)
			tx.Sleep(time.Second)
			return err
		})
		waiters := []string{c.runBody(home, requireAbsence)}
		c.importWithQuarantine(address, holder)
		waiters = append(waiters, c.runBody(home, requireAbsence))
		c.advanceTime(time.Hour)
		release := &enginepb.QuarantineRelease{Address: address}
		if c.states[1].CheckRelease(release) == nil {
			c.Fatal("a new value is accepted while a reader holds the lock")
		}
		c.next[home].Terminations = []string{holder}
		c.advanceTime(time.Hour)
		c.requireOutcome(holder, abortcode.Terminated)
		c.endQuarantine(1, release)
		for _, id := range waiters {
			c.requireOutcome(id, "committed")
		}
	})
}

func TestQuarantinedTransactionSendsNothingAndOutlastsItsDeadline(t *testing.T) {
	c := newCluster(t, 1)
	c.startWithOperations("payment", &programpb.Operation{Kind: progress.OperationFetch, Endpoint: "bank"})
	c.completeWith()
	c.applyNext(0)
	c.next[0].Reset() // The request stays unsent.
	c.importWithQuarantine(keyspace.NewAddress(keyspace.Map, "documents", "key"), "payment")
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
	if items, _ := c.states[0].ListQuarantine(0, 10); len(items) != 2 || items[0].TransactionID != "payment" {
		t.Fatalf("the quarantine has %+v, expected the transaction and the key", items)
	}
	c.endQuarantine(0, &enginepb.QuarantineRelease{TransactionId: "payment"})
	c.requireOutcome("payment", "committed")
}

func TestInvalidCounterOfFormat2IsQuarantined(t *testing.T) {
	for _, amount := range []int64{-3, 2} {
		c := newPlacementCluster(t, 1)
		key := c.createCounter("account", 0, 10)
		id := c.runBody(0, func(tx *reprise.Tx) error {
			err := newDebitBody(5, key)(tx)
			tx.Sleep(time.Second)
			return err
		})
		c.convertStates(func(rows *exportpb.Batch) { rows.Values[0].Amount = amount })
		if items, _ := c.states[0].ListQuarantine(0, 10); len(items) != 1 || items[0].Amount != 5 {
			t.Fatalf("the quarantine has %+v, expected the counter with its reserved amount", items)
		}
		c.advanceTime(time.Minute)
		c.requireOutcome(id, "committed")
	}
}
