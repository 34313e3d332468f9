package schedules

import (
	"errors"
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

const wrongSecretHash = 9

// assignSecrets gives hashes to the first nodes. The service refuses the requests of those with wrongSecretHash.
func (s *scenario) assignSecrets(nodes []*simulator.Node, hashes ...uint32) {
	nodeHashes := map[platform.NodeID]uint32{}
	for index, hash := range hashes {
		nodeHashes[nodes[index].ID] = hash
	}
	s.setSecretHashes(script.OneShotEndpoint, nodeHashes)
	s.Hooks.OnFetch = func(node *simulator.Node, _ simulator.FetchStage, _ platform.FetchRequest) {
		s.FetchFaults.HTTPStatus = 0
		if nodeHashes[node.ID] == wrongSecretHash {
			s.FetchFaults.HTTPStatus = http.StatusNotFound // A final refusal like 403, which the checker does not model.
		}
	}
	s.World.RunFor(5 * time.Second)
}

func TestFetchWaitsWhileTheSecretsAreSplitEvenly(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		leader := s.WaitForLeader(0)
		nodes := append([]*simulator.Node{leader}, s.listPeers(leader)...)
		stopNodes(nodes[4])
		s.assignSecrets(nodes, wrongSecretHash, wrongSecretHash, 1, 1)
		id := s.startScript(0, script.Instruction{Kind: script.KindFetch, Key: script.OneShotEndpoint})
		s.World.RunFor(time.Second)
		s.commitTransactions(0, 1)
		s.require(s.WaitForLeader(0) == leader, "the leader has changed, although no node may send")
		s.assignSecrets(nodes, wrongSecretHash, 1, 1, 1)
		status := s.waitForFirstChoice(id).Status
		s.require(status == programpb.ChoiceStatus_CHOICE_STATUS_OK, "the fetch ends with %v", status)
		restartNodes(nodes[4])
	})
}

func TestMajorityOfSecretsKeepsFetchingAfterOneOfItsNodesStops(t *testing.T) {
	for name, stoppedIndex := range map[string]int{"leader": 0, "follower": 1} {
		runSchedule(t, name, simulator.Options{}, func(s *scenario) {
			leader := s.WaitForLeader(0)
			nodes := append([]*simulator.Node{leader}, s.listPeers(leader)...)
			s.assignSecrets(nodes, 1, 1, 1, wrongSecretHash, wrongSecretHash)
			stopNodes(nodes[stoppedIndex])
			s.World.RunFor(10 * time.Second)
			status := s.waitForFirstChoice(s.startScript(0, script.Instruction{Kind: script.KindFetch, Key: script.OneShotEndpoint})).Status
			s.require(status == programpb.ChoiceStatus_CHOICE_STATUS_OK, "the fetch ends with %v", status)
			restartNodes(nodes[stoppedIndex])
		})
	}
}

func TestKnownIssueWrongSecretThatIsNotOutvotedDecidesOutcomes(t *testing.T) {
	runKnownIssue(t, simulator.Options{}, func(s *scenario, hasCredentialPerNode bool) error {
		leader, hashes := s.WaitForLeader(0), []uint32{wrongSecretHash, 1, 1, 1, 1}
		if hasCredentialPerNode {
			hashes = []uint32{wrongSecretHash, 1, 2, 3, 4}
		}
		s.assignSecrets(append([]*simulator.Node{leader}, s.listPeers(leader)...), hashes...)
		choice := s.waitForFirstChoice(s.startScript(0, script.Instruction{Kind: script.KindFetch, Key: script.OneShotEndpoint}))
		if choice.Status != programpb.ChoiceStatus_CHOICE_STATUS_OK {
			return fmt.Errorf("the fetch ends with %v, although a running node has a valid secret", choice.Status)
		}
		return nil
	})
}

func TestKnownIssueEvenSplitOfSecretsStopsFetches(t *testing.T) {
	runKnownIssue(t, simulator.Options{}, func(s *scenario, isSplitEvenly bool) error {
		leader, hashes := s.WaitForLeader(0), []uint32{1, 1, 1, wrongSecretHash}
		if isSplitEvenly {
			hashes[2] = wrongSecretHash
		}
		nodes := append([]*simulator.Node{leader}, s.listPeers(leader)...)
		stopNodes(nodes[4])
		s.assignSecrets(nodes, hashes...)
		violation := errors.New("the fetch waits, although the leader has a valid secret")
		s.Hooks.OnFetch = func(*simulator.Node, simulator.FetchStage, platform.FetchRequest) { violation = nil }
		s.startScript(0, script.Instruction{Kind: script.KindFetch, Key: script.OneShotEndpoint})
		s.World.RunFor(10 * time.Second)
		defer restartNodes(nodes[4])
		defer s.assignSecrets(nodes, 1, 1, 1, 1)
		return violation
	})
}
