package schedules

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// setSecretHashes rewrites the statuses so that the nodes have hashes for endpoint. The simulator's fetcher always has
// the hash 0, so each hash is XORed with the receiver's, which preserves equality.
func (s *scenario) setSecretHashes(endpoint string, hashes map[platform.NodeID]uint32) {
	for _, node := range s.ListNodes() {
		if _, isRunning := hashes[node.ID]; isRunning {
			node.GetReplica().SetFileSecrets([]*peerpb.EndpointSecrets{{Name: endpoint}})
		}
	}
	s.World.SetMessageFilter(func(message simulation.Message) bool {
		frame := decodeFrame(message)
		if frame.Status == nil {
			return true
		}
		frame.Status.EndpointSecrets = []*peerpb.EndpointSecrets{{Name: endpoint, Hash: hashes[message.From] ^ hashes[message.To]}}
		message.Payload = wire.Encode(frame)
		s.World.Deliver(message)
		return false
	})
}

func TestKnownIssueWrongSecretThatIsNotOutvotedDecidesOutcomes(t *testing.T) {
	const wrongHash = 9
	// Each list has one hash per running node, and begins with the leader's.
	for name, test := range map[string]struct{ tiedHashes, outvotingHashes []uint32 }{
		"one credential per node": {[]uint32{wrongHash, 1, 2, 3, 4}, []uint32{wrongHash, 1, 1, 1, 1}},
		"even split":              {[]uint32{wrongHash, wrongHash, 1, 1}, []uint32{wrongHash, wrongHash, 1, 1, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			runKnownIssue(t, simulator.Options{}, func(s *scenario, isTied bool) error {
				leader, hashes, nodeHashes := s.WaitForLeader(0), test.outvotingHashes, map[platform.NodeID]uint32{}
				if isTied {
					hashes = test.tiedHashes
				}
				nodes := append([]*simulator.Node{leader}, s.listPeers(leader)...)
				for index, hash := range hashes {
					nodeHashes[nodes[index].ID] = hash
				}
				stopNodes(nodes[len(hashes):]...)
				s.setSecretHashes(script.OneShotEndpoint, nodeHashes)
				s.Hooks.OnFetch = func(node *simulator.Node, _ simulator.FetchStage, _ platform.FetchRequest) {
					s.FetchFaults.HTTPStatus = 0
					if nodeHashes[node.ID] == wrongHash {
						s.FetchFaults.HTTPStatus = http.StatusNotFound // A final refusal like 403, which the checker does not model.
					}
				}
				s.World.RunFor(5 * time.Second)
				choice := s.waitForFirstChoice(s.startScript(0, script.Instruction{Kind: script.KindFetch, Key: script.OneShotEndpoint}))
				restartNodes(nodes[len(hashes):]...)
				if choice.Status != programpb.ChoiceStatus_CHOICE_STATUS_OK {
					return fmt.Errorf("the fetch ends with %v, although a running node has a valid secret", choice.Status)
				}
				return nil
			})
		})
	}
}
