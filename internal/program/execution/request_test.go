package execution

import (
	"bytes"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

func TestRequestEncoderKnowsEveryField(t *testing.T) {
	fieldCount := (&programpb.Operation{}).ProtoReflect().Descriptor().Fields().Len() +
		(&programpb.SelectCase{}).ProtoReflect().Descriptor().Fields().Len() +
		(&programpb.Attribute{}).ProtoReflect().Descriptor().Fields().Len()
	if expected := 15 + 5 + 2; fieldCount != expected {
		t.Errorf("the messages have %d fields, but appendRequest was written for %d", fieldCount, expected)
	}
}

func FuzzRequestEncodingEqualsGeneratedCode(f *testing.F) {
	for _, text := range []string{"", "a", strings.Repeat("x", 127), strings.Repeat("xyz", 9000)} {
		for _, number := range []int64{0, 1, 128, -1} {
			f.Add(text, "name", number)
		}
	}
	f.Fuzz(func(t *testing.T, text, name string, number int64) {
		request := &programpb.Operation{
			Kind: programpb.OperationKind(number), Address: []byte(text), Amount: number * 3, Exclusive: number%2 != 0,
			Timeout: number * 5, TimeoutTime: number * 9, Endpoint: name, Body: []byte(text[len(text)/2:]),
			Reservations: []*programpb.Effect{{}, {Address: []byte(text), Delta: number}},
			Cases: []*programpb.SelectCase{{}, {
				Index: uint32(number), Address: []byte(text), Sender: name, AfterSequence: number * 7,
				Attributes: []*programpb.Attribute{{Name: name, Value: text}, {}},
			}},
		}
		expected := wire.Encode(request)
		request.Id, request.Digest, request.ContinuedOperation, request.FetchId = 1, 2, 3, 4
		if actual := appendRequest(nil, request); !bytes.Equal(actual, expected) {
			t.Errorf("the encoding is %x, expected %x", actual, expected)
		}
	})
}
