package progress

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// Growth is what a step adds to the groups.
type Growth struct {
	// Additions has the home group first, with all bytes of the step, and then each other owner of an operation or an effect.
	Additions                                             []Addition
	HasCompletion, HasError, HasContinuation, HasFollowUp bool
}

// Addition is the part of a Growth in one group. It shares memory with the step.
type Addition struct {
	Group, ByteCount       int
	StartCount, StartBytes int
	// Messages holds results of Effect.DecodeFilterFields, and MessageSizes the size of each effect.
	Messages     []*enginepb.MessageContent
	MessageSizes []uint32
}

// MeasureGrowth returns no additions for an encoded programpb.Step that Apply cannot decode.
func MeasureGrowth(shardMap *keyspace.ShardMap, home int, encoded []byte) Growth {
	var step Step
	step.DecodeFields(encoded)
	if step.IsMalformed || step.IsCompletionMalformed {
		return Growth{}
	}
	growth := Growth{
		Additions: []Addition{{Group: home}}, HasContinuation: step.HasContinuation,
		HasCompletion: len(step.Completion) > 0, HasError: len(step.ErrorCode) > 0,
		HasFollowUp: slices.ContainsFunc(step.Operations, func(o Operation) bool { return o.Kind == OperationStartOnAbort }),
	}
	for i := range step.Effects {
		e := &step.Effects[i]
		addition := growth.ensureAddition(e.GetOwner(shardMap))
		addition.ByteCount += len(e.Encoded)
		switch e.Kind {
		case EffectMessage:
			addition.Messages = append(addition.Messages, e.DecodeFilterFields())
			addition.MessageSizes = append(addition.MessageSizes, uint32(len(e.Encoded)))
		case EffectStart:
			addition.StartCount, addition.StartBytes = addition.StartCount+1, addition.StartBytes+len(e.Encoded)
		}
	}
	step.NamesShard(func(shard int) bool {
		growth.ensureAddition(shardMap.GetGroup(shard))
		return false
	})
	growth.Additions[0].ByteCount = len(encoded)
	return growth
}

func (g *Growth) ensureAddition(group int) *Addition {
	for i := range g.Additions {
		if g.Additions[i].Group == group {
			return &g.Additions[i]
		}
	}
	g.Additions = append(g.Additions, Addition{Group: group})
	return &g.Additions[len(g.Additions)-1]
}

// MeasureReceivedBytes returns the size of the choices of an encoded programpb.Record that have a channel's message.
func MeasureReceivedBytes(record []byte) (byteCount int) {
	for reader := wire.NewReader(record); reader.Next(); {
		// Only a publication has a number.
		choice := DecodeChoice(&reader)
		if choice.Kind == OperationSelect && choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_OK && choice.Number == 0 {
			byteCount += len(reader.Bytes)
		}
	}
	return byteCount
}

// MaxFreeChoiceBytes is the size up to which no limit delays an answer, because its request covers it.
const MaxFreeChoiceBytes = 256

// MeasureLargeChoices returns the size of the choices of an encoded programpb.Record that exceed MaxFreeChoiceBytes.
func MeasureLargeChoices(record []byte) (byteCount int) {
	for reader := wire.NewReader(record); reader.Next(); {
		if len(reader.Bytes) > MaxFreeChoiceBytes {
			byteCount += len(reader.Bytes)
		}
	}
	return byteCount
}

// HasInput reports whether an encoded programpb.Record has a message, a publication or the answer to a fetch.
func HasInput(record []byte) bool {
	for reader := wire.NewReader(record); reader.Next(); {
		choice := DecodeChoice(&reader)
		if choice.Kind == OperationFetch || choice.Kind == OperationSelect && choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_OK {
			return true
		}
	}
	return false
}

// HasFetch reports whether an encoded programpb.Record has the answer to a fetch.
func HasFetch(record []byte) bool {
	for reader := wire.NewReader(record); reader.Next(); {
		if DecodeChoice(&reader).Kind == OperationFetch {
			return true
		}
	}
	return false
}
