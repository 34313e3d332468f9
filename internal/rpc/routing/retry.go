package routing

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/contexttime"
	"github.com/gendry-freight/reprise/internal/rpc"
)

const (
	// defaultAttemptTimeout ends an attempt whose node answers probes but not the request.
	defaultAttemptTimeout = 10 * time.Second
	// establishedDuration is the time after which a long poll has outlived the detection of a failed
	// node, so that its failure starts a new series of retries.
	establishedDuration = 2 * probeTimeout

	// immediateRetryCount lets a caller leave a failed node and follow one hint without delay.
	immediateRetryCount = 2
	minRetryDelay       = 5 * time.Millisecond
	maxRetryDelay       = 100 * time.Millisecond
	// RedirectRetryDelay is the longest interval between two attempts on a moving shard.
	RedirectRetryDelay = 20 * time.Millisecond
)

// Backoff computes exponential, jittered delays between retries. The zero value is ready for use.
type Backoff struct {
	failureCount int
}

// RecordFailure returns the delay before the retry of an attempt that failed with err, at least its RetryAfterMs.
func (b *Backoff) RecordFailure(err *reprisev1.Error) time.Duration {
	b.failureCount++
	if b.failureCount <= immediateRetryCount && err.Code != rpc.Overloaded {
		return 0
	}
	exponent := min(max(b.failureCount-immediateRetryCount-1, 0), 16)
	delay := min(minRetryDelay<<exponent, maxRetryDelay)
	if err.ShardMapEpoch != nil {
		delay = min(delay, RedirectRetryDelay)
	}
	retryAfter := time.Duration(err.GetRetryAfterMs()) * time.Millisecond
	return max(delay/2+rand.N(delay/2), retryAfter+rand.N(retryAfter/2+1))
}

// Wait records the failure err and sleeps until the retry is due. It returns false if ctx ends first.
func (b *Backoff) Wait(ctx context.Context, err *reprisev1.Error) bool {
	return contexttime.Sleep(ctx, b.RecordFailure(err))
}

// call is one request to one group.
type call struct {
	group int
	// hasMoved is set for a request about keys or IDs. It reports whether one of them is no longer in group.
	hasMoved func(*keyspace.ShardMap) bool
	// timeout limits the time that an attempt waits without progress. Zero selects the default.
	timeout    time.Duration
	isLongPoll bool
	// acceptsFollower marks a request that any replica serves. Its failures say nothing about the leader.
	acceptsFollower bool
	// bypassesGateway marks a request that no node forwards to the group.
	bypassesGateway bool
	// retriesOverload makes a forwarding router retry OVERLOADED too.
	retriesOverload bool
	// invoke makes one attempt. rpc.DecodeError classifies its error.
	invoke func(ctx context.Context, node Node, progress *attempt) error
}

// runAttempt makes one attempt on the node slotOffset slots after the presumed leader.
func (r *Router) runAttempt(ctx context.Context, current call, slotOffset int) *reprisev1.Error {
	if r.config.LocalOnly {
		// Once shards move, only the replica can tell a redirect from a wrong node.
		if current.group != r.config.LocalID.Group && (current.hasMoved == nil || r.GetShardMap().IsInitial()) {
			return reprisev1.NewError(rpc.NotLeader, "node %s is not in group %d", r.config.LocalID, current.group)
		}
		return rpc.DecodeError(current.invoke(ctx, r.config.Local, new(attempt)))
	}
	members := r.table.Load().groups[current.group]
	if gateway := members.gateway.Load(); gateway != nil && !current.bypassesGateway {
		err := rpc.DecodeError(gateway.runAttempt(ctx, current))
		if isNodeFailure(ctx, err) {
			r.signalFailure()
			contexttime.Sleep(ctx, maxRetryDelay) // An immediate retry would precede the change of the gateway.
		}
		return err
	}
	slot := (members.getLeaderSlot() + slotOffset) % len(members.watchdogs)
	err := rpc.DecodeError(members.watchdogs[slot].runAttempt(ctx, current))
	if ctx.Err() == nil && !current.acceptsFollower {
		members.outage.recordAttempt(isNodeFailure(ctx, err))
	}
	if isNodeFailure(ctx, err) && !current.acceptsFollower {
		members.recordFailure(slot, err)
		r.signalFailure()
	}
	if err.GetShardMapEpoch() > r.GetShardMap().GetEpoch() {
		r.followRedirect(ctx, platform.NodeID{Group: current.group, Slot: slot}, err.GetShardMapEpoch())
	}
	return err
}

func isNodeFailure(ctx context.Context, err *reprisev1.Error) bool {
	return rpc.IsRetryable(err) && err.Code != rpc.Overloaded && err.ShardMapEpoch == nil && ctx.Err() == nil
}

func (r *Router) signalFailure() {
	select {
	case r.failures <- struct{}{}:
	default:
	}
}

// shouldRetry reports whether this router's configuration retries a failure with code.
func (r *Router) shouldRetry(code request.Code, retriesOverload bool) bool {
	return code.IsRetryable() && !r.config.LocalOnly &&
		(code != request.Overloaded || retriesOverload || r.config.RetryTimeout == 0)
}

// ErrShardMoved ends a call whose hasMoved holds. The caller routes its request again.
var ErrShardMoved = errors.New("a shard has moved to another group")

// runKeyedCall is runCall for a request to the group that getGroup selects in the present shard map.
func (r *Router) runKeyedCall(ctx context.Context, getGroup func(*keyspace.ShardMap) int, current call) error {
	current.hasMoved = func(shardMap *keyspace.ShardMap) bool { return getGroup(shardMap) != current.group }
	for {
		current.group = getGroup(r.GetShardMap())
		if err := r.runCall(ctx, current); !errors.Is(err, ErrShardMoved) {
			return err
		}
	}
}

// runCall makes attempts until one succeeds or retrying ends. It reports a missing answer as
// UNAVAILABLE, so a caller with side effects must track itself whether an attempt may have applied.
func (r *Router) runCall(ctx context.Context, current call) error {
	var (
		backoff          Backoff
		lastErr          *reprisev1.Error
		firstFailureTime time.Time
		// wasLeaderless is set once a node has answered that it knows no leader.
		wasLeaderless bool
		// wasUnauthenticated refers to the previous attempt.
		wasUnauthenticated bool
		isCounted          bool
	)
	for slotOffset, hasBegun := 0, false; ctx.Err() == nil; hasBegun = true {
		if !isCounted {
			release, mayWait := r.countWaitingCall(current, hasBegun)
			if !mayWait {
				lastErr = reprisev1.NewError(rpc.Unavailable, "it does not answer, and too many calls wait for it")
				break
			}
			isCounted = release != nil
			if isCounted {
				defer release()
			}
		}
		startTime := time.Now()
		err := r.runAttempt(ctx, current, slotOffset)
		if err == nil {
			return nil
		}
		isEstablished := current.isLongPoll && time.Since(startTime) > establishedDuration
		// A node ends a long poll when its token expires or is revoked. The next attempt may have a new token.
		if err.Code == rpc.Unauthenticated && current.isLongPoll && (isEstablished || !wasUnauthenticated) {
			wasUnauthenticated = true
			continue
		}
		wasUnauthenticated = false
		if !rpc.IsRetryable(err) || r.config.LocalOnly && err.Code != rpc.OutcomeUnknown {
			return err
		}
		if isEstablished {
			backoff, lastErr, wasLeaderless = Backoff{}, nil, false
		}
		if ctx.Err() != nil {
			break
		}
		if current.hasMoved != nil && current.hasMoved(r.GetShardMap()) {
			return ErrShardMoved
		}
		if lastErr == nil {
			firstFailureTime = time.Now()
		}
		lastErr, wasLeaderless = err, wasLeaderless || (err.Code == rpc.NotLeader && err.LeaderSlot == nil)
		if current.acceptsFollower {
			slotOffset++
		}
		isDelayed := r.config.AwaitUpgrade != nil && err.Code != rpc.Overloaded && r.config.AwaitUpgrade(ctx, firstFailureTime)
		isExpired := !isDelayed && r.hasRetryTimedOut(current, time.Since(firstFailureTime), isNodeFailure(ctx, err))
		if isExpired || !r.shouldRetry(request.Code(err.Code), current.retriesOverload) || !backoff.Wait(ctx, err) {
			break
		}
	}
	if lastErr == nil {
		return ctx.Err()
	}
	if current.acceptsFollower && lastErr.Code == rpc.Unavailable {
		return lastErr // It may be about another group than the one that was asked.
	}
	if wasLeaderless && lastErr.Code != rpc.Overloaded {
		lastErr = reprisev1.NewError(lastErr.Code, "it had no leader, see 'reprise cluster status' (last attempt: %s)", lastErr.Message)
	}
	return newUnavailableError(current.group, lastErr)
}

// runCallWithEffects is runCall for a request with side effects. It also reports whether a failed attempt may have applied.
func runCallWithEffects[Response any](ctx context.Context, r *Router, group int, timeout time.Duration,
	invoke func(context.Context, Node) (*Response, error)) (response *Response, mayHaveApplied bool, err error) {
	err = r.runCall(ctx, call{group: group, timeout: timeout, invoke: func(ctx context.Context, node Node, _ *attempt) (err error) {
		response, err = invoke(ctx, node)
		mayHaveApplied = mayHaveApplied || err != nil && !rpc.IsRefusal(rpc.DecodeError(err))
		return err
	}})
	return response, mayHaveApplied, err
}

// newUnavailableError reports that retries ended with the retryable error lastErr.
func newUnavailableError(group int, lastErr *reprisev1.Error) *reprisev1.Error {
	if lastErr.Code == rpc.Overloaded {
		return lastErr
	}
	return reprisev1.NewError(rpc.Unavailable, "group %d is unavailable: %s", group, lastErr.Message)
}

// selectError returns firstErr, unless that is a context's error and one of failures names a cause.
func selectError(firstErr error, failures []error) error {
	for _, err := range append([]error{firstErr}, failures...) {
		if _, namesCause := err.(*reprisev1.Error); namesCause {
			return err
		}
	}
	return firstErr
}
