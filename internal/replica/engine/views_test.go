package engine

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// fillRandomly sets most fields of the schema, so that a field without a view fails the test.
func fillRandomly(random *rand.Rand, message protoreflect.Message) {
	newValue := func(field protoreflect.FieldDescriptor, empty protoreflect.Value) protoreflect.Value {
		number, text := random.Uint64()>>random.IntN(64), strings.Repeat("x", random.IntN(1<<random.IntN(10)))
		switch field.Kind() {
		case protoreflect.MessageKind:
			fillRandomly(random, empty.Message())
			return empty
		case protoreflect.EnumKind:
			return protoreflect.ValueOfEnum(protoreflect.EnumNumber(number % 8))
		default:
			return protoreflect.ValueOf(map[protoreflect.Kind]any{
				protoreflect.Fixed32Kind: uint32(number),
				protoreflect.BoolKind:    true, protoreflect.StringKind: text, protoreflect.BytesKind: []byte(text),
				protoreflect.Uint32Kind: uint32(number),
				protoreflect.Uint64Kind: number, protoreflect.Fixed64Kind: number,
				protoreflect.Int64Kind: int64(number), protoreflect.Sint64Kind: -int64(number),
			}[field.Kind()])
		}
	}
	for fields, i := message.Descriptor().Fields(), 0; i < fields.Len(); i++ {
		if field := fields.Get(i); field.IsList() {
			for list, count := message.Mutable(field).List(), random.IntN(4); list.Len() < count; {
				list.Append(newValue(field, list.NewElement()))
			}
		} else if random.IntN(4) > 0 {
			message.Set(field, newValue(field, message.NewField(field)))
		}
	}
}

func newRandomMessage[M proto.Message](random *rand.Rand, message M) M {
	fillRandomly(random, message.ProtoReflect())
	return message
}

// trimToRequest clears the fields that participants do not get.
func trimToRequest(operation *programpb.Operation) *programpb.Operation {
	if operation == nil {
		operation = &programpb.Operation{}
	}
	operation.Digest, operation.Timeout, operation.Endpoint, operation.Body = 0, 0, "", nil
	operation.ContinuedOperation, operation.FetchId, operation.DecodesReply = 0, 0, nil
	operation.TimeoutTime = 0
	return operation
}

func newRandomStep(random *rand.Rand) *programpb.Step {
	step := newRandomMessage(random, &programpb.Step{})
	step.Completion = wire.Encode(newRandomMessage(random, &programpb.Completion{}))
	step.Readings, step.GoTypes = nil, nil // The step of a replay is never logged.
	return step
}

// convertDecodedStep decodes every part of a view.
func convertDecodedStep(view *decodedStep) (*programpb.Step, *programpb.Completion) {
	step := &programpb.Step{
		CancelledOperations: view.cancelledOperations, CancellationDisabled: view.cancellationDisabled, ForbidsAbort: view.forbidsAbort,
		Completion: view.completion, Diagnostic: string(view.diagnostic), Held: view.held, HasFetchIds: view.hasFetchIDs,
	}
	for _, encoded := range view.rejections {
		rejection := &programpb.Rejection{}
		decodeMessage(encoded, rejection)
		step.Rejections = append(step.Rejections, rejection)
	}
	for _, o := range view.operations {
		converted := &programpb.Operation{
			Id: o.id, Kind: o.kind, Digest: o.digest, Address: o.address, Amount: o.amount, Exclusive: o.exclusive,
			Timeout: o.timeout, TimeoutTime: o.timeoutTime, Endpoint: string(o.endpoint), Body: o.body, ContinuedOperation: o.continuedOperation,
			FetchId:      o.fetchID,
			DecodesReply: o.decodesReply,
		}
		for c := range o.visitCases {
			convertedCase := &programpb.SelectCase{Index: c.index, Address: c.address, Sender: string(c.sender),
				AfterSequence: c.afterSequence}
			for attribute := range c.visitAttributes {
				convertedCase.Attributes =
					append(convertedCase.Attributes, &programpb.Attribute{Name: attribute.Name, Value: attribute.Value})
			}
			converted.Cases = append(converted.Cases, convertedCase)
		}
		step.Operations = append(step.Operations, converted)
	}
	completion := &programpb.Completion{ErrorCode: string(view.errorCode), ErrorMessage: string(view.errorMessage),
		Result: view.result}
	for _, e := range view.effects {
		details := e.decodeDetails()
		details.Kind, details.Address, details.Delta = e.kind, e.address, e.delta
		completion.Effects = append(completion.Effects, details)
	}
	return step, completion
}

func TestViewsMatchGeneratedCode(t *testing.T) {
	var view decodedStep
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		step := newRandomStep(random)
		view.decodeFields(wire.Encode(step))
		converted, completion := convertDecodedStep(&view)
		if view.isMalformed || view.isCompletionMalformed || !proto.Equal(converted, step) ||
			!bytes.Equal(wire.Encode(completion), step.Completion) {
			t.Fatalf("seed %d: the view of %v is %+v", seed, step, view)
		}

		sent := newRandomMessage(random, &enginepb.GroupMessage{})
		if sent.Operation != nil {
			trimToRequest(sent.Operation)
		}
		var message groupMessage
		message.decodeFields(wire.Encode(sent), &scratch{})
		if !bytes.Equal(message.appendField(nil, chunkMessagesTag),
			wire.Encode(&enginepb.ChunkContent{Messages: []*enginepb.GroupMessage{sent}})) {
			t.Fatalf("seed %d: the group message %v changes its encoding", seed, sent)
		}
	}
}

// FuzzApplyStep checks that no output of a worker stops a replica, or makes its snapshot unreadable.
func FuzzApplyStep(f *testing.F) {
	for seed := range uint64(200) {
		step := newRandomStep(rand.New(rand.NewPCG(seed, 0)))
		step.Held = false
		if seed%2 == 0 {
			step.Completion = nil
		}
		encoded := wire.Encode(step)
		f.Add(encoded)
		f.Add(encoded[:len(encoded)/2])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		c := newCluster(t, 2)
		c.next[0].Starts = []*enginepb.Start{{Id: "fuzzed", Program: "unknown", Deployment: 1,
			Step: &enginepb.Step{Progress: encoded}}}
		for range 5 {
			c.runRound()
			for _, state := range c.states {
				state.flushRecords()
			}
		}
	})
}

func TestDecodeEntryKeepsNothingOfThePreviousEntry(t *testing.T) {
	var entry enginepb.Entry
	for seed := range uint64(500) {
		expected := newRandomMessage(rand.New(rand.NewPCG(seed, 0)), &enginepb.Entry{})
		// A leader always sets these two fields.
		for _, start := range expected.Starts {
			start.Step = cmp.Or(start.Step, &enginepb.Step{})
		}
		for _, reply := range expected.FetchReplies {
			reply.Choice = cmp.Or(reply.Choice, &programpb.Choice{})
		}
		encoded := wire.Encode(expected)
		if len(encoded) > 0 && DecodeEntry(&entry, encoded[:len(encoded)-1]) == nil {
			t.Fatalf("seed %d: DecodeEntry accepts a truncated entry", seed)
		}
		if err := DecodeEntry(&entry, encoded); err != nil || !proto.Equal(&entry, expected) {
			t.Fatalf("seed %d: DecodeEntry returned %v and %v, expected %v", seed, err, &entry, expected)
		}
	}
}
