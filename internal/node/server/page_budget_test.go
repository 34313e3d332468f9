package server_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

type slowInspection struct {
	reprisev1connect.UnimplementedInspectionServiceHandler
}

func (slowInspection) ListTransactions(context.Context, *reprisev1.ListTransactionsRequest) (*reprisev1.ListTransactionsResponse, error) {
	time.Sleep(time.Minute)
	return &reprisev1.ListTransactionsResponse{}, nil
}

func TestConcurrentLargePagesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &topology.Topology{ClusterID: "test", Groups: []topology.Group{{Nodes: make([]topology.Node, platform.GroupSize)}}}
		handler := server.New(server.Config{Topology: cluster, Backend: largeValueBackend{}, AddRoutes: func(routes *server.Routes) {
			routes.Handle(reprisev1connect.NewInspectionServiceHandler(slowInspection{}, routes.HandlerOptions))
		}}).Handler()
		const requestCount, expectedCount = 32, 6
		statuses := make(chan int)
		for range requestCount {
			go func() {
				request := httptest.NewRequest(http.MethodPost, "http://localhost"+reprisev1connect.InspectionServiceListTransactionsProcedure, strings.NewReader(`{"page_size":10000}`))
				request.Header.Set("Content-Type", "application/json")
				response := httptest.NewRecorder()
				handler.ServeHTTP(response, request)
				statuses <- response.Code
			}()
		}
		counts := map[int]int{}
		for range requestCount {
			counts[<-statuses]++
		}
		if counts[http.StatusOK] != expectedCount || counts[http.StatusTooManyRequests] != requestCount-expectedCount {
			t.Errorf("the counts of the statuses are %v, expected %d successes and otherwise refusals", counts, expectedCount)
		}
	})
}
