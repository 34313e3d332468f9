package readingcheck

import (
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
)

// A faulty source may crash on a choice that arrived while it was paused. No step has read that choice or a later
// one, so the deployments are compared on the longest prefix of the record that the source replays.

// replayedPrefix is the source's step for the first length bytes of the record.
type replayedPrefix struct {
	length int
	step   *programpb.Step
}

func describeSourceFailure(result *programpb.TaskResult) string {
	return fmt.Sprintf("the replay on its current deployment fails with %s: %s", result.FailureCode, result.FailureMessage)
}

func listPrefixLengths(record []byte) (lengths []int) {
	var err error
	for rest := record; len(rest) > 0 && err == nil; _, rest, err = protocol.CutElement(rest) {
		lengths = append(lengths, len(record)-len(rest))
	}
	return lengths
}

// searchPrefix bisects lengths, all of which exceed that of longest, and ends the check. failure is the reason if no
// prefix qualifies.
func (c *check) searchPrefix(lengths []int, longest *replayedPrefix, failure string) {
	if len(lengths) == 0 {
		c.comparePrefix(longest, failure)
		return
	}
	task, middle := copyTask(c.task), len(lengths)/2
	task.Record = task.Record[:lengths[middle]]
	c.source(task, func(result *programpb.TaskResult) {
		if result.FailureCode != "" {
			c.searchPrefix(lengths[:middle], longest, failure)
		} else {
			c.searchPrefix(lengths[middle+1:], &replayedPrefix{lengths[middle], decodeStep(result)}, failure)
		}
	})
}

func (c *check) comparePrefix(prefix *replayedPrefix, failure string) {
	var completion programpb.Completion
	switch {
	case prefix == nil && c.task.KnownOperationCount == 0:
		c.done("") // No step has been applied, so the source has read nothing.
	case prefix == nil || completion.UnmarshalVT(prefix.step.Completion) != nil ||
		completion.ErrorCode == abortcode.ReplayMismatch:
		c.done(failure) // The source fails before it has issued the known operations, on a choice that it had consumed.
	default:
		c.task.Record = c.task.Record[:prefix.length]
		c.target(c.task, func(result *programpb.TaskResult) { c.done(c.compareSteps(prefix.step, decodeStep(result))) })
	}
}

// hasFailed reports whether step ends with a panic, or with another error that its program has not returned.
func hasFailed(step *programpb.Step) bool {
	var completion programpb.Completion
	if step.Held || completion.UnmarshalVT(step.Completion) != nil {
		return step.Held
	}
	isFromSDK := step.IsProgramError != nil && !*step.IsProgramError
	return completion.ErrorCode == abortcode.Panic || isFromSDK && completion.ErrorCode != abortcode.ReplayMismatch
}

// compareBeforePanic permits the target's rejection if the source fails no later than on that message, which no step
// has then consumed. It ends the check.
func (c *check) compareBeforePanic(rejection *programpb.Rejection) {
	var record programpb.Record
	_ = record.UnmarshalVT(c.task.Record) // The target has replayed it.
	index := slices.IndexFunc(record.Choices, func(choice *programpb.Choice) bool {
		return choice.Operation == rejection.Operation && !choice.IsMarker()
	})
	replayChoices := func(count int, done func(*replayedPrefix)) {
		task := copyTask(c.task)
		task.Record = task.Record[:append(listPrefixLengths(task.Record), len(task.Record))[count]]
		c.source(task, func(result *programpb.TaskResult) { done(&replayedPrefix{len(task.Record), decodeStep(result)}) })
	}
	replayChoices(index+1, func(withMessage *replayedPrefix) {
		if index < 0 || !hasFailed(withMessage.step) {
			c.done(describeRejection(rejection))
			return
		}
		replayChoices(index, func(prefix *replayedPrefix) { c.comparePrefix(prefix, describeRejection(rejection)) })
	})
}
