package engine

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/gendry-freight/reprise/internal/platform"
)

// The step histories are stored beside a dump, whose format the previous release fixes. The encoding has the
// outboxReplay of each group, and then a sequence of transaction numbers, each followed by the fields in the order of
// lostValueTracker.visitTransaction. Integers are varints. From format version 4 on, only unverified failures remain.

// historyCodec appends the fields that it visits to data, or consumes them from it if isDecoding is set.
type historyCodec struct {
	data                    []byte
	isDecoding, isMalformed bool
}

func visitInteger[T int | int64 | uint32 | uint64](c *historyCodec, field *T) {
	if !c.isDecoding {
		c.data = binary.AppendUvarint(c.data, uint64(*field))
	} else if value, length := binary.Uvarint(c.data); length > 0 {
		*field, c.data = T(value), c.data[length:]
	} else {
		c.isMalformed = true
	}
}

func (c *historyCodec) visitFlag(field *bool) {
	var value int
	if *field {
		value = 1
	}
	visitInteger(c, &value)
	*field = value != 0
}

// visitLength returns length, or the decoded length, which does not exceed that of the remaining data.
func (c *historyCodec) visitLength(length int) int {
	visitInteger(c, &length)
	if c.isDecoding && (length < 0 || length > len(c.data)) {
		c.isMalformed = true
		return 0
	}
	return length
}

func visitSlice[T any](c *historyCodec, field *[]T, visitElement func(*historyCodec, *T)) {
	if length := c.visitLength(len(*field)); c.isDecoding {
		*field = make([]T, length)
	}
	for index := range *field {
		visitElement(c, &(*field)[index])
	}
}

func (c *historyCodec) visitStep(step *acceptedStep) {
	visitInteger(c, &step.id.Transaction)
	visitInteger(c, &step.id.RecordHash)
	visitInteger(c, &step.id.Time)
	visitInteger(c, &step.start)
	visitInteger(c, &step.end)
	visitInteger(c, &step.operationCount)
	visitInteger(c, &step.cancellationCount)
	c.visitBytes(&step.originalChoices)
}

func (c *historyCodec) visitBytes(field *[]byte) {
	if length := c.visitLength(len(*field)); !c.isDecoding {
		c.data = append(c.data, *field...)
	} else if length > 0 {
		*field, c.data = bytes.Clone(c.data[:length]), c.data[length:]
	}
}

func (h *stepHistory) visitFields(c *historyCodec) {
	visitSlice(c, &h.steps, (*historyCodec).visitStep)
	visitSlice(c, &h.reservationIDs, visitInteger)
	visitInteger(c, &h.coveredLength)
	visitInteger(c, &h.term)
	visitInteger(c, &h.supersededTerm)
	visitInteger(c, &h.abortedOperationCount)
	c.visitFlag(&h.isContradicted)
	c.visitFlag(&h.hasUnexplainedStep)
	c.visitFlag(&h.hasUnverifiableGrant)
}

func (l *lostValueTracker) visitTransaction(c *historyCodec, number uint64) {
	if !l.state.HasVersion4() {
		l.findOrCreateHistory(number).visitFields(c)
	}
	failure := l.unverifiedFailures[number]
	code, message := []byte(failure.GetCode()), []byte(failure.GetMessage())
	c.visitBytes(&code)
	c.visitBytes(&message)
	if c.isDecoding && len(code) > 0 {
		l.addUnverifiedFailure(number, string(code), string(message))
	}
}

func (l *lostValueTracker) visitOutboxes(c *historyCodec) {
	if l.state.HasVersion4() {
		return
	}
	for group := range l.outboxes {
		o := &l.outboxes[group]
		visitInteger(c, &o.maxOffset)
		visitInteger(c, &o.term)
		visitInteger(c, &o.lastSplitSequence)
	}
}

// EncodeStepHistories returns what a replica needs beyond a dump to recognize the repetition of an accepted step. The
// result is empty unless an open transaction or the outbox has a value that may have been lost.
func (s *State) EncodeStepHistories() []byte {
	tracker := s.accounts.lostValues
	if tracker == nil {
		return nil
	}
	numbers := slices.Sorted(maps.Keys(tracker.stepHistories))
	if s.HasVersion4() {
		numbers = slices.Sorted(maps.Keys(tracker.unverifiedFailures))
	}
	hasOffset := func(o outboxReplay) bool { return o.maxOffset > 0 }
	if len(numbers) == 0 && !slices.ContainsFunc(tracker.outboxes, hasOffset) {
		return nil
	}
	c := &historyCodec{}
	c.visitFlag(&tracker.isSuspect)
	c.visitFlag(&tracker.isDamaged)
	tracker.visitOutboxes(c)
	for _, number := range numbers {
		visitInteger(c, &number)
		tracker.visitTransaction(c, number)
	}
	return c.data
}

// LoadStepHistories follows TrackLostValues and Load. encoded is the result of EncodeStepHistories at the dump's entry.
func (s *State) LoadStepHistories(encoded []byte) error {
	tracker, c := s.accounts.lostValues, &historyCodec{data: encoded, isDecoding: true}
	var isSuspect, isDamaged bool
	c.visitFlag(&isSuspect)
	c.visitFlag(&isDamaged)
	tracker.isSuspect, tracker.isDamaged = tracker.isSuspect || isSuspect, tracker.isDamaged || isDamaged
	tracker.visitOutboxes(c)
	for len(c.data) > 0 && !c.isMalformed {
		var number uint64
		visitInteger(c, &number)
		tracker.visitTransaction(c, number)
	}
	if c.isMalformed {
		return fmt.Errorf("%w: the step histories of %d bytes do not decode", platform.ErrCorrupt, len(encoded))
	}
	return nil
}
