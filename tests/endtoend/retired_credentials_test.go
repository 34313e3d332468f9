package endtoend

import (
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
)

func TestRenewalRetiresThePreviousCertificate(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{Secure: true})
	renewed, directory := platform.NodeID{Slot: 4}, h.cluster.GetCredentialsDirectory()
	previous, err := credentials.LoadNode(credentials.GetNodeDirectory(directory, renewed), h.cluster.GetTopology().ClusterID, renewed)
	h.requireNoError(err)
	caller := &http.Client{Transport: &http.Transport{TLSClientConfig: previous.NewMutualTLSConfig()}}
	defer caller.CloseIdleConnections()
	countAcceptingNodes := func() (count int) {
		for _, id := range h.cluster.GetTopology().ListNodeIDs() {
			response, err := caller.Post(h.cluster.GetBaseURL(id)+registryPath+"ListEntries", "application/json", strings.NewReader("{}"))
			if err != nil {
				continue
			}
			_, _ = io.Copy(io.Discard, response.Body) // The connection must stay open across the renewal.
			response.Body.Close()
			if response.StatusCode == http.StatusOK {
				count++
			}
		}
		return count
	}
	h.waitUntil("every node accepts the certificate", func() bool { return countAcceptingNodes() == platform.GroupSize })
	for _, address := range h.cluster.GetClientAddresses() {
		h.waitForClusterStatus(address, "the node has connections to its peers", isClusterHealthy)
	}
	time.Sleep(time.Second) // A certificate's times have whole seconds.
	requireCommand(t, true, "Renewed", "credentials", "renew", "--topology", h.cluster.GetTopologyPath(), "--credentials", directory)
	h.waitUntil("no node accepts the previous certificate", func() bool {
		isRetired := countAcceptingNodes() == 0
		for _, address := range h.cluster.GetClientAddresses() {
			if status, _ := h.client.GetClusterStatus(h.ctx, address); strings.Contains(status.String(), "is retired") {
				t.Fatalf("the status from %s reports a retired certificate: %v", address, status)
			}
		}
		return isRetired
	})
	for _, address := range h.cluster.GetClientAddresses() {
		h.waitForClusterStatus(address, "the node reaches its peers with the new certificate", isClusterHealthy)
	}
	h.depositFunds("shipper", 1)
}

func TestTokenOfAnotherClusterIsNotReportedAsRevoked(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{Secure: true})
	other, otherDirectory := h.cluster.GetTopology().Clone(), t.TempDir()
	other.ClusterID = "other"
	h.requireNoError(credentials.Create(otherDirectory, other, credentials.NodeOptions{}))
	requireCommand(t, false, `belongs to cluster "other"`, "token", "revoke", filepath.Join(otherDirectory, credentials.AdministratorTokenFileName),
		"--address", h.cluster.GetClientAddresses()[0], "--token", h.cluster.GetCredentials().Token,
		"--ca", filepath.Join(h.cluster.GetCredentialsDirectory(), credentials.CAFileName))
}
