package progress

import (
	"bytes"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

const choiceStageStartTag = 50*wire.TagStride + wire.BytesTag

// FindStageStart returns the marker at the beginning of an encoded record, or nil. It shares the memory of record.
func FindStageStart(record []byte) *programpb.StageStart {
	choices := wire.NewReader(record)
	if !choices.Next() {
		return nil
	}
	if fields := wire.NewReader(choices.Bytes); !fields.Next() || fields.Tag != choiceStageStartTag {
		return nil
	}
	return DecodeChoice(&choices).StageStart
}

// FindContinuation returns the CONTINUE effect of an encoded completion, or nil, and its KEEP effects.
func FindContinuation(completion []byte) (continuation *programpb.Effect, kept []Effect) {
	for reader := wire.NewReader(completion); reader.Next(); {
		if reader.Tag != completionEffectsTag {
			continue
		}
		if e, _ := decodeEffect(reader.Bytes); e.Kind == EffectContinue {
			continuation = e.DecodeDetails()
		} else if e.Kind == EffectKeep {
			kept = append(kept, e)
		}
	}
	return continuation, kept
}

// These are the IDs of no operation.
const (
	keptOperationID = AttemptStride - 3
	// ConsumedMessageID is that of all holds for messages that an earlier stage has consumed.
	ConsumedMessageID = AttemptStride - 4
)

// GetHoldID returns the request ID of the reservation that the KEEP effect e creates.
func (e *Effect) GetHoldID() uint32 {
	return e.DecodeDetails().ReservationIndex*AttemptStride + keptOperationID
}

// hasValidKeepEffects reports whether those among effects have positive amounts of counters, in ascending order of address.
func hasValidKeepEffects(effects []Effect) bool {
	var previousAddress []byte
	for i := range effects {
		if e := &effects[i]; e.Kind == EffectKeep {
			if e.Delta <= 0 || keyspace.GetKind(e.Address) != keyspace.Counter || bytes.Compare(previousAddress, e.Address) >= 0 {
				return false
			}
			previousAddress = e.Address
		}
	}
	return true
}

// areValidReservations checks Operation.Reservations.
func areValidReservations(reservations [][]byte) bool {
	var effects []Effect
	for _, encoded := range reservations {
		e, isWellFormed := decodeEffect(encoded)
		if !isWellFormed || e.Kind != EffectKeep || new(programpb.Effect).UnmarshalVTUnsafe(encoded) != nil {
			return false
		}
		effects = append(effects, e)
	}
	return hasValidKeepEffects(effects)
}

// DecodeFollowUp returns that of a CONTINUE effect, or nil if it has none that decodes.
func DecodeFollowUp(continuation *programpb.Effect) *programpb.Operation {
	if followUp := new(programpb.Operation); len(continuation.FollowUp) > 0 && followUp.UnmarshalVT(continuation.FollowUp) == nil {
		return followUp
	}
	return nil
}

// hasValidFollowUp checks the reservations of the follow-up in an encoded completion with a CONTINUE effect.
func hasValidFollowUp(completion []byte) bool {
	continuation, _ := FindContinuation(completion)
	var reservations [][]byte
	for _, kept := range DecodeFollowUp(continuation).GetReservations() {
		reservations = append(reservations, wire.Encode(kept))
	}
	return areValidReservations(reservations)
}
