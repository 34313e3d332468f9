package credentials

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestNodeStartsWithAClockBeforeItsCertificate(t *testing.T) {
	directory, self := t.TempDir(), platform.NodeID{}
	testkit.RequireNoError(t, Create(directory, newTopology("c"), NodeOptions{}))
	synctest.Test(t, func(t *testing.T) { // Its clock begins in the year 2000.
		node, err := LoadNode(GetNodeDirectory(directory, self), "c", self)
		testkit.RequireNoError(t, err)
		if now := node.NewMutualTLSConfig().Time(); now.Before(node.certificate.Load().Leaf.NotBefore) {
			t.Errorf("handshakes use the time %v, at which the certificate is not yet valid", now)
		}
	})
}

func TestKnownIssueNodeDoesNotStartWithAClockBeyondItsCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, self := t.TempDir(), platform.NodeID{}
		testkit.RequireNoError(t, Create(directory, newTopology("c"), NodeOptions{}))
		time.Sleep(2 * DefaultNodeLifetime) // This stands for a jump of the node's clock.
		_, err := LoadNode(GetNodeDirectory(directory, self), "c", self)
		testkit.ExpectFailure(t, err)
	})
}
