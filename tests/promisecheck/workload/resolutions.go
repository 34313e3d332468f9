package workload

import (
	"context"
	"encoding/json"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

const (
	operatorInterval = 200 * time.Millisecond
	operatorTimeout  = 2 * time.Second
)

// resolveRequests is the operator who ends the waits of requests that no attempt can answer, until ctx ends.
func (w *Workload) resolveRequests(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(operatorInterval) {
		resolutions := w.listResolutions(ctx)
		callContext, cancel := context.WithTimeout(ctx, operatorTimeout)
		w.client.ResolveAll(callContext, resolutions) // The next round repeats a failed one.
		cancel()
	}
}

func (w *Workload) listResolutions(ctx context.Context) (resolutions []client.Resolution) {
	ctx, cancel := context.WithTimeout(ctx, operatorTimeout)
	defer cancel()
	for request, err := range w.client.ListUnresolvedRequests(ctx) {
		if err != nil {
			break // A group is unavailable, or runs an earlier release.
		}
		w.mutex.Lock()
		input := w.starts[request.TransactionID].Input
		w.mutex.Unlock()
		// A restored cluster's workload does not know the input.
		var body schema.QuoteRequest
		hasInvalidSignature := json.Unmarshal(request.Body, &body) == nil && body.Behavior.HasInvalidSignature()
		if !request.IsFromRestore && (request.IsHeld || hasInvalidSignature && input.FetchTimeoutMillis == 0) {
			resolutions = append(resolutions, client.Resolution{TransactionID: request.TransactionID, Key: request.Key, Action: client.ResolveUnknown})
		}
	}
	return resolutions
}
