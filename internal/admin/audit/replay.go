package audit

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
)

// replayedStep is the decoded result of a task.
type replayedStep struct {
	result     *programpb.TaskResult
	step       *programpb.Step
	completion *programpb.Completion
}

func executeStep(execute Executor, task *programpb.Task) (replayedStep, error) {
	result, err := execute(task)
	r := replayedStep{result, &programpb.Step{}, &programpb.Completion{}}
	if err != nil {
		return r, err
	}
	if err := errors.Join(r.step.UnmarshalVT(result.Step), r.completion.UnmarshalVT(r.step.Completion)); err != nil {
		return r, fmt.Errorf("the executable returned a step that does not decode: %w", err)
	}
	return r, nil
}

func (r replayedStep) isSuspended() bool {
	return r.result.FailureCode == "" && r.result.Rejection == "" && len(r.step.Completion) == 0 && !r.step.Held
}

// checkReplay executes the program on growing prefixes of the record, because only a suspended execution reports its
// requests. The stride doubles after a suspension. Any other result is first located at a single choice.
func (v *verification) checkReplay(execute Executor) error {
	choices := v.record.Choices
	task := &programpb.Task{TransactionId: keyspace.TrimStage(v.file.TransactionID), Name: v.file.Program, Input: v.file.Input}
	task.LoggedFetches = listLoggedFetches(v.record)
	if v.completion.GetErrorCode() != abortcode.InvalidArgument {
		task.IssuedOperationCount = math.MaxInt32 // The SDK has refused no request, and cancelled ones have no choice.
	}
	var record []byte
	prefixLengths := []int{0}
	for _, choice := range choices {
		record = protocol.AppendElement(record, choice)
		prefixLengths = append(prefixLengths, len(record))
	}
	for checkedCount, stride, hasEnded := -1, 1, false; ; {
		choiceCount := min(checkedCount+stride, len(choices))
		task.Record = appendMarkers(slices.Clip(record[:prefixLengths[choiceCount]]), choices[choiceCount:])
		r, err := executeStep(execute, task)
		if err != nil {
			return err
		}
		isLast, isMismatch := choiceCount == len(choices), r.completion.ErrorCode == abortcode.ReplayMismatch
		switch {
		case choiceCount > checkedCount+1 && !r.isSuspended() && (!hasEnded || isMismatch):
			stride = (choiceCount - checkedCount) / 2
			continue
		case r.result.FailureCode != "":
			v.addCheck("replay", v.allowsFailure(r.result.FailureCode, choices[max(0, choiceCount-1):]),
				"after %d choices the program fails with %s: %s", choiceCount, r.result.FailureCode, r.result.FailureMessage)
		case r.result.Rejection != "":
			// A start by another transaction has no client to refuse, so it aborts or is held without a choice.
			isHeld := len(choices) == 0 && v.allowsFailure(abortcode.InvalidArgument, nil)
			v.addCheck("replay", isHeld || isLast && v.completion == nil && v.file.Outcome.ErrorCode == abortcode.InvalidArgument,
				"the program rejects the start: %s", r.result.Rejection)
		case isMismatch:
			v.addMismatch(choiceCount-1, r.completion)
		case isLast:
			if r.isSuspended() { // A stride can cover several choices, whose requests only this step reports.
				v.operations = append(v.operations, r.step.Operations...)
			}
			if r.isSuspended() && v.completion.GetErrorCode() == abortcode.LimitExceeded {
				r, err = v.findOversizedStep(execute, task)
			}
			v.compareEnding(r.step, r.completion)
		default:
			v.operations = append(v.operations, r.step.Operations...)
			if len(r.step.Completion) == 0 {
				task.KnownOperationCount += uint32(len(r.step.Operations))
				task.KnownCancellationCount += uint32(len(r.step.CancelledOperations))
			}
			checkedCount, stride, hasEnded = choiceCount, 2*stride, !r.isSuspended()
			continue
		}
		return err
	}
}

// allowsFailure reports whether the file agrees with a program that fails with code on the first of
// unconsumedChoices. The cluster may never have run that step, as during a pause.
func (v *verification) allowsFailure(code string, unconsumedChoices []*programpb.Choice) bool {
	lacksRequest := func(choice *programpb.Choice) bool {
		operation := v.findOperation(choice)
		return !choice.IsMarker() && (operation == nil || operation.Kind != choice.Kind || operation.Digest != choice.Digest)
	}
	return v.completion == nil && !slices.ContainsFunc(unconsumedChoices, lacksRequest) &&
		slices.Contains([]string{code, abortcode.Cancelled, abortcode.Terminated, abortcode.Deadline}, v.file.Outcome.ErrorCode)
}

// findOversizedStep repeats task, which has the whole record, as the cluster's last step. The limit on the size of a
// step's operations depends on how many were known before it, which the file does not state. The error message has
// that size, which falls as the count rises.
func (v *verification) findOversizedStep(execute Executor, task *programpb.Task) (r replayedStep, err error) {
	executeFrom := func(knownCount int) {
		if err == nil {
			task.KnownOperationCount = uint32(knownCount)
			r, err = executeStep(execute, task)
		}
	}
	executeFrom(sort.Search(int(task.KnownOperationCount), func(knownCount int) bool {
		executeFrom(knownCount)
		replayed, stated := r.completion.ErrorMessage, v.completion.ErrorMessage
		return cmp.Or(cmp.Compare(len(replayed), len(stated)), cmp.Compare(replayed, stated)) <= 0
	}))
	return r, err
}
