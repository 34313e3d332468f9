package simulator

import (
	"slices"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
	"github.com/gendry-freight/reprise/internal/testing/simulator/checker"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// The actions of this file contend for keys or IDs of their own, so that the checker can tell who must win.

func newSleep(duration time.Duration) script.Instruction {
	return script.Instruction{Kind: script.KindSelect, Duration: duration}
}

func newSelect(timeout time.Duration, sources ...script.Source) script.Instruction {
	return script.Instruction{Kind: script.KindSelect, Sources: sources, Duration: timeout}
}

func newUpdate(key string, lockTimeout time.Duration) script.Instruction {
	return script.Instruction{Kind: script.KindUpdate, Key: key, Duration: lockTimeout}
}

func (w *workload) startInstructions(id string, instructions ...script.Instruction) {
	w.Start(id, script.ProgramName, script.Script{Instructions: instructions}, 0)
}

// sendValue sends or publishes value with the default TTL.
func (w *workload) sendValue(destination script.Source, id string, value any, consumerCount int) {
	message := &reprisev1.MessageRequest{
		Id: id, Name: script.NewsTopic, Key: []string{destination.Key}, Payload: NewPayload(value),
		Attributes: map[string]string{script.LabelAttribute: destination.Label},
	}
	if destination.IsTopic {
		w.Publish(message)
		return
	}
	message.Name, message.Consumers = script.JobsChannel, uint32(consumerCount)
	w.Send(message)
}

// raceMessagesWithTimeout sends messages before a wait, during it, or after its timeout.
func (w *workload) raceMessagesWithTimeout() {
	var sources []script.Source
	timeout := drawElement(w.random, time.Microsecond, w.drawDelay(), w.drawDelay())
	for range 1 + w.random.IntN(3) {
		source := script.Source{IsTopic: w.drawChance(0.5), Key: w.newID("key")}
		sources = append(sources, source)
		delay := drawElement(w.random, w.drawDelay(), timeout+w.drawDuration(0, 30*time.Millisecond))
		w.Schedule(delay, func() { w.sendValue(source, w.newID("message"), "", 1) })
	}
	if w.drawChance(0.3) {
		send := script.Instruction{Kind: script.KindSend, Sources: sources[:1], Amount: 1, IsUntyped: true}
		w.Schedule(timeout/2, func() { w.startInstructions(w.newID("sender"), send) })
	}
	w.Schedule(drawElement(w.random, 0, w.drawDelay()), func() {
		w.startInstructions(w.newID("receiver"), slices.Repeat([]script.Instruction{newSelect(timeout, sources...)}, 2)...)
	})
}

// raceLockWithTimeout frees a lock at about the time at which the wait for it ends.
func (w *workload) raceLockWithTimeout() {
	key, timeout := w.newID("key"), w.drawDelay()
	if w.drawChance(0.8) {
		w.startInstructions(w.newID("holder"), newUpdate(key, timeout), newSleep(timeout+w.drawDelay()))
	}
	w.Schedule(w.drawDelay()/10, func() { w.startInstructions(w.newID("waiter"), newUpdate(key, timeout)) })
}

// broadcastMessages sends several messages to every receiver of a key, which may be more than one turn of a wake-up.
func (w *workload) broadcastMessages() {
	source, receiverCount, messageCount := script.Source{Key: w.newID("key")}, 3, 2+w.random.IntN(2)
	if !w.hasLargeBroadcast && w.drawChance(0.3) {
		w.hasLargeBroadcast, receiverCount = true, drawElement(w.random, 40, 40, 70)
	}
	for range receiverCount {
		w.Schedule(drawElement(w.random, 0, 0, 0, 0, 0, 0, 0, w.drawDelay()), func() {
			w.startInstructions(w.newID("receiver"), slices.Repeat([]script.Instruction{newSelect(0, source)}, messageCount)...)
		})
	}
	w.Schedule(w.drawDelay(), func() {
		for range messageCount {
			w.sendValue(source, w.newID("message"), "", receiverCount)
		}
	})
}

// startLockCycle lets each transaction lock its own key and then that of the next. The lock timeout exceeds the
// liveness timeout, so only deadlock detection ends the cycle, and one transaction must get both locks.
func (w *workload) startLockCycle() {
	const lockTimeout = 4 * livenessTimeout
	keys, victimCount := make([]string, 2+w.random.IntN(2)), 0
	for index := range keys {
		keys[index] = w.newID("key")
	}
	sleep := newSleep(w.drawDelay())
	for index, key := range keys {
		id := w.newID("cycle")
		w.startInstructions(id, newUpdate(key, lockTimeout), sleep, newUpdate(keys[(index+1)%len(keys)], lockTimeout))
		w.OnOutcome(id, func(outcome *reprisev1.Transaction) {
			var report script.Report
			err := payload.Unmarshal(apipayload.GetBytes(outcome.Result), &report)
			if outcome.ErrorCode == "" && err == nil && len(report.LockedReads) < 2 {
				victimCount++
			}
			if victimCount == len(keys) {
				checker.Fail(checker.CheckLock, "no transaction of the deadlock on %q has got both of its locks", keys)
			}
		})
	}
}

// contendForTransactionID lets parents and clients start one ID with equal, different and invalid content.
func (w *workload) contendForTransactionID() {
	id := w.newID("child")
	for range 2 + w.random.IntN(3) {
		credit := script.Instruction{Kind: script.KindAddTally, Key: tallyKeys[0], Amount: 1 + w.random.Int64N(2)}
		start := script.Instruction{
			Kind: script.KindStart, Key: id, Duration: newChildDeadline(time.Hour),
			Child: &script.Script{Instructions: []script.Instruction{credit}},
		}
		if w.drawChance(0.15) {
			start.Destination = "unknown"
		}
		w.Schedule(drawElement(w.random, 0, w.drawDelay()), func() {
			if w.drawChance(0.3) {
				w.startInstructions(id, credit)
				return
			}
			parent := script.Script{Instructions: []script.Instruction{start}}
			w.Start(w.newID("parent"), script.ProgramName, parent, drawElement(w.random, 0, 0, w.drawDelay()))
		})
	}
}

// contendForMessageID sends one ID with equal and different content.
func (w *workload) contendForMessageID() {
	id, key, isTopic := w.newID("message"), w.newID("key"), w.drawChance(0.3)
	for range 2 + w.random.IntN(2) {
		destination := script.Source{IsTopic: isTopic, Key: key, Label: drawElement(w.random, labels...)}
		w.Schedule(drawElement(w.random, 0, w.drawDelay()), func() {
			w.sendValue(destination, id, drawElement(w.random, "first", "second"), 1)
		})
	}
}

// raceCommitsWithDeadlines starts deposits whose deadlines double, so that one tends to pass just before its decision.
func (w *workload) raceCommitsWithDeadlines() {
	for deadline := time.Millisecond; deadline <= 32*time.Millisecond; deadline *= 2 {
		id := w.newID("deposit")
		w.Start(id, settlement.DepositProgram, settlement.Deposit{Account: id, Amount: 1}, deadline)
	}
}
