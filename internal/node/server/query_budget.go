package server

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

const (
	// budgetTimeout is shorter than the time after which a router abandons a silent stream.
	budgetTimeout = 2 * time.Second
	// These are the reservations for an audit and for a decoded batch of outcomes.
	auditBytes        = 1 << 20
	outcomeBatchBytes = 16 << 20
)

// queryBudget bounds the answers that the replica is loading. Their size is not known yet, so each query reserves what
// a large answer needs. A pool of responses then counts the actual size.
type queryBudget struct {
	name      string
	maxBytes  int
	semaphore *semaphore.Weighted
}

func newQueryBudget(name string, maxBytes int) *queryBudget {
	return &queryBudget{name, maxBytes, semaphore.NewWeighted(int64(maxBytes))}
}

// runWithinBudget reserves byteCount while query runs. It waits up to budgetTimeout for the reservation.
func runWithinBudget[T any](ctx context.Context, budget *queryBudget, byteCount int, query func() (T, error)) (answer T, _ error) {
	weight := int64(min(byteCount, budget.maxBytes))
	if weight > 0 && !budget.semaphore.TryAcquire(weight) {
		waitContext, cancel := context.WithTimeout(ctx, budgetTimeout)
		defer cancel()
		if budget.semaphore.Acquire(waitContext, weight) != nil {
			if ctx.Err() != nil {
				return answer, ctx.Err()
			}
			return answer, reprisev1.NewError(rpc.Overloaded, "the node has reached its limit of %d bytes in %s", budget.maxBytes, budget.name)
		}
	}
	defer budget.semaphore.Release(weight)
	return query()
}

// budgetedBackend runs the queries of the local replica within budgets. Reads have theirs in read.Coordinator.
type budgetedBackend struct {
	routing.Node
	lookups, waits, streams *queryBudget
}

func newBudgetedBackend(backend routing.Node) *budgetedBackend {
	return &budgetedBackend{
		Node:    backend,
		lookups: newQueryBudget("pending look-ups", 512<<20),
		waits:   newQueryBudget("pending look-ups of waits", 512<<20),
		streams: newQueryBudget("pending batches of streams", 128<<20),
	}
}

func estimateLookupBytes(idCount int, includeAudit bool) int {
	if includeAudit {
		return min(idCount*auditBytes, limits.MaxLookupBytes)
	}
	return min(idCount*limits.MaxPayloadBytes, limits.MaxLookupBytes)
}

func (b *budgetedBackend) Lookup(ctx context.Context, query *reprisev1.LookupRequest) (*reprisev1.LookupResponse, error) {
	return runWithinBudget(ctx, b.lookups, estimateLookupBytes(len(query.Ids), query.IncludeAudit),
		func() (*reprisev1.LookupResponse, error) { return b.Node.Lookup(ctx, query) })
}

// longPollReservation is what each query of a wait or a stream reserves.
type longPollReservation struct {
	budget    *queryBudget
	byteCount int
}

type longPollKey struct{}

func (b *budgetedBackend) Wait(ctx context.Context, query *reprisev1.WaitRequest) (*reprisev1.Transaction, error) {
	reservation := longPollReservation{b.waits, estimateLookupBytes(1, query.IncludeAudit)}
	return b.Node.Wait(context.WithValue(ctx, longPollKey{}, reservation), query)
}

func (b *budgetedBackend) StreamOutcomes(ctx context.Context, query *reprisev1.StreamOutcomesRequest, send func(*reprisev1.OutcomeBatch) error) error {
	return b.Node.StreamOutcomes(context.WithValue(ctx, longPollKey{}, longPollReservation{b.streams, outcomeBatchBytes}), query, send)
}

// RunLongPollQuery runs a query of Config.Backend's Wait or StreamOutcomes within the server's budget. ctx is the
// context of that call, which holds no reservation between its queries.
func RunLongPollQuery[T any](ctx context.Context, query func() (T, error)) (T, error) {
	if reservation, hasBudget := ctx.Value(longPollKey{}).(longPollReservation); hasBudget {
		return runWithinBudget(ctx, reservation.budget, reservation.byteCount, query)
	}
	return query()
}
