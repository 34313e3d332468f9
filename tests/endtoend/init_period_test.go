package endtoend

import (
	"net"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/node"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestOldCredentialsEndTheInitializationOfATopologyWithoutAnExpiry(t *testing.T) {
	t.Parallel()
	// Every address is in use, so a node that passes the check exits too.
	const passedText = "address already in use"
	reserveAddress := func() string {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		testkit.RequireNoError(t, err)
		t.Cleanup(func() { listener.Close() })
		return listener.Addr().String()
	}
	cluster := &topology.Topology{ClusterID: "old", Groups: make([]topology.Group, 1)}
	for range platform.GroupSize {
		cluster.Groups[0].Nodes = append(cluster.Groups[0].Nodes, topology.Node{Client: reserveAddress(), Peer: reserveAddress()})
	}
	topologyPath := filepath.Join(t.TempDir(), "topology.toml")
	saveTopology := func(expiryTime time.Time) {
		cluster.InitExpiryTime = expiryTime
		testkit.RequireNoError(t, cluster.Save(topologyPath))
	}
	createCredentials := func(age time.Duration) string {
		directory, creationTime := t.TempDir(), time.Now().Add(-age)
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(creationTime))
			testkit.RequireNoError(t, credentials.Create(directory, cluster, credentials.NodeOptions{}))
		})
		return "--credentials=" + credentials.GetNodeDirectory(directory, platform.NodeID{})
	}
	oldFlag, recentFlag := createCredentials(node.InitPeriod+time.Hour), createCredentials(node.InitPeriod-time.Hour)
	initializeNode := func() (startNode func(expectedText, credentialsFlag string)) {
		flags := []string{"--topology", topologyPath, "--group=0", "--slot=0", "--data-dir", t.TempDir(), "--runtime-dir", t.TempDir()}
		requireCommand(t, true, "Initialized", append([]string{"node", "init"}, flags...)...)
		return func(expectedText, credentialsFlag string) {
			requireCommand(t, false, expectedText, append([]string{"node", credentialsFlag}, flags...)...)
		}
	}
	saveTopology(time.Time{})
	initializeNode()(passedText, recentFlag)
	startNode := initializeNode()
	for range 2 {
		startNode("the topology has no init_expires_at", oldFlag)
	}
	saveTopology(time.Now().Add(time.Hour))
	startNode(passedText, oldFlag)
	saveTopology(time.Time{})
	startNode(passedText, oldFlag)
}
