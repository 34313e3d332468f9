package engine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const documentBytes = 60_000

var (
	payments  = reprise.NewEndpoint[int, struct{}]("payments")
	documents = reprise.NewChannel[string]("documents")
)

func sendPayment(tx *reprise.Tx) error {
	_, err := payments.Fetch(tx, 0)
	return err
}

func (c placementCluster) sendDocument(key string, value any) {
	address := keyspace.NewAddress(keyspace.Channel, "documents", key)
	c.sendMessage(address, "", 0)
	encoded, err := payload.Marshal(value)
	testkit.RequireNoError(c, err)
	messages := c.next[c.getShardMap().GetOwner(address)].Messages
	messages[len(messages)-1].Content.Payload = encoded
}

func (c placementCluster) findOpen(id string) *home.Transaction {
	c.Helper()
	c.requireOutcome(id, "")
	state := c.states[c.getShardMap().GetHome(id)]
	number, _ := state.FindTransactionNumber(id)
	return state.FindTransaction(number)
}

func TestStepWhoseAnswerFillsTheRecordAppliesWhole(t *testing.T) {
	const documentCount = limits.MaxRecordBytes / documentBytes
	c := newPlacementCluster(t, 1)
	c.checksInvariants = false
	id := c.runBody(0, func(tx *reprise.Tx) error {
		err := sendPayment(tx)
		for range documentCount + 1 {
			documents.Key("key").Receive(tx)
		}
		tx.Go(func() error { return sendPayment(tx) })
		tx.Go(func() error {
			tx.Now()
			return nil
		})
		tx.Go(func() error { return sendPayment(tx) })
		_ = tx.Wait()
		return err
	})
	for range documentCount {
		c.sendDocument("key", strings.Repeat("x", documentBytes))
		c.runUntilIdle()
	}
	const choiceOverheadBytes = 40
	c.sendDocument("key", strings.Repeat("x", limits.MaxRecordBytes-len(c.findOpen(id).Record)-choiceOverheadBytes))
	c.runUntilIdle()
	if held, expected := c.findOpen(id), uint32(1+documentCount+1+3); !held.IsHeld() || held.OperationCount != expected || len(held.SentRequests) != 3 {
		t.Errorf("IsHeld is %t with %d operations and %d requests, expected a hold with %d and 3", held.IsHeld(), held.OperationCount, len(held.SentRequests), expected)
	}
}

func TestDefaultDeadlineAbortsOnlyWithoutAPayment(t *testing.T) {
	for hasPayment, expected := range map[bool]string{false: abortcode.Deadline, true: ""} {
		c := newPlacementCluster(t, 1)
		c.next[0].DeploymentChanges[0].Manifest.Deadlines = nil
		id := c.runBody(0, func(tx *reprise.Tx) error {
			if hasPayment {
				_ = sendPayment(tx)
			}
			documents.Key("key").Receive(tx)
			return nil
		})
		c.advanceTime(2 * limits.DefaultDeadline)
		c.requireOutcome(id, expected)
	}
}

// Each key has a large message that its branch rejects, so the home postpones the later ones. The last key has a large valid one.
func TestCancellationFollowsPostponedMessages(t *testing.T) {
	const keyCount = 50
	for roundCount := range 8 {
		runForEachGroup(t, func(c placementCluster, owner int) {
			c.checksInvariants = false
			var keys []string
			for index := range keyCount {
				keys = append(keys, c.findKey(fmt.Sprint("key-", index, "-"), owner))
				if index < keyCount-1 {
					c.sendDocument(keys[index], []string{strings.Repeat("x", documentBytes)})
					c.sendDocument(keys[index], "valid")
				}
			}
			c.sendDocument(keys[keyCount-1], strings.Repeat("x", documentBytes))
			c.runUntilIdle()
			id := c.queueBody(0, func(tx *reprise.Tx) error {
				for _, key := range keys {
					tx.Go(func() error {
						documents.Key(key).Receive(tx)
						return nil
					})
				}
				return tx.Wait()
			})
			hasPostponed := false
			c.observeResult = func(result *Result) {
				for _, runnable := range result.Runnable {
					hasPostponed = hasPostponed || len(runnable.Record) > limits.MaxRecordBytes && strings.Contains(string(runnable.Record), "postponed")
				}
			}
			for range roundCount {
				c.runRound()
			}
			c.next[0].Cancellations = []string{id}
			c.advanceTime(time.Second)
			c.requireOutcome(id, "committed")
			if !hasPostponed {
				c.Fatal("no message was postponed")
			}
		})
	}
}
