package deduplication

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestStartDigestComparesLikeTheInput(t *testing.T) {
	inputs := [][]byte{nil}
	for _, text := range []string{
		`null`, `{}`, `{"a":1,"b":2}`, `{"b":2.0, "a":1}`, `{"a":1,"b":3}`, `{"a":1}`, `0.1`, `0.10000000000000000000001`,
		`9007199254740993`, `9007199254740993.0`, `9007199254740992`, `"2026-01-01T01:00:00+01:00"`, `"2026-01-01T00:00:00Z"`,
	} {
		input, err := payload.FromJSON([]byte(text))
		testkit.RequireNoError(t, err)
		inputs = append(inputs, input, payload.Split(input).CBOR)
	}
	for _, first := range inputs {
		expired := Original{Digest: HashStart("program", first)}
		if CompareStart(&enginepb.Start{Program: "other", Input: first}, expired) == nil {
			t.Errorf("another program with the input %x does not conflict", first)
		}
		for _, second := range inputs {
			conflict := CompareStart(&enginepb.Start{Program: "program", Input: second}, expired)
			if isEqual := payload.Equal(first, second); isEqual != (conflict == nil) {
				t.Errorf("the inputs %x and %x have the conflict %v, but payload.Equal is %t", first, second, conflict, isEqual)
			}
		}
	}
}

func TestStartDigestIsStable(t *testing.T) {
	input, err := payload.FromJSON([]byte(`{"price":0.10000000000000000000001}`))
	testkit.RequireNoError(t, err)
	for floats, expected := range map[payload.FloatRule]uint64{payload.ShortestFloats: 0x38a531121a95434f, payload.ExactFloats: 0x38a531121a95434f} {
		if digest := hashBothForms("program", input, floats); digest != expected {
			t.Errorf("the digest is %#x, expected the stored value %#x", digest, expected)
		}
	}
}
