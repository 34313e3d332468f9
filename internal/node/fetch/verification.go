package fetch

import (
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/platform"
)

const typicalMessageBytes = 160

// verifyReplies verifies the signed replies among calls, in one batch per endpoint.
func verifyReplies(calls []*inFlightRequest) {
	for index, call := range calls {
		if call.needsVerification() {
			verifyBatch(call.pendingVerifier, calls[index:])
		}
	}
}

// verifyBatch handles those of calls that need verifier.
func verifyBatch(verifier *signing.Verifier, calls []*inFlightRequest) {
	verified := make([]*inFlightRequest, 0, len(calls))
	items := make([]signing.SignedMessage, 0, len(calls))
	buffer := make([]byte, 0, typicalMessageBytes*len(calls))
	for _, call := range calls {
		if call.pendingVerifier == verifier && call.needsVerification() {
			start, request := len(buffer), &call.request
			buffer = signing.AppendSignedMessage(buffer, request.IdempotencyKey, request.Body, call.result.GetSignedBody())
			items = append(items, signing.SignedMessage{Message: buffer[start:], Signature: call.result.Signature})
			verified, call.pendingVerifier = append(verified, call), nil
		}
	}
	for index, isValid := range verifier.VerifyBatch(items) {
		if !isValid {
			verified[index].rejectSignature(verifier)
		}
	}
}

// truncatedResult is that of a 2xx reply which neither its framing, its content nor a signature shows to be complete.
var truncatedResult = platform.FetchResult{
	Status: platform.FetchLost,
	Detail: "no complete reply: the body may be truncated, because it has neither Content-Length nor chunks of HTTP/1.1",
}

func (c *inFlightRequest) rejectSignature(verifier *signing.Verifier) {
	if c.hasInvalidSignature != nil {
		c.hasInvalidSignature.Store(true)
	}
	c.result.Status, c.result.Detail = platform.FetchInvalidSignature, "the reply's signature matches no configured key"
	if c.mayBeTruncated || c.lacksLength && c.lacksSignedNewline(verifier) {
		c.result = truncatedResult
	} else if c.result.Signature == nil {
		c.result.Detail = "the reply has no well-formed " + signing.SignatureHeader + " header"
	}
}

// lacksSignedNewline reports whether the signature covers the body and a newline after it.
func (c *inFlightRequest) lacksSignedNewline(verifier *signing.Verifier) bool {
	message := signing.AppendSignedMessage(nil, c.request.IdempotencyKey, c.request.Body, c.result.GetSignedBody())
	return verifier.Verify(append(message, '\n'), c.result.Signature) ||
		verifier.Verify(append(message, "\r\n"...), c.result.Signature)
}
