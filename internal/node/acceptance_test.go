package node

import (
	"errors"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestEmptyNodeNeedsTheAcceptanceOfAMajority(t *testing.T) {
	refusal := topology.Node{Client: "original:1"}.CheckSender(platform.NodeID{}, topology.Node{Client: "new:1"})
	errorByAnswer := map[rune]error{'r': refusal, 'g': errors.New(rpc.GroupMismatchText), 'd': errors.New("connection refused")}
	// Each peer is a member that accepts (m), is empty (e), is down (d), or refuses the address (r) or the groups (g).
	for answers, expected := range map[string]error{
		"mmmm": nil, "mmmr": nil, "dmmm": nil, "mmee": errNotAccepted, "eeee": errNotAccepted, "dddd": errNotAccepted,
		"mdrd": refusal, "ggmm": errNotAccepted, "gggd": keyspace.ErrShardMapMismatch,
	} {
		var state acceptance
		for index, answer := range answers {
			state.recordCall(index+1, answer == 'm', errorByAnswer[answer])
		}
		if err := state.getError(); !errors.Is(err, expected) {
			t.Errorf("the answers %s give %v, expected %v", answers, err, expected)
		}
	}
}
