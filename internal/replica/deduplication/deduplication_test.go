package deduplication

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func newSampleMessage(t testing.TB) *enginepb.Message {
	data, err := payload.FromJSON([]byte(`{"at":"2030-01-01T12:00:00+02:00","price":19.5,"legs":[1,true,null,"a"]}`))
	testkit.RequireNoError(t, err)
	attributes := []*programpb.Attribute{{Name: "lane", Value: "A-B"}}
	return &enginepb.Message{Consumers: 2, Content: &enginepb.MessageContent{Payload: data, Attributes: attributes}}
}

// A changed digest would turn the retry of a message that was accepted before an upgrade into a conflict.
func TestStoredContentDigestDoesNotChange(t *testing.T) {
	const expected = 0xbe616c210c095a86
	if digest := hashContent(newSampleMessage(t), newSampleMessage(t).Content.Payload, payload.ShortestFloats); digest != expected {
		t.Errorf("the digest is %#x, expected %#x", digest, uint64(expected))
	}
}

func BenchmarkHashMessage(b *testing.B) {
	messages := map[string]*enginepb.Message{"empty": {Content: &enginepb.MessageContent{}}, "sample": newSampleMessage(b)}
	for name, message := range messages {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				HashMessage(message)
			}
		})
	}
}
