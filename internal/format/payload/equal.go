package payload

import "bytes"

// Equal reports whether two payloads have the same JSON value, whichever clients have encoded them.
func Equal(a, b []byte) bool {
	if haveEqualValues(a, b) {
		return true
	}
	// An earlier client or format version keeps only the CBOR part, which may round a number.
	partsA, partsB := Split(a), Split(b)
	areExact := partsA.Encoding == EncodingJSON && partsB.Encoding == EncodingJSON
	return !areExact && haveEqualValues(partsA.CBOR, partsB.CBOR)
}

func haveEqualValues(a, b []byte) bool {
	if bytes.Equal(a, b) {
		return true
	}
	canonicalA, errA := Canonicalize(a)
	canonicalB, errB := Canonicalize(b)
	return errA == nil && errB == nil && bytes.Equal(canonicalA, canonicalB)
}
