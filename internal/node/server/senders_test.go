package server

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestOnlyTheOwnerOfASlotOrItsSuccessorMayCall(t *testing.T) {
	nodes := make([]topology.Node, platform.GroupSize)
	nodes[0], nodes[1] = topology.Node{Client: "original:1"}, topology.Node{Client: "second:1", Generation: 5}
	var table senderTable
	table.setAddresses(&topology.Topology{Groups: []topology.Group{{Nodes: nodes}}})
	for header, isExpected := range map[string]bool{
		"":                 true,
		"0/0 0 original:1": true,
		"0/0 0 Original:1": true,
		"0/0 0 edited:1":   false,
		"0/0 3 edited:1":   true,
		"0/0":              false,
		"0/1 0 second:1":   true, // It has to learn its generation through a call.
		"0/1 0 first:1":    false,
		"0/1 5 third:1":    false,
		"0/1 6 third:1":    true,
		"1/0 0 added:1":    true,
	} {
		request := httptest.NewRequest(http.MethodPost, "/", nil)
		request.Header.Set(rpc.SenderHeader, header)
		if err := table.checkRequest(request); (err == nil) != isExpected || topology.IsForeignAddressError(err) == isExpected {
			t.Errorf("the sender %q gets the error %v, expected acceptance = %v", header, err, isExpected)
		}
	}
}
