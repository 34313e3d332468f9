// Package readingcheck decides whether the target of a migration reads a transaction's input, messages, map values
// and replies as its source does. Equal requests do not prove that: a value may affect only the effects.
//
// The rule is that the target's program gets everything that the source's program has got. It accepts each message
// that the source accepts, and each decoding gives it the same Go value with the same kinds of types, or an error again.
// Workers report both in the step of a replay.
package readingcheck

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
)

var (
	emptyStructFields = payload.MarshalGoFields(new(struct{}))
	errUncheckedReply = errors.New("it had the reply type struct{}, whose replies are not checked")
)

// Deployment is the source or the target of a migration. It runs task and calls done, at once or later.
type Deployment func(task *programpb.Task, done func(*programpb.TaskResult))

// Status is the state of the transaction that migrates.
type Status struct {
	// IsHeld lets the target also read a value where the source has read none, which may be the cause of the panic
	// that the migration repairs.
	IsHeld bool
	// IsRunnable means that the record may end with choices that no step has consumed.
	IsRunnable bool
}

// check runs one task at a time, so that it holds only one modified copy of the record.
type check struct {
	task           *programpb.Task
	source, target Deployment
	status         Status
	done           func(reason string)
}

// Run calls done with the reason to refuse the migration, or with "". task is a replay, and targetResult is the
// target's step for it. Run retains neither.
func Run(task *programpb.Task, targetResult *programpb.TaskResult, source, target Deployment, status Status, done func(reason string)) {
	(&check{task: copyTask(task), source: source, target: target, status: status, done: done}).replaySource(targetResult)
}

func (c *check) replaySource(targetResult *programpb.TaskResult) {
	targetStep := decodeStep(targetResult)
	c.source(c.task, func(result *programpb.TaskResult) {
		sourceStep := decodeStep(result)
		switch rejection := findNewRejection(sourceStep, targetStep); {
		case rejection != nil && hasFailed(sourceStep):
			c.compareBeforePanic(rejection)
		case result.FailureCode == "":
			c.done(c.compareSteps(sourceStep, targetStep))
		case c.status.IsRunnable:
			c.searchPrefix(listPrefixLengths(c.task.Record), nil, describeSourceFailure(result))
		default:
			c.done(describeSourceFailure(result))
		}
	})
}

func copyTask(task *programpb.Task) *programpb.Task {
	copied := &programpb.Task{}
	_ = copied.UnmarshalVT(wire.Encode(task)) // A message decodes from its own encoding.
	return copied
}

// decodeStep returns an empty step if the deployment has rejected the input.
func decodeStep(result *programpb.TaskResult) *programpb.Step {
	step := &programpb.Step{}
	_ = step.UnmarshalVT(result.Step) // The caller has checked the target's step. Others are only compared.
	return step
}

// valueKey identifies a recorded value together with the channel, topic, map or endpoint that it came from.
type valueKey struct {
	subject string
	digest  uint64
}

func groupReadings(step *programpb.Step) map[valueKey][]*programpb.Reading {
	groups := map[valueKey][]*programpb.Reading{}
	for _, reading := range step.Readings {
		key := valueKey{reading.Subject, reading.Digest}
		groups[key] = append(groups[key], reading)
	}
	return groups
}

// findNewRejection returns the first rejection that only target has, or nil.
func findNewRejection(source, target *programpb.Step) *programpb.Rejection {
	isRejected := map[uint32]bool{}
	for _, rejection := range source.Rejections {
		isRejected[rejection.Operation] = true
	}
	for _, rejection := range target.Rejections {
		if !isRejected[rejection.Operation] {
			return rejection
		}
	}
	return nil
}

func describeRejection(rejection *programpb.Rejection) string {
	return fmt.Sprintf("the program would reject the message that operation %d has received: %s", rejection.Operation, rejection.Reason)
}

func (c *check) compareSteps(source, target *programpb.Step) (reason string) {
	if rejection := findNewRejection(source, target); rejection != nil {
		return describeRejection(rejection)
	}
	values := map[uint64]payload.Recorded{}
	for _, value := range protocol.ListValues(c.task) {
		values[value.GetDigest()] = value
	}
	sourceGroups, targetGroups := groupReadings(source), groupReadings(target)
	types := payload.NewTypeComparison(source.GoTypes, target.GoTypes)
	for _, reading := range source.Readings {
		key := valueKey{reading.Subject, reading.Digest}
		if reading != sourceGroups[key][0] {
			continue
		}
		if err := c.compareGroups(types, values[key.digest], sourceGroups[key], targetGroups[key]); err != nil {
			return fmt.Sprintf("the program reads %s differently: %v", key.subject, err)
		}
	}
	if reading := c.findUncheckedReading(sourceGroups, target); reading != nil {
		return fmt.Sprintf("the program reads %s, but %v", reading.Subject, errUncheckedReply)
	}
	return ""
}

// findUncheckedReading returns a reading of target for an unchecked reply that the source has failed to reach, or nil.
func (c *check) findUncheckedReading(sourceGroups map[valueKey][]*programpb.Reading, target *programpb.Step) *programpb.Reading {
	var record programpb.Record
	_ = record.UnmarshalVTUnsafe(c.task.Record) // The target has replayed it.
	isUnchecked := map[uint64]bool{}
	for _, choice := range record.Choices {
		if choice.IsUnchecked {
			isUnchecked[payload.Recorded{Data: choice.Value, IsReply: true}.GetDigest()] = true
		}
	}
	for _, reading := range target.Readings {
		if isUnchecked[reading.Digest] && sourceGroups[valueKey{reading.Subject, reading.Digest}] == nil && !bytes.Equal(reading.GoFields, emptyStructFields) {
			return reading
		}
	}
	return nil
}

// compareGroups compares the readings of one value, which has several if a program decodes it as several types. They
// correspond in order if both programs change the type at the same decodings. Otherwise every pair is compared.
func (c *check) compareGroups(types payload.TypeComparison, value payload.Recorded, sources, targets []*programpb.Reading) error {
	if len(targets) == 0 {
		return errors.New("it was read, and would be ignored")
	}
	areAligned := slices.EqualFunc(sources, targets, func(a, b *programpb.Reading) bool { return a.DecodingIndex == b.DecodingIndex })
	for index, source := range sources {
		counterparts := targets
		if areAligned {
			counterparts = targets[index:][:1]
		}
		for _, target := range counterparts {
			if err := c.compareReadings(value, source, target); err != nil {
				return err
			}
			if err := types.CompareTypes(source.GoType, target.GoType); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *check) compareReadings(value payload.Recorded, source, target *programpb.Reading) error {
	switch {
	case source.Failed && (target.Failed || c.status.IsHeld):
		return nil
	case source.Failed:
		return errors.New("it was invalid, and would be accepted")
	case target.Failed:
		return errors.New("it was accepted, and would be invalid")
	case len(source.GoFields) == 0 || len(target.GoFields) == 0:
		return errors.New("it is too large to compare")
	case value.IsReply && bytes.Equal(source.GoFields, emptyStructFields) && !bytes.Equal(target.GoFields, emptyStructFields):
		return errUncheckedReply
	}
	return value.CompareReadings(source.GoFields, target.GoFields, c.status.IsHeld)
}
