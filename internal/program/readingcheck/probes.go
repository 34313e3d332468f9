package readingcheck

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
)

// maxProbes bounds the probes of one transaction, each of which replays the whole record.
const maxProbes = 512

var wholeValue = []string{""}

// probeValues checks each of values in turn, and ends the check.
func (c *check) probeValues(values []payload.Recorded) {
	for index, value := range values {
		next := func() { c.probeValues(values[index+1:]) }
		switch {
		case c.target.reportsReadings():
			if subject, paths := listUnreadPaths(c.target.step, value); len(paths) > 0 {
				c.probeSource(subject, value, paths, next)
				return
			}
		case !value.CanListPaths():
			c.done("a recorded reply is not strict JSON, so it cannot be compared under worker protocol 1")
			return
		case c.source.reportsReadings():
			if subject, paths := listReadPaths(c.source.step, value); len(paths) > 0 {
				c.probeTarget(subject, value, paths, next)
				return
			}
		default:
			c.probeTarget("a recorded value", value, value.ListPaths(), next)
			return
		}
	}
	c.done("")
}

func listUnreadPaths(step *programpb.Step, value payload.Recorded) (subject string, paths []string) {
	digest := value.GetDigest()
	for _, reading := range step.Readings {
		switch {
		case reading.Digest != digest:
		case reading.Failed:
			return reading.Subject, wholeValue
		default:
			subject, paths = reading.Subject, append(paths, reading.IgnoredPaths...)
		}
	}
	slices.Sort(paths)
	return subject, slices.Compact(paths)
}

func listReadPaths(step *programpb.Step, value payload.Recorded) (subject string, paths []string) {
	digest := value.GetDigest()
	for _, reading := range step.Readings {
		if reading.Digest == digest && !reading.Failed {
			isUnread := func(path string) bool { return isIgnored(reading, path) }
			subject, paths = reading.Subject, append(paths, slices.DeleteFunc(value.ListPaths(), isUnread)...)
		}
	}
	return subject, paths
}

// probeSource calls next if the source ignores paths, as the target does.
func (c *check) probeSource(subject string, value payload.Recorded, paths []string, next func()) {
	c.runProbe(c.source, value, paths, func(isRead bool) {
		if isRead {
			c.done(describeDifference(subject, newIgnoredFieldError(paths...)))
			return
		}
		// An unchanged step proves nothing about a program that continues in the same way after an error.
		c.runProbe(c.source, value, wholeValue, func(reactsToErrors bool) {
			if reactsToErrors {
				next()
			} else {
				c.done(describeUncertainty(subject, paths))
			}
		})
	})
}

// probeTarget calls next if the target reads each of paths that the source reads.
func (c *check) probeTarget(subject string, value payload.Recorded, paths []string, next func()) {
	if len(paths) == 0 {
		next()
		return
	}
	finishPath := func(isLost bool) {
		if isLost {
			c.done(describeDifference(subject, newIgnoredFieldError(paths[0])))
		} else {
			c.probeTarget(subject, value, paths[1:], next)
		}
	}
	c.runProbe(c.target, value, paths[:1], func(isRead bool) {
		if isRead || c.source.reportsReadings() {
			finishPath(!isRead)
		} else {
			c.runProbe(c.source, value, paths[:1], finishPath)
		}
	})
}

// runProbe reports whether the step of a replay changes if the fields of value at paths cannot be decoded.
func (c *check) runProbe(original replay, value payload.Recorded, paths []string, done func(isChanged bool)) {
	c.probeCount++
	if c.probeCount > maxProbes {
		c.done(fmt.Sprintf("comparing its values under worker protocol 1 needs more than %d replays", maxProbes))
		return
	}
	task, invalid := copyTask(c.task), value.InvalidatePaths(paths)
	task.Record = protocol.ReplaceValues(task.Record, func(other payload.Recorded) []byte {
		if other.IsReply == value.IsReply && bytes.Equal(other.Data, value.Data) {
			return invalid
		}
		return other.Data
	})
	original.Execute(task, func(result *programpb.TaskResult) {
		done(!bytes.Equal(wire.Encode(decodeStep(result)), wire.Encode(original.step)))
	})
}
