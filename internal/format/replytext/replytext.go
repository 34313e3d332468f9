// Package replytext converts the body of an endpoint's reply to the text that a program decodes, for nodes and for reprisetest.
package replytext

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"mime"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/gendry-freight/reprise/internal/format/payload"
)

// UndecodableBody is recorded in place of a body of which no part has an exact form in UTF-8. It is not JSON.
const UndecodableBody = "(undecodable text)"

var (
	byteOrderMark    = []byte("\uFEFF")
	invalidCharacter = []byte{0xff}
	nonASCIIPattern  = regexp.MustCompile(`[^[:ascii:]]+`)
)

// DecodeText converts body to UTF-8 without a byte order mark. Each character that is invalid or ambiguous stays or
// becomes invalid, so that the SDK can refuse it in the members that the program uses. Its errors quote nothing of the reply.
func DecodeText(body []byte, contentType string) (text []byte, err error) {
	text, hasMark := bytes.CutPrefix(body, byteOrderMark)
	if charset := findCharset(contentType); charset != nil && !hasMark {
		name, _ := htmlindex.Name(charset) // It knows every result of htmlindex.Get.
		text, _, err = transform.Bytes(unicode.BOMOverride(charset.NewDecoder()), body)
		if err != nil {
			return nil, fmt.Errorf("the body is not valid in its charset %s", name)
		}
		text = bytes.ReplaceAll(text, []byte(string(utf8.RuneError)), invalidCharacter)
		if !bytes.Equal(text, body) && utf8.Valid(body) && json.Valid(body) {
			text = nonASCIIPattern.ReplaceAllLiteral(text, invalidCharacter)
			if !bytes.Equal(text, nonASCIIPattern.ReplaceAllLiteral(body, invalidCharacter)) {
				return nil, fmt.Errorf("the body is ambiguous: it has the charset %s, but is also JSON in UTF-8", name)
			}
		}
	}
	if !utf8.Valid(text) && !json.Valid(text) {
		return nil, errors.New("the body is neither JSON nor valid in its charset, which is UTF-8 unless Content-Type names another")
	}
	return text, nil
}

// MarkInexactText takes a result of DecodeText, and adds a prefix if a JSON decoder would replace a character.
func MarkInexactText(text []byte) []byte {
	if !utf8.Valid(text) ||
		bytes.Contains(text, []byte(`\u`)) && !jsontext.Value(text).IsValid(jsontext.AllowDuplicateNames(true)) && json.Valid(text) {
		return append([]byte(payload.InexactReplyPrefix), text...)
	}
	return text
}

// findCharset returns nil unless contentType names a known charset other than UTF-8.
func findCharset(contentType string) encoding.Encoding {
	if !strings.Contains(contentType, ";") {
		return nil // This saves the allocations of the parser.
	}
	_, parameters, _ := mime.ParseMediaType(contentType) // A malformed value names no charset.
	charset, err := htmlindex.Get(parameters["charset"])
	if err != nil || charset == unicode.UTF8 {
		return nil
	}
	return charset
}
