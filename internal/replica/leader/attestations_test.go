package leader

import (
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

func TestDecidedAttestationsCombineTheVerdictAndLateDissents(t *testing.T) {
	const (
		attested  = reprisev1.AttestationState_ATTESTATION_STATE_ATTESTED
		dissented = reprisev1.AttestationState_ATTESTATION_STATE_DISSENTED
		absent    = reprisev1.AttestationState_ATTESTATION_STATE_ABSENT
		// A program's error message is part of a dissent.
		forgery = "error; replica 7/0: forged; the logged execution is attested by [7/2]"
	)
	l := &Leader{}
	l.Self.Group, l.verdicts.Leader = 7, l
	r := &round{candidates: []candidate{{hash: engine.Digest{1}}}}
	r.attestations[1] = &peerpb.Attestation{Dissents: []*peerpb.Dissent{{Description: forgery}}}
	r.attestations[3] = &peerpb.Attestation{}
	r.attestations[4] = &peerpb.Attestation{Dissents: []*peerpb.Dissent{{Description: "late"}}}
	for range maxRecentDissents + 1 {
		l.verdicts.rememberDissents(r, 4)
	}
	if len(l.verdicts.dissents) != maxRecentDissents {
		t.Errorf("the leader remembers %d dissents, expected %d", len(l.verdicts.dissents), maxRecentDissents)
	}
	message := l.verdicts.describeMismatch(0b00001, 0b01010, func(slot int) string {
		return r.describeDissent(slot, 0)
	})
	for _, test := range []struct {
		hash      engine.Digest
		attesters uint32
		expected  Attestations
	}{
		{engine.Digest{1}, 0, Attestations{{attested, ""}, {dissented, forgery}, {absent, ""}, {dissented, "its input or record differs"}, {dissented, "late"}}},
		// The message of a certified abort is the program's own.
		{engine.Digest{2}, 0b00111, Attestations{{attested, ""}, {attested, ""}, {attested, ""}, {absent, ""}, {absent, ""}}},
	} {
		if actual := l.GetDecidedAttestations(test.hash, test.attesters, message); actual != test.expected {
			t.Errorf("attesters %05b: the attestations are %v, expected %v", test.attesters, actual, test.expected)
		}
	}
}
