package engine

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
)

const second = 1_000_000

func runWithGroupCounts(t *testing.T, test func(*cluster)) {
	for _, groupCount := range []int{1, 5} {
		t.Run(fmt.Sprint(groupCount, " groups"), func(t *testing.T) {
			c := newCluster(t, groupCount)
			test(c)
			c.requireNoLeak()
		})
	}
}

func TestProofMatchesOnlyFromCarrierAndMayBeEarly(t *testing.T) {
	runWithGroupCounts(t, func(c *cluster) {
		c.depositFunds("shipper", 200)
		c.sendProof("early", "carrier")
		c.startContract("late", "shipper", "", 0)
		c.sendProof("late", "other")
		c.runUntilIdle()
		c.startContract("early", "shipper", "", 0)
		c.runUntilIdle()
		c.requireOutcome("early", "committed")
		c.requireOutcome("late", "")
		c.requireBalance("shipper", 140)

		c.startContract("third", "shipper", "", 0)
		c.runUntilIdle()
		c.requireOutcome("third", "insufficient_funds")
		c.sendProof("late", "carrier")
		c.runUntilIdle()
		c.requireBalance("shipper", 80)
		c.requireBalance("carrier", 120)
	})
}

func TestPublicationWakesEveryEarlierWaiterEvenAfterItsTTL(t *testing.T) {
	runWithGroupCounts(t, func(c *cluster) {
		const contractCount = 2000
		c.depositFunds("shipper", 100*contractCount+100)
		for i := range contractCount {
			c.startContract(fmt.Sprint("c-", i), "shipper", "voyage", 0)
		}
		c.runUntilIdle()
		c.publishArrival("voyage", second)
		c.runRound()
		c.time += 2 * second
		c.startContract("too-late", "shipper", "voyage", 7*24*3600*second)
		c.runUntilIdle()
		c.requireBalance("carrier", 60*contractCount)
		c.requireOutcome("too-late", "")
	})
}

func TestRetainedPublicationServesLaterWaiter(t *testing.T) {
	runWithGroupCounts(t, func(c *cluster) {
		c.depositFunds("shipper", 1000)
		c.publishArrival("voyage", 0)
		for i := range 3 {
			c.time += 8 * second * int64(i)
			c.runUntilIdle()
			c.startContract(fmt.Sprint("c-", i), "shipper", "voyage", 0)
			c.runUntilIdle()
			c.requireOutcome(fmt.Sprint("c-", i), "committed")
		}
	})
}

func TestNoCommitWithoutDecisionAndDeadlineReleasesFunds(t *testing.T) {
	runWithGroupCounts(t, func(c *cluster) {
		c.declareReadOnlyFeed()
		c.depositFunds("shipper", 100)
		c.withholdDecisions = true
		c.startContract("unattested", "shipper", "", second)
		c.sendProof("unattested", "carrier")
		c.runUntilIdle()
		c.requireOutcome("unattested", "")

		// This reservation would fail, so it waits for the prepared transaction.
		c.withholdDecisions = false
		c.startContract("next", "shipper", "", 0)
		c.sendProof("next", "carrier")
		c.runUntilIdle()
		c.requireOutcome("next", "")
		c.time += second
		c.runUntilIdle()
		c.requireOutcome("unattested", "deadline")
		c.requireOutcome("next", "committed")
		c.requireBalance("shipper", 40)
	})
}

func TestStepOnAnotherRecordIsVoid(t *testing.T) {
	c := newCluster(t, 1)
	c.depositFunds("shipper", 100)
	c.startContract("c", "shipper", "", 0)
	c.runRound()
	step := c.next[0].Steps[0]
	step.RecordHash++
	c.runRound()
	if transaction := c.states[0].home.FindTransaction(step.Transaction); !transaction.IsRunnable() ||
		len(transaction.Pending) > 0 {
		t.Fatalf("the step with a wrong record hash was applied: %v", transaction)
	}
}

func TestAbortIsReportedWhenParticipantIsUnreachable(t *testing.T) {
	c := newCluster(t, 5)
	c.depositFunds("shipper", 100)
	owner := keyspace.GetOwner(keyspace.NewAddress(keyspace.Counter, "accounts", "shipper"), 5)
	homeGroup := keyspace.GetHome("c-1", 5)
	if homeGroup == owner {
		t.Fatal("the test needs a contract whose home is not the shipper's group")
	}
	c.isCutOff[owner] = true
	c.startContract("c-1", "shipper", "", 0)
	c.next[homeGroup].Terminations = []string{"c-1"}
	c.runUntilIdle()
	c.requireOutcome("c-1", "")
	c.time += home.ReleaseTimeout.Microseconds()
	c.runUntilIdle()
	c.requireOutcome("c-1", "terminated")
	c.isCutOff[owner] = false
	c.runUntilIdle()
	c.requireNoLeak()
}

func TestSnapshotAtAnyEntryContinuesToTheSameHash(t *testing.T) {
	c := newCluster(t, 2)
	c.depositFunds("shipper", 10_000)
	for i := range 120 {
		c.startContract(fmt.Sprint("c-", i), "shipper", []string{"", "voyage"}[min(1, i%4)], 0)
		if i%8 == 0 {
			c.sendProof(fmt.Sprint("c-", i), "carrier")
		}
	}
	c.runUntilIdle()
	c.publishArrival("voyage", 0)
	c.runUntilIdle()

	original, data := New(0, 2), mapData{}
	original.AttachData(data)
	for index, encoded := range c.logs[0] {
		frozen, checkpoint := original.Freeze(), maps.Clone(data)
		applyEncoded(original, encoded)
		var dump bytes.Buffer
		if err := frozen.Dump(&dump); err != nil {
			t.Fatal(err)
		}
		frozen.Release()

		altered := New(0, 2)
		altered.AttachData(mapData{"altered": {1}})
		if err := altered.Load(bytes.NewReader(dump.Bytes())); !errors.Is(err, platform.ErrCorrupt) {
			t.Fatalf("loading with altered data returned %v", err)
		}
		damaged := bytes.Clone(dump.Bytes())
		damaged[index%8] ^= 0xff
		if err := New(0, 2).Load(bytes.NewReader(damaged)); !errors.Is(err, platform.ErrCorrupt) {
			t.Fatalf("loading with a damaged version returned %v", err)
		}
		loaded := New(0, 2)
		loaded.AttachData(checkpoint)
		if err := loaded.Load(&dump); err != nil {
			t.Fatal(err)
		}
		for _, later := range c.logs[0][index:] {
			applyEncoded(loaded, later)
		}
		if loaded.GetHash() != c.states[0].GetHash() {
			t.Fatalf("the state from the snapshot before entry %d ends with another hash", index)
		}
	}
}
