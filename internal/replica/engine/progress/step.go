// Package progress decodes what a step of a program has produced: its operations, the cases of a SELECT with their filters, and
// its effects. It also encodes the choices that answer operations. It has no state.
package progress

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// The tags of the fields of programpb.Step and programpb.Completion.
const (
	stepOperationsTag           = 1*wire.TagStride + wire.BytesTag
	stepCancelledTag            = 2*wire.TagStride + wire.BytesTag
	stepCancellationDisabledTag = 3*wire.TagStride + wire.VarintTag
	stepCompletionTag           = 4*wire.TagStride + wire.BytesTag
	stepDiagnosticTag           = 5*wire.TagStride + wire.BytesTag
	stepHeldTag                 = 6*wire.TagStride + wire.VarintTag
	stepForbidsAbortTag         = 7*wire.TagStride + wire.VarintTag
	stepIsProgramErrorTag       = 8*wire.TagStride + wire.VarintTag
	stepHasFetchIDsTag          = 13*wire.TagStride + wire.VarintTag
	stepRejectionsTag           = 15*wire.TagStride + wire.BytesTag

	completionErrorCodeTag    = 1*wire.TagStride + wire.BytesTag
	completionErrorMessageTag = 2*wire.TagStride + wire.BytesTag
	completionResultTag       = 3*wire.TagStride + wire.BytesTag
	completionUndecodableTag  = 15*wire.TagStride + wire.VarintTag
	completionEffectsTag      = 4*wire.TagStride + wire.BytesTag
)

// Step is a view of a programpb.Step and of its completion. It is the only input of Apply that user code
// has produced, so decodeFields checks all of it, and the views of its parts cannot fail later.
type Step struct {
	IsMalformed, IsCompletionMalformed bool
	CancellationDisabled, Held         bool
	HasFetchIDs, ForbidsAbort          bool
	// isProgramError is valid if hasErrorOrigin is set.
	isProgramError, hasErrorOrigin bool
	Operations                     []Operation
	// cases backs the DecodedCases of the operations.
	cases                  []SelectCase
	CancelledOperations    []uint32
	Completion, Diagnostic []byte
	// Rejections holds encoded programpb.Rejection values, which rejectMessages checks.
	Rejections [][]byte

	ErrorCode, ErrorMessage, Result []byte
	// Effects omits the CONTINUE effect, which has no owner.
	Effects         []Effect
	HasContinuation bool
}

// DecodeFields reuses the lists of d.
func (d *Step) DecodeFields(encoded []byte) {
	*d = Step{
		Operations: d.Operations[:0], cases: d.cases[:0], CancelledOperations: d.CancelledOperations[:0],
		Effects: d.Effects[:0],
	}
	reader := wire.NewReader(encoded)
	for !d.IsMalformed && reader.Next() {
		switch reader.Tag {
		case stepOperationsTag:
			d.decodeOperation(reader.Bytes)
		case stepCancelledTag:
			d.decodeCancelledOperations(reader.Bytes)
		case stepCancellationDisabledTag:
			d.CancellationDisabled = reader.Number != 0
		case stepCompletionTag:
			d.Completion = reader.Bytes
		case stepDiagnosticTag:
			d.Diagnostic = reader.Bytes
		case stepForbidsAbortTag:
			d.ForbidsAbort = reader.Number != 0
		case stepIsProgramErrorTag:
			d.isProgramError, d.hasErrorOrigin = reader.Number != 0, true
		case stepHeldTag:
			d.Held = reader.Number != 0
		case stepHasFetchIDsTag:
			d.HasFetchIDs = reader.Number != 0
		case stepRejectionsTag:
			d.Rejections = append(d.Rejections, reader.Bytes)
		}
	}
	d.IsMalformed = d.IsMalformed || reader.IsMalformed
	d.IsCompletionMalformed = !d.decodeCompletion()
}

func (d *Step) decodeOperation(encoded []byte) {
	d.Operations = append(d.Operations, Operation{})
	decoded := &d.Operations[len(d.Operations)-1]
	d.IsMalformed = !decoded.decodeFields(encoded)
	firstCase := len(d.cases)
	d.cases = decoded.AppendCases(d.cases)
	decoded.DecodedCases = d.cases[firstCase:]
	for i := range decoded.DecodedCases {
		c := &decoded.DecodedCases[i]
		d.IsMalformed = d.IsMalformed || c.isMalformed
		if c.hasAttributes {
			for attribute := range c.visitAttributes {
				d.IsMalformed = d.IsMalformed || attribute == nil
			}
		}
	}
}

func (d *Step) decodeCancelledOperations(packed []byte) {
	for len(packed) > 0 {
		id, length := protowire.ConsumeVarint(packed)
		d.IsMalformed = length < 0
		if d.IsMalformed {
			return
		}
		d.CancelledOperations, packed = append(d.CancelledOperations, uint32(id)), packed[length:]
	}
}

func (d *Step) decodeCompletion() (isWellFormed bool) {
	reader := wire.NewReader(d.Completion)
	for reader.Next() {
		switch reader.Tag {
		case completionErrorCodeTag:
			d.ErrorCode = reader.Bytes
		case completionErrorMessageTag:
			d.ErrorMessage = reader.Bytes
		case completionResultTag:
			d.Result = reader.Bytes
		case completionEffectsTag:
			e, isWellFormed := decodeEffect(reader.Bytes)
			if !isWellFormed || (e.Kind != EffectAdd && new(programpb.Effect).UnmarshalVTUnsafe(e.Encoded) != nil) {
				return false
			}
			if e.Kind == EffectContinue {
				d.HasContinuation = true
			} else {
				d.Effects = append(d.Effects, e)
			}
		}
	}
	return !reader.IsMalformed
}

// MaySuspend reports whether the step probably makes its transaction cold.
func (d *Step) MaySuspend() bool {
	return len(d.Operations) > 0 && d.Operations[0].Kind == OperationSelect
}

// HasValidAddresses reports whether each reservation, lock and change addresses an object of its kind, and no counter
// is changed twice. The invariants of counters depend on both.
func (d *Step) HasValidAddresses() bool {
	for i := range d.Operations {
		issued := &d.Operations[i]
		kind := keyspace.GetKind(issued.Address)
		if issued.Kind != OperationSelect && issued.Cases != nil || !areValidReservations(issued.Reservations) {
			return false
		}
		if (issued.Kind == OperationReserve && kind != keyspace.Counter) ||
			(issued.Kind == OperationLock && kind != keyspace.Map) {
			return false
		}
	}
	var storage [4][]byte
	counters := storage[:0]
	for i := range d.Effects {
		e := &d.Effects[i]
		kind := keyspace.GetKind(e.Address)
		if (e.Kind == EffectAdd && kind != keyspace.Counter) || (e.Kind == EffectWrite && kind != keyspace.Map) {
			return false
		}
		if e.Kind == EffectAdd {
			counters = append(counters, e.Address)
		}
	}
	slices.SortFunc(counters, bytes.Compare)
	return len(slices.CompactFunc(counters, bytes.Equal)) == len(counters) && hasValidKeepEffects(d.Effects) &&
		(!d.HasContinuation || hasValidFollowUp(d.Completion))
}

// HasConsecutiveIDs reports whether the operations are numbered from firstID on. Holds and timers are keyed by these IDs.
func (d *Step) HasConsecutiveIDs(firstID uint32) bool {
	for i := range d.Operations {
		if d.Operations[i].ID != firstID+uint32(i) {
			return false
		}
	}
	return true
}

// An SDK that predates Step.is_program_error ends a program with one of earlierFailureCodes, or with earlierDeadlockMessage.
var earlierFailureCodes = []string{abortcode.Panic, abortcode.LimitExceeded, abortcode.InvalidArgument}

const earlierDeadlockMessage = "deadlock: every branch waits for a private channel or another branch"

// GetFailure returns the error of the completion, whatever its code, unless the program has returned it or it is a replay
// mismatch. It returns nil without such an error.
func (d *Step) GetFailure() *enginepb.Failure {
	code, isProgramError := string(d.ErrorCode), d.isProgramError
	if code == "" || code == abortcode.ReplayMismatch {
		return nil
	}
	if !d.hasErrorOrigin {
		isProgramError = !slices.Contains(earlierFailureCodes, code) && string(d.ErrorMessage) != earlierDeadlockMessage
	}
	if isProgramError {
		return nil
	}
	return &enginepb.Failure{Code: code, Message: string(d.ErrorMessage)}
}

// FindOnlyOperation returns nil unless all that the step does is to issue one operation of the given kind.
func (d *Step) FindOnlyOperation(kind programpb.OperationKind) *Operation {
	if d.IsMalformed || d.Held || len(d.CancelledOperations)+len(d.Rejections) > 0 || len(d.Operations) != 1 ||
		d.Operations[0].Kind != kind {
		return nil
	}
	return &d.Operations[0]
}

// CountNewOperations omits the further attempts of known operations, which end the list.
func (d *Step) CountNewOperations() uint32 {
	count := len(d.Operations)
	for count > 0 && d.Operations[count-1].ID >= AttemptStride {
		count--
	}
	return uint32(count)
}

// ListInvolvedGroups returns the owners of the keys of an encoded programpb.Step's operations and effects.
func ListInvolvedGroups(shardMap *keyspace.ShardMap, encoded []byte) (groups []int) {
	var decoded Step
	decoded.DecodeFields(encoded)
	if decoded.IsMalformed || decoded.IsCompletionMalformed {
		return nil // Apply aborts the transaction.
	}
	decoded.NamesShard(func(shard int) bool {
		groups = append(groups, shardMap.GetGroup(shard))
		return false
	})
	return groups
}

// NamesShard reports whether matches holds for the shard of an operation or an effect of the well-formed step d.
func (d *Step) NamesShard(matches func(shard int) bool) bool {
	for i := range d.Operations {
		operation := &d.Operations[i]
		if len(operation.Address) > 0 && matches(keyspace.GetShard(operation.Address)) {
			return true
		}
		for j := range operation.DecodedCases {
			if matches(keyspace.GetShard(operation.DecodedCases[j].Address)) {
				return true
			}
		}
	}
	for i := range d.Effects {
		if matches(d.Effects[i].GetShard()) {
			return true
		}
	}
	return false
}

// IsCompletion reports whether an encoded programpb.Step ends the execution.
func IsCompletion(encoded []byte) bool {
	for reader := wire.NewReader(encoded); reader.Next(); {
		if reader.Tag == stepCompletionTag {
			return true
		}
	}
	return false
}

// MeasureStep counts the operations and effects of an encoded programpb.Step, and reports whether one is a start.
func MeasureStep(encoded []byte) (itemCount int, startsChildren bool) {
	var decoded Step
	decoded.DecodeFields(encoded)
	return len(decoded.Operations) + len(decoded.Effects), slices.ContainsFunc(decoded.Effects, func(e Effect) bool { return e.Kind == EffectStart })
}

// FindResult returns the result in an encoded completion. An outcome takes it from there and not from Ending.Result,
// because the attestations and the history hash cover only the completion.
func FindResult(completion []byte) (result []byte) {
	reader := wire.NewReader(completion)
	for reader.Next() {
		if reader.Tag == completionResultTag {
			result = reader.Bytes
		}
	}
	return result
}

// AppendCompletionEffects appends the effects of an encoded completion that Apply has accepted.
func AppendCompletionEffects(effects []Effect, completion []byte) []Effect {
	for reader := wire.NewReader(completion); reader.Next(); {
		if reader.Tag == completionEffectsTag {
			effects = AppendEffect(effects, reader.Bytes)
		}
	}
	return effects
}

// ListUndecodableReplies returns that field of an encoded programpb.Completion.
func ListUndecodableReplies(completion []byte) (operations []uint32) {
	for reader := wire.NewReader(completion); reader.Next(); {
		if reader.Tag == completionUndecodableTag {
			operations = append(operations, uint32(reader.Number))
		}
	}
	return operations
}
