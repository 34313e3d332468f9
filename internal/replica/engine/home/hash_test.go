package home

import (
	"bytes"
	"crypto/sha256"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
)

func TestHashExecutionCoversLengthPrefixedFieldsOfAnySize(t *testing.T) {
	digest, id := bytes.Repeat([]byte{1}, 32), strings.Repeat("i", 36)
	for inputBytes := range 1100 {
		for _, recordBytes := range []int{0, 200, 5000} {
			input, record := bytes.Repeat([]byte{2}, inputBytes), bytes.Repeat([]byte{3}, recordBytes)
			var encoded []byte
			for _, field := range [][]byte{digest, []byte(id), []byte("settle"), input, record} {
				encoded = protowire.AppendBytes(encoded, field)
			}
			if HashExecution(digest, id, "settle", input, record) != sha256.Sum256(encoded) {
				t.Fatalf("the hash is wrong for inputBytes=%d and recordBytes=%d", inputBytes, recordBytes)
			}
		}
	}
}
