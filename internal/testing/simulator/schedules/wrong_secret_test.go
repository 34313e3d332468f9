package schedules

import (
	"net/http"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
	"github.com/gendry-freight/reprise/internal/topology"
)

const wrongFingerprint = 9

// assignSecrets gives fingerprints to the first nodes, whose files list listed. The service refuses the requests of those
// with wrongFingerprint.
func (s *scenario) assignSecrets(nodes []*simulator.Node, listed []uint32, fingerprints ...topology.Fingerprint) {
	isWrong := map[*simulator.Node]bool{}
	for index, fingerprint := range fingerprints {
		nodes[index].SetSecrets(script.OneShotEndpoint, fingerprint, listed...)
		isWrong[nodes[index]] = fingerprint == wrongFingerprint
	}
	s.Hooks.OnFetch = func(node *simulator.Node, _ simulator.FetchStage, _ platform.FetchRequest) {
		s.FetchFaults.HTTPStatus = 0
		if isWrong[node] {
			s.FetchFaults.HTTPStatus = http.StatusNotFound // A final refusal like 403, which the checker does not model.
		}
	}
	s.World.RunFor(5 * time.Second)
}

func TestNodeWithAnAcceptedSecretSends(t *testing.T) {
	for name, change := range map[string]func(s *scenario, nodes []*simulator.Node){
		"wrong leader": func(s *scenario, nodes []*simulator.Node) { s.assignSecrets(nodes, nil, wrongFingerprint) },
		"rotation":     func(s *scenario, nodes []*simulator.Node) { s.assignSecrets(nodes, nil, wrongFingerprint, 2, 2, 2) },
		"one credential per node": func(s *scenario, nodes []*simulator.Node) {
			s.assignSecrets(nodes, []uint32{2, 3, 4, 5, 6}, wrongFingerprint, 2, 3, 4, 5)
		},
		"no two nodes agree": func(s *scenario, nodes []*simulator.Node) { s.assignSecrets(nodes, nil, wrongFingerprint, 1, 2, 3, 4) },
		"even split": func(s *scenario, nodes []*simulator.Node) {
			stopNodes(nodes[4])
			s.assignSecrets(nodes, nil, wrongFingerprint, wrongFingerprint, 1, 1)
		},
		"most running nodes are wrong": func(s *scenario, nodes []*simulator.Node) {
			s.assignSecrets(nodes, nil, 1, 1, 1, wrongFingerprint, wrongFingerprint)
			stopNodes(nodes[:2]...)
			s.World.RunFor(10 * time.Second)
		},
	} {
		runSchedule(t, name, simulator.Options{}, func(s *scenario) {
			leader := s.WaitForLeader(0)
			nodes := append([]*simulator.Node{leader}, s.listPeers(leader)...)
			s.assignSecrets(nodes, nil, 1, 1, 1, 1, 1)
			change(s, nodes)
			s.requireFetchStatus(s.startScript(0, script.Instruction{Kind: script.KindFetch, Key: script.OneShotEndpoint}), fetchSucceeded)
			s.assignSecrets(nodes, nil, 1, 1, 1, 1, 1)
		})
	}
}

func TestGroupKeepsItsLeaderWhileNoSecretIsAccepted(t *testing.T) {
	runSchedule(t, "", simulator.Options{}, func(s *scenario) {
		s.WaitForLeader(0)
		nodes := s.GetGroup(0)
		s.assignSecrets(nodes, []uint32{1}, wrongFingerprint, wrongFingerprint, wrongFingerprint, wrongFingerprint, wrongFingerprint)
		leader := s.WaitForLeader(0)
		id := s.startScript(0, script.Instruction{Kind: script.KindFetch, Key: script.OneShotEndpoint})
		s.World.RunFor(10 * time.Second)
		s.commitTransactions(0, 1)
		s.require(s.WaitForLeader(0) == leader, "the leader has changed, although no node may send")
		s.assignSecrets(nodes, []uint32{1}, 1)
		s.requireFetchStatus(id, fetchSucceeded)
		s.assignSecrets(nodes, nil, 1, 1, 1, 1, 1)
	})
}
