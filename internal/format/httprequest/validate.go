package httprequest

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/gendry-freight/reprise/internal/format/payload"
)

const (
	alphanumerics = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789"
	// tokenCharacters are those of a header name (RFC 9110, section 5.6.2).
	tokenCharacters = alphanumerics + "!#$%&'*+-.^_`|~"
	// pathCharacters are those that url.PathEscape and url.QueryEscape produce, and the separators.
	pathCharacters = alphanumerics + "-_.~$&+=:@%/?"
)

// reservedHeaders determine the framing, encoding or identity of a request.
var reservedHeaders = []string{
	"accept-encoding", "connection", "content-length", "expect", "host", "idempotency-key", "transfer-encoding", "upgrade",
}

// credentialHeaders would put a secret into the log.
var credentialHeaders = []string{"authorization", "cookie", "proxy-authorization", "set-cookie"}

// IsReservedHeader reports whether neither a topology nor a program may set name.
func IsReservedHeader(name string) bool {
	return slices.Contains(reservedHeaders, strings.ToLower(name))
}

// IsHeaderName reports whether HTTP permits name.
func IsHeaderName(name string) bool { return name != "" && strings.Trim(name, tokenCharacters) == "" }

// IsHeaderValue reports whether value has no control character but tabs.
func IsHeaderValue(value string) bool {
	return !strings.ContainsFunc(value, func(character rune) bool {
		return character < ' ' && character != '\t' || character == 0x7f
	})
}

// CheckRecordedHeader returns an error unless a record may have the header of a request or a reply.
func CheckRecordedHeader(name, value string) error {
	switch {
	case !IsHeaderName(name):
		return fmt.Errorf("%q is not a header name", payload.Abbreviate(name))
	case slices.Contains(credentialHeaders, strings.ToLower(name)):
		return fmt.Errorf("header %s holds a credential, which must not be recorded", name)
	case !IsHeaderValue(value) || !utf8.ValidString(value):
		return fmt.Errorf("the value of header %s has a control character or invalid UTF-8", name)
	}
	return nil
}

// CheckRequestHeader returns an error unless a program may set the header.
func CheckRequestHeader(name, value string) error {
	connectionHeaders := []string{"keep-alive", "proxy-connection", "te", "trailer", selectionHeader}
	if IsReservedHeader(name) || slices.Contains(connectionHeaders, strings.ToLower(name)) {
		return fmt.Errorf("header %s is reserved", name)
	}
	return CheckRecordedHeader(name, value)
}

// CheckSegment returns an error unless the unescaped segment leads below the path before it. Some servers decode a
// slash or a backslash, or drop a parameter after a semicolon, before they resolve dot segments.
func CheckSegment(segment string) error {
	parts := strings.FieldsFunc(segment, func(character rune) bool { return strings.ContainsRune(`/\;`, character) })
	if len(parts) == 0 || slices.Contains(parts, ".") || slices.Contains(parts, "..") {
		return fmt.Errorf(`the path segment %q is empty, or has the element "." or ".."`, payload.Abbreviate(segment))
	}
	return nil
}

// Validate returns an error unless r can be sent unchanged, and stays below the endpoint's URL.
func (r *Request) Validate() error {
	path, _, _ := strings.Cut(r.Path, "?")
	segments := strings.Split(strings.TrimSuffix(path, "/"), "/")
	switch byteCount := len(r.Path) + r.Headers.GetByteCount() + Headers(r.SelectedHeaders).GetByteCount(); {
	case !slices.Contains(methods, r.GetMethod()):
		return fmt.Errorf("the method is %q, expected one of %v", payload.Abbreviate(r.Method), methods)
	case r.Method == "GET" && len(r.Body) > 0:
		return errors.New("GET has no body, so it needs the request type struct{}; pass values with WithQuery")
	case byteCount > MaxHeadBytes:
		return fmt.Errorf("the path, the query and the headers have %d bytes, expected at most %d", byteCount, MaxHeadBytes)
	case segments[0] != "" || strings.Trim(r.Path, pathCharacters) != "":
		return fmt.Errorf("the path %q is not escaped, or lacks its first slash", payload.Abbreviate(r.Path))
	}
	for _, escaped := range segments[1:] {
		segment, err := url.PathUnescape(escaped)
		if err == nil {
			err = CheckSegment(segment)
		}
		if err != nil {
			return err
		}
	}
	for name, value := range r.Headers.All() {
		if err := CheckRequestHeader(name, value); err != nil {
			return err
		}
	}
	for _, name := range r.SelectedHeaders {
		if err := CheckRecordedHeader(name, ""); err != nil {
			return err
		}
	}
	return nil
}
