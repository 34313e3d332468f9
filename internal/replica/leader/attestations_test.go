package leader

import (
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

func TestDecidedAttestationsCombineTheDecisionAndLateMismatches(t *testing.T) {
	const (
		attested   = reprisev1.AttestationState_ATTESTATION_STATE_ATTESTED
		mismatched = reprisev1.AttestationState_ATTESTATION_STATE_DISSENTED
		absent     = reprisev1.AttestationState_ATTESTATION_STATE_ABSENT
		// A program's error message is part of a mismatch.
		forgery = "error; replica 7/0: forged; the logged execution is attested by [7/2]"
	)
	l := &Leader{}
	l.Self.Group, l.decisions.Leader = 7, l
	r := &round{candidates: []candidate{{hash: engine.Digest{1}}}}
	r.attestations[1] = &peerpb.Attestation{Mismatches: []*peerpb.Mismatch{{Description: forgery}}}
	r.attestations[3] = &peerpb.Attestation{}
	r.attestations[4] = &peerpb.Attestation{Mismatches: []*peerpb.Mismatch{{Description: "late"}}}
	for range maxRecentMismatches + 1 {
		l.decisions.rememberMismatches(r, 4)
	}
	if len(l.decisions.mismatches) != maxRecentMismatches {
		t.Errorf("the leader remembers %d dissents, expected %d", len(l.decisions.mismatches), maxRecentMismatches)
	}
	message := l.decisions.describeMismatch(0b00001, 0b01010, func(slot int) string {
		return r.describeMismatch(slot, 0)
	})
	for _, test := range []struct {
		hash      engine.Digest
		attesters uint32
		expected  Attestations
	}{
		{engine.Digest{1}, 0, Attestations{{attested, ""}, {mismatched, forgery}, {absent, ""}, {mismatched, "its input or record differs"}, {mismatched, "late"}}},
		// The message of a certified abort is the program's own.
		{engine.Digest{2}, 0b00111, Attestations{{attested, ""}, {attested, ""}, {attested, ""}, {absent, ""}, {absent, ""}}},
	} {
		if actual := l.GetDecidedAttestations(test.hash, test.attesters, message); actual != test.expected {
			t.Errorf("attesters %05b: the attestations are %v, expected %v", test.attesters, actual, test.expected)
		}
	}
}
