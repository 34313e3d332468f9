package engine

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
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
	stepHasFetchIDsTag          = 13*wire.TagStride + wire.VarintTag
	stepRejectionsTag           = 15*wire.TagStride + wire.BytesTag

	completionErrorCodeTag    = 1*wire.TagStride + wire.BytesTag
	completionErrorMessageTag = 2*wire.TagStride + wire.BytesTag
	completionResultTag       = 3*wire.TagStride + wire.BytesTag
	completionEffectsTag      = 4*wire.TagStride + wire.BytesTag
)

// decodedStep is a view of a programpb.Step and of its completion. It is the only input of Apply that user code
// has produced, so decodeFields checks all of it, and the views of its parts cannot fail later.
type decodedStep struct {
	isMalformed, isCompletionMalformed bool
	cancellationDisabled, held         bool
	hasFetchIDs, forbidsAbort          bool
	operations                         []operation
	// cases backs the decodedCases of the operations.
	cases                  []selectCase
	cancelledOperations    []uint32
	completion, diagnostic []byte
	// rejections holds encoded programpb.Rejection values, which rejectMessages checks.
	rejections [][]byte

	errorCode, errorMessage, result []byte
	effects                         []effect
}

// decodeFields reuses the lists of d.
func (d *decodedStep) decodeFields(encoded []byte) {
	*d = decodedStep{
		operations: d.operations[:0], cases: d.cases[:0], cancelledOperations: d.cancelledOperations[:0],
		effects: d.effects[:0],
	}
	reader := wire.NewReader(encoded)
	for !d.isMalformed && reader.Next() {
		switch reader.Tag {
		case stepOperationsTag:
			d.decodeOperation(reader.Bytes)
		case stepCancelledTag:
			d.decodeCancelledOperations(reader.Bytes)
		case stepCancellationDisabledTag:
			d.cancellationDisabled = reader.Number != 0
		case stepCompletionTag:
			d.completion = reader.Bytes
		case stepDiagnosticTag:
			d.diagnostic = reader.Bytes
		case stepForbidsAbortTag:
			d.forbidsAbort = reader.Number != 0
		case stepHeldTag:
			d.held = reader.Number != 0
		case stepHasFetchIDsTag:
			d.hasFetchIDs = reader.Number != 0
		case stepRejectionsTag:
			d.rejections = append(d.rejections, reader.Bytes)
		}
	}
	d.isMalformed = d.isMalformed || reader.IsMalformed
	d.isCompletionMalformed = !d.decodeCompletion()
}

func (d *decodedStep) decodeOperation(encoded []byte) {
	d.operations = append(d.operations, operation{})
	decoded := &d.operations[len(d.operations)-1]
	d.isMalformed = !decoded.decodeFields(encoded)
	firstCase := len(d.cases)
	d.cases = decoded.appendCases(d.cases)
	decoded.decodedCases = d.cases[firstCase:]
	for i := range decoded.decodedCases {
		c := &decoded.decodedCases[i]
		d.isMalformed = d.isMalformed || c.isMalformed
		if c.hasAttributes {
			for attribute := range c.visitAttributes {
				d.isMalformed = d.isMalformed || attribute == nil
			}
		}
	}
}

func (d *decodedStep) decodeCancelledOperations(packed []byte) {
	for len(packed) > 0 {
		id, length := protowire.ConsumeVarint(packed)
		d.isMalformed = length < 0
		if d.isMalformed {
			return
		}
		d.cancelledOperations, packed = append(d.cancelledOperations, uint32(id)), packed[length:]
	}
}

func (d *decodedStep) decodeCompletion() (isWellFormed bool) {
	reader := wire.NewReader(d.completion)
	for reader.Next() {
		switch reader.Tag {
		case completionErrorCodeTag:
			d.errorCode = reader.Bytes
		case completionErrorMessageTag:
			d.errorMessage = reader.Bytes
		case completionResultTag:
			d.result = reader.Bytes
		case completionEffectsTag:
			e, isWellFormed := decodeEffect(reader.Bytes)
			if !isWellFormed || (e.kind != effectAdd && new(programpb.Effect).UnmarshalVTUnsafe(e.encoded) != nil) {
				return false
			}
			d.effects = append(d.effects, e)
		}
	}
	return !reader.IsMalformed
}

// maySuspend reports whether the step probably makes its transaction cold.
func (d *decodedStep) maySuspend() bool {
	return len(d.operations) > 0 && d.operations[0].kind == operationSelect
}

// hasValidAddresses reports whether each reservation, lock and change addresses an object of its kind, and no counter
// is changed twice. The invariants of counters depend on both.
func (d *decodedStep) hasValidAddresses() bool {
	for i := range d.operations {
		issued := &d.operations[i]
		kind := keyspace.GetKind(issued.address)
		if issued.kind != operationSelect && issued.cases != nil {
			return false
		}
		if (issued.kind == operationReserve && kind != keyspace.Counter) ||
			(issued.kind == operationLock && kind != keyspace.Map) {
			return false
		}
	}
	var storage [4][]byte
	counters := storage[:0]
	for i := range d.effects {
		e := &d.effects[i]
		kind := keyspace.GetKind(e.address)
		if (e.kind == effectAdd && kind != keyspace.Counter) || (e.kind == effectWrite && kind != keyspace.Map) {
			return false
		}
		if e.kind == effectAdd {
			counters = append(counters, e.address)
		}
	}
	slices.SortFunc(counters, bytes.Compare)
	return len(slices.CompactFunc(counters, bytes.Equal)) == len(counters)
}

// ListInvolvedGroups returns the owners of the keys of an encoded programpb.Step's operations and effects.
func ListInvolvedGroups(shardMap *keyspace.ShardMap, encoded []byte) (groups []int) {
	var decoded decodedStep
	decoded.decodeFields(encoded)
	if decoded.isMalformed || decoded.isCompletionMalformed {
		return nil // Apply aborts the transaction.
	}
	for _, operation := range decoded.operations {
		if len(operation.address) > 0 {
			groups = append(groups, shardMap.GetOwner(operation.address))
		}
		for _, c := range operation.decodedCases {
			groups = append(groups, shardMap.GetOwner(c.address))
		}
	}
	for i := range decoded.effects {
		groups = append(groups, decoded.effects[i].getOwner(shardMap))
	}
	return groups
}
