package node

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
)

func TestAbandonedLookupsDoNotAccumulate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pendingIDs, answers := newQueryLimiter(maxPendingLookupIDs), make(chan struct{})
		var startedCount atomic.Int64
		lookUp := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := limitQuery(ctx, pendingIDs, maxPendingLookupIDs/4, func(func()) (*reprisev1.LookupResponse, error) {
				startedCount.Add(1)
				<-answers
				return &reprisev1.LookupResponse{}, nil
			})
			return err
		}
		for range 100 {
			if err := lookUp(); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("an unanswered look-up returns %v, expected a timeout", err)
			}
		}
		close(answers)
		if err := lookUp(); err != nil || startedCount.Load() != 5 {
			t.Errorf("the last look-up returns %v after %d have started, expected nil and 5", err, startedCount.Load())
		}
	})
}
