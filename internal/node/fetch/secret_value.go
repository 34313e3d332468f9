package fetch

import (
	"bytes"
	"fmt"
	"unicode/utf16"
)

// secretValue finds one secret in a reply. Each character may appear as itself, as a JSON escape or percent-encoded,
// because encoders differ in the characters that they escape.
type secretValue struct {
	literal []byte
	// encodings lists the forms of each character.
	encodings [][]characterEncoding
	// canBegin is indexed by the first byte of an occurrence.
	canBegin *[256]bool
}

type characterEncoding struct {
	text []byte
	// caseSensitiveBytes is the length of the part of text that precedes any hexadecimal digits.
	caseSensitiveBytes int
}

// newSecretValue requires a value that is not empty.
func newSecretValue(value string) secretValue {
	v := secretValue{literal: []byte(value), canBegin: new([256]bool)}
	for literal := range bytes.SplitSeq(v.literal, nil) {
		v.encodings = append(v.encodings, listEncodings(literal))
	}
	for _, encoding := range v.encodings[0] {
		v.canBegin[encoding.text[0]] = true
	}
	return v
}

// listEncodings returns the forms of one character, longest first.
func listEncodings(literal []byte) []characterEncoding {
	var unicodeEscape, percentEscape []byte
	for _, unit := range utf16.Encode(bytes.Runes(literal)) {
		unicodeEscape = fmt.Appendf(unicodeEscape, `\u%04x`, unit)
	}
	for _, unit := range literal {
		percentEscape = fmt.Appendf(percentEscape, "%%%02x", unit)
	}
	encodings := []characterEncoding{{unicodeEscape, len(`\u`)}, {percentEscape, len("%")}}
	switch literal[0] {
	case '/', '"', '\\':
		encodings = append(encodings, characterEncoding{[]byte{'\\', literal[0]}, 2})
	case ' ':
		encodings = append(encodings, characterEncoding{[]byte("+"), 1})
	}
	return append(encodings, characterEncoding{literal, len(literal)})
}

func (e characterEncoding) isPrefixOf(text []byte) bool {
	return len(text) >= len(e.text) && bytes.HasPrefix(text, e.text[:e.caseSensitiveBytes]) &&
		bytes.EqualFold(text[:len(e.text)], e.text)
}

// matchPrefix returns the length of a prefix of text that has one form of each character.
func matchPrefix(text []byte, encodings [][]characterEncoding) (length int, isMatch bool) {
	if len(encodings) == 0 {
		return 0, true
	}
	for _, encoding := range encodings[0] {
		if !encoding.isPrefixOf(text) {
			continue
		}
		if restLength, isMatch := matchPrefix(text[len(encoding.text):], encodings[1:]); isMatch {
			return len(encoding.text) + restLength, true
		}
	}
	return 0, false
}

// findOccurrence returns the first occurrence in body, or nil, and what follows it.
func (v secretValue) findOccurrence(body []byte) (occurrence, rest []byte) {
	for index, first := range body {
		if !v.canBegin[first] {
			continue
		}
		if length, isMatch := matchPrefix(body[index:], v.encodings); isMatch {
			return body[index : index+length], body[index+length:]
		}
	}
	return nil, nil
}

func (v secretValue) occursIn(body []byte) bool {
	occurrence, _ := v.findOccurrence(body)
	return occurrence != nil
}

// maskOccurrences replaces each byte of each occurrence in body by an asterisk.
func (v secretValue) maskOccurrences(body []byte) {
	for occurrence, rest := v.findOccurrence(body); occurrence != nil; occurrence, rest = v.findOccurrence(rest) {
		for index := range occurrence {
			occurrence[index] = '*'
		}
	}
}
