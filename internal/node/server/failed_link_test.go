package server_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/node/server/servertest"
	"github.com/gendry-freight/reprise/internal/platform"
)

// Nodes are indexes of the topology's node IDs. The leader of group 1 has slot 0.
const linkedNodeCount, forwarderIndex, leaderIndex = 2 * platform.GroupSize, 0, platform.GroupSize

// linkMatrix says whether one node can connect to another.
type linkMatrix [linkedNodeCount][linkedNodeCount]bool

// hasPath is the model of routing.
func (m *linkMatrix) hasPath(from, maxRelayCount int) bool {
	for next, isUp := range m[from] {
		if isUp && (next == leaderIndex || maxRelayCount > 0 && m.hasPath(next, maxRelayCount-1)) {
			return true
		}
	}
	return false
}

func TestForwardedRequestUsesUpToTwoRelays(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		var links linkMatrix
		random, relayCount := rand.New(rand.NewPCG(seed, 0)), 1+int(seed%2)
		for !links.hasPath(forwarderIndex, relayCount) || links.hasPath(forwarderIndex, relayCount-1) {
			for index := range linkedNodeCount * linkedNodeCount {
				links[index/linkedNodeCount][index%linkedNodeCount] = random.IntN(5) == 0
			}
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			cluster := servertest.NewCluster(t, servertest.Config{GroupCount: 2})
			forwarder := &servertest.Node{Address: startLinkedServers(t, cluster, &links)[forwarderIndex].Listener.Addr().String()}
			id := cluster.NewID("c", 1)
			for _, call := range [][3]string{
				{"Start", `{"id":%q,"program":"settle"}`, `"duplicate"`}, {"Lookup", `{"ids":[%q]}`, "open"}, {"Wait", `{"id":%q,"timeout_ms":1}`, "open"},
			} {
				if _, body := postJSON(t, forwarder, call[0], fmt.Sprintf(call[1], id)); !strings.Contains(body, call[2]) {
					t.Fatalf("%s through %d relays returned %s, expected %s", call[0], relayCount, body, call[2])
				}
			}
		})
	}
}

// startLinkedServers serves the backends of cluster again. A node's topology has a closed address for each failed link.
func startLinkedServers(t *testing.T, cluster *servertest.Cluster, links *linkMatrix) (servers []*httptest.Server) {
	ids, closedAddress := cluster.Topology.ListNodeIDs(), servertest.ReserveClosedAddress(t)
	for range ids {
		servers = append(servers, httptest.NewUnstartedServer(nil))
	}
	for from, self := range ids {
		addresses := *cluster.Topology
		addresses.Groups = slices.Clone(addresses.Groups)
		for to, id := range ids {
			nodes := slices.Clone(addresses.Groups[id.Group].Nodes)
			addresses.Groups[id.Group].Nodes, nodes[id.Slot].Client = nodes, closedAddress
			if links[from][to] {
				nodes[id.Slot].Client = servers[to].Listener.Addr().String()
			}
		}
		config := servers[from].Config
		config.Handler = server.New(server.Config{
			Self: self, Topology: &addresses, Backend: cluster.Groups[self.Group].Nodes[self.Slot], Logger: slog.New(slog.DiscardHandler),
			ForwardTimeout: 20 * time.Second,
		}).Handler()
		config.Protocols = new(http.Protocols)
		config.Protocols.SetHTTP1(true)
		config.Protocols.SetUnencryptedHTTP2(true)
		servers[from].Start()
		t.Cleanup(servers[from].Close)
	}
	return servers
}
