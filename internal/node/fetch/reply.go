package fetch

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/gendry-freight/reprise/internal/format/httprequest"
	"github.com/gendry-freight/reprise/internal/format/httpstatus"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/replytext"
	"github.com/gendry-freight/reprise/internal/format/retryafter"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/platform"
)

// maxReplyHeaderBytes limits the status line and the headers of a reply.
const maxReplyHeaderBytes = 1 << 20

var (
	errBodyTooLarge      = fmt.Errorf("reply body exceeds the limit of %d bytes", limits.MaxPayloadBytes)
	errHeadersTooLarge   = fmt.Errorf("the selected headers of the reply exceed the limit of %d bytes", httprequest.MaxHeadBytes)
	errInvalidStatusLine = errors.New("the status or the version of the reply is invalid")
)

// classifyResponse reads the body of response, for every transport. It does not verify the signature.
func (e *endpoint) classifyResponse(call *inFlightRequest, response *http.Response, hasInvalidFraming bool) platform.FetchResult {
	secrets := &e.target.secrets
	if call.token != nil {
		secrets = &call.token.secrets
	}
	return secrets.filterReply(e.readResponse(call, response, hasInvalidFraming))
}

// readResponse returns a result that may contain secrets.
func (e *endpoint) readResponse(call *inFlightRequest, response *http.Response, hasInvalidFraming bool) platform.FetchResult {
	// A status line on an HTTP/1.1 connection can state the version 2, but not protocolHTTP2.
	if response.StatusCode < http.StatusContinue || response.ProtoMajor != 1 && response.Proto != protocolHTTP2 {
		return e.classifyExchangeError(errInvalidStatusLine)
	}
	body, err := readBody(response.Body, response.ContentLength)
	if err == nil {
		body, err = decompressBody(body, response.Header)
	}
	result := platform.FetchResult{Status: platform.FetchReplied, HTTPStatus: response.StatusCode}
	result.Headers = call.chosen.SelectHeaders(response.Header)
	if result.Headers.GetByteCount() > httprequest.MaxHeadBytes {
		result.Headers, err = nil, cmp.Or(err, errHeadersTooLarge)
	}
	switch {
	case err != nil && err != errBodyTooLarge && err != errHeadersTooLarge:
		return e.classifyExchangeError(err)
	case !httpstatus.IsSuccess(result.HTTPStatus): // The status of an error counts whatever the size of its page.
		result.Body, result.RetryAfter = body, retryafter.ParseDelay(response.Header)
		if err != nil {
			result.Detail = err.Error()
		}
		return result
	case !call.ignoresBody() && !call.chosen.IsFinalReply(response.StatusCode, response.Header):
		return platform.FetchResult{
			Status: platform.FetchLost, IsDeferred: true, RetryAfter: retryafter.ParseDelay(response.Header),
			Detail: fmt.Sprintf("no final reply: the reply with status %d announces a later or larger result", result.HTTPStatus),
		}
	case err != nil:
		result.Status, result.Detail = platform.FetchReplyTooLarge, err.Error()
		return result
	}
	result.Body, result.Signature = body, decodeSignature(response.Header.Get(signing.SignatureHeader))
	if !call.ignoresBody() {
		result.Body, err = replytext.DecodeText(body, response.Header.Get("Content-Type"))
	}
	call.lacksLength = lacksLength(response)
	call.mayBeTruncated = hasInvalidFraming ||
		call.lacksLength && (err != nil || e.mayLackBytes(call, result.Body, result.Signature != nil))
	if call.mayBeTruncated && !call.ignoresBody() && e.verifier == nil {
		return truncatedResult
	}
	if err != nil {
		// No release of the SDK decodes this body, whereas each would replace the invalid characters of the original.
		result.Body, result.Detail = []byte(replytext.UndecodableBody), err.Error()
	} else if !call.ignoresBody() {
		result.Body = replytext.MarkInexactText(result.Body)
	}
	if result.Signature != nil && !bytes.Equal(result.Body, body) {
		result.SignedBody = body
	}
	return result
}

// classifyUnreadReply takes the error of reading the headers from stream.
func (e *endpoint) classifyUnreadReply(stream *framingRecorder, err error) platform.FetchResult {
	if status, isOversized := stream.findOversizedStatus(); isOversized {
		return classifyOversizedHeaders(status)
	}
	return e.classifyExchangeError(err)
}

// classifyOversizedHeaders lets the status decide, as for a body above its limit. A retry would get the same reply.
func classifyOversizedHeaders(status int) platform.FetchResult {
	result := platform.FetchResult{
		Status: platform.FetchReplied, HTTPStatus: status,
		Detail: fmt.Sprintf("the headers of the reply exceed the limit of %d bytes", maxReplyHeaderBytes),
	}
	if httpstatus.IsSuccess(status) {
		result.Status = platform.FetchReplyTooLarge
	}
	return result
}

// readBody takes the length of body, or a negative one if that is unknown. It returns nil with an error.
func readBody(body io.Reader, length int64) (content []byte, err error) {
	switch {
	case length > limits.MaxPayloadBytes:
		return nil, errBodyTooLarge
	case length >= 0:
		content = make([]byte, length)
		_, err = io.ReadFull(body, content)
	default:
		content, err = io.ReadAll(io.LimitReader(body, limits.MaxPayloadBytes+1))
	}
	if len(content) > limits.MaxPayloadBytes {
		err = errBodyTooLarge
	}
	if err != nil {
		return nil, err
	}
	return content, nil
}

// decodeSignature returns nil unless header is a signature in standard base64.
func decodeSignature(header string) []byte {
	signature, err := base64.StdEncoding.DecodeString(header)
	if err != nil || len(signature) != ed25519.SignatureSize {
		return nil
	}
	return signature
}
