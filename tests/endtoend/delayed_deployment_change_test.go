package endtoend

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/localcluster"
)

func TestDelayedAttemptUndoesNoLaterChangeOfADeployment(t *testing.T) {
	t.Parallel()
	first, second := buildVersion(t, "1"), buildVersion(t, "2")
	c := startProgramCluster(t, first.path, localcluster.Config{GroupCount: 1})
	h := &harness{T: t, ctx: c.ctx, cluster: c.nodes, client: c.client}
	// Each function delivers a copy of one attempt, and returns its status.
	delayedAttempts := make(chan func() int, 100)
	tunnelClient := h.connectThroughWrappedTunnel(func(proxy http.Handler) http.Handler {
		return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if path := request.URL.Path; path == reprisev1connect.AdminServiceActivateDeploymentProcedure || path == reprisev1connect.AdminServiceChangeDeploymentProcedure {
				body, _ := io.ReadAll(request.Body) // A truncated body gets another status than expected.
				copied := request.Clone(h.ctx)
				request.Body, copied.Body = io.NopCloser(bytes.NewReader(body)), io.NopCloser(bytes.NewReader(body))
				delayedAttempts <- func() int {
					recorder := httptest.NewRecorder()
					proxy.ServeHTTP(recorder, copied)
					return recorder.Code
				}
			}
			proxy.ServeHTTP(response, request)
		})
	})
	deliverAttempts := func() {
		if len(delayedAttempts) == 0 {
			t.Fatal("no attempt has passed the proxy")
		}
		for len(delayedAttempts) > 0 {
			if status := (<-delayedAttempts)(); status != http.StatusConflict {
				t.Errorf("a delayed attempt has got the status %d, expected %d", status, http.StatusConflict)
			}
		}
	}

	executable, err := os.ReadFile(second.path)
	h.requireNoError(err)
	_, err = tunnelClient.Deploy(h.ctx, executable)
	h.requireNoError(err)
	h.requireCommand(true, "Activated deployment "+first.id, "deployment", "rollback")
	deliverAttempts()
	h.requireDeployment(second, "inactive, 0 open, 0 held")

	_, err = tunnelClient.ResumeDeployment(h.ctx, first.id)
	h.requireNoError(err)
	h.requireCommand(true, "Paused", "deployment", "pause", first.id)
	deliverAttempts()
	h.requireDeployment(first, "paused, 0 open, 0 held")
}
