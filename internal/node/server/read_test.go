package server_test

import (
	"context"
	"net/http/httptest"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/topology"
)

type backendWithoutReplica struct{ routing.Node }

func (backendWithoutReplica) Read(context.Context, *reprisev1.ReadRequest) (*reprisev1.ReadResponse, error) {
	return nil, reprisev1.NewError(rpc.NotLeader, "the replica is restarting")
}

func TestReadWithoutReplicaIsUnavailable(t *testing.T) {
	cluster := &topology.Topology{ClusterID: "test", Groups: []topology.Group{{Nodes: make([]topology.Node, platform.GroupSize)}}}
	node := httptest.NewServer(server.New(server.Config{Topology: cluster, Backend: backendWithoutReplica{}}).Handler())
	defer node.Close()
	_, err := reprisev1connect.NewRepriseServiceClient(node.Client(), node.URL).Read(t.Context(),
		&reprisev1.ReadRequest{Keys: []*reprisev1.ReadKey{{Counter: "accounts", Key: "a"}}})
	requireError(t, rpc.DecodeError(err), rpc.Unavailable, "the replica is restarting")
}
