package engine

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// IsMalformed reports whether Apply aborts a transaction for the form of an encoded programpb.Step, in any state.
func (x *StepInspector) IsMalformed(encodedStep []byte) bool {
	step := &x.step
	step.decodeFields(encodedStep)
	if step.isMalformed || step.isCompletionMalformed || !step.hasValidAddresses() {
		return true
	}
	for i := range step.operations {
		switch step.operations[i].kind {
		case operationReserve, operationLock, operationRead, operationSelect, operationFetch, operationNow,
			operationRandom, operationStartOnAbort, operationParentAbort:
		default:
			return true
		}
	}
	return slices.ContainsFunc(step.rejections, func(encoded []byte) bool {
		return new(programpb.Rejection).UnmarshalVTUnsafe(encoded) != nil
	})
}
