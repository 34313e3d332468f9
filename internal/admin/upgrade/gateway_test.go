package upgrade

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

func TestBridgeAsGatewayIsNotAnEarlierRelease(t *testing.T) {
	bridge := httptest.NewServer(http.NotFoundHandler())
	defer bridge.Close()
	address := bridge.Listener.Addr().String()
	topology := &reprisev1.Topology{Groups: []*reprisev1.GroupAddresses{{Addresses: slices.Repeat([]string{address}, platform.GroupSize)}}}
	router := routing.New(routing.Config{Topology: topology, Transport: rpc.NewTransport(rpc.Credentials{})})
	router.SetGateway(address)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := (&Cluster{Router: router, OnProgress: func(string) { cancel() }}).waitUntilPrepared(ctx)
	if expected := "still waits for a connection to the addresses"; err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("waitUntilPrepared returns %v, expected an error with %q", err, expected)
	}
}
