// Package readingcheck decides whether the target of a migration reads a transaction's input, messages, map values
// and replies as its source does. Equal requests do not prove that: a value may affect only the effects.
//
// A worker of protocol 2 reports its readings in the step of a replay. A worker of protocol 1 is probed instead: it
// replays a copy of the task in which some fields cannot be decoded, and reads one of them if its step changes.
package readingcheck

import (
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
)

// Deployment is the source or the target of a migration.
type Deployment struct {
	ProtocolVersion uint32
	// Execute runs task and calls done, at once or later.
	Execute func(task *programpb.Task, done func(*programpb.TaskResult))
}

// replay is a deployment with its step for the unchanged task.
type replay struct {
	Deployment
	step *programpb.Step
}

// check runs one task at a time, so that it holds only one modified copy of the record.
type check struct {
	task           *programpb.Task
	source, target replay
	isHeld         bool
	probeCount     int
	done           func(reason string)
}

// Status is the state of the transaction that migrates.
type Status struct {
	// IsHeld lets the target also read a value where the source has read none, which may be the cause of the panic
	// that the migration repairs.
	IsHeld bool
	// IsRunnable means that the record may end with choices that no step has consumed.
	IsRunnable bool
}

// Run calls done with the reason to refuse the migration, or with "". task is a replay, and targetResult is the
// target's step for it. Run retains neither.
func Run(task *programpb.Task, targetResult *programpb.TaskResult, source, target Deployment, status Status,
	done func(reason string)) {
	c := &check{
		task: copyTask(task), source: replay{Deployment: source}, target: replay{target, decodeStep(targetResult)},
		isHeld: status.IsHeld, done: done,
	}
	source.Execute(c.task, func(result *programpb.TaskResult) {
		c.source.step = decodeStep(result)
		switch {
		case result.FailureCode != "" && status.IsRunnable:
			c.searchPrefix(listPrefixLengths(c.task.Record), nil, describeSourceFailure(result))
		case result.FailureCode != "":
			done(describeSourceFailure(result))
		case result.Rejection != "":
			done("") // The source has not run the program, so it has read nothing.
		default:
			c.compareDeployments()
		}
	})
}

func copyTask(task *programpb.Task) *programpb.Task {
	copied := &programpb.Task{}
	_ = copied.UnmarshalVT(wire.Encode(task)) // A message decodes from its own encoding.
	return copied
}

// decodeStep omits the diagnostic, which may differ between equal executions.
func decodeStep(result *programpb.TaskResult) *programpb.Step {
	step := &programpb.Step{}
	_ = step.UnmarshalVT(result.Step) // The caller has checked the target's step. Others are only compared.
	step.Diagnostic = ""
	return step
}

func (d Deployment) reportsReadings() bool { return d.ProtocolVersion > 1 }

func (c *check) compareDeployments() {
	source, target := c.source, c.target
	if source.reportsReadings() && target.reportsReadings() {
		c.done(c.compareReadings(source.step, target.step))
		return
	}
	// The input needs no probe, because every worker refuses one with a field that it does not read.
	values := protocol.ListValues(c.task)[1:]
	if !source.reportsReadings() && !target.reportsReadings() {
		c.probeValues(values)
		return
	}
	// The worker of protocol 1 gets only the CBOR parts. The other worker shows whether that changes a value.
	compareAndProbe := func(sourceStep, targetStep *programpb.Step) {
		if reason := c.compareReadings(sourceStep, targetStep); reason != "" {
			c.done(reason)
		} else {
			c.probeValues(values)
		}
	}
	converted := copyTask(c.task)
	protocol.ConvertTaskToVersion1(converted)
	switch {
	case converted.SizeVT() == c.task.SizeVT() && target.reportsReadings():
		compareAndProbe(target.step, target.step)
	case target.reportsReadings():
		target.Execute(converted, func(result *programpb.TaskResult) {
			compareAndProbe(decodeStep(result), target.step)
		})
	default:
		source.Execute(converted, func(result *programpb.TaskResult) {
			compareAndProbe(source.step, decodeStep(result))
		})
	}
}

// compareReadings pairs the readings of each value in order. A value that only one program decodes has no pair.
func (c *check) compareReadings(source, target *programpb.Step) (reason string) {
	type valueKey struct {
		subject string
		digest  uint64
	}
	unpaired := map[valueKey][]*programpb.Reading{}
	for _, reading := range target.Readings {
		key := valueKey{reading.Subject, reading.Digest}
		unpaired[key] = append(unpaired[key], reading)
	}
	for _, reading := range source.Readings {
		key := valueKey{reading.Subject, reading.Digest}
		if len(unpaired[key]) == 0 {
			continue
		}
		if err := c.compareReading(reading, unpaired[key][0]); err != nil {
			return describeDifference(reading.Subject, err)
		}
		unpaired[key] = unpaired[key][1:]
	}
	return ""
}

func (c *check) compareReading(source, target *programpb.Reading) error {
	switch {
	case source.Failed && (target.Failed || c.isHeld):
		return nil
	case source.Failed:
		return errNewlyAccepted
	case target.Failed:
		return errNewlyRefused
	case len(source.GoFields) == 0 || len(target.GoFields) == 0:
		return errNotComparable
	}
	if err := c.compareIgnoredPaths(source, target); err != nil {
		return err
	}
	if err := payload.CompareFields(source.GoFields, target.GoFields, c.isHeld); err != nil {
		return err
	}
	if c.isHeld || len(target.Value) == 0 {
		return nil
	}
	// This finds a changed value in a field that has another name in Go.
	return payload.CompareFields(source.Value, target.Value, true)
}

func (c *check) compareIgnoredPaths(source, target *programpb.Reading) error {
	if slices.Contains(source.IgnoredPaths, "") || slices.Contains(target.IgnoredPaths, "") {
		// A worker could not analyze the value, so only the decoded fields show that nothing is lost.
		return payload.CompareAllFields(source.GoFields, target.GoFields, c.isHeld)
	}
	if target.ListsDiscardedPaths && !source.ListsDiscardedPaths &&
		payload.CompareDeclaredFields(source.GoFields, target.GoFields, c.isHeld) == nil {
		// The source's SDK lists fewer paths for the same type, and the target keeps every Go field with its value.
		return nil
	}
	for _, path := range target.IgnoredPaths {
		if !isIgnored(source, path) {
			return newIgnoredFieldError(path)
		}
	}
	if target.HasUnprobedPaths {
		return payload.CompareDeclaredFields(source.GoFields, target.GoFields, c.isHeld)
	}
	return nil
}

// isIgnored reports whether reading ignores the field at path, or one that contains it.
func isIgnored(reading *programpb.Reading, path string) bool {
	for end := len(path); end >= 0; end = strings.LastIndexAny(path[:end], ".[") {
		if _, isListed := slices.BinarySearch(reading.IgnoredPaths, path[:end]); isListed {
			return true
		}
	}
	return false
}
