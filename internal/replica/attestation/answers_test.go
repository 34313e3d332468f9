package attestation

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

func TestDecidedAnswersCombineTheDecisionAndLateMismatches(t *testing.T) {
	const (
		// A program's error message is part of a mismatch.
		forgery = "error; replica 7/0: forged; the logged execution is attested by [7/2]"
	)
	c := &Collector{config: CollectorConfig{Self: platform.NodeID{Group: 7}}}
	r := &attestationRound{candidates: []candidate{{hash: engine.Digest{1}}}}
	r.attestations[1] = &peerpb.Attestation{Mismatches: []*peerpb.Mismatch{{Description: forgery}}}
	r.attestations[3] = &peerpb.Attestation{}
	r.attestations[4] = &peerpb.Attestation{Mismatches: []*peerpb.Mismatch{{Description: "late"}}}
	for range maxRecentMismatches + 1 {
		c.rememberMismatches(r, 4)
	}
	if len(c.mismatches) != maxRecentMismatches {
		t.Errorf("the leader remembers %d mismatches, expected %d", len(c.mismatches), maxRecentMismatches)
	}
	message := formatMismatch(7, 0b00001, 0b01010, func(slot int) string {
		return r.describeMismatch(slot, 0)
	})
	for _, test := range []struct {
		hash      engine.Digest
		attesters uint32
		expected  Answers
	}{
		{engine.Digest{1}, 0, Answers{
			{Attested, ""}, {Mismatched, forgery}, {Absent, ""},
			{Mismatched, "its input or record differs"}, {Mismatched, "late"},
		}},
		// The message of a certified abort is the program's own.
		{engine.Digest{2}, 0b00111, Answers{
			{Attested, ""}, {Attested, ""}, {Attested, ""}, {Absent, ""}, {Absent, ""},
		}},
	} {
		if actual := c.GetDecidedAnswers(test.hash, test.attesters, message); actual != test.expected {
			t.Errorf("attesters %05b: the attestations are %v, expected %v", test.attesters, actual, test.expected)
		}
	}
}
