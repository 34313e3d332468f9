package fetch

import (
	"bytes"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http2"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/http2frames"
)

// addHTTP2Fields is appendRequest for HTTP/2, without the body.
func (t *requestTemplate) addHTTP2Fields(writer *http2frames.Writer, call *inFlightRequest) {
	fields := t.plainFields
	if call.chosen.Method != "" || call.token != nil {
		fields = listHTTP2Fields(call.chosen.GetMethod(), t.getLocation(&call.chosen), t.newHeaders(call))
	}
	for _, field := range fields {
		writer.AddField(field[0], field[1])
	}
	writer.AddUniqueField("idempotency-key", call.request.IdempotencyKey)
	if call.chosen.Method != http.MethodGet {
		writer.AddField("content-length", strconv.Itoa(len(call.chosen.Body)))
	}
}

// listHTTP2Fields returns pairs of name and value.
func listHTTP2Fields(method string, location *url.URL, headers http.Header) [][2]string {
	fields := [][2]string{{":method", method}, {":scheme", location.Scheme}, {":authority", location.Host}, {":path", location.RequestURI()}}
	for name, values := range headers {
		// A topology may set the headers of an HTTP/1.1 connection, for which a server refuses an HTTP/2 request.
		name, value := strings.ToLower(name), strings.Trim(values[0], " \t")
		if name != "keep-alive" && name != "proxy-connection" && (name != "te" || value == "trailers") {
			fields = append(fields, [2]string{name, value})
		}
	}
	return fields
}

// http2Stream collects the reply to call.
type http2Stream struct {
	call *inFlightRequest
	// status is zero until the final headers have arrived.
	status  int
	headers http.Header
	body    []byte

	hasOversizedHeaders bool
}

// addHeaders ignores interim replies and trailers.
func (s *http2Stream) addHeaders(frame *http2.MetaHeadersFrame) error {
	status, err := strconv.ParseUint(frame.PseudoValue("status"), 10, 16)
	switch {
	case s.status != 0 && frame.StreamEnded(), s.status == 0 && status/100 == 1:
		return nil
	case s.status != 0 || err != nil || status == 0:
		return errHTTP2Protocol
	}
	s.status, s.headers = int(status), http.Header{}
	if frame.Truncated {
		s.hasOversizedHeaders = true
		return errHeadersTooLarge
	}
	for _, field := range frame.RegularFields() {
		s.headers.Add(field.Name, field.Value)
	}
	return nil
}

func (s *http2Stream) addData(data []byte) error {
	s.body = append(s.body, data...)
	switch {
	case s.status == 0:
		return errHTTP2Protocol
	case len(s.body) > limits.MaxPayloadBytes:
		return errBodyTooLarge
	}
	return nil
}

func (s *http2Stream) classifyReply(e *endpoint) platform.FetchResult {
	if s.hasOversizedHeaders {
		return classifyOversizedHeaders(s.status)
	}
	length, err := strconv.Atoi(s.headers.Get("Content-Length"))
	// These statuses have no content, whatever length they state. See RFC 9113, section 8.1.1.
	if s.status == http.StatusNoContent || s.status == http.StatusNotModified {
		s.body = nil
	} else if err == nil && length != len(s.body) && len(s.body) <= limits.MaxPayloadBytes {
		return e.classifyExchangeError(errHTTP2Protocol)
	}
	return e.classifyResponse(s.call, &http.Response{
		StatusCode: s.status, Proto: protocolHTTP2, ProtoMajor: 2, Header: s.headers,
		ContentLength: int64(len(s.body)), Body: io.NopCloser(bytes.NewReader(s.body)),
	}, false)
}
