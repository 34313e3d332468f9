package fetch

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/socketloop"
)

// resultBatcher collects the finished calls of one socket loop.
type resultBatcher = socketloop.Batcher[*inFlightRequest]

// newResultBatcher returns a batcher that verifies the signatures of each batch, and posts it as one callback.
func newResultBatcher(loop *socketloop.Loop, postResults func(...*inFlightRequest)) *resultBatcher {
	var verifier replyVerifier
	return socketloop.NewBatcher(loop, func(calls []*inFlightRequest) {
		verifier.verifyReplies(calls)
		postResults(slices.Clone(calls)...)
	})
}

// replyVerifier holds the buffers that verifyReplies reuses.
type replyVerifier struct {
	signedCalls []*inFlightRequest
	items       []signing.SignedMessage
	messages    []byte
}

// verifyReplies verifies the signed replies among calls, in one batch per endpoint.
func (v *replyVerifier) verifyReplies(calls []*inFlightRequest) {
	for index, call := range calls {
		if call.needsVerification() {
			v.verifyWith(call.pendingVerifier, calls[index:])
		}
	}
}

// verifyWith handles those of calls that need verifier.
func (v *replyVerifier) verifyWith(verifier *signing.Verifier, calls []*inFlightRequest) {
	v.signedCalls, v.items, v.messages = v.signedCalls[:0], v.items[:0], v.messages[:0]
	for _, call := range calls {
		if call.pendingVerifier == verifier && call.needsVerification() {
			start, request := len(v.messages), &call.request
			v.messages = signing.AppendSignedMessage(v.messages, request.IdempotencyKey, request.Body, call.result.Body)
			v.items = append(v.items, signing.SignedMessage{Message: v.messages[start:], Signature: call.result.Signature})
			v.signedCalls, call.pendingVerifier = append(v.signedCalls, call), nil
		}
	}
	for index, isValid := range verifier.VerifyBatch(v.items) {
		if result := &v.signedCalls[index].result; !isValid {
			result.Status = platform.FetchInvalidSignature
			result.Detail = "the reply's signature matches no configured key"
			if result.Signature == nil {
				result.Detail = "the reply has no well-formed " + signing.SignatureHeader + " header"
			}
		}
	}
}
