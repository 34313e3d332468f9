package admission

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/deduplication"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func newEmptyFixture() *admissionFixture {
	state := engine.New(0, 1)
	state.AttachData(emptyData{})
	return submitWrites(state, OverloadStatus{}, []request.Write{{Kind: request.Start, ID: "unrelated", Name: "program"}})
}

// repeatStarts submits starts with input whose IDs belong to finished transactions with originalInput. It returns their
// results, which are nil until they are answered.
func (f *admissionFixture) repeatStarts(name string, count int, input, originalInput []byte, isAbandoned func() bool) *[]request.WriteResult {
	var writes []request.Write
	for index := range count {
		writes = append(writes, request.Write{Kind: request.Start, ID: fmt.Sprint(name, index), Name: "program", Payload: payload.Split(input)})
	}
	batch, results := NewRequest(writes, nil), new([]request.WriteResult)
	batch.IsAbandoned = isAbandoned
	f.admission.AdmitRequest(batch, func(answered []request.WriteResult) { *results = answered })
	f.scheduler.Dispatch(0, 0)
	for _, write := range writes {
		f.answerWithOutcome(write.ID, originalInput)
	}
	return results
}

// answerWithOutcome completes the look-up of id.
func (f *admissionFixture) answerWithOutcome(id string, originalInput []byte) {
	a := f.admission
	w := a.starts.Get(maphash.String(idHashSeed, id), id)
	a.transactionLookups = slices.DeleteFunc(a.transactionLookups, func(listed *write) bool { return listed == w })
	a.compareWithOutcome(w, history.Entry{
		Outcome: &historypb.Outcome{Id: id, StartDigest: deduplication.HashStart("program", originalInput)},
		Audit:   &historypb.Audit{Program: "program", Input: originalInput},
	})
}

func encodeJSON(t *testing.T, text string) []byte {
	data, err := payload.FromJSON([]byte(text))
	testkit.RequireNoError(t, err)
	return data
}

func TestRequestsTakeTurnsInComparisons(t *testing.T) {
	f := newEmptyFixture()
	large := encodeJSON(t, fmt.Sprintf("%q", bytes.Repeat([]byte("x"), maxComparisonJobBytes)))
	isAbandoned := false
	bulk := f.repeatStarts("bulk", 50, large, nil, func() bool { return isAbandoned })
	single := f.repeatStarts("single", 1, encodeJSON(t, "1"), large, nil)
	f.admission.FlushLookups()
	f.admission.FlushLookups()
	if *bulk != nil || len(*single) != 1 || (*single)[0].Error.GetCode() != request.Conflict {
		t.Fatalf("after two jobs the results are %v and %v, expected only the conflict of the later request", *bulk, *single)
	}
	if count := f.admission.GetActiveCount(); count != 1 {
		t.Errorf("%d writes have slots, expected only the unrelated one", count)
	}

	isAbandoned = true
	f.admission.FlushLookups()
	if len(*bulk) != 50 || (*bulk)[0].Error.GetCode() != request.Conflict || (*bulk)[1].Error.GetCode() != request.Unavailable {
		t.Errorf("the abandoned request has the results %v, expected one conflict and then refusals", *bulk)
	}
}

func TestEqualDigestOfALargerOriginalIsVerified(t *testing.T) {
	// Each element has nine bytes as a float, and one as an integer.
	floats := slices.Concat([]byte{0x98, 200}, bytes.Repeat([]byte{0xfb, 0x3f, 0xf0, 0, 0, 0, 0, 0, 0}, 200))
	integers := slices.Concat([]byte{0x98, 200}, bytes.Repeat([]byte{1}, 200))
	for _, encoding := range []payload.Encoding{payload.EncodingProtocol1, payload.EncodingCBOR} {
		f, original := newEmptyFixture(), payload.Parts{Encoding: encoding, CBOR: floats}.Join()
		results := f.repeatStarts("id", 1, integers, original, nil)
		f.admission.FlushLookups()
		f.admission.loadOriginals()
		if *results != nil || f.admission.comparisons.loadedCount != 1 {
			t.Fatalf("encoding %d: the digest gives the results %v, expected a second look-up", encoding, *results)
		}
		f.answerWithOutcome("id0", original)
		f.admission.FlushLookups()
		if !slices.Equal(*results, []request.WriteResult{{Duplicate: true}}) || f.admission.comparisons.loadedCount != 0 {
			t.Errorf("encoding %d: the results are %v, expected a duplicate", encoding, *results)
		}
	}
}
