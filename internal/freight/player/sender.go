package player

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

const unknownContract = -1

// sender sends the writes of a trace. The client retries each with the same ID, and bounds their number.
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
	onMessage client.Callback

	sequencesMutex sync.Mutex
	// sequences has an entry for each contract with an ordered write in flight: the writes behind it.
	sequences map[int][]func()
}

func newSender(ctx context.Context, player *Player, stop context.CancelCauseFunc) *sender {
	s := &sender{Player: player, ctx: ctx, stop: stop, reachedAt: -1, sequences: map[int][]func(){}}
	s.nextContract = player.Index.InheritedCount
	s.onMessage = func(_ client.WriteResult, err error) { s.finishWrite("a proof or arrival", "", err) }
	return s
}

// sendTrace runs the source on this goroutine. A file's lines are parsed ahead on others.
// It calls waitForClock before the first event, and reads the clock only afterwards.
func (s *sender) sendTrace(waitForClock func() error) error {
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
			if !s.clock.SleepUntil(s.ctx, event.At) {
				return context.Cause(s.ctx)
			}
			s.reachedAt = event.At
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
		s.sendMessage(s.Cluster.SendAsync, event, settlement.ProofsChannel, event.Contract)
	case event.Operation == trace.OperationArrival && shard.OwnsKey(event.Voyage):
		s.sendMessage(s.Cluster.PublishAsync, event, settlement.ArrivalsTopic, event.Carrier, event.Voyage)
	}
	return nil
}

func (s *sender) sendMessage(send func(context.Context, client.Message, client.Callback) error, event *trace.Event, name string, key ...string) {
	s.sentCount.Add(1)
	message := client.Message{ID: event.MessageID, Name: name, Key: key, Sender: event.Carrier}
	if event.Document != "" {
		message.Payload = &settlement.Proof{Document: event.Document}
	}
	err := send(s.ctx, message, s.onMessage)
	if err != nil {
		s.onMessage(client.WriteResult{}, err)
	}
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
	onResult := func(_ client.WriteResult, err error) {
		if err == nil && isFirst {
			s.records.recordStart(contractIndex, s.clock.GetTime())
			s.progress.startedCount.Add(1)
		} else if errors.Is(err, client.ErrConflict) && !isFirst {
			err = nil // The trace repeats the ID with other terms.
		}
		s.finishWrite("contract ", id, err)
		s.advanceSequence(contractIndex)
	}
	s.sendInOrder(contractIndex, func() {
		if err := s.Cluster.StartAsync(s.ctx, request, onResult); err != nil {
			onResult(client.WriteResult{}, err)
		}
	})
	return nil
}

func (s *sender) sendCancel(id string) {
	contractIndex, found := s.Index.ContractIDs.Find(id)
	followsStart := found && contractIndex < s.nextContract
	onResult := func(_ client.WriteResult, err error) {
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
	s.sendInOrder(contractIndex, func() {
		if err := s.Cluster.CancelAsync(s.ctx, id, onResult); err != nil {
			onResult(client.WriteResult{}, err)
		}
	})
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
