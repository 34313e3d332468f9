package fetch

import (
	"bytes"
	"fmt"
	"regexp"
	"unicode/utf16"
)

// escapeBytes has the first byte of each encoding that secretValue.pattern matches.
const escapeBytes = `\%+`

// secretValue finds one secret in a reply.
type secretValue struct {
	literal []byte
	// pattern matches each character as itself, as a JSON escape or percent-encoded, because encoders differ in the
	// characters that they escape.
	pattern *regexp.Regexp
}

func newSecretValue(value string) secretValue {
	var pattern []byte
	for _, character := range value {
		literal := regexp.QuoteMeta(string(character))
		pattern = fmt.Appendf(pattern, "(?:%s|", literal)
		switch character {
		case '/', '"', '\\':
			pattern = fmt.Appendf(pattern, `\\%s|`, literal)
		case ' ':
			pattern = append(pattern, `\+|`...)
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			pattern = fmt.Appendf(pattern, `\\u(?i:%04x)`, unit)
		}
		pattern = append(pattern, '|')
		for _, unit := range []byte(string(character)) {
			pattern = fmt.Appendf(pattern, "%%(?i:%02x)", unit)
		}
		pattern = append(pattern, ')')
	}
	return secretValue{[]byte(value), regexp.MustCompile(string(pattern))}
}

func (v secretValue) occursIn(body []byte) bool {
	return bytes.Contains(body, v.literal) || bytes.ContainsAny(body, escapeBytes) && v.pattern.Match(body)
}

// maskOccurrences returns body with an asterisk for each byte of each occurrence.
func (v secretValue) maskOccurrences(body []byte) []byte {
	if !v.occursIn(body) {
		return body
	}
	return v.pattern.ReplaceAllFunc(body, func(match []byte) []byte { return bytes.Repeat([]byte("*"), len(match)) })
}
