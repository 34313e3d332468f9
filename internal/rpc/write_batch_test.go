package rpc

import (
	"fmt"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/request"
)

// testWrites are in the order of their kinds.
var testWrites = []request.Write{
	{Kind: request.Start, ID: "a", Name: "settle", DurationMs: 5, Payload: payload.Parts{CBOR: []byte{1}}},
	{
		Kind: request.Send, ID: "b", Name: "proofs", DurationMs: 6, Key: []string{"k", "l"}, Sender: "carrier",
		Payload:    payload.Parts{Encoding: payload.EncodingJSON, CBOR: []byte{2}, JSON: []byte("2.0")},
		Attributes: map[string]string{"lane": "1"}, Consumers: 2,
	},
	{Kind: request.Publication, ID: "c", Name: "prices"},
	{Kind: request.Cancellation, ID: "d"},
}

func encodeWrites(t testing.TB, writes WriteBatch) []byte {
	t.Helper()
	encoded, err := ProtoCodec{}.Marshal(&writes)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

// assertEqualWrites does not distinguish an empty slice from nil.
func assertEqualWrites(t *testing.T, actual, expected []request.Write) {
	t.Helper()
	if fmt.Sprintf("%+v", actual) != fmt.Sprintf("%+v", expected) {
		t.Errorf("got %+v, expected %+v", actual, expected)
	}
}

func TestWritesRoundTripThroughSubmitRequest(t *testing.T) {
	reversed := slices.Clone(testWrites)
	slices.Reverse(reversed)
	encoded := encodeWrites(t, reversed)
	var message reprisev1.SubmitRequest
	var batch WriteBatch
	messageErr, batchErr := message.UnmarshalVT(encoded), batch.UnmarshalVT(encoded)
	if messageErr != nil || batchErr != nil {
		t.Fatal(messageErr, batchErr)
	}
	clear(encoded) // Connect reuses its buffer.
	assertEqualWrites(t, FromSubmitRequest(&message), testWrites)
	assertEqualWrites(t, batch, testWrites)
}

func TestWriteSizeMatchesTheEncodingWithoutAllocating(t *testing.T) {
	for _, write := range testWrites {
		var message reprisev1.SubmitRequest
		if err := message.UnmarshalVT(encodeWrites(t, WriteBatch{write})); err != nil {
			t.Fatal(err)
		}
		actual, expected := 0, message.SizeVT()
		allocationCount := testing.AllocsPerRun(10, func() { actual = GetWriteSize(&write) })
		if actual != expected || allocationCount != 0 {
			t.Errorf("%q has size %d after %v allocations, expected %d", write.ID, actual, allocationCount, expected)
		}
	}
}

func TestDecodingAllocatesNothingPerWrite(t *testing.T) {
	proof := request.Write{Kind: request.Send, ID: "p", Name: "proofs", Key: []string{"c"}}
	encoded := encodeWrites(t, slices.Repeat(WriteBatch{testWrites[0], proof}, 100))
	var batch WriteBatch
	if count := testing.AllocsPerRun(10, func() { _ = batch.UnmarshalVT(encoded) }); count > 5 || len(batch) != 200 {
		t.Errorf("decoding %d writes took %v allocations; expected 200 and at most 5", len(batch), count)
	}
}

func FuzzWriteBatchDecodesLikeSubmitRequest(f *testing.F) {
	f.Add(encodeWrites(f, slices.Repeat(testWrites, 3)))
	f.Add([]byte("\x28\x01\x22\x05\x0a\x01a\x12\x00")) // Unknown fields in the batch and in a cancellation.
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var message reprisev1.SubmitRequest
		var batch WriteBatch
		if batch.UnmarshalVT(encoded) == nil {
			if err := message.UnmarshalVT(encoded); err != nil {
				t.Fatal(err)
			}
			assertEqualWrites(t, batch, FromSubmitRequest(&message))
		}
	})
}

// BenchmarkDecodeContracts decodes the starts and proofs of 100 contracts, directly and through the API's message.
func BenchmarkDecodeContracts(b *testing.B) {
	const id = "c-0b9e7a52-6c1d-4f08-9a3e-5d27c41f8b60"
	encoded := encodeWrites(b, slices.Repeat(WriteBatch{
		{Kind: request.Start, ID: id, Name: "settle", DurationMs: 1e8, Payload: payload.Parts{CBOR: make([]byte, 95)}},
		{Kind: request.Send, ID: id, Name: "proofs", Key: []string{id}, Sender: "carrier-7"},
	}, 100))
	b.Run("WriteBatch", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			_ = new(WriteBatch).UnmarshalVT(encoded)
		}
	})
	b.Run("SubmitRequest", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			message := new(reprisev1.SubmitRequest)
			_ = message.UnmarshalVT(encoded)
			FromSubmitRequest(message)
		}
	})
}
