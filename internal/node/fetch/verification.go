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
	results := make([]*platform.FetchResult, 0, len(calls))
	items := make([]signing.SignedMessage, 0, len(calls))
	buffer := make([]byte, 0, typicalMessageBytes*len(calls))
	for _, call := range calls {
		if call.pendingVerifier == verifier && call.needsVerification() {
			start, request := len(buffer), &call.request
			buffer = signing.AppendSignedMessage(buffer, request.IdempotencyKey, request.Body, call.result.Body)
			items = append(items, signing.SignedMessage{Message: buffer[start:], Signature: call.result.Signature})
			results, call.pendingVerifier = append(results, &call.result), nil
		}
	}
	for index, isValid := range verifier.VerifyBatch(items) {
		if result := results[index]; !isValid {
			result.Status = platform.FetchInvalidSignature
			result.Detail = "the reply's signature matches no configured key"
			if result.Signature == nil {
				result.Detail = "the reply has no well-formed " + signing.SignatureHeader + " header"
			}
		}
	}
}
