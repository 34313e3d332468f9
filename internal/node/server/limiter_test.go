package server

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
)

func TestRequestLimiterBoundsRequestsAndBytes(t *testing.T) {
	var whileHandling func()
	routes := &Routes{mux: http.NewServeMux(), accessByPattern: map[string]access{}}
	routes.Handle("/", http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if _, err := io.ReadAll(request.Body); err != nil {
			_ = errorWriter.Write(response, request, err)
		} else if action := whileHandling; action != nil {
			whileHandling = nil
			action()
		}
	}))
	handler := newRequestLimiter(routes)
	handler.defaultPool = newRequestPool("tests", 2, 100, 80)
	requireResponse := func(path string, byteCount int, hasLength bool, expectedStatus int, expectedText string) {
		t.Helper()
		request, response := httptest.NewRequest(http.MethodPost, path, strings.NewReader(strings.Repeat(" ", byteCount))), httptest.NewRecorder()
		if !hasLength {
			request.ContentLength = -1
		}
		handler.ServeHTTP(response, request)
		if response.Code != expectedStatus || !strings.Contains(response.Body.String(), expectedText) {
			t.Errorf("%d bytes: got %d %s; expected %d %s", byteCount, response.Code, response.Body, expectedStatus, expectedText)
		}
	}
	for _, hasLength := range []bool{true, false, true} {
		requireResponse("/", 81, hasLength, http.StatusBadRequest, "81 bytes exceed the limit of 80")
		whileHandling = func() {
			requireResponse("/", 21, hasLength, http.StatusTooManyRequests, "limit of 100 bytes in tests")
			whileHandling = func() {
				requireResponse("/", 0, hasLength, http.StatusTooManyRequests, "limit of 2 requests in tests")
				for _, procedure := range []string{
					reprisev1connect.AdminServiceGetNodeStatusProcedure, reprisev1connect.UpgradeServiceGetNodeVersionProcedure,
					reprisev1connect.UpgradeServiceGetUpgradeStatusProcedure, reprisev1connect.UpgradeServiceAdvanceUpgradeProcedure,
				} {
					requireResponse(procedure, 2, hasLength, http.StatusOK, "")
				}
			}
			requireResponse("/", 20, hasLength, http.StatusOK, "")
		}
		requireResponse("/", 80, hasLength, http.StatusOK, "")
	}
}

func TestHostsOfTheTopologyAreAllowed(t *testing.T) {
	guard := newRequestGuard(&reprisev1.Topology{Groups: []*reprisev1.GroupAddresses{{Addresses: []string{"Node-1.example:7000"}}}}, 0, nil)
	for host, isAllowed := range map[string]bool{"node-1.example:7000": true, "node-2.example:7000": false} {
		if err := guard.checkRequest(&http.Request{Method: http.MethodGet, Host: host}); (err == nil) != isAllowed {
			t.Errorf("%s: got %v", host, err)
		}
	}
}
