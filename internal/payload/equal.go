package payload

import "bytes"

// Equal reports whether two payloads have the same JSON value, whichever clients have encoded them.
func Equal(a, b []byte) bool {
	if bytes.Equal(a, b) {
		return true
	}
	textA, errA := ToJSON(a)
	textB, errB := ToJSON(b)
	return errA == nil && errB == nil && bytes.Equal(textA, textB)
}
