package httprequest

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/gendry-freight/reprise/internal/format/httpstatus"
)

// ReplyHeaders is implemented by http.Header.
type ReplyHeaders interface{ Values(name string) []string }

// IsFinalReply reports whether the body of a 2xx reply is the whole result, or r selects a header that says it is not.
func (r *Request) IsFinalReply(status int, headers ReplyHeaders) bool {
	if status != httpstatus.Accepted {
		return status != httpstatus.PartialContent
	}
	jobHeaders := slices.DeleteFunc([]string{"location", "operation-location", "retry-after"},
		func(name string) bool { return headers.Values(name) == nil })
	return len(jobHeaders) == 0 || slices.ContainsFunc(jobHeaders, func(name string) bool { return slices.Contains(r.SelectedHeaders, name) })
}

// SelectHeaders returns those of headers that the program reads.
func (r *Request) SelectHeaders(headers ReplyHeaders) (selected Headers) {
	for _, name := range r.SelectedHeaders {
		if values := headers.Values(name); values != nil {
			selected = selected.With(name, decodeValue(strings.Join(values, ", ")))
		}
	}
	return selected
}

// decodeValue reads a value that is not UTF-8 as ISO-8859-1 (RFC 9110, section 5.5).
func decodeValue(value string) string {
	if utf8.ValidString(value) {
		return value
	}
	characters := make([]rune, len(value))
	for index := range characters {
		characters[index] = rune(value[index])
	}
	return string(characters)
}
