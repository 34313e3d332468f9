package engine

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
)

const predecessorCount, predecessorHoldCount = 12, 50

// startPredecessors starts transactions of group 0 that each reserve predecessorHoldCount of account, and name a follow-up
// that may inherit 1. They continue with that amount too, but their decisions are withheld. Each successor withdraws it.
func (c *cluster) startPredecessors(account string, inheritsReservation bool, waits ...*programpb.Operation) (ids []string) {
	c.checksInvariants = true
	c.depositFunds(account, predecessorCount*predecessorHoldCount)
	address := keyspace.NewAddress(keyspace.Counter, settlement.AccountsCounter, account)
	kept := &programpb.Effect{Kind: progress.EffectKeep, Address: address, Delta: 1}
	c.executeStep = func(t *home.Transaction) []byte {
		effects := []*programpb.Effect{kept, {Kind: progress.EffectContinue}}
		if len(t.Pending) > 0 {
			return nil
		} else if progress.FindStageStart(t.Record) != nil {
			effects = []*programpb.Effect{{Kind: progress.EffectAdd, Address: address, Delta: -1}}
		}
		return wire.Encode(&programpb.Step{Completion: wire.Encode(&programpb.Completion{Result: []byte("result"), Effects: effects})})
	}
	followUp := &programpb.Operation{Kind: progress.OperationStartOnAbort}
	if inheritsReservation {
		followUp.Reservations = []*programpb.Effect{kept}
	}
	c.withholdDecisions = true
	for index := range predecessorCount {
		operations := repeatOperation(predecessorHoldCount, progress.OperationReserve, address)
		for _, operation := range operations {
			operation.Amount = 1
		}
		ids = append(ids, c.findKey(index, 0))
		c.startWithOperations(ids[index], append(append(operations, followUp), waits...)...)
	}
	c.runUntilIdle()
	c.withholdDecisions = false
	c.setWorkLimit(predecessorHoldCount / 2)
	c.requireBoundedEntries(4*predecessorHoldCount, func(s *State) int { return int(s.accounts.GetTentativeAmounts(address).Reserved) })
	return ids
}

func TestOutcomesThatPassOnReservationsEndInSeparateEntries(t *testing.T) {
	for _, isAborted := range []bool{false, true} {
		for owner := range 2 {
			c := newCluster(t, 2)
			account := c.findKey("account", owner)
			ids := c.startPredecessors(account, true)
			c.states[0].shared.WorkLimit *= 1 + 100*owner // All outcomes are in one chunk.
			for _, id := range ids {
				number, _ := c.states[0].home.FindTransactionNumber(id)
				c.next[0].Decisions = append(c.next[0].Decisions, &enginepb.Decision{Transaction: number, Attesters: 0b111})
			}
			if isAborted {
				c.next[0].Decisions, c.next[0].Terminations = nil, ids
			}
			c.runUntilIdle()
			for _, id := range ids {
				if isAborted {
					c.requireOutcome(id, abortcode.Terminated)
					id = keyspace.NewFollowUpID(id)
				}
				c.requireOutcome(id, "committed")
			}
			c.requireBalance(account, predecessorCount*(predecessorHoldCount-1))
			c.requireNoLeak()
		}
	}
}

func TestFollowUpThatAbortsBeforeTheReleaseOfItsParentLeaksNoReservation(t *testing.T) {
	for owner := range 2 {
		c := newCluster(t, 2)
		account := c.findKey("account", owner)
		ids := c.startPredecessors(account, true)
		c.next[0].Terminations = ids
		for _, id := range ids {
			c.next[0].Terminations = append(c.next[0].Terminations, keyspace.NewFollowUpID(id))
		}
		c.runUntilIdle()
		c.requireBalance(account, predecessorCount*predecessorHoldCount)
		c.requireNoLeak()
	}
}

func TestReleaseTimeoutReleasesTheHoldsOfTheHomeGroup(t *testing.T) {
	c := newCluster(t, 2)
	account := c.findKey("account", 0)
	c.next[0].Terminations = c.startPredecessors(account, true)
	c.runRound()
	c.time += home.ReleaseTimeout.Microseconds()
	c.runUntilIdle()
	c.requireBalance(account, predecessorCount*(predecessorHoldCount-1))
	c.requireNoLeak()
}

// The parents are suspended, so no prepare makes the reservations wait.
func TestFollowUpReservesWhatItsParentHasNotPassedOn(t *testing.T) {
	for _, inheritsReservation := range []bool{false, true} {
		for owner := range 2 {
			c := newCluster(t, 2)
			account := c.findKey("account", owner)
			sleep := &programpb.Operation{Kind: progress.OperationSelect, Amount: time.Hour.Microseconds()}
			ids := c.startPredecessors(account, inheritsReservation, sleep)
			c.states[0].shared.WorkLimit *= 1 + 100*owner // All outcomes are in one chunk.
			address := keyspace.NewAddress(keyspace.Counter, settlement.AccountsCounter, account)
			c.executeStep = func(followUp *home.Transaction) []byte {
				if len(followUp.ParentAbort) == 0 || followUp.OperationCount > 0 {
					return nil
				}
				reservation := &programpb.Operation{Kind: progress.OperationReserve, Address: address, Amount: predecessorHoldCount - 1}
				sleep.Id = 1
				return wire.Encode(&programpb.Step{Operations: []*programpb.Operation{reservation, sleep}})
			}
			c.drawAllowances = func() (control, backlog uint32) { return 1, 1 }
			c.next[0].Terminations, c.applyEntry = ids, applyEncoded // One entry may grant all reservations.
			c.runUntilIdle()
			expected := int64(predecessorCount * (predecessorHoldCount - 1))
			if inheritsReservation {
				expected += predecessorCount
			}
			if reserved := c.states[owner].accounts.GetTentativeAmounts(address).Reserved; reserved != expected {
				t.Errorf("with the owner %d, the follow-ups have reserved %d, expected %d", owner, reserved, expected)
			}
		}
	}
}
