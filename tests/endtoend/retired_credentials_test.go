package endtoend

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/admin/resize"
	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
)

// newCertificateProbe returns a function that counts the nodes which accept the present certificate of owner in directory.
func (h *harness) newCertificateProbe(directory string, owner platform.NodeID) (countAcceptingNodes func() int) {
	loaded, err := credentials.LoadNode(credentials.GetNodeDirectory(directory, owner), h.cluster.GetTopology().ClusterID, owner)
	h.requireNoError(err)
	caller := &http.Client{Transport: &http.Transport{TLSClientConfig: loaded.NewMutualTLSConfig()}}
	h.Cleanup(caller.CloseIdleConnections)
	return func() (count int) {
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
}

func TestExpiredCertificateGivesNoAccess(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{Secure: true})
	// No node runs with the certificate in the copy, and it is the latest of its slot, so nothing retires it.
	owner, directory := platform.NodeID{Slot: 4}, t.TempDir()
	h.requireNoError(os.CopyFS(directory, os.DirFS(h.cluster.GetCredentialsDirectory())))
	issueCertificate := func(lifetime string) (countAcceptingNodes func() int) {
		requireCommand(t, true, "Renewed", "credentials", "renew", "--topology", h.cluster.GetTopologyPath(), "--credentials", directory, "--lifetime", lifetime, owner.String())
		return h.newCertificateProbe(directory, owner)
	}
	countForExpired, countForValid := issueCertificate("1s"), issueCertificate("1h")
	h.waitUntil("only the valid certificate is accepted", func() bool { return countForExpired() == 0 && countForValid() == platform.GroupSize })
}

func TestStartingNodeGivesAnExpiredCertificateNoAccess(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{Secure: true})
	starting, owner, directory := platform.NodeID{}, platform.NodeID{Slot: 4}, t.TempDir()
	h.requireNoError(os.CopyFS(directory, os.DirFS(h.cluster.GetCredentialsDirectory())))
	requireCommand(t, true, "Renewed", "credentials", "renew", "--topology", h.cluster.GetTopologyPath(), "--credentials", directory, "--lifetime", "1s", owner.String())
	expired, err := credentials.LoadNode(credentials.GetNodeDirectory(directory, owner), h.cluster.GetTopology().ClusterID, owner)
	h.requireNoError(err)
	for _, id := range h.cluster.GetTopology().ListNodeIDs() {
		h.requireNoError(h.cluster.Kill(id))
	}
	h.requireNoError(h.cluster.Restart(starting))
	caller := &http.Client{Transport: &http.Transport{TLSClientConfig: expired.NewMutualTLSConfig()}}
	defer caller.CloseIdleConnections()
	callMethod := func(path, body string) (answer string) {
		h.waitUntil("the node answers after the expiry", func() bool {
			if !time.Now().After(expired.GetExpiryTime()) {
				return false
			}
			response, err := caller.Post(h.cluster.GetBaseURL(starting)+path, "application/json", strings.NewReader(body))
			if err != nil {
				return false
			}
			defer response.Body.Close()
			content, err := io.ReadAll(response.Body)
			answer = string(content)
			return err == nil
		})
		return answer
	}
	if answer := callMethod("/reprise.v1.AdminService/GetNodeStatus", "{}"); !strings.Contains(answer, "has expired") {
		t.Errorf("the status is %s, expected a refusal of the certificate", answer)
	}
	answer := callMethod(registryPath+"ExchangeEntries", `{"version":1,"entries":[{"name":"forged","revision":1}]}`)
	if !strings.Contains(answer, "time_micros") || strings.Contains(answer, "forged") {
		t.Errorf("the exchange has the answer %s, expected the time and no entries", answer)
	}
}

func TestCertificateOfARetiredGroupGivesNoAccess(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{GroupCount: 2, Secure: true})
	countAcceptingNodes := h.newCertificateProbe(h.cluster.GetCredentialsDirectory(), platform.NodeID{Group: 1})
	h.runClusterCommand(true, "Group 1 is removed", "resize", "--groups", "1", "--topology", h.cluster.GetTopologyPath())
	h.waitUntil("group 0 accepts the certificate", func() bool { return countAcceptingNodes() >= platform.GroupSize })
	h.runClusterCommand(true, "is retired", "retire", "1")
	h.waitUntil("no node accepts the certificate", func() bool { return countAcceptingNodes() == 0 })
	for slot := range platform.GroupSize {
		h.waitUntil("the node knows that its group is retired", func() bool {
			_, answer := h.callWithToken(platform.NodeID{Group: 1, Slot: slot}, "", "/readyz", "")
			return strings.Contains(answer, "group 1 is retired")
		})
	}
	h.depositFunds("shipper", 1)
}

func TestCertificateOfAnAbandonedGrowthCanBeRetired(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{Secure: true})
	h.requireNoError(h.cluster.StartGroups(h.ctx, 2))
	h.requireNoError(resize.AnnounceGroups(h.ctx, h.client, h.cluster.GetTopology().Groups, 1, io.Discard))
	for slot := range platform.GroupSize {
		h.requireNoError(h.cluster.Kill(platform.NodeID{Group: 1, Slot: slot}))
	}
	countAcceptingNodes := h.newCertificateProbe(h.cluster.GetCredentialsDirectory(), platform.NodeID{Group: 1})
	h.waitUntil("group 0 accepts the certificate", func() bool { return countAcceptingNodes() == platform.GroupSize })
	h.runClusterCommand(false, "expected one of the removed groups", "retire", "2")
	h.runClusterCommand(true, "its certificates are retired", "retire", "1")
	h.waitUntil("no node accepts the certificate", func() bool { return countAcceptingNodes() == 0 })

	requireCommand(t, true, "Renewed", "credentials", "renew", "--topology", h.cluster.GetTopologyPath(), "--credentials", h.cluster.GetCredentialsDirectory())
	h.requireNoError(h.cluster.Recover())
	h.runClusterCommand(true, "Group 1 has 2048 shards", "resize", "--groups", "2", "--topology", h.cluster.GetTopologyPath())
}

func TestRenewalRetiresThePreviousCertificate(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{Secure: true})
	renewed, directory := platform.NodeID{Slot: 4}, h.cluster.GetCredentialsDirectory()
	countAcceptingNodes := h.newCertificateProbe(directory, renewed)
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
