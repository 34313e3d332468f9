package server

import (
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
)

func TestJSONShowsTheEmptyKey(t *testing.T) {
	const expected = `{"counter":"accounts","key":"","delta":5}`
	text, err := EncodeJSON(&reprisev1.CounterChange{Counter: "accounts", Delta: 5})
	if err != nil || string(text) != expected {
		t.Errorf("the encoding is %s with error %v, expected %s", text, err, expected)
	}
}
