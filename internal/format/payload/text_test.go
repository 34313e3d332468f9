package payload

import (
	"bytes"
	"strings"
	"testing"
	"unicode/utf8"
)

func TestTextValidationReadsEveryByte(t *testing.T) {
	for length := range 20 {
		for index := range length + 1 {
			for _, inserted := range []string{"", "\x80", "é", "\xc3"} {
				text := strings.Repeat("a", index) + inserted + strings.Repeat("a", length-index)
				if expected := utf8.ValidString(text); IsValidText(text) != expected {
					t.Errorf("IsValidText(%q) is not %t", text, expected)
				}
			}
		}
	}
}

func TestArenaStringsOutliveTheirSourceAndTheirChunk(t *testing.T) {
	var arena StringArena
	var copies []string
	for length := range 2 * maxArenaStringBytes {
		source := bytes.Repeat([]byte{byte(length)}, length)
		copies = append(copies, arena.CopyBytes(source))
		clear(source)
	}
	for length, actual := range copies {
		if expected := bytes.Repeat([]byte{byte(length)}, length); actual != string(expected) {
			t.Fatalf("string %d is %x, expected %x", length, actual, expected)
		}
	}
}
