package routing

import (
	"context"
	"sync/atomic"

	"github.com/gendry-freight/reprise/internal/rpc"
)

// UnknownOutcomePrefix precedes the last error of a call for which WriteAttempts.MayHaveApplied holds.
const UnknownOutcomePrefix = "the call may have taken effect, and is safe to repeat: "

// WriteAttempts tracks the attempts of one call with side effects, which may be concurrent. The zero value has none.
type WriteAttempts struct {
	hasSucceeded, hasLostAnswer atomic.Bool
}

// TrackAttempts returns method, with each of its calls recorded in attempts.
func TrackAttempts[Client, Request, Response any](attempts *WriteAttempts, method func(Client, context.Context, Request) (Response, error),
) func(Client, context.Context, Request) (Response, error) {
	return func(client Client, ctx context.Context, request Request) (Response, error) {
		response, err := method(client, ctx, request)
		if err == nil {
			attempts.hasSucceeded.Store(true)
		} else if !rpc.IsRefusal(rpc.DecodeError(err)) {
			attempts.hasLostAnswer.Store(true)
		}
		return response, err
	}
}

// HasLostAnswer reports whether an attempt has failed without a refusal.
func (a *WriteAttempts) HasLostAnswer() bool { return a.hasLostAnswer.Load() }

// MayHaveApplied reports whether a failure of the whole call must be OUTCOME_UNKNOWN.
func (a *WriteAttempts) MayHaveApplied() bool { return a.HasLostAnswer() || a.hasSucceeded.Load() }
