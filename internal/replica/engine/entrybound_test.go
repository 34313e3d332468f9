package engine

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// maxEntryOutputBytes bounds what one entry of these tests adds to records, the outbox and the history together.
const maxEntryOutputBytes = 28 << 20

var largeValue = bytes.Repeat([]byte("v"), 60_000)

// requireBoundedOutput fails the test if a later entry exceeds maxEntryOutputBytes, or the outbox does.
func (c *cluster) requireBoundedOutput() {
	c.applyEntry = func(state *State, encoded []byte) *Result {
		result := applyEncoded(state, encoded)
		byteCount := len(result.EncodedBlock) + state.GetUsage().OutboxBytes
		for _, t := range result.Runnable {
			byteCount += len(t.Record)
		}
		if byteCount > maxEntryOutputBytes {
			c.Fatalf("an entry of group %d has %d bytes of output, expected at most %d", state.shared.Group, byteCount,
				maxEntryOutputBytes)
		}
		return result
	}
}

func (c *cluster) storeLargeValue(key any, owner int) (address []byte) {
	address = keyspace.NewAddress(keyspace.Map, "name", c.findKey(key, owner))
	c.states[owner].shared.Data.Put(address, largeValue)
	return address
}

func repeatOperation(count int, kind programpb.OperationKind, address []byte) (operations []*programpb.Operation) {
	for range count {
		operations = append(operations, &programpb.Operation{Kind: kind, Address: address})
	}
	return operations
}

func (c *cluster) getRecord(id string) []byte {
	state := c.states[keyspace.GetHome(id, len(c.states))]
	number, _ := state.home.FindTransactionNumber(id)
	return state.home.FindTransaction(number).Record
}

func TestRepeatedReadsOfALargeValueAbortWithBoundedOutput(t *testing.T) {
	for owner := range 2 {
		c := newOrderingCluster(t, 2)
		c.completeWith()
		c.requireBoundedOutput()
		id := c.findKey("id", 0)
		c.startWithOperations(id, repeatOperation(2000, progress.OperationRead, c.storeLargeValue("key", owner))...)
		c.runUntilIdle()
		c.requireOutcome(id, abortcode.LimitExceeded)
		c.requireNoLeak()
	}
}

func TestAnswersForAnUnreachableGroupShareTheirValue(t *testing.T) {
	const readerCount = 1000
	c := newOrderingCluster(t, 2)
	c.completeWith()
	c.requireBoundedOutput()
	for number := range readerCount {
		c.startWithOperations(c.findKey(number, 0), repeatOperation(1, progress.OperationRead, c.storeLargeValue("key", 1))...)
	}
	c.runRound()
	c.isCutOff[0] = true
	c.runUntilIdle()
	if byteCount := c.states[1].GetUsage().RecordBytes; byteCount > maxEntryOutputBytes {
		t.Errorf("the owner has %d bytes of state, expected at most %d", byteCount, maxEntryOutputBytes)
	}
	c.states[1], c.isCutOff[0] = reloadState(t, c.states[1]), false
	c.runUntilIdle()
	c.requireCommitCount(readerCount)
	c.requireNoLeak()
}

// The lock becomes free, or the message arrives, in the last entry before the timeouts.
func TestManyWaitersGetALargeValueThatPrecedesTheirTimeout(t *testing.T) {
	const waiterCount = 600
	for _, kind := range []keyspace.Kind{keyspace.Map, keyspace.Channel, keyspace.Topic} {
		for owner := range 2 {
			c := newOrderingCluster(t, 2)
			c.executeStep = func(*home.Transaction) []byte { return nil }
			c.requireBoundedOutput()
			wait := &programpb.Operation{Kind: progress.OperationLock, Address: c.storeLargeValue("key", owner), Timeout: second}
			holderID, address := c.findKey("holder", owner), keyspace.NewAddress(kind, "name", c.findKey("key", owner))
			c.startWithOperations(holderID,
				&programpb.Operation{Kind: progress.OperationLock, Address: wait.Address, Exclusive: true})
			if kind != keyspace.Map {
				wait.Kind, wait.Address, wait.Cases = progress.OperationSelect, nil, []*programpb.SelectCase{{Address: address}}
			}
			for number := range waiterCount {
				c.startWithOperations(c.findKey(number, 0), wait)
			}
			c.runUntilIdle()
			c.next[owner].Terminations = []string{holderID}
			if kind != keyspace.Map {
				c.next[owner].Messages = []*enginepb.Message{
					{Content: &enginepb.MessageContent{Address: address, Payload: largeValue}, Consumers: waiterCount},
				}
			}
			c.runRound()
			c.time += 2 * second
			c.advanceTime(time.Second)
			for number := range waiterCount {
				if record := c.getRecord(c.findKey(number, 0)); !bytes.Contains(record, largeValue) {
					t.Fatalf("kind %c, owner %d: waiter %d has the record %q", kind, owner, number, record)
				}
			}
			c.requireNoLeak()
		}
	}
}

func TestManySharedWaitersGetALockThatWasFreeBeforeTheirTimeout(t *testing.T) {
	const waiterCount, budget = 100, 4
	for owner := range 2 {
		c := newOrderingCluster(t, 2)
		c.setWorkLimit(budget)
		key, holderID, lastID := c.findKey("key", owner), c.findKey("holder", owner), c.findKey("last", 0)
		c.startTransaction(holderID, "lock", waitInput{Keys: []string{key}, Timeout: time.Minute, Sleep: time.Hour}, 0)
		for number := range waiterCount {
			c.startTransaction(c.findKey(number, 0), "lock",
				waitInput{Keys: []string{"shared:" + key}, Timeout: time.Second}, 0)
		}
		c.startTransaction(lastID, "lock", waitInput{Keys: []string{key}, Timeout: time.Second}, 0)
		c.runUntilIdle()
		c.requireBoundedEntries(2*budget+2, func(s *State) int { return countRows(s, "lock.waiters") })
		c.next[owner].Terminations = []string{holderID}
		c.runRound()
		c.time += 2 * second
		c.advanceTime(time.Second)
		for number := range waiterCount {
			c.requireOutcome(c.findKey(number, 0), "committed")
		}
		c.requireOutcome(lastID, "lock_timeout")
		c.requireNoLeak()
	}
}

func TestTerminationsOfLargeRecordsHaveBoundedBlocks(t *testing.T) {
	const transactionCount = 150
	for owner := range 2 {
		c := newOrderingCluster(t, 2)
		c.executeStep = func(*home.Transaction) []byte { return nil }
		var ids []string
		for number := range transactionCount {
			ids = append(ids, c.findKey(number, 0))
			c.startWithOperations(ids[number], repeatOperation(4, progress.OperationRead, c.storeLargeValue("key", owner))...)
		}
		c.runUntilIdle()
		c.requireBoundedOutput()
		c.next[0].Terminations = ids
		c.runUntilIdle()
		for _, id := range ids {
			c.requireOutcome(id, abortcode.Terminated)
		}
		c.requireNoLeak()
	}
}

func TestLargeParticipationsEndInSeparateEntries(t *testing.T) {
	const transactionCount, lockCount = 10, 50
	for _, expected := range []string{"committed", abortcode.Terminated} {
		c := newOrderingCluster(t, 2)
		c.states[1].shared.WorkLimit, c.withholdDecisions = lockCount/2, true
		c.completeWith()
		for number := range transactionCount {
			address := keyspace.NewAddress(keyspace.Map, "name", c.findKey(number, 1))
			c.startWithOperations(c.findKey(number, 0), repeatOperation(lockCount, progress.OperationLock, address)...)
		}
		c.runUntilIdle()
		c.requireBoundedEntries(2*lockCount, func(s *State) int { return countRows(s, "lock.holders") })
		for number := range transactionCount {
			id, entry := c.findKey(number, 0), c.next[0]
			if expected == abortcode.Terminated {
				entry.Terminations = append(entry.Terminations, id)
			}
			number, _ := c.states[0].home.FindTransactionNumber(id)
			entry.Decisions = append(entry.Decisions, &enginepb.Decision{Transaction: number, Attesters: 0b111})
		}
		c.runUntilIdle()
		for number := range transactionCount {
			c.requireOutcome(c.findKey(number, 0), expected)
		}
		c.requireNoLeak()
	}
}

// sendInterleavedMessages sends messages that have either the sender or the attribute of newTwoTermSelect.
func (c *cluster) sendInterleavedMessages(address []byte, count int) {
	for index := range count {
		c.sendClassifiedMessage(address, "", fmt.Sprint(index%2), fmt.Sprint(index%2), 0)
	}
	c.runUntilIdle()
}

func (c *cluster) sendClassifiedMessage(address []byte, id, sender, class string, ttl int64) {
	entry := c.next[keyspace.GetOwner(address, len(c.states))]
	entry.Messages = append(entry.Messages, &enginepb.Message{Ttl: ttl, Content: &enginepb.MessageContent{
		Address: address, Id: id, Sender: sender, Attributes: []*programpb.Attribute{{Name: "class", Value: class}},
	}})
}

func newTwoTermSelect(address []byte, timeout int64) *programpb.Operation {
	return &programpb.Operation{Kind: progress.OperationSelect, Timeout: timeout, Cases: []*programpb.SelectCase{
		{Address: address, Sender: "0", Attributes: []*programpb.Attribute{{Name: "class", Value: "1"}}},
	}}
}

func runInterleavedTerms(c *cluster, count int) {
	address := keyspace.NewAddress(keyspace.Channel, "name", "key")
	c.sendInterleavedMessages(address, count)
	for number := range count {
		c.startWithOperations(fmt.Sprint(number), newTwoTermSelect(address, 0))
	}
	c.runUntilIdle()
}

func runSharedMessages(c *cluster, count int) {
	var operations []*programpb.Operation
	address := keyspace.NewAddress(keyspace.Channel, "name", "key")
	for range count {
		c.sendMessage(address, "", 0)
		operations = append(operations,
			&programpb.Operation{Kind: progress.OperationSelect, Cases: []*programpb.SelectCase{{Address: address}}})
	}
	c.setConsumers(2)
	c.runUntilIdle()
	c.completeWith()
	c.startWithOperations("receiver", operations...)
	c.runUntilIdle()
	c.requireCommitCount(1)
}

// The searches take many entries, during which the timeouts pass and the matching messages expire.
func TestLongSearchesKeepTheOrderOfReceiversAndMessages(t *testing.T) {
	const messageCount = 1300 // 20 times the seek limit of an entry
	for _, kind := range []keyspace.Kind{keyspace.Channel, keyspace.Topic} {
		for owner := range 2 {
			c := newOrderingCluster(t, 2)
			c.executeStep = func(*home.Transaction) []byte { return nil }
			c.setWorkLimit(2)
			address := keyspace.NewAddress(kind, "name", c.findKey("key", owner))
			c.startWithOperations(c.findKey("subscriber", 0), &programpb.Operation{
				Kind: progress.OperationSelect, Cases: []*programpb.SelectCase{{Address: address, Sender: "absent"}},
			})
			c.sendInterleavedMessages(address, messageCount)
			c.sendClassifiedMessage(address, "first", "0", "1", second)
			c.runUntilIdle()
			for number := range 3 {
				c.startWithOperations(c.findKey(number, 0), newTwoTermSelect(address, second))
			}
			c.runRound()
			c.runRound()
			c.sendClassifiedMessage(address, "second", "0", "1", second)
			c.runRound()
			if len(c.getRecord(c.findKey(0, 0))) > 0 {
				t.Fatalf("kind %c, owner %d: three entries have searched %d messages", kind, owner, messageCount)
			}
			c.states[0], c.states[1] = reloadState(t, c.states[0]), reloadState(t, c.states[1])
			c.time += 2 * second
			c.advanceTime(time.Second)
			expectedIDs := []string{"first", "second", ""}
			if kind == keyspace.Topic {
				expectedIDs = []string{"first", "first", "first"}
			}
			for number, expected := range expectedIDs {
				var record programpb.Record
				tables.DecodeMessage(c.getRecord(c.findKey(number, 0)), &record)
				if len(record.Choices) != 1 || record.Choices[0].MessageId != expected {
					t.Errorf("kind %c, owner %d: receiver %d has %v, expected %q", kind, owner, number, &record, expected)
				}
			}
			c.requireNoLeak()
		}
	}
}

// A batch of the outcome stream has at most 4 MiB, and an outcome may have an input and annotations beside its record.
func TestAbortForAFullRecordFitsABatchOfTheStream(t *testing.T) {
	const maxBlockBytes = 4<<20 - 256<<10
	c := newOrderingCluster(t, 1)
	c.completeWith()
	address := keyspace.NewAddress(keyspace.Map, "name", "key")
	c.states[0].shared.Data.Put(address, largeValue[:2000])
	c.observeResult = func(result *Result) {
		if len(result.EncodedBlock) > maxBlockBytes {
			t.Errorf("the outcome has %d bytes, expected at most %d", len(result.EncodedBlock), maxBlockBytes)
		}
	}
	c.startWithOperations("reader", repeatOperation(2200, progress.OperationRead, address)...)
	c.runUntilIdle()
	c.requireOutcome("reader", abortcode.LimitExceeded)
}
