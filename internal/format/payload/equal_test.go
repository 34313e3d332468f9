package payload

import (
	"fmt"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestKnownIssueFloat32IsComparedByItsShortestDigits(t *testing.T) {
	original := Parts{Encoding: EncodingCBOR, CBOR: []byte("\xfa\x49\x96\xb4\x39")}.Join() // 1234567.125 in 32 bits.
	for text, float64CBOR := range map[string]string{
		"1234567.125": "\xfb\x41\x32\xd6\x87\x20\x00\x00\x00",
		"1234567.1":   "\xfb\x41\x32\xd6\x87\x19\x99\x99\x9a",
	} {
		t.Run(text, func(t *testing.T) {
			var violation error
			repeated := Parts{Encoding: EncodingCBOR, CBOR: []byte(float64CBOR)}.Join()
			if actual, expected := Equal(original, repeated), text == "1234567.125"; actual != expected {
				violation = fmt.Errorf("Equal is %t for 1234567.125 and %s, expected %t", actual, text, expected)
			}
			testkit.ExpectFailure(t, violation)
		})
	}
}
