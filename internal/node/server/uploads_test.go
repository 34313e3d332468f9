package server

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
)

func TestOnlyCompleteUploadsOfOneCallerAreJoined(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, mux := newUploadStore(platform.NodeID{}), http.NewServeMux()
		mux.Handle(rpc.UploadPath, store)
		mux.HandleFunc("/echo", func(response http.ResponseWriter, request *http.Request) { _, _ = io.Copy(response, request.Body) })
		sendPart := func(path, token string, offset int, body string, expectedStatus int) string {
			t.Helper()
			request, response := httptest.NewRequest(http.MethodPost, path, strings.NewReader(body)), httptest.NewRecorder()
			request.Header = http.Header{"Authorization": {token}, rpc.UploadIDHeader: {"id"}, rpc.UploadOffsetHeader: {strconv.Itoa(offset)}}
			store.joinParts(mux).ServeHTTP(response, request)
			if response.Code != expectedStatus {
				t.Fatalf("the status is %d, expected %d: %s", response.Code, expectedStatus, response.Body)
			}
			return response.Body.String()
		}
		sendPart(rpc.UploadPath, "first", 0, "ab", http.StatusNoContent)
		sendPart(rpc.UploadPath, "second", 2, "xx", http.StatusServiceUnavailable)
		sendPart(rpc.UploadPath, "first", 2, "cd", http.StatusNoContent)
		sendPart(rpc.UploadPath, "first", 2, "cd", http.StatusServiceUnavailable)
		sendPart("/echo", "first", 6, "gh", http.StatusServiceUnavailable)
		if joined := sendPart("/echo", "first", 4, "ef", http.StatusOK); joined != "abcdef" {
			t.Errorf("the joined body is %q, expected abcdef", joined)
		}
		sendPart("/echo", "first", 4, "ef", http.StatusServiceUnavailable)

		sendPart(rpc.UploadPath, "first", 0, strings.Repeat("x", limits.MaxRequestBytes), http.StatusNoContent)
		sendPart(rpc.UploadPath, "first", limits.MaxRequestBytes, "x", http.StatusBadRequest)
		sendPart(rpc.UploadPath, "first", 0, "ab", http.StatusNoContent)
		time.Sleep(uploadTimeout + time.Second)
		sendPart("/echo", "first", 2, "cd", http.StatusServiceUnavailable)
		if pool := store.clientPool; pool.byteCount != 0 || pool.requestCount != 0 {
			t.Errorf("the pool still has %d bytes of %d uploads", pool.byteCount, pool.requestCount)
		}
	})
}
