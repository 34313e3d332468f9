package fetch

import (
	"bytes"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"unicode"
)

const (
	versionHTTP10    = "HTTP/1.0"
	maxRecordedBytes = maxReplyHeaderBytes
)

var finalStatusPattern = regexp.MustCompile(`^HTTP/1\.[01] ([2-9]\d\d)\s`)

var chunkedHTTP10Pattern = regexp.MustCompile(`^HTTP/1\.0.*\n(?:[^\r\n].*\n)*(?i:transfer-encoding\s*:.*chunked)`)

// framingRecorder keeps the status of a reply, and all input of an HTTP/1.0 reply. net/http drops its Transfer-Encoding,
// so the sizes of chunks would become part of the body (RFC 9112, section 6.1).
type framingRecorder struct {
	net.Conn
	mutex sync.Mutex
	input []byte
	// byteCount covers the whole reply.
	byteCount int
}

func (r *framingRecorder) Read(buffer []byte) (int, error) {
	byteCount, err := r.Conn.Read(buffer)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.byteCount += byteCount
	if len(r.input) < len("HTTP/1.1 200 ") || r.isHTTP10Locked() && len(r.input) < maxRecordedBytes {
		r.input = append(r.input, buffer[:byteCount]...)
	}
	return byteCount, err
}

func (r *framingRecorder) isHTTP10Locked() bool {
	return bytes.HasPrefix(r.input, []byte(versionHTTP10))
}

// beginReply must not be called during a read.
func (r *framingRecorder) beginReply() { r.input, r.byteCount = r.input[:0], 0 }

// findOversizedStatus takes a reply whose headers could not be read. It returns the final status if they have reached
// maxReplyHeaderBytes.
func (r *framingRecorder) findOversizedStatus() (status int, isOversized bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	match := finalStatusPattern.FindSubmatch(r.input)
	if match == nil || r.byteCount < maxReplyHeaderBytes {
		return 0, false
	}
	status, _ = strconv.Atoi(string(match[1])) // The pattern admits only digits.
	return status, true
}

// hasInvalidFraming reports whether the reply, whose headers have been read, is HTTP/1.0 and chunked.
func (r *framingRecorder) hasInvalidFraming() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isHTTP10Locked() && chunkedHTTP10Pattern.Match(r.input)
}

// lacksLength reports whether only the end of the connection ends the body of response.
func lacksLength(response *http.Response) bool {
	return response.ProtoMajor == 1 && response.ContentLength < 0 && len(response.TransferEncoding) == 0
}

// isJSONPrefix reports whether body is not blank, and is the beginning of a longer JSON value.
func isJSONPrefix(body []byte) bool {
	if json.Valid(body) {
		return unicode.IsDigit(rune(body[len(body)-1]))
	}
	return json.NewDecoder(bytes.NewReader(body)).Decode(new(json.RawMessage)) == io.ErrUnexpectedEOF
}

// mayLackBytes takes a body without a length.
func (e *endpoint) mayLackBytes(call *inFlightRequest, body []byte, hasSignature bool) bool {
	if len(bytes.TrimSpace(body)) > 0 {
		return isJSONPrefix(body)
	}
	if e.verifier != nil && hasSignature {
		// If no key verifies it, the body was truncated before its first byte, or its key is not configured yet.
		// It is kept only if the program can use it and no retry can replace it.
		return !call.ignoresBody() || e.Idempotent
	}
	return call.needsValue()
}
