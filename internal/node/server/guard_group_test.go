package server

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
)

func TestCallerWithOtherGroupsIsRefused(t *testing.T) {
	newTopology := func(groupCount int) *reprisev1.Topology {
		topology := &reprisev1.Topology{ClusterId: "cluster"}
		for range groupCount {
			topology.Groups = append(topology.Groups, &reprisev1.GroupAddresses{})
		}
		return topology
	}
	server := httptest.NewServer(newRequestGuard(newTopology(3), 1, http.NotFoundHandler()))
	defer server.Close()
	transport := rpc.NewTransport(rpc.Credentials{})
	for name, caller := range map[string]struct{ groupCount, group int }{
		"same": {3, 1}, "longer": {4, 1}, "shorter": {2, 1}, "reordered": {3, 2},
	} {
		node := transport.NewGroupMember(server.Listener.Addr().String(), newTopology(caller.groupCount), platform.NodeID{Group: caller.group})
		_, err := node.GetNodeStatus(t.Context())
		if isRefused := strings.Contains(err.Error(), "the topologies differ"); isRefused != (name != "same") {
			t.Errorf("the caller with the %s topology gets %v", name, err)
		}
	}
}
