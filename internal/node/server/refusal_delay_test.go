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
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/node/server/servertest"
	"github.com/gendry-freight/reprise/internal/rpc"
)

func TestRefusalsOfSingleStartsAreDelayedAndDisplaceNoMessage(t *testing.T) {
	const delay, maxDelayedCount = 250 * time.Millisecond, 8192
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.NewCluster(t, servertest.Config{GroupCount: 1, DownSlots: []int{0, 1, 2, 3, 4}})
		cluster.Groups[0].SetSubmitHook(func(_ context.Context, batch *reprisev1.SubmitRequest, apply applyFunc) (*reprisev1.SubmitResponse, error) {
			if len(batch.Starts) == 0 {
				return apply(batch), nil
			}
			refusal := rpc.ToAPIError(request.NewOverloadError(request.ScopeClass, 1500*time.Millisecond, "too many starts"))
			return &reprisev1.SubmitResponse{Starts: []*reprisev1.WriteResult{{Error: refusal}}}, nil
		})
		handler := server.New(server.Config{Topology: cluster.Topology, Backend: cluster.Groups[0].Nodes[0]}).Handler()
		requireAnswer := func(method, body, timeoutMs string, expectedStatus int, expectedDelay time.Duration) {
			call := httptest.NewRequest(http.MethodPost, "http://localhost/reprise.v1.RepriseService/"+method, strings.NewReader(body))
			call.Header.Set("Content-Type", "application/json")
			call.Header.Set("Connect-Timeout-Ms", timeoutMs)
			response, startTime := httptest.NewRecorder(), time.Now()
			handler.ServeHTTP(response, call)
			hasRetryAfter := response.Header().Get("Retry-After") == "2"
			if response.Code != expectedStatus || time.Since(startTime) != expectedDelay || hasRetryAfter == (expectedStatus == http.StatusOK) {
				t.Errorf("%s got %d with %v after %v, expected %d after %v",
					method, response.Code, response.Header(), time.Since(startTime), expectedStatus, expectedDelay)
			}
		}
		const start = `{"id":"c","program":"settle"}`
		requireAnswer("Start", start, "100", http.StatusTooManyRequests, 50*time.Millisecond)
		for range maxDelayedCount {
			go requireAnswer("Start", start, "", http.StatusTooManyRequests, delay)
		}
		synctest.Wait()
		requireAnswer("Start", start, "", http.StatusTooManyRequests, 0)
		requireAnswer("Send", `{"id":"m","name":"proofs"}`, "", http.StatusOK, 0)
		time.Sleep(time.Minute)
	})
}
