package fetch

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// undecodableBody is recorded in place of a body that has no exact form in UTF-8. It is not JSON.
const undecodableBody = "(undecodable text)"

var byteOrderMark = []byte("\uFEFF")

// decompressBody removes a Content-Encoding, which some services apply although the request accepts none.
func decompressBody(body []byte, header http.Header) ([]byte, error) {
	var reader io.Reader
	var err error
	switch name := strings.ToLower(header.Get("Content-Encoding")); {
	case len(body) > 0 && (name == "gzip" || name == "x-gzip"):
		reader, err = gzip.NewReader(bytes.NewReader(body))
	case len(body) > 0 && name == "deflate":
		reader, err = zlib.NewReader(bytes.NewReader(body))
	default:
		return body, nil
	}
	if err != nil {
		return nil, err
	}
	return readBody(reader, -1)
}

// decodeText converts body to UTF-8 without a byte order mark. It fails if a JSON decoder would replace a character.
// Its errors quote nothing of the reply.
func decodeText(body []byte, contentType string) (text []byte, err error) {
	text, hasMark := bytes.CutPrefix(body, byteOrderMark)
	if charset := findCharset(contentType); charset != nil && !hasMark {
		name, _ := htmlindex.Name(charset) // It knows every result of htmlindex.Get.
		text, _, err = transform.Bytes(unicode.BOMOverride(charset.NewDecoder()), body)
		switch {
		case err != nil || bytes.ContainsRune(text, utf8.RuneError):
			return nil, fmt.Errorf("the body is not valid in its charset %s", name)
		case !bytes.Equal(text, body) && utf8.Valid(body) && json.Valid(body):
			return nil, fmt.Errorf("the body is ambiguous: it has the charset %s, but is also JSON in UTF-8", name)
		}
	}
	switch {
	case !utf8.Valid(text):
		return nil, errors.New("the body is not valid UTF-8, and Content-Type names no other known charset")
	case bytes.Contains(text, []byte(`\u`)) && !jsontext.Value(text).IsValid(jsontext.AllowDuplicateNames(true)) && json.Valid(text):
		return nil, errors.New("the body has an escape for an unpaired UTF-16 surrogate")
	}
	return text, nil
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
