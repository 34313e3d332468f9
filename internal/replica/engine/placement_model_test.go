package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
)

// delayedCluster cuts off random groups for random numbers of rounds.
type delayedCluster struct {
	placementCluster
	random *rand.Rand
	round  int
	// movedKeys, unless nil, makes the shards of these keys and of the open transactions move all the time.
	movedKeys []string
	// startRounds and endRounds are keyed by transaction ID.
	startRounds, endRounds map[string]int
	// victimRounds has the last round in which each transaction was a victim. lastVictimRound is the highest.
	victimRounds    map[string]int
	lastVictimRound int
}

func runWithRandomDelays(t *testing.T, test func(*delayedCluster)) {
	for index := range 81 {
		seed, groupCount, hasMoves := index, 1+index%4, index > 60
		if hasMoves {
			seed--
			groupCount = 2 + seed%3
		}
		t.Run(fmt.Sprint("seed ", seed, " with ", groupCount, " groups"), func(t *testing.T) {
			t.Parallel()
			c := &delayedCluster{
				placementCluster: newPlacementCluster(t, groupCount), random: rand.New(rand.NewPCG(uint64(seed), 0)),
				startRounds: map[string]int{}, endRounds: map[string]int{}, victimRounds: map[string]int{},
			}
			for _, state := range c.states {
				if seed%3 == 0 {
					state.shared.WorkLimit = 1
				}
				if seed%5 == 0 {
					state.SetAddressHashBits(1)
				}
			}
			if seed%2 == 0 {
				c.randomizeAllowances(uint64(seed))
			}
			if hasMoves {
				c.movedKeys = []string{}
			}
			test(c)
			c.finishMoves()
			c.requireNoLeak()
		})
	}
}

func (c *delayedCluster) addMovedKey(key string) {
	if c.movedKeys != nil {
		c.movedKeys = append(c.movedKeys, key)
	}
}

func (c *delayedCluster) queueAnywhere(body func(*reprise.Tx) error) (id string) {
	id = c.queueBody(c.random.IntN(len(c.states)), body)
	c.startRounds[id] = c.round
	return id
}

func (c *delayedCluster) runDelayedRound() {
	if group := c.random.IntN(len(c.states)); c.random.IntN(2) == 0 {
		c.isCutOff[group] = c.random.IntN(4) == 0
	}
	c.time += 100 * time.Millisecond.Microseconds()
	c.queueAndRecordVictims()
	if c.movedKeys != nil {
		c.requestRandomMoves(c.random, c.movedKeys)
	}
	c.runRound()
	// A reduced work budget needs several entries per round.
	for group, state := range c.states {
		for state.HasDueTimer(c.time) {
			c.applyNext(group)
		}
	}
	c.round++
	for id := range c.outcomes {
		if c.endRounds[id] == 0 {
			c.endRounds[id] = c.round
		}
	}
}

func (c *delayedCluster) queueAndRecordVictims() {
	c.queueDeadlockVictims()
	for group, state := range c.states {
		for _, victim := range c.next[group].DeadlockVictims {
			if transaction := state.FindTransaction(victim.Transaction); transaction != nil {
				c.victimRounds[strings.Clone(transaction.Id)], c.lastVictimRound = c.round, c.round
			}
		}
	}
}

// finishTransactions takes less log time than any lock timeout of these tests.
func (c *delayedCluster) finishTransactions() {
	for len(c.outcomes) < len(c.bodies) {
		if c.round > 20_000 {
			c.Fatalf("%d of %d transactions have ended", len(c.outcomes), len(c.bodies))
		}
		c.runDelayedRound()
	}
	clear(c.isCutOff)
}

// modelKey is the sequential model of a channel key or a topic key.
type modelKey struct {
	kind keyspace.Kind
	key  string
	// senders identifies the messages. Each is sent after the previous one was acknowledged.
	senders []string
	// consumers maps the sender of a channel message to the transaction that has received it.
	consumers map[string]string
}

// modelReceipt is the result of one Select. source is nil for a timeout.
type modelReceipt struct {
	source *modelKey
	sender string
}

func (c *delayedCluster) sendNextMessage(k *modelKey) {
	if len(k.senders) > 0 && c.endRounds[k.senders[len(k.senders)-1]] == 0 {
		return
	}
	sender := fmt.Sprint("client-", c.round)
	if c.random.IntN(2) == 0 && c.isServed(keyspace.GetTransactionShard(k.key)) {
		c.sendOrder(k.kind, k.key, sender)
		c.endRounds[sender] = c.round + 1
	} else {
		sender = c.queueAnywhere(func(tx *reprise.Tx) error { return newSenderBody(k.kind, k.key, tx.ID())(tx) })
	}
	k.senders = append(k.senders, sender)
}

// checkReceipts requires that no Select of a transaction has passed over a message that was available to it.
func (c *delayedCluster) checkReceipts(id string, keys []*modelKey, receipts []modelReceipt) {
	for index, receipt := range receipts {
		for _, k := range keys {
			for position, sender := range k.senders {
				isPassedOver := (receipt.source == nil && c.endRounds[sender] <= c.startRounds[id]) ||
					(receipt.source == k && position < slices.Index(k.senders, receipt.sender))
				consumer := k.consumers[sender]
				isTaken := slices.Contains(receipts[:index], modelReceipt{k, sender}) ||
					(consumer != "" && consumer != id && c.startRounds[consumer] < c.endRounds[id])
				if isPassedOver && !isTaken {
					c.Errorf("Select %d of %s has passed over message %d of %c/%s", index, id, position, k.kind, k.key)
				}
			}
		}
	}
}

func TestRandomSelectsAgreeWithASequentialModel(t *testing.T) {
	runWithRandomDelays(t, func(c *delayedCluster) {
		var keys []*modelKey
		for index := range 5 {
			kind := []keyspace.Kind{keyspace.Channel, keyspace.Topic}[index/3]
			keys = append(keys,
				&modelKey{kind: kind, key: c.findKey(index, index%len(c.states)), consumers: map[string]string{}})
			c.addMovedKey(keys[index].key)
		}
		selectedKeys, receipts := map[string][]*modelKey{}, map[string][]modelReceipt{}
		receiveMessages := func(tx *reprise.Tx, sources []*modelKey) error {
			var results []modelReceipt
			for range 3 {
				var message reprise.Message[orderPayload]
				index := tx.Select(getOrderReceiver(sources[0].kind, sources[0].key).Into(&message),
					getOrderReceiver(sources[1].kind, sources[1].key).Into(&message), reprise.After(0))
				results = append(results, modelReceipt{sources[index], strings.Clone(message.Sender)})
			}
			receipts[strings.Clone(tx.ID())] = results
			return nil
		}
		drawKey := func() *modelKey { return keys[c.random.IntN(len(keys))] }
		for range 120 {
			if action := c.random.IntN(12); action == 0 {
				sources := []*modelKey{drawKey(), drawKey(), nil}
				id := c.queueAnywhere(func(tx *reprise.Tx) error { return receiveMessages(tx, sources) })
				selectedKeys[id] = sources[:2]
			} else if action < 5 {
				c.sendNextMessage(drawKey())
			}
			c.runDelayedRound()
		}
		c.finishTransactions()
		c.requireCommitCount(len(c.bodies))
		for id, results := range receipts {
			for _, receipt := range results {
				if k := receipt.source; k != nil && k.consumers[receipt.sender] != "" {
					c.Errorf("the message of %s is received twice", receipt.sender)
				} else if k != nil && k.kind == keyspace.Channel {
					k.consumers[receipt.sender] = id
				}
			}
		}
		for id, results := range receipts {
			c.checkReceipts(id, selectedKeys[id], results)
		}
	})
}

// Each branch reads or increments map entries. Every deadlock must end, and the commits must be serializable.
//
// Only victims abort, and the last deadlock has a survivor. That need not commit: until the program of an earlier victim has
// returned its error, the waits of its other branches can form a further cycle, as with seed 60 and one group.
func TestRandomLocksOfBranchesAgreeWithASequentialModel(t *testing.T) {
	const keyCount = 4
	runWithRandomDelays(t, func(c *delayedCluster) {
		locks, increments := orderLocks.WithLockTimeout(time.Hour), map[string]int{}
		for key := range keyCount {
			c.addMovedKey(fmt.Sprint(key))
		}
		for range 6 {
			branches, incrementCount := make([][2]int, 1+c.random.IntN(3)), 0
			for i := range branches {
				branches[i] = [2]int{c.random.IntN(2 * keyCount), c.random.IntN(2 * keyCount)}
				incrementCount += branches[i][0]/keyCount + branches[i][1]/keyCount
			}
			increments[c.queueAnywhere(func(tx *reprise.Tx) error {
				for _, accesses := range branches {
					tx.Go(func() error {
						for _, access := range accesses {
							value, _, err := locks.Get(tx, fmt.Sprint(access%keyCount))
							if err == nil && access >= keyCount {
								value, _, err = locks.GetForUpdate(tx, fmt.Sprint(access%keyCount))
							}
							if err == nil && access >= keyCount {
								err = locks.Set(tx, fmt.Sprint(access%keyCount), value+1)
							}
							if err != nil {
								return err
							}
						}
						return nil
					})
				}
				return tx.Wait()
			})] = incrementCount
			c.runDelayedRound()
		}
		c.finishTransactions()
		expectedSum, hasSurvivor := 0, false
		for id, incrementCount := range increments {
			victimRound, isVictim := c.victimRounds[id]
			if c.outcomes[id] == "committed" {
				expectedSum, hasSurvivor = expectedSum+incrementCount, true
			} else if !isVictim {
				c.Errorf("%s has the outcome %s, but was no victim", id, c.outcomes[id])
			} else if victimRound < c.lastVictimRound && c.endRounds[id] > c.lastVictimRound {
				hasSurvivor = true
			}
		}
		if !hasSurvivor {
			c.Errorf("the outcomes are %v, expected a commit or an earlier victim that survives the last deadlock", c.outcomes)
		}
		c.finishMoves()
		c.requireOutcome(c.runBody(0, func(tx *reprise.Tx) error {
			sum := 0
			for key := range keyCount {
				value, _, _ := locks.Get(tx, fmt.Sprint(key))
				sum += value
			}
			return reprise.Errorf(fmt.Sprint("sum_", sum), "the sum of all entries")
		}), fmt.Sprint("sum_", expectedSum))
	})
}
