package payload

import "bytes"

// Equal reports whether two payloads have the same JSON value, whichever clients have encoded them.
func Equal(a, b []byte) bool {
	if haveEqualValues(a, b, ExactFloats) {
		return true
	}
	// An earlier client or format version keeps only the CBOR part, which may round a number.
	partsA, partsB := Split(a), Split(b)
	if min(partsA.Encoding, partsB.Encoding) == EncodingProtocol1 && haveEqualValues(a, b, ShortestFloats) {
		return true // The SDK of protocol 1 writes 32 bits only for a float32.
	}
	areExact := partsA.Encoding == EncodingJSON && partsB.Encoding == EncodingJSON
	return !areExact && haveEqualValues(partsA.CBOR, partsB.CBOR, ExactFloats)
}

func haveEqualValues(a, b []byte, floats FloatRule) bool {
	if bytes.Equal(a, b) {
		return true
	}
	canonicalA, errA := Canonicalize(a, floats)
	canonicalB, errB := Canonicalize(b, floats)
	return errA == nil && errB == nil && bytes.Equal(canonicalA, canonicalB)
}
