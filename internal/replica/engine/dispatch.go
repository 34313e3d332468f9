package engine

import (
	"fmt"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// A byte of a chunk from the inbox counts as deferredChunkWeight loaded ones, so an entry handles about twice as many as it can carry.
const deferredChunkWeight = 8

// receiveChunks gives the new chunks and the inbox a budget each, so that neither can starve the other.
func (s *State) receiveChunks(chunks []*enginepb.Chunk) {
	loads := &s.shared.Loads
	loads.RenewBudget()
	applyEach(s, chunks, func(chunk *enginepb.Chunk) {
		switch content, source := s.exchange.AcceptChunk(chunk), int(chunk.Group); {
		case content == nil:
		case s.exchange.IsStreamDeferred(source):
			s.exchange.DeferChunk(source, chunk.Sequence, content, 0)
		default:
			s.handleChunk(source, chunk.Sequence, content)
		}
	})
	loads.RenewBudget()
	for s.exchange.HasDeferredChunks() && loads.HasBudget() {
		source, sequence, content := s.exchange.TakeDeferredChunk()
		s.handleChunk(source, sequence, content)
		s.finishCommand()
		loads.Charge(deferredChunkWeight * len(content))
	}
}

// handleChunk leaves the messages beyond the budget in the inbox.
func (s *State) handleChunk(source int, sequence uint64, content []byte) {
	handledCount, isComplete := 0, true
	s.exchange.DecodeMessageBatches(content, nil, func(batch []*exchange.Message) {
		if isComplete {
			count := s.handleGroupMessages(source, batch)
			handledCount, isComplete = handledCount+count, count == len(batch)
		}
	})
	if !isComplete {
		s.exchange.DeferChunk(source, sequence, content, handledCount)
	}
}

func (s *State) handleGroupMessages(source int, messages []*exchange.Message) (handledCount int) {
	s.prefetchGroupMessages(source, messages)
	for index, message := range messages {
		if !s.shared.Loads.HasBudget() {
			return index
		}
		if s.recordViolation(s.checkGroupMessage(source, message)) || s.isObsoleteSubscription(source, message) {
			continue
		}
		s.handleGroupMessage(source, message)
		s.drainLocalQueues()
		s.releaseRecords()
	}
	return len(messages)
}

// handleGroupMessage passes message to its role. It never blocks the stream: a request that has to wait becomes a hold.
func (s *State) handleGroupMessage(source int, message *exchange.Message) {
	// The home gets the number of its own transaction. transaction is for a message that the home has sent.
	number, transaction := message.Transaction, core.NewReference(source, message.Transaction)
	switch operationID := message.OperationID; message.Kind {
	case exchange.KindAnswer:
		s.home.HandleAnswer(source, number, message.Choice, operationID, message.Sequence)
	case exchange.KindPrepared:
		s.home.HandlePrepared(source, message)
	case exchange.KindAborted:
		s.home.HandleRemoteAborted(source, message)
	case exchange.KindUnprepared:
		s.home.HandleUnprepared(source, number)
	case exchange.KindChecked:
		s.home.HandleChecked(source, message)
	case exchange.KindReturnRequest:
		s.home.RepeatRequest(source, message)
	case exchange.KindQueryRecipient:
		s.home.HandleRecipientQuery(source, message.Recipient)
	case exchange.KindQueryCursors:
		s.home.HandleCursorQuery(source, message.Cursors)
	case exchange.KindReportCursors:
		s.home.HandleCursorReport(message.Cursors)

	case exchange.KindRequest:
		s.participant.HandleRemoteRequest(source, message)
	case exchange.KindUpdateWait:
		s.holds.UpdateWait(transaction, message)
	case exchange.KindRelease:
		if !s.participant.HandlePositionsMessage(transaction, message) {
			s.participant.HandleRelease(s.holds.ModifyParticipation(transaction), operationID)
		}
	case exchange.KindReject:
		s.participant.HandleReject(s.holds.ModifyParticipation(transaction), operationID)
	case exchange.KindPrepare:
		s.participant.HandlePrepare(transaction, message.Effects)
	case exchange.KindUnprepare:
		s.participant.HandleUnprepare(transaction)
	case exchange.KindCommit, exchange.KindAbort:
		s.participant.HandleOutcome(source, message)
	case exchange.KindDirectCommit:
		s.handleDirectCommit(source, message)
	case exchange.KindIntentFloor:
		s.handleIntentFloor(source, message.IntentFloor)
	case exchange.KindCheck:
		s.participant.HandleCheck(source, message)

	case exchange.KindConfirmReceipt:
		s.channel.ConfirmReceipt(s.holds.FindParticipation(transaction), message)
	case exchange.KindConfirmGrant:
		s.channel.ConfirmGrant(s.holds.FindParticipation(transaction), operationID)
	case exchange.KindReportRecipient:
		s.channel.HandleRecipientReport(source, message.Recipient)
	case exchange.KindSubscribe:
		s.channel.HandleSubscribe(source, message)
	case exchange.KindUnsubscribe:
		s.channel.HandleUnsubscribe(source, message.Topic)
	case exchange.KindPublication:
		s.channel.HandlePublication(source, message.Topic)
	case exchange.KindStart:
		s.channel.HandleStart(source, message)
	case exchange.KindStarted:
		s.home.HandleStarted(message)
		s.channel.HandleStarted(source, message)

	case exchange.KindExpire:
		if message.OperationID == exchange.WriteLeaseOperation {
			s.exchange.ExtendWriteLease(source, message)
		} else if !s.participant.HandlePositionsMessage(transaction, message) {
			s.exchange.HandleExpire(transaction, message)
		}
	case exchange.KindExpired:
		s.handleExpired(source, message)
	case exchange.KindHandover:
		s.handover.HandleMessage(source, message.Handover)
	case exchange.KindResume:
		s.handleResume(message)
	default:
		panic(fmt.Sprintf("engine: group %d sent a message of unknown kind %d", source, message.Kind))
	}
}

// handleTimer passes a timer that has fired to the role of its subject.
func (s *State) handleTimer(timer timers.Timer) {
	if s.postponeFrozenTimer(timer) {
		return
	}
	switch subject, operationID := timer.Subject, timer.GetOperationID(); timer.GetKind() {
	case timers.Deadline:
		s.home.ExpireDeadline(subject)
	case timers.Operation, timers.Sleep:
		s.home.ExpireOperation(subject, operationID)
	case timers.Check:
		s.home.RepeatCheck(subject, operationID)
	case timers.Release:
		s.home.ExpireRelease(subject)
	case timers.Archival:
		s.home.HandleArchivedAbort(subject)
	case timers.SourceAbort:
		s.home.RepeatSourceAbort(subject)
	case timers.Withdrawal:
		s.home.WithdrawPositions(subject)
	case timers.ImportedCancellation:
		s.home.RepeatCancellation(subject)

	case timers.Wait:
		s.participant.ExpireWait(subject, operationID)
	case timers.WaitDeadline:
		s.participant.ExpireWaitDeadline(subject, operationID)
	case timers.Confirmation:
		s.participant.ConfirmTimeout(subject, operationID)
	case timers.Prepares:
		s.participant.VisitPrepares(subject)
	case timers.OverflowCheck:
		if group, number := core.SplitReference(subject); group == s.shared.Group {
			s.home.RepeatCommit(number)
		} else {
			s.participant.RepeatPrepare(subject)
		}

	case timers.UndecidedWait:
		s.counter.ExpireUndecidedWait(s.holds.FindParticipation(subject), operationID)
	case timers.IntentSuspension:
		s.intents.EndSuspension(timer)

	case timers.Message:
		s.channel.ExpireMessage(subject)
	case timers.Retention:
		s.channel.CheckRetention(subject)
	case timers.ExpiredMessages:
		s.channel.DeleteExpiredMessages()
	case timers.HeldMessage:
		s.channel.RenewHeldMessage(s.holds.ModifyParticipation(subject), operationID)
	case timers.Deferral:
		p := s.holds.ModifyParticipation(subject)
		s.channel.EndDeferral(p, p.FindHold(operationID))
	case timers.Sweep:
		s.channel.StartSweep(subject)
	case timers.Subscription:
		s.channel.EndIdleSubscription(subject)

	case timers.TopicTimeout:
		s.exchange.ConfirmExpiry(subject, operationID)
	}
	s.finishCommand()
}

// handleExpired tells apart the protocols that use EXPIRED.
func (s *State) handleExpired(source int, message *exchange.Message) {
	switch {
	case message.Transaction == exchange.BarrierTransaction:
		// The control tasks may have a COMMIT that preceded the answer.
		if !s.tasks.Follow(tasks.New(tasks.Barrier, uint64(source), 0)) {
			s.passBarrier(source)
		}
	case message.OperationID == exchange.PositionsOperation:
		s.home.HandleRenewedPositions(source, message)
	case message.OperationID == exchange.WriteLeaseOperation:
		s.home.HandleRenewedWriteLease(source, message.Transaction)
	case message.OperationID == exchange.CopyOperation:
		s.channel.ConfirmCopyExpiry(message.Transaction)
	default:
		s.participant.ConfirmTopicTimeout(source, message.Transaction, message.OperationID)
	}
}

func (s *State) passBarrier(group int) {
	s.exchange.PassBarrier(group)
	s.counter.ResumeIntentWaiters(group)
	s.counter.ResumeAllBlockedWaiters(0)
	s.exchange.ResumeBarrierWaiters(group)
}

// removeTimerMargin is called when the monotonic timer of a subject is due. It returns the time of the ordinary timer.
func (s *State) removeTimerMargin(timer timers.Timer) (ordinaryTime int64) {
	switch timer.GetKind() {
	case timers.Deadline:
		s.home.RemoveDeadlineMargin(timer.Subject)
	case timers.Operation, timers.Sleep:
		// A timer that a move has postponed can outlast its transaction.
		if t := s.home.FindTransaction(timer.Subject); t != nil {
			return t.FindPending(timer.GetOperationID()).GetTimeoutTime()
		}
	case timers.Wait:
		return s.holds.FindParticipation(timer.Subject).FindHold(timer.GetOperationID()).TimeoutTime
	case timers.Message:
		return s.channel.RemoveExpiryMargin(timer.Subject)
	}
	return 0
}

// runTurn passes a task to its role, and returns the number of waiters that it has visited.
func (s *State) runTurn(turn tasks.Turn) (waiterCount int) {
	switch subject := turn.Subject; turn.Kind {
	case tasks.Outcome:
		s.home.ContinueOutcome(subject)
	case tasks.RemoteOutcome:
		s.participant.ContinueOutcome(s.tasks.TakeContinuation(turn))
	case tasks.Prepare:
		s.participant.ContinuePrepare(subject)
	case tasks.Positions:
		s.participant.UpdatePositions(subject, uint32(turn.Argument))
	case tasks.Prepares:
		s.participant.VisitPrepares(subject)
	case tasks.BlockedWaiters:
		s.counter.ResumeBlockedWaiters(s.tasks.TakeContinuation(turn))
	case tasks.AllBlockedWaiters:
		s.counter.ResumeAllBlockedWaiters(subject)
	case tasks.Publications:
		s.channel.SendRetainedPublications(s.tasks.TakeContinuation(turn))
	case tasks.Barrier:
		s.passBarrier(int(subject))
	case tasks.BarrierWaiters:
		s.exchange.ResumeBarrierWaiters(int(subject))
	case tasks.Confirmation:
		s.participant.ConfirmTimeout(subject, uint32(turn.Argument))
	case tasks.DeferredLockWaiters:
		s.lock.ResumeDeferredWaiters(subject)
	case tasks.Expired:
		s.exchange.SendExpired(subject, uint32(turn.Argument))

	case tasks.WakeUp:
		return s.channel.ContinueWakeUp(subject, turn.Argument)
	case tasks.KeyTurn:
		return s.channel.ResumeKey(subject)
	case tasks.Sweep:
		return s.channel.ContinueSweep(subject, turn.Argument)
	case tasks.Scans:
		return s.channel.ContinueScans()
	case tasks.LockWaiters:
		return s.lock.ContinueGrants(s.tasks.TakeContinuation(turn))
	case tasks.Answers:
		return s.holds.DeliverAnswers(int(subject))
	case tasks.Copies:
		s.channel.DeleteCopies(s.tasks.TakeContinuation(turn))
	}
	return 0
}
