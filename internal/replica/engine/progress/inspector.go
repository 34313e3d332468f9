package progress

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// StepInspector makes the predictions that need no state, so any stage can have one.
type StepInspector struct {
	shardMap *keyspace.ShardMap
	group    int
	step     Step
	choice   programpb.Choice
	record   []byte
}

// NewStepInspector returns a StepInspector for the transactions of group.
func NewStepInspector(shardMap *keyspace.ShardMap, group int) *StepInspector {
	return &StepInspector{shardMap: shardMap, group: group}
}

// SetShardMap follows a move.
func (x *StepInspector) SetShardMap(shardMap *keyspace.ShardMap) { x.shardMap = shardMap }

// InspectStep examines an encoded programpb.Step that ran on record. If its only operation is a reservation in the home
// group, granted is the record with the grant, until the next call. If that is a SELECT, PredictSelects may answer it.
func (x *StepInspector) InspectStep(record, encodedStep []byte) (granted []byte, isSelect bool) {
	x.step.DecodeFields(encodedStep)
	issued := x.step.FindOnlyOperation(OperationReserve)
	if issued == nil || !x.step.HasValidAddresses() || x.shardMap.GetOwner(issued.Address) != x.group {
		return nil, x.step.FindOnlyOperation(OperationSelect) != nil
	}
	x.choice.Operation, x.choice.Kind, x.choice.Digest = issued.ID, issued.Kind, issued.Digest
	x.record = AppendChoice(append(x.record[:0], record...), &x.choice)
	return x.record, false
}

// IsMalformed reports whether Apply aborts a transaction for the form of an encoded programpb.Step, in any state.
func (x *StepInspector) IsMalformed(encodedStep []byte) bool {
	step := &x.step
	step.DecodeFields(encodedStep)
	if step.IsMalformed || step.IsCompletionMalformed || !step.HasValidAddresses() {
		return true
	}
	for i := range step.Operations {
		switch step.Operations[i].Kind {
		case OperationReserve, OperationLock, OperationRead, OperationSelect, OperationFetch, OperationNow,
			OperationRandom, OperationStartOnAbort, OperationParentAbort, OperationPatch:
		default:
			return true
		}
	}
	return slices.ContainsFunc(step.Rejections, func(encoded []byte) bool {
		return new(programpb.Rejection).UnmarshalVTUnsafe(encoded) != nil
	})
}
