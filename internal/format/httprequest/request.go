// Package httprequest encodes the request of a fetch. The SDK uses it, so it must not import net/http.
//
// A POST of JSON to the endpoint's URL is encoded as that JSON. Every other request is a text of this form, which no
// JSON value has:
//
//	METHOD " " PATH "\n" (NAME ": " VALUE "\n")* "\n" BODY
//
// Digests and idempotency keys derive from the encoding, so it must never change. Replicas treat it as opaque.
package httprequest

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
)

const (
	// DefaultMethod is that of a Request without a Method.
	DefaultMethod = "POST"
	// FormContentType is the Content-Type of a form body.
	FormContentType = "application/x-www-form-urlencoded"
	// selectionHeader encodes ReadsResponse and SelectedHeaders. It is not sent.
	selectionHeader = "reprise-response"
)

var methods = []string{"GET", DefaultMethod, "PUT", "PATCH", "DELETE"}

// Request is what a program has chosen for one fetch.
type Request struct {
	// Method is empty if every other field but Body is.
	Method string
	// Path is the escaped path and query that follow those of the endpoint's URL, such as "/payments/7?expand=legs".
	Path    string
	Headers Headers
	Body    []byte
	// ReadsResponse is set if the program sees the reply's status, and its headers with the lower-case SelectedHeaders.
	ReadsResponse   bool
	SelectedHeaders []string
}

// IsPlain reports whether encoded is just a JSON body.
func IsPlain(encoded []byte) bool { return len(encoded) == 0 || encoded[0] < 'A' || encoded[0] > 'Z' }

// GetMethod applies the default.
func (r *Request) GetMethod() string { return cmp.Or(r.Method, DefaultMethod) }

func (r *Request) hasDefaultTarget() bool { return r.GetMethod() == DefaultMethod && r.Path == "" }

// Encode requires a valid request.
func (r *Request) Encode() []byte {
	headers := r.Headers
	if r.ReadsResponse {
		headers = headers.With(selectionHeader, strings.Join(r.SelectedHeaders, " "))
	}
	if r.hasDefaultTarget() && len(headers) == 0 {
		return r.Body
	}
	lines := slices.Concat([]string{r.GetMethod() + " " + r.Path}, headers)
	return append([]byte(strings.Join(lines, "\n")+"\n\n"), r.Body...)
}

// Decode accepts any input, so a request from a worker needs Validate. The result's Body aliases encoded.
func Decode(encoded []byte) (request Request) {
	if IsPlain(encoded) {
		return Request{Body: encoded}
	}
	head, body, _ := bytes.Cut(encoded, []byte("\n\n"))
	lines := strings.Split(string(head), "\n")
	request.Method, request.Path, _ = strings.Cut(lines[0], " ")
	request.Body = body
	for _, line := range lines[1:] {
		if names, isSelection := strings.CutPrefix(line, selectionHeader+separator); isSelection {
			request.ReadsResponse, request.SelectedHeaders = true, strings.Fields(names)
		} else {
			request.Headers = append(request.Headers, line)
		}
	}
	return request
}

// GetSignedBytes returns the part of an encoded request that the signature of its reply covers.
func GetSignedBytes(encoded []byte) []byte {
	request := Decode(encoded)
	if request.hasDefaultTarget() {
		return request.Body
	}
	return append([]byte(request.Method+" "+request.Path+"\n"), request.Body...)
}

// Format returns an encoded request as one line for an operator.
func Format(encoded []byte) string {
	request := Decode(encoded)
	parts := []string{request.Method, request.Path, request.Headers.String(), string(request.Body)}
	return strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), " ")
}
