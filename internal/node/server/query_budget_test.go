package server

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// blockingReadBackend answers every read except blockedQuery, which waits for its cancellation.
type blockingReadBackend struct {
	routing.Node
	blockedQuery *reprisev1.ReadRequest
}

func (b blockingReadBackend) Read(ctx context.Context, query *reprisev1.ReadRequest) (*reprisev1.ReadResponse, error) {
	if query == b.blockedQuery {
		<-ctx.Done()
	}
	return &reprisev1.ReadResponse{}, ctx.Err()
}

func TestKnownIssueReadsOfUnavailableGroupExhaustSharedBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupCount, unavailableGroup = 3, 2
		blockedQuery, healthyQuery := &reprisev1.ReadRequest{}, &reprisev1.ReadRequest{}
		for index := range 400 {
			key := &reprisev1.ReadKey{Map: "rates", Key: fmt.Sprint(index)}
			blockedQuery.Keys = append(blockedQuery.Keys, key)
			group := keyspace.GetOwner(keyspace.NewAddress(keyspace.Map, key.Map, key.Key), groupCount)
			if group != unavailableGroup && len(healthyQuery.Keys) < 9 {
				healthyQuery.Keys = append(healthyQuery.Keys, key)
			}
		}
		backend := newBudgetedBackend(blockingReadBackend{blockedQuery: blockedQuery}, groupCount)
		_, err := backend.Read(t.Context(), healthyQuery)
		testkit.RequireNoError(t, err)
		for range 32 {
			go backend.Read(t.Context(), blockedQuery)
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), budgetTimeout/2)
		defer cancel()
		_, err = backend.Read(ctx, healthyQuery)
		testkit.ExpectFailure(t, err)
	})
}
