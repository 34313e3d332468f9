package compatibility

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/auth/token"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

// The subjects of the tokens in a fixture. Its keys belong to no real cluster.
const (
	validSubject         = "carrier-7"
	subjectRevokedByID   = "revoked-by-id"
	subjectRevokedByName = "revoked-by-subject"
)

func getTokenPath(w *workspace, subject string) string {
	return w.getPath(credentialsName, subject+".token")
}

func readToken(w *workspace, subject string) string {
	text, err := credentials.ClientSource{TokenFile: getTokenPath(w, subject)}.LoadToken()
	w.requireNoError(err)
	return text
}

// writeCredentials creates credentials and tokens, and stores the revocations in the cluster's registry.
func (c *runningCluster) writeCredentials() {
	c.runReprise("credentials", "create", "--topology", c.nodes.GetTopologyPath())
	for _, subject := range []string{validSubject, subjectRevokedByID, subjectRevokedByName} {
		c.runReprise("token", "create", subject, "--output", getTokenPath(c.workspace, subject), "--scope", "send:sender="+subject, "--scope", "read:id="+subject+"/*")
	}
	claims, err := token.Decode(readToken(c.workspace, subjectRevokedByID))
	c.requireNoError(err)
	// Unlike the revocation of a token's file, these entries never expire.
	c.runReprise("token", "revoke", "--id", claims.ID, "--subject", subjectRevokedByName, "--address", c.nodes.GetClientAddresses()[0])
}

// verifyCredentials runs in this process, on the simulated clock of package synctest, because certificates and
// tokens expire.
func verifyCredentials(w *workspace, stored *manifest) {
	directory, text := w.getPath(credentialsName), readToken(w, validSubject)
	cluster, err := topology.Load(w.getPath(clusterName, "topology.toml"))
	w.requireNoError(err)
	synctest.Test(w.T, func(t *testing.T) {
		time.Sleep(time.Until(stored.CreationTime.Add(fixtureAge)))
		// One node keeps its stored certificate, and the other gets a new one from the stored authority.
		storedID, renewedID := platform.NodeID{Group: 0, Slot: 0}, platform.NodeID{Group: 1, Slot: 4}
		testkit.RequireNoError(t, credentials.IssueNodes(directory, cluster, []platform.NodeID{renewedID}, credentials.NodeOptions{}))
		storedNode, storedErr := credentials.LoadNode(credentials.GetNodeDirectory(directory, storedID), stored.ClusterID, storedID)
		renewedNode, renewedErr := credentials.LoadNode(credentials.GetNodeDirectory(directory, renewedID), stored.ClusterID, renewedID)
		clientConfig, clientErr := credentials.ClientSource{CAFile: w.getPath(credentialsName, credentials.CAFileName)}.LoadTLSConfig()
		testkit.RequireNoError(t, errors.Join(storedErr, renewedErr, clientErr))

		state := performHandshake(t, renewedNode.NewMutualTLSConfig(), storedNode.NewMutualTLSConfig())
		testkit.RequireNoError(t, renewedNode.VerifyPeer(state, storedID))
		performHandshake(t, clientConfig, storedNode.NewAPIServerTLSConfig())

		claims, err := storedNode.Tokens.Verify(text, time.Now())
		testkit.RequireNoError(t, err)
		scopes, key := claims.Scopes, []string{"c-1"}
		if claims.Subject != validSubject || !scopes.AllowsSend(validSubject, "proofs", key) || !scopes.AllowsLookup(validSubject+"/c-1") ||
			scopes.AllowsSend("carrier-8", "proofs", key) || scopes.AllowsLookup("carrier-8/c-1") || scopes.AllowsAll(token.Administer) {
			t.Errorf("the token has the subject %q and the scopes %v, expected those of %q", claims.Subject, scopes, validSubject)
		}
		issued, _, err := credentials.IssueToken(directory, token.Request{Subject: "new", Scopes: scopes, Lifetime: time.Hour})
		testkit.RequireNoError(t, err)
		_, err = storedNode.Tokens.Verify(issued, time.Now())
		testkit.RequireNoError(t, err)
	})
}

// performHandshake returns the client's state of a connection in memory.
func performHandshake(t *testing.T, clientConfig, serverConfig *tls.Config) tls.ConnectionState {
	clientEnd, serverEnd := net.Pipe()
	defer clientEnd.Close()
	defer serverEnd.Close()
	serverErrors := make(chan error, 1)
	go func() { serverErrors <- tls.Server(serverEnd, serverConfig).Handshake() }()
	connection := tls.Client(clientEnd, clientConfig)
	testkit.RequireNoError(t, connection.Handshake())
	// The pipe has no buffer, and the server may still write a session ticket.
	go func() { _, _ = io.Copy(io.Discard, clientEnd) }()
	testkit.RequireNoError(t, <-serverErrors)
	return connection.ConnectionState()
}
