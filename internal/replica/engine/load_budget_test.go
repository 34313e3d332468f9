package engine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const (
	largeValueCount = 1000
	// minLoadLimit lets each budget load 8 records of any size.
	minLoadLimit = 8
)

// countingData records the size of each value that is read.
type countingData struct {
	mapData
	readBytes map[string]int
}

func (d countingData) Get(address []byte) []byte {
	d.readBytes[string(address)] = len(d.mapData[string(address)])
	return d.mapData.Get(address)
}

// requireBoundedLoads fails the test if a later entry reads more than maxEntryOutputBytes of distinct values.
func (c *cluster) requireBoundedLoads() {
	readBytes := map[string]int{}
	for _, state := range c.states {
		state.accounts.AttachData(countingData{state.shared.Data.(mapData), readBytes})
	}
	c.applyEntry = func(state *State, encoded []byte) *Result {
		clear(readBytes)
		byteCount := 0
		result := applyEncoded(state, encoded)
		for _, valueBytes := range readBytes {
			byteCount += valueBytes
		}
		if byteCount > maxEntryOutputBytes {
			c.Fatalf("an entry of group %d loads %d bytes, expected at most %d", state.shared.Group, byteCount, maxEntryOutputBytes)
		}
		return result
	}
}

// storeLargeValues returns an operation of kind for each of largeValueCount distinct values.
func (c *cluster) storeLargeValues(kind programpb.OperationKind, owner int) (operations []*programpb.Operation) {
	for key := range largeValueCount {
		address := c.storeLargeValue(key, owner)
		c.states[owner].shared.Data.Put(address, fmt.Append(bytes.Clone(largeValue), key))
		operations = append(operations, &programpb.Operation{Kind: kind, Address: address})
	}
	return operations
}

func TestEntryLoadsAPartOfManyDistinctValues(t *testing.T) {
	for _, kind := range []programpb.OperationKind{progress.OperationRead, progress.OperationLock} {
		for owner := range 2 {
			c := newOrderingCluster(t, 2)
			c.completeWith()
			operations := c.storeLargeValues(kind, owner)
			c.requireBoundedLoads()
			c.startWithOperations(c.findKey("all", 0), operations...)
			c.runUntilIdle()
			c.requireOutcome(c.findKey("all", 0), abortcode.LimitExceeded)

			c.executeStep = func(*home.Transaction) []byte { return nil }
			for key, operation := range operations {
				c.startWithOperations(c.findKey(key, 0), operation)
			}
			c.runUntilIdle()
			for key := range operations {
				if !bytes.Contains(c.getRecord(c.findKey(key, 0)), fmt.Append(bytes.Clone(largeValue), key)) {
					t.Fatalf("kind %v, owner %d: transaction %d lacks its value", kind, owner, key)
				}
			}
			c.requireNoLeak()
		}
	}
}

func TestWaitersKeepAPartOfManyLargeValuesInMemory(t *testing.T) {
	c := newOrderingCluster(t, 1)
	c.executeStep = func(*home.Transaction) []byte { return nil }
	operations := c.storeLargeValues(progress.OperationLock, 0)
	var holderIDs []string
	for key, operation := range operations {
		operation.Exclusive, holderIDs = true, append(holderIDs, fmt.Sprint("holder-", key))
		c.startWithOperations(holderIDs[key], operation)
	}
	c.runUntilIdle()
	for key, operation := range operations {
		c.startWithOperations(fmt.Sprint("waiter-", key), operation)
	}
	c.runUntilIdle()
	if byteCount := len(c.states[0].accounts.FreezeContent().(tables.BytesView)); byteCount > maxEntryOutputBytes {
		t.Errorf("the accounts of %d waiters have %d bytes, expected at most %d", largeValueCount, byteCount, maxEntryOutputBytes)
	}
	c.states[0], c.next[0].Terminations = reloadState(t, c.states[0]), holderIDs
	c.runUntilIdle()
	for key := range operations {
		if !bytes.Contains(c.getRecord(fmt.Sprint("waiter-", key)), fmt.Append(bytes.Clone(largeValue), key)) {
			t.Fatalf("waiter %d lacks its value", key)
		}
	}
	c.requireNoLeak()
}

func TestOverwritingLargeValuesKeepsAPartOfThem(t *testing.T) {
	for owner := range 2 {
		c := newOrderingCluster(t, 2)
		operations := c.storeLargeValues(progress.OperationRead, owner)
		var effects []*programpb.Effect
		for _, operation := range operations {
			effects = append(effects, &programpb.Effect{Kind: progress.EffectWrite, Address: operation.Address, Value: []byte("new"), Id: "writer"})
		}
		c.completeWith(effects...)
		c.observeResult = func(result *Result) {
			byteCount := 0
			for _, change := range result.Changes {
				byteCount += len(change.PreviousValue)
				if change.LacksPreviousValue == bytes.HasPrefix(change.PreviousValue, largeValue) {
					t.Fatalf("a change has LacksPreviousValue=%t and %d bytes of that value", change.LacksPreviousValue, len(change.PreviousValue))
				}
			}
			if byteCount > maxEntryOutputBytes {
				t.Fatalf("an entry keeps %d bytes of previous values, expected at most %d", byteCount, maxEntryOutputBytes)
			}
		}
		c.startWithOperations(c.findKey("writer", 0), &programpb.Operation{Kind: progress.OperationNow})
		c.runUntilIdle()
		c.requireCommitCount(1)
		for _, operation := range operations {
			if value := c.states[owner].GetValue(operation.Address); string(value) != "new" {
				t.Fatalf("owner %d: a value has %d bytes, expected the new one", owner, len(value))
			}
		}
		c.requireNoLeak()
	}
}

// The receiver's home is cut off while the owner grants the messages, so that its abort returns all of them.
func TestEntryLoadsAPartOfManyLargeMessages(t *testing.T) {
	for owner := range 2 {
		c := newOrderingCluster(t, 2)
		c.executeStep = func(*home.Transaction) []byte { return nil }
		address, id := keyspace.NewAddress(keyspace.Channel, "name", c.findKey("key", owner)), c.findKey("receiver", 0)
		var operations []*programpb.Operation
		for index := range largeValueCount {
			content := &enginepb.MessageContent{Address: address, Payload: fmt.Append(bytes.Clone(largeValue), index)}
			c.next[owner].Messages = append(c.next[owner].Messages, &enginepb.Message{Content: content})
			operations = append(operations, &programpb.Operation{Kind: progress.OperationSelect, Cases: []*programpb.SelectCase{{Address: address}}})
		}
		c.runUntilIdle()
		messages := getMessages(c.states[owner])
		c.applyEntry = func(state *State, encoded []byte) *Result {
			previousBytes := state.channel.GetBufferedBytes("")
			result := applyEncoded(state, encoded)
			if change := state.channel.GetBufferedBytes("") - previousBytes; max(change, -change) > maxEntryOutputBytes {
				t.Fatalf("owner %d: an entry grants or returns %d bytes of messages, expected at most %d", owner, change, maxEntryOutputBytes)
			}
			return result
		}
		c.startWithOperations(id, operations...)
		c.runRound()
		c.isCutOff[0] = true
		c.runUntilIdle()
		c.isCutOff[0], c.next[0].Terminations = false, []string{id}
		c.runUntilIdle()
		c.requireOutcome(id, []string{abortcode.LimitExceeded, abortcode.Terminated}[owner])
		if byteCount := c.states[owner].GetBufferedBytes(""); messages.GetCount() != largeValueCount || byteCount < largeValueCount*len(largeValue) {
			t.Errorf("owner %d: %d messages of %d bytes remain, expected all", owner, messages.GetCount(), byteCount)
		}
		c.requireNoLeak()
	}
}

func TestDeferredChunkIsNotAcknowledged(t *testing.T) {
	c := newCluster(t, 2)
	getAddress := func(index int) []byte { return keyspace.NewAddress(keyspace.Channel, "name", c.findKey(index, 1)) }
	c.startLargeRows(getAddress)
	for index := range largeRowCount {
		c.sendMessage(getAddress(index), "", 0)
	}
	c.runRound()
	c.runRound()
	state := reloadState(t, c.states[0])
	lastReceived := state.GetStream(1).LastReceived
	if state.GetLastHandled(1) >= lastReceived || !state.IsStreamDeferred(1) || state.DescribeUnsettledWork() == "" {
		t.Fatalf("chunk %d is deferred, but %d is handled, IsStreamDeferred is %t, and the unsettled work is %q",
			lastReceived, state.GetLastHandled(1), state.IsStreamDeferred(1), state.DescribeUnsettledWork())
	}
	c.states[0] = state
	c.runUntilIdle()
	if state.GetLastHandled(1) != state.GetStream(1).LastReceived {
		t.Errorf("chunk %d is handled, expected %d", state.GetLastHandled(1), state.GetStream(1).LastReceived)
	}
	testkit.RequireNoError(t, state.CheckInvariants())
}

func TestRandomStepsWithoutALoadBudgetDoNotDependOnCaches(t *testing.T) {
	for seed := range uint64(24) {
		generator := stepGenerator{Rand: rand.New(rand.NewPCG(seed, 2)), breaksRules: seed%2 == 1}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c := runRandomStepsWithLimits(t, generator, []int{core.DefaultWorkLimit, 1}[seed/16], minLoadLimit, func(*cluster) {})
			c.requireCacheIndependence(t, generator.Rand)
			if !generator.breaksRules {
				c.requireNoLeak()
			}
		})
	}
}

func TestHeldMessagesAreNotBuffered(t *testing.T) {
	c := newOrderingCluster(t, 1)
	c.executeStep = func(*home.Transaction) []byte { return nil }
	address := keyspace.NewAddress(keyspace.Channel, "name", "key")
	requireBufferedCount := func(expectedCount int) {
		c.runUntilIdle()
		for _, state := range []*State{reloadState(t, c.states[0]), c.states[0]} {
			if usage := state.GetUsage(); usage.MessageCount != expectedCount || (usage.MessageBytes > 0) != (expectedCount > 0) {
				t.Fatalf("%d messages of %d bytes are buffered, expected %d", usage.MessageCount, usage.MessageBytes, expectedCount)
			}
		}
	}
	c.next[0].Messages = []*enginepb.Message{{Content: &enginepb.MessageContent{Address: address, Payload: largeValue}, Digest: make([]byte, 16)}}
	requireBufferedCount(1)
	c.startWithOperations("receiver", &programpb.Operation{Kind: progress.OperationSelect, Cases: []*programpb.SelectCase{{Address: address}}})
	requireBufferedCount(0)
	c.next[0].Terminations = []string{"receiver"}
	requireBufferedCount(1)
	c.requireNoLeak()
}
