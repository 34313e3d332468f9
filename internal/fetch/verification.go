package fetch

import (
	"sync"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/signing"
)

const (
	// maxBatchSize bounds the delay of a batch, and the work that one invalid signature causes.
	maxBatchSize = 128
	// batchInterval is the least time between two partial batches while replies keep arriving.
	batchInterval = time.Millisecond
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
	pending      []*call
	isCollecting bool
}

// add verifies a full batch on the calling worker. Verification therefore uses as many cores as it
// needs, and the queue never exceeds maxBatchSize.
func (q *verificationQueue) add(added *call) {
	var fullBatch []*call
	q.mutex.Lock()
	q.pending = append(q.pending, added)
	if len(q.pending) == maxBatchSize {
		fullBatch, q.pending = q.pending, nil
	} else if !q.isCollecting {
		q.isCollecting = true
		q.client.goroutines.Go(q.collectBatches)
	}
	q.mutex.Unlock()
	if fullBatch != nil {
		q.verify(fullBatch)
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
		q.verify(batch)
		time.Sleep(batchInterval - time.Since(startTime))
	}
}

func (q *verificationQueue) verify(batch []*call) {
	items := make([]signing.SignedMessage, len(batch))
	var buffer []byte
	for index, call := range batch {
		start := len(buffer)
		buffer = signing.AppendSignedMessage(buffer, call.request.IdempotencyKey, call.request.Body, call.result.Body)
		items[index] = signing.SignedMessage{Message: buffer[start:], Signature: call.result.Signature}
	}
	for index, isValid := range q.verifier.VerifyBatch(items) {
		if result := &batch[index].result; !isValid {
			detail := "the reply's signature matches no configured key"
			if result.Signature == nil {
				detail = "the reply has no well-formed " + signing.SignatureHeader + " header"
			}
			*result = platform.FetchResult{Status: platform.FetchInvalidSignature, HTTPStatus: result.HTTPStatus, Detail: detail}
		}
	}
	q.client.config.Post(func() {
		for _, call := range batch {
			call.finish()
		}
	})
}
