package fetch

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"regexp"
	"strings"
	"unicode"

	"github.com/valyala/fasthttp"

	"github.com/gendry-freight/reprise/internal/format/httpstatus"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/platform"
)

// readReply reads the reply to the oldest unanswered request. It does not verify the signature.
func (c *connection) readReply() platform.FetchResult {
	if c.socket == nil {
		return platform.FetchResult{Status: platform.FetchLost, Detail: "the connection ended at an earlier pipelined request"}
	}
	response := &c.response
	err := c.readResponse()
	if err != nil || c.hasInvalidFraming || response.ConnectionClose() || response.StatusCode() == http.StatusSwitchingProtocols {
		c.closeSocket()
	}
	if errors.Is(err, fasthttp.ErrBodyTooLarge) || err == errHeadersTooLarge {
		result := platform.FetchResult{
			Status: platform.FetchReplyTooLarge, HTTPStatus: response.StatusCode(),
			Detail: fmt.Sprintf("reply body exceeds the limit of %d bytes", limits.MaxPayloadBytes),
		}
		if err == errHeadersTooLarge {
			result.Detail = err.Error()
		}
		// The status of an error decides whether the request is repeated, whatever the size of its page.
		if !httpstatus.IsSuccess(result.HTTPStatus) {
			result.Status, result.RetryAfter = platform.FetchReplied, parseRetryAfter(&response.Header)
		}
		return result
	}
	if err != nil {
		return platform.FetchResult{Status: platform.FetchLost, Detail: "no complete reply: " + describeError(err)}
	}
	result := platform.FetchResult{
		Status: platform.FetchReplied, HTTPStatus: response.StatusCode(),
		Body: bytes.Clone(response.Body()), Signature: decodeSignature(response.Header.Peek(signing.SignatureHeader)),
	}
	if !httpstatus.IsSuccess(result.HTTPStatus) {
		result.RetryAfter = parseRetryAfter(&response.Header)
	}
	return c.target.secrets.filterReply(result)
}

var errHeadersTooLarge = fmt.Errorf("reply headers exceed the limit of %d bytes", maxReplyHeaderBytes)

// readResponse fills c.response. It reads the body separately, because fasthttp gives every finished one a length.
// The status is also valid after errHeadersTooLarge and fasthttp.ErrBodyTooLarge.
func (c *connection) readResponse() error {
	header := &c.response.Header
	c.response.SkipBody, c.lacksLength, c.hasInvalidFraming = true, false, false
	hasInvalidFraming := c.peekInvalidFraming()
	err := c.response.Read(c.reader)
	if _, isTooLarge := errors.AsType[*fasthttp.ErrSmallBuffer](err); isTooLarge && c.parseBufferedStatusLine() {
		return errHeadersTooLarge
	}
	if err == nil {
		err = checkStatusLine(header)
	}
	status, contentLength := header.StatusCode(), header.ContentLength()
	if err != nil || status < http.StatusOK || status == http.StatusNoContent || status == http.StatusNotModified {
		return err
	}
	c.hasInvalidFraming = hasInvalidFraming
	if err := c.response.ReadBody(c.reader, limits.MaxPayloadBytes); err != nil {
		return err
	}
	if contentLength == chunkedContentLength {
		return header.ReadTrailer(c.reader)
	}
	c.lacksLength = contentLength < 0
	return nil
}

var (
	headerEndPattern     = regexp.MustCompile(`\n\r?\n`)
	chunkedHeaderPattern = regexp.MustCompile(`(?im)^transfer-encoding\s*:.*chunked`)
	retryHeaderPattern   = regexp.MustCompile(`(?m)^(?i:retry-after|date):[\t -~]*\r\n`)
)

// peekInvalidFraming reports whether the next reply is HTTP/1.0 and chunked (RFC 9112, section 6.1). fasthttp drops
// that header, so the sizes of the chunks would become part of the body. The next read repeats any error.
func (c *connection) peekInvalidFraming() bool {
	const version = "HTTP/1.0"
	input, err := c.reader.Peek(len(version))
	for err == nil && bytes.HasPrefix(input, []byte(version)) {
		input, _ = c.reader.Peek(c.reader.Buffered())
		if end := headerEndPattern.FindIndex(input); end != nil {
			return chunkedHeaderPattern.Match(input[:end[0]])
		}
		input, err = c.reader.Peek(len(input) + 1)
	}
	return false
}

// chunkedContentLength is what fasthttp reports for a chunked body. Another negative length means that the end of the
// connection ends the body.
const chunkedContentLength = -1

// parseBufferedStatusLine reports whether the unread input begins with the status line of a final reply.
// It also parses the complete buffered headers that parseRetryAfter uses.
func (c *connection) parseBufferedStatusLine() bool {
	header := &c.response.Header
	buffered, _ := c.reader.Peek(c.reader.Buffered())
	line, headerLines, isComplete := bytes.Cut(buffered, []byte("\r\n"))
	retryHeaders := bytes.Join(retryHeaderPattern.FindAll(headerLines, -1), nil)
	text := string(line) + "\r\n" + string(retryHeaders) + "\r\n"
	return isComplete && header.Read(bufio.NewReaderSize(strings.NewReader(text), len(text))) == nil &&
		checkStatusLine(header) == nil && header.StatusCode() >= http.StatusOK
}

// isJSONPrefix reports whether body is not empty, and is the beginning of a longer JSON value. An empty body or
// plain text is what many services answer to the reply type struct{}, and no other type decodes it.
func isJSONPrefix(body []byte) bool {
	if json.Valid(body) {
		return unicode.IsDigit(rune(body[len(body)-1]))
	}
	return json.NewDecoder(bytes.NewReader(body)).Decode(new(json.RawMessage)) == io.ErrUnexpectedEOF
}

var statusCodeField, _ = reflect.TypeFor[fasthttp.ResponseHeader]().FieldByName("statusCode")

// checkStatusLine refuses what fasthttp misreads. It reads every version but 1.1 as 1.0, so chunk headers would become
// part of the body. All its methods report the status 000 as 200, so only the parsed field shows it.
func checkStatusLine(header *fasthttp.ResponseHeader) error {
	if !header.IsHTTP11() && string(header.Protocol()) != "HTTP/1.0" {
		return errors.New("the version is neither HTTP/1.1 nor HTTP/1.0")
	}
	if reflect.ValueOf(header).Elem().FieldByIndex(statusCodeField.Index).Int() == 0 {
		return errors.New("the status is 000")
	}
	return nil
}

// decodeSignature returns nil unless header is a signature in standard base64.
func decodeSignature(header []byte) []byte {
	signature, err := base64.StdEncoding.AppendDecode(nil, header)
	if err != nil || len(signature) != ed25519.SignatureSize {
		return nil
	}
	return signature
}
