package endtoend

import (
	"net/http"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
)

func TestRenewalEndsAStreamOfThePreviousCertificate(t *testing.T) {
	t.Parallel()
	h := startCluster(t, localcluster.Config{Secure: true})
	h.depositFunds("shipper", 1)
	renewed, directory := platform.NodeID{Slot: 4}, h.cluster.GetCredentialsDirectory()
	previous, err := credentials.LoadNode(credentials.GetNodeDirectory(directory, renewed), h.cluster.GetTopology().ClusterID, renewed)
	h.requireNoError(err)
	caller := &http.Client{Transport: &http.Transport{TLSClientConfig: previous.NewMutualTLSConfig()}}
	leader, err := h.cluster.FindLeader(h.ctx, 0)
	h.requireNoError(err)
	stream, err := reprisev1connect.NewRepriseServiceClient(caller, h.cluster.GetBaseURL(leader)).StreamOutcomes(h.ctx, &reprisev1.StreamOutcomesRequest{})
	h.requireNoError(err)
	defer stream.Close()
	if !stream.Receive() {
		t.Fatalf("the stream ends before the renewal: %v", stream.Err())
	}
	time.Sleep(time.Second) // A certificate's times have whole seconds.
	requireCommand(t, true, "Renewed", "credentials", "renew", "--topology", h.cluster.GetTopologyPath(), "--credentials", directory)
	for stream.Receive() {
	}
	if h.ctx.Err() != nil {
		t.Errorf("the stream has lasted until the test's deadline: %v", stream.Err())
	}
}
