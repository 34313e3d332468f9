package client_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gendry-freight/reprise/client"
)

func TestInspectionThroughTunnelDoesNotRetryAfterGroupTimeout(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const tunnelAddress, groupTimeout = "localhost:1", 10 * time.Second
		cluster, handlersByAddress := newInMemoryCluster(t, 2)
		mux := http.NewServeMux()
		mux.Handle("/", handlersByAddress[cluster.Groups[0].Nodes[2].Address])
		mux.HandleFunc("/nodes/1/", func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) })
		c := connectInMemory(t, map[string]http.Handler{tunnelAddress: mux}, tunnelAddress)
		startTime := time.Now()
		_, err := c.DescribeTransaction(t.Context(), cluster.NewID("c", 1))
		if duration := time.Since(startTime); duration != groupTimeout || !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "group 1") {
			t.Errorf("DescribeTransaction returned %v after %v, expected an error that names group 1 after %v", err, duration, groupTimeout)
		}
	})
}
