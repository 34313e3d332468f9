package player

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

const unknownContract = -1

// sender sends the writes of a trace. The client retries each with the same ID.
//
// Writes in flight take effect in any order. That is harmless for proofs and arrivals, which may
// precede their contract. It is not for the starts and cancels of one contract, so each of those waits
// for the answer to the previous one.
type sender struct {
	*Player
	ctx  context.Context
	stop context.CancelCauseFunc
	// nextContract is the index of the next contract whose ID has not occurred yet.
	nextContract int
	// reachedAt is a time that the clock has passed.
	reachedAt trace.Time
	queues    []groupQueues // By group.

	sequencesMutex sync.Mutex
	// sequences has an entry for each contract with an ordered write in flight: the writes behind it.
	sequences map[int][]func()
}

func newSender(ctx context.Context, player *Player, stop context.CancelCauseFunc) *sender {
	s := &sender{Player: player, ctx: ctx, stop: stop, reachedAt: -1, sequences: map[int][]func(){}}
	s.nextContract = player.Index.InheritedCount
	s.queues = make([]groupQueues, player.Cluster.GetGroupCount())
	return s
}

// sendTrace runs the source on this goroutine. A file's lines are parsed ahead on others.
// It calls waitForClock before the first event, and reads the clock only afterwards.
func (s *sender) sendTrace(waitForClock func() error) error {
	isSaturated := s.newSaturationTest()
	return s.Source(func(event *trace.Event) error {
		if event.Operation == trace.OperationAccount || event.IsInherited {
			return nil
		}
		if s.reachedAt < 0 {
			err := waitForClock()
			if err != nil {
				return err
			}
		}
		if event.At > s.reachedAt {
			for isSaturated(event.At) && s.clock.SleepUntil(s.ctx, s.clock.GetTime()+trace.Millisecond) {
			}
			if !s.clock.SleepUntil(s.ctx, event.At) {
				return context.Cause(s.ctx)
			}
			s.reachedAt = event.At
			if delay := s.clock.GetTime() - event.At; delay > s.GetMaxSendDelay() && s.MaxOutstanding == 0 {
				s.progress.maxSendDelay.Store(int64(delay))
			}
		}
		return s.sendEvent(event)
	})
}

func (s *sender) sendEvent(event *trace.Event) error {
	switch shard := s.Index.Shard; {
	case event.Operation == trace.OperationContract && shard.OwnsKey(event.Contract):
		return s.sendContract(event)
	case event.Operation == trace.OperationCancel && shard.OwnsKey(event.Contract):
		s.sendCancel(event.Contract)
	case event.Operation == trace.OperationProof && shard.OwnsKey(event.Contract):
		s.sendMessage(s.getHomeQueues(event.Contract), s.Cluster.SendAsync, event, settlement.ProofsChannel, event.Contract)
	case event.Operation == trace.OperationArrival && shard.OwnsKey(event.Voyage):
		owner := keyspace.GetOwner(keyspace.NewAddress(keyspace.Topic, settlement.ArrivalsTopic, event.Carrier, event.Voyage), len(s.queues))
		s.sendMessage(&s.queues[owner], s.Cluster.PublishAsync, event, settlement.ArrivalsTopic, event.Carrier, event.Voyage)
	}
	return nil
}

func (s *sender) getHomeQueues(id string) *groupQueues {
	return &s.queues[keyspace.GetHome(id, len(s.queues))]
}

// enqueueWrite calls submit when queue has capacity, and onResult with the write's error.
func (s *sender) enqueueWrite(queue *writeQueue, document string, submit func(client.Callback) error, onResult func(error)) {
	byteCount := writeBytes + len(document)
	queue.addWrite(byteCount, func() {
		err := submit(func(_ client.WriteResult, err error) {
			onResult(err)
			if s.ctx.Err() == nil {
				queue.releaseWrite(byteCount)
			}
		})
		if err != nil {
			onResult(err) // This ends the run.
		}
	})
}

func (s *sender) sendMessage(
	queues *groupQueues, send func(context.Context, client.Message, client.Callback) error, event *trace.Event, name string, key ...string,
) {
	s.sentCount.Add(1)
	message := client.Message{ID: event.MessageID, Name: name, Key: key, Sender: event.Carrier}
	if event.Document != "" {
		message.Payload = &settlement.Proof{Document: event.Document}
	}
	submit := func(callback client.Callback) error { return send(s.ctx, message, callback) }
	s.enqueueWrite(&queues.messages, event.Document, submit, func(err error) { s.finishWrite("a proof or arrival", "", err) })
}

func (s *sender) sendContract(event *trace.Event) error {
	id, contractIndex := event.Contract, s.nextContract
	isFirst := contractIndex < s.Index.Contracts.Len() && s.Index.ContractIDs.Get(contractIndex) == id
	if isFirst {
		s.nextContract++
	} else {
		contractIndex, _ = s.Index.ContractIDs.Find(id)
		if contractIndex == unknownContract {
			return fmt.Errorf("contract %q was not in the trace when it was validated", id)
		}
	}
	request := client.StartRequest{
		ID: id, Program: settlement.SettleProgram,
		// A deadline of zero would select the cluster's default.
		Deadline: max(event.Deadline, trace.Millisecond).ToDuration(),
		Input: &settlement.Contract{
			Shipper: event.Shipper, Carrier: event.Carrier, Lane: event.Lane, Voyage: event.Voyage,
			Base: event.Base, FuelLitres: event.FuelLitres, Escrow: event.Escrow,
			QuoteTimeoutMillis: uint32(s.QuoteTimeout.Milliseconds()), Document: event.Document,
		},
	}
	onResult := func(err error) {
		if err == nil && isFirst {
			s.records.recordStart(contractIndex, s.clock.GetTime())
			s.progress.startedCount.Add(1)
		} else if errors.Is(err, client.ErrConflict) && !isFirst {
			err = nil // The trace repeats the ID with other terms.
		}
		s.finishWrite("contract ", id, err)
		s.advanceSequence(contractIndex)
	}
	document := event.Document
	submit := func(callback client.Callback) error { return s.Cluster.StartAsync(s.ctx, request, callback) }
	s.sendInOrder(contractIndex, func() { s.enqueueWrite(&s.getHomeQueues(id).starts, document, submit, onResult) })
	return nil
}

func (s *sender) sendCancel(id string) {
	contractIndex, found := s.Index.ContractIDs.Find(id)
	followsStart := found && contractIndex < s.nextContract
	onResult := func(err error) {
		if errors.Is(err, client.ErrFailedPrecondition) {
			err = nil // The contract has committed. The checker verifies that it was priced before this answer.
		}
		if err == nil && found {
			s.records.recordCancel(contractIndex, s.clock.GetTime())
		} else if errors.Is(err, client.ErrNotFound) && !followsStart {
			err = nil
		}
		s.finishWrite("the cancel of ", id, err)
		s.advanceSequence(contractIndex)
	}
	submit := func(callback client.Callback) error { return s.Cluster.CancelAsync(s.ctx, id, callback) }
	s.sendInOrder(contractIndex, func() { s.enqueueWrite(&s.getHomeQueues(id).cancellations, "", submit, onResult) })
}

// finishWrite stops the run at an error, because the client returns only those that a retry cannot fix.
func (s *sender) finishWrite(description, id string, err error) {
	if err == nil {
		s.answeredCount.Add(1)
	} else if s.ctx.Err() == nil {
		s.stop(fmt.Errorf("the cluster refused %s%s: %w", description, id, err))
	}
}

func (s *sender) needsSequence(contractIndex int) bool {
	if contractIndex == unknownContract {
		return false
	}
	contract := s.Index.Contracts.Get(contractIndex)
	return contract.IsRepeated || contract.CancelAt != trace.Never
}

// sendInOrder calls send once the contract's earlier writes are answered. The write's callback must
// call advanceSequence.
func (s *sender) sendInOrder(contractIndex int, send func()) {
	s.sentCount.Add(1)
	if s.needsSequence(contractIndex) {
		s.sequencesMutex.Lock()
		waiting, isBusy := s.sequences[contractIndex]
		if isBusy {
			waiting = append(waiting, send)
		}
		s.sequences[contractIndex] = waiting
		s.sequencesMutex.Unlock()
		if isBusy {
			return
		}
	}
	send()
}

func (s *sender) advanceSequence(contractIndex int) {
	if !s.needsSequence(contractIndex) || s.ctx.Err() != nil {
		return
	}
	s.sequencesMutex.Lock()
	waiting := s.sequences[contractIndex]
	if len(waiting) == 0 {
		delete(s.sequences, contractIndex)
	} else {
		s.sequences[contractIndex] = waiting[1:]
	}
	s.sequencesMutex.Unlock()
	if len(waiting) > 0 {
		waiting[0]()
	}
}
