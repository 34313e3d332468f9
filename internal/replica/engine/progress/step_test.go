package progress

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// convertDecodedStep decodes every part of a view.
func convertDecodedStep(view *Step) (*programpb.Step, *programpb.Completion) {
	step := &programpb.Step{
		CancelledOperations: view.CancelledOperations, CancellationDisabled: view.CancellationDisabled, ForbidsAbort: view.ForbidsAbort,
		Completion: view.Completion, Diagnostic: string(view.Diagnostic), Held: view.Held, HasFetchIds: view.HasFetchIDs,
	}
	if view.hasErrorOrigin {
		step.IsProgramError = &view.isProgramError
	}
	for _, encoded := range view.Rejections {
		rejection := &programpb.Rejection{}
		tables.DecodeMessage(encoded, rejection)
		step.Rejections = append(step.Rejections, rejection)
	}
	for _, o := range view.Operations {
		converted := &programpb.Operation{
			Id: o.ID, Kind: o.Kind, Digest: o.Digest, Address: o.Address, Amount: o.Amount, Exclusive: o.Exclusive,
			Timeout: o.Timeout, TimeoutTime: o.TimeoutTime, Endpoint: string(o.Endpoint), Body: o.Body, ContinuedOperation: o.ContinuedOperation,
			FetchId:      o.FetchID,
			DecodesReply: o.DecodesReply,
		}
		for _, encoded := range o.Reservations {
			converted.Reservations = append(converted.Reservations, (&Effect{Encoded: encoded}).DecodeDetails())
		}
		for c := range o.VisitCases {
			convertedCase := &programpb.SelectCase{Index: c.Index, Address: c.Address, Sender: string(c.sender),
				AfterSequence: c.AfterSequence}
			for attribute := range c.visitAttributes {
				convertedCase.Attributes =
					append(convertedCase.Attributes, &programpb.Attribute{Name: attribute.Name, Value: attribute.Value})
			}
			converted.Cases = append(converted.Cases, convertedCase)
		}
		step.Operations = append(step.Operations, converted)
	}
	completion := &programpb.Completion{ErrorCode: string(view.ErrorCode), ErrorMessage: string(view.ErrorMessage),
		Result: view.Result, UndecodableReplies: ListUndecodableReplies(view.Completion)}
	for _, e := range view.Effects {
		details := e.DecodeDetails()
		details.Kind, details.Address, details.Delta = e.Kind, e.Address, e.Delta
		completion.Effects = append(completion.Effects, details)
	}
	return step, completion
}

func TestViewsMatchGeneratedCode(t *testing.T) {
	var view Step
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		step := testkit.NewRandomMessage(random, &programpb.Step{})
		expected := testkit.NewRandomMessage(random, &programpb.Completion{})
		step.Completion = wire.Encode(expected)
		isContinuation := func(e *programpb.Effect) bool { return e.Kind == EffectContinue }
		hasContinuation := slices.ContainsFunc(expected.Effects, isContinuation)
		expected.Effects = slices.DeleteFunc(expected.Effects, isContinuation)
		step.Readings, step.GoTypes, step.SkippedPatches = nil, nil, nil // The step of a replay is never logged.
		view.DecodeFields(wire.Encode(step))
		converted, completion := convertDecodedStep(&view)
		if view.IsMalformed || view.IsCompletionMalformed || !proto.Equal(converted, step) ||
			!bytes.Equal(wire.Encode(completion), wire.Encode(expected)) || view.HasContinuation != hasContinuation {
			t.Fatalf("seed %d: the view of %v is %+v", seed, step, view)
		}
	}
}
