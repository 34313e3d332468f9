package credentials

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func loadFirstNode(t *testing.T, directory string) *Node {
	node, err := LoadNode(GetNodeDirectory(directory, platform.NodeID{}), "c", platform.NodeID{})
	testkit.RequireNoError(t, err)
	return node
}

// createNodeAt returns a node and a client of new credentials, whose issuer has the clock of runAt.
func createNodeAt(t *testing.T, offset time.Duration) (*Node, *tls.Config) {
	directory := t.TempDir()
	testkit.RequireNoError(t, runAt(t, offset, func() error { return Create(directory, newTopology("c"), NodeOptions{}) }))
	clientConfig, err := ClientSource{CAFile: filepath.Join(directory, CAFileName)}.LoadTLSConfig()
	testkit.RequireNoError(t, err)
	return loadFirstNode(t, directory), clientConfig
}

// performHandshakeAt connects two ends that have the clock of runAt.
func performHandshakeAt(t *testing.T, offset time.Duration, clientConfig, serverConfig *tls.Config) error {
	return runAt(t, offset, func() error {
		clientEnd, serverEnd := net.Pipe()
		defer clientEnd.Close()
		// A pipe has no buffer, so an alert can block both ends.
		defer time.AfterFunc(time.Second, func() { serverEnd.Close() }).Stop()
		serverResult := make(chan error, 1)
		go func() {
			defer serverEnd.Close()
			serverResult <- tls.Server(serverEnd, serverConfig).Handshake()
		}()
		err := tls.Client(clientEnd, clientConfig).Handshake()
		_, _ = io.Copy(io.Discard, clientEnd)
		return errors.Join(err, <-serverResult)
	})
}

func TestNodesConnectWithAnyClock(t *testing.T) {
	node, _ := createNodeAt(t, DefaultNodeLifetime)
	for _, offset := range []time.Duration{0, 3 * DefaultNodeLifetime, 2 * authorityLifetime} {
		testkit.RequireNoError(t, runAt(t, offset, node.ReloadCertificate))
		testkit.RequireNoError(t, performHandshakeAt(t, offset, node.NewMutualTLSConfig(), node.NewAPIServerTLSConfig()))
	}
}

func TestClientsAcceptCredentialsFromAFastClockUntilTheirExpiry(t *testing.T) {
	node, clientConfig := createNodeAt(t, 48*time.Hour)
	testkit.RequireNoError(t, performHandshakeAt(t, time.Minute, clientConfig, node.NewAPIServerTLSConfig()))
	if performHandshakeAt(t, 2*DefaultNodeLifetime, clientConfig, node.NewAPIServerTLSConfig()) == nil {
		t.Error("a client accepts an expired certificate")
	}
}

func TestEachEndRefusesANodeOfAnotherAuthority(t *testing.T) {
	node, _ := createNodeAt(t, 0)
	foreign, _ := createNodeAt(t, 0)
	foreignConfig := foreign.NewMutualTLSConfig()
	foreignConfig.VerifyConnection = nil
	for end, err := range map[string]error{
		"client": performHandshakeAt(t, 0, node.NewMutualTLSConfig(), foreignConfig),
		"server": performHandshakeAt(t, 0, foreignConfig, node.NewAPIServerTLSConfig()),
	} {
		if _, isRefused := errors.AsType[*tls.CertificateVerificationError](err); !isRefused {
			t.Errorf("%s: error = %v, expected a failed verification", end, err)
		}
	}
}

// startingRegistry has not heard from two peers.
type startingRegistry struct{ singleEntryRegistry }

func (*startingRegistry) IsTimeKnown() bool { return false }

func TestKnownIssueStartingNodeCallsAPeerWithAnExpiredCertificate(t *testing.T) {
	starting, _ := createNodeAt(t, 0)
	expired := loadFirstNode(t, filepath.Dir(filepath.Dir(starting.directory)))
	starting.SetRegistry(&startingRegistry{})
	testkit.RequireNoError(t, performHandshakeAt(t, 0, starting.NewMutualTLSConfig(), expired.NewAPIServerTLSConfig()))
	var violation error
	if performHandshakeAt(t, 2*DefaultNodeLifetime, starting.NewMutualTLSConfig(), expired.NewAPIServerTLSConfig()) == nil {
		violation = errors.New("a starting node accepts a server whose certificate has expired by its own clock")
	}
	testkit.ExpectFailure(t, violation)
}
