package fetch

import (
	"slices"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// fullBatchSize is the size from which a larger batch would save little per signature. With the
	// pipeline depth it bounds the delay of a batch, and the work that one invalid signature causes.
	fullBatchSize = 48
	// batchInterval is the least time between two partial batches while replies keep arriving.
	batchInterval       = time.Millisecond
	typicalMessageBytes = 128
)

// verificationQueue verifies the signatures of one endpoint's replies in batches, and posts each batch
// as one callback. A reply that finds the queue idle is verified at once. Replies that follow within
// batchInterval wait for its end or for a full batch.
//
// Invariant: if pending is not empty, isCollecting is set.
type verificationQueue struct {
	client   *Client
	verifier *signing.Verifier

	mutex        sync.Mutex
	pending      []*inFlightRequest
	isCollecting bool
}

// addCalls verifies a full batch on the calling worker. Verification therefore uses as many cores as it
// needs, and the queue stays below fullBatchSize.
func (q *verificationQueue) addCalls(added []*inFlightRequest) {
	var fullBatch []*inFlightRequest
	q.mutex.Lock()
	q.pending = append(q.pending, added...)
	if len(q.pending) >= fullBatchSize {
		fullBatch, q.pending = q.pending, nil
	} else if !q.isCollecting {
		q.isCollecting = true
		q.client.goroutines.Go(q.collectBatches)
	}
	q.mutex.Unlock()
	if fullBatch != nil {
		q.verifyBatch(fullBatch)
	}
}

func (q *verificationQueue) collectBatches() {
	for {
		startTime := time.Now()
		q.mutex.Lock()
		batch := q.pending
		q.pending, q.isCollecting = nil, len(batch) > 0
		q.mutex.Unlock()
		if len(batch) == 0 {
			return
		}
		q.verifyBatch(batch)
		time.Sleep(batchInterval - time.Since(startTime))
	}
}

func (q *verificationQueue) verifyBatch(batch []*inFlightRequest) {
	signed := slices.DeleteFunc(slices.Clone(batch), func(call *inFlightRequest) bool { return !call.isSuccessful() })
	items := make([]signing.SignedMessage, len(signed))
	buffer := make([]byte, 0, typicalMessageBytes*len(signed))
	for index, call := range signed {
		start := len(buffer)
		buffer = signing.AppendSignedMessage(buffer, call.request.IdempotencyKey, call.request.Body, call.result.Body)
		items[index] = signing.SignedMessage{Message: buffer[start:], Signature: call.result.Signature}
	}
	for index, isValid := range q.verifier.VerifyBatch(items) {
		if result := &signed[index].result; !isValid {
			result.Status, result.Detail = platform.FetchInvalidSignature, "the reply's signature matches no configured key"
			if result.Signature == nil {
				result.Detail = "the reply has no well-formed " + signing.SignatureHeader + " header"
			}
		}
	}
	q.client.postResults(batch...)
}
