package deduplication

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

func TestFloat32IsComparedByItsExactValue(t *testing.T) {
	newCBOR := func(data string) []byte {
		return payload.Parts{Encoding: payload.EncodingCBOR, CBOR: []byte(data)}.Join()
	}
	newMessage := func(data []byte) *enginepb.Message {
		return &enginepb.Message{Content: &enginepb.MessageContent{Payload: data}}
	}
	original := newCBOR("\xfa\x49\x96\xb4\x39") // 1234567.125 in 32 bits.
	fromGo, _ := payload.Marshal(float32(1234567.125))
	for name, test := range map[string]struct {
		repeated []byte
		// wasEqual is the answer for an original whose digest precedes format version 5.
		isEqual, wasEqual bool
	}{
		"equal bytes": {original, true, true},
		"Go float32":  {fromGo, true, true},
		"1234567.125": {newCBOR("\xfb\x41\x32\xd6\x87\x20\x00\x00\x00"), true, false},
		"1234567.1":   {newCBOR("\xfb\x41\x32\xd6\x87\x19\x99\x99\x9a"), false, true},
	} {
		start, message := &enginepb.Start{Input: test.repeated}, newMessage(test.repeated)
		if conflict := CompareStart(start, Original{Input: original}); (conflict == nil) != test.isEqual {
			t.Errorf("%s: the conflict with the open transaction is %v", name, conflict)
		}
		for floats, expected := range map[payload.FloatRule]bool{payload.ExactFloats: test.isEqual, payload.ShortestFloats: test.wasEqual} {
			startConflict := CompareStart(start, Original{Digest: hashBothForms("", original, floats)})
			messageConflict := CompareMessage(message, HashMessage(message), hashContent(message, original, floats))
			if (startConflict == nil) != expected || (messageConflict == nil) != expected {
				t.Errorf("%s: the conflicts under rule %d are %v and %v", name, floats, startConflict, messageConflict)
			}
		}
	}
}
