package execution

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
)

// stageState is what an execution has from the previous stage of its transaction, and leaves to the next.
type stageState struct {
	committedCount uint32
	// unclaimedAmounts has, by address, the inherited amounts that no call of ReserveAmount has taken.
	unclaimedAmounts map[string]int64
	// grants has the inherited and the granted reservations. inlineGrants is its initial storage.
	grants       []ReservedAmount
	inlineGrants [1]ReservedAmount
	// continuation is nil until the program calls Continue.
	continuation *programpb.Effect
	// followUp is the START_ON_ABORT that the next stage inherits, or nil.
	followUp *programpb.Operation
	// isFollowUpProvisional is set if this stage has named followUp, but not for its commit.
	isFollowUpProvisional bool
}

// ReservedAmount is an amount of the counter at Address.
type ReservedAmount struct {
	Address []byte
	Amount  int64
}

// beginStage precedes the program.
func (e *Execution) beginStage(start *programpb.StageStart) {
	e.stage.committedCount, e.stage.unclaimedAmounts = start.CommittedStageCount, map[string]int64{}
	e.stage.followUp = start.FollowUp
	for _, kept := range start.Reservations {
		e.stage.unclaimedAmounts[string(kept.Address)] = kept.Delta
		e.stage.grants = append(e.stage.grants, ReservedAmount{kept.Address, kept.Delta})
	}
	for _, cursor := range start.TopicCursors {
		e.advanceTopicSequence(cursor.Address, cursor.Sender, cursor.AfterSequence)
	}
}

// GetStage returns the number of the present stage, counted from 1.
func (e *Execution) GetStage() int {
	e.requireActive()
	return int(e.stage.committedCount) + 1
}

// GetInheritedAmount returns how much of the counter at address ReserveAmount grants without an operation.
func (e *Execution) GetInheritedAmount(address []byte) int64 {
	return e.stage.unclaimedAmounts[string(address)]
}

// ReserveAmount takes amount from the inherited reservation on address, and requests only what that lacks.
func (e *Execution) ReserveAmount(address []byte, amount int64) (isGranted bool) {
	if inherited := min(amount, e.GetInheritedAmount(address)); inherited > 0 {
		e.stage.unclaimedAmounts[string(address)] -= inherited
		amount -= inherited
		defer func() { // This also runs if the branch is cancelled.
			if !isGranted {
				e.stage.unclaimedAmounts[string(address)] += inherited
			}
		}()
	}
	if amount == 0 {
		return true
	}
	choice := e.AwaitChoice(&programpb.Operation{Kind: programpb.OperationKind_OPERATION_KIND_RESERVE, Address: address, Amount: amount})
	if choice.Status != programpb.ChoiceStatus_CHOICE_STATUS_OK {
		return false
	}
	e.stage.grants = append(e.stage.grants, ReservedAmount{address, amount})
	return true
}

// Continue makes a commit begin the next stage, which runs program on input.
func (e *Execution) Continue(program string, input []byte) {
	e.requireNoContinuation()
	e.RequireValidInput(program, input)
	e.stage.continuation = &programpb.Effect{Kind: programpb.EffectKind_EFFECT_KIND_CONTINUE, Program: program, Value: input}
}

// SetFollowUp replaces the follow-up that the next stage inherits. request is a START_ON_ABORT, or nil for none.
// isProvisional lets a follow-up with which the next stage begins take its place.
func (e *Execution) SetFollowUp(request *programpb.Operation, isProvisional bool) {
	e.stage.followUp, e.stage.isFollowUpProvisional = request, isProvisional
}

// findNextFollowUp executes the first step of the next stage, which inherits the KEEP effects kept, and returns its
// START_ON_ABORT or nil. An abort before the engine has that step would otherwise compensate the stage that has committed.
func (e *Execution) findNextFollowUp(kept []*programpb.Effect) (followUp *programpb.Operation) {
	w, continuation := e.workspace, e.stage.continuation
	if _, isSkipped := e.patches.results[programtext.LookAheadPatch]; isSkipped || w.isNested {
		return nil
	}
	if w.nestedRuntime == nil {
		w.nestedRuntime = NewRuntime(slices.Collect(maps.Values(w.programs))...)
		w.nestedRuntime.workspace.isNested = true
	}
	marker := &programpb.Choice{StageStart: &programpb.StageStart{CommittedStageCount: e.stage.committedCount + 1, Reservations: kept}}
	w.lookAheadCount.Add(1)
	if w.onLookAhead != nil {
		w.onLookAhead()
	}
	result := w.nestedRuntime.Execute(&programpb.Task{
		TransactionId: e.transactionID, Name: continuation.Program, Input: continuation.Value, Record: protocol.AppendElement(nil, marker),
	})
	var step programpb.Step
	_ = step.UnmarshalVT(result.Step) // This package has encoded it.
	for _, issued := range step.Operations {
		if issued.Kind == programpb.OperationKind_OPERATION_KIND_START_ON_ABORT {
			followUp = issued
		}
	}
	return followUp
}

// GetLookAheadCount returns how many tasks have gone on to the first step of a next stage. It is safe for concurrent use.
func (r *Runtime) GetLookAheadCount() uint64 { return r.workspace.lookAheadCount.Load() }

// SetLookAheadHandler has onLookAhead called before each such step.
func (r *Runtime) SetLookAheadHandler(onLookAhead func()) { r.workspace.onLookAhead = onLookAhead }

// checkInheritedFollowUp returns an error if a migration would move the transaction away from the program of its follow-up.
func (e *Execution) checkInheritedFollowUp() error {
	if e.stage.followUp == nil {
		return nil
	}
	return e.checkProgramInput(e.stage.followUp.Endpoint, e.stage.followUp.Body)
}

// requireNoContinuation stops a program that takes Continue for an immediate commit.
func (e *Execution) requireNoContinuation() {
	if e.stage.continuation != nil {
		e.RequireNoError(Errorf(abortcode.InvalidArgument, "the program must return after Continue, which takes effect only then"))
	}
}

// appendStageEffects appends the CONTINUE effect, and a KEEP for each reservation that the debits have not used up.
func (e *Execution) appendStageEffects(effects []*programpb.Effect) []*programpb.Effect {
	continuation := e.stage.continuation
	if continuation == nil {
		return effects
	}
	for _, key := range slices.SortedFunc(maps.Keys(e.topicSequences), compareTopicKeys) {
		continuation.TopicCursors = append(continuation.TopicCursors, &programpb.SelectCase{Address: []byte(key.address), Sender: key.filterHash, AfterSequence: e.topicSequences[key]})
	}
	amounts := slices.Clip(e.stage.grants)
	for _, change := range e.effects.counters {
		amounts = append(amounts, ReservedAmount{change.address, -change.debit})
	}
	kept := NewKeepEffects(amounts)
	followUp := e.stage.followUp
	if e.stage.isFollowUpProvisional {
		followUp = cmp.Or(e.findNextFollowUp(kept), followUp)
	}
	if followUp != nil {
		continuation.FollowUp = wire.Encode(&programpb.Operation{
			Kind: followUp.Kind, Endpoint: followUp.Endpoint, Body: followUp.Body, Amount: followUp.Amount,
			Reservations: limitKeepEffects(followUp.Reservations, kept),
		})
	}
	return append(append(effects, kept...), continuation)
}

// limitKeepEffects returns effects with at most the amounts of upperBounds, which is in ascending order of address.
func limitKeepEffects(effects, upperBounds []*programpb.Effect) []*programpb.Effect {
	var amounts []ReservedAmount
	for _, effect := range effects {
		if index, exists := slices.BinarySearchFunc(upperBounds, effect, compareEffects); exists {
			amounts = append(amounts, ReservedAmount{effect.Address, min(effect.Delta, upperBounds[index].Delta)})
		}
	}
	return NewKeepEffects(amounts)
}

// NewKeepEffects returns one for each address whose amounts have a positive sum, in ascending order. It sorts amounts.
func NewKeepEffects(amounts []ReservedAmount) (effects []*programpb.Effect) {
	slices.SortFunc(amounts, func(a, b ReservedAmount) int { return bytes.Compare(a.Address, b.Address) })
	var sum int64
	for index, reserved := range amounts {
		sum += reserved.Amount
		if index+1 < len(amounts) && bytes.Equal(amounts[index+1].Address, reserved.Address) {
			continue
		}
		if sum > 0 {
			effects = append(effects, &programpb.Effect{
				Kind: programpb.EffectKind_EFFECT_KIND_KEEP, Address: reserved.Address, Delta: sum, ReservationIndex: uint32(len(effects)),
			})
		}
		sum = 0
	}
	return effects
}
