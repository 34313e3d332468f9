package credentials

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/auth/token"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func (n *Node) checkToken(text string) error {
	claims, err := n.Tokens.Verify(strings.TrimSpace(text), time.Now())
	if err != nil {
		return err
	}
	return claims.CheckRevocation(func(name string) *reprisev1.RegistryEntry {
		for _, entry := range n.InheritedRevocations {
			if entry.Name == name {
				return entry
			}
		}
		return nil
	})
}

func TestInheritedCredentialsKeepTokensAndRevocations(t *testing.T) {
	source, first, second := t.TempDir(), t.TempDir(), t.TempDir()
	testkit.RequireNoError(t, Create(source, newTopology("c"), NodeOptions{}))
	issueToken := func(directory, subject string) (string, *token.Claims) {
		text, claims, err := IssueToken(directory, token.Request{Subject: subject, Scopes: token.Scopes{{Action: token.Administer}}, Lifetime: time.Hour})
		testkit.RequireNoError(t, err)
		return text, claims
	}
	loadNode := func(directory, clusterID string) *Node {
		node, err := LoadNode(GetNodeDirectory(directory, platform.NodeID{}), clusterID, platform.NodeID{})
		testkit.RequireNoError(t, err)
		return node
	}
	validToken, _ := issueToken(source, "carrier")
	revokedToken, revokedClaims := issueToken(source, "carrier")
	revokedAdministratorToken, _ := issueToken(source, AdministratorSubject)
	bySubject, err := token.NewSubjectRevocation(AdministratorSubject)
	testkit.RequireNoError(t, err)
	bySubject.Revision = 7
	// A revocation without a generation spares later tokens.
	untilTime := &reprisev1.RegistryEntry{Name: token.RevocationPrefix + "subject/carrier", Revision: 5}
	revocations := []*reprisev1.RegistryEntry{revokedClaims.NewRevocation(time.Now()), bySubject, untilTime}

	testkit.RequireNoError(t, Inherit(first, newTopology("c.restored-1"), NodeOptions{}, source, revocations))
	testkit.RequireNoError(t, Inherit(second, newTopology("c.restored-2"), NodeOptions{}, first, revocations))
	sourceNode, node := loadNode(source, "c"), loadNode(second, "c.restored-2")
	firstToken, _ := issueToken(first, "carrier")
	administratorToken, err := os.ReadFile(filepath.Join(second, AdministratorTokenFileName))
	testkit.RequireNoError(t, errors.Join(err, node.checkToken(validToken), node.checkToken(firstToken), node.checkToken(string(administratorToken))))
	for _, text := range []string{revokedToken, revokedAdministratorToken} {
		if err := node.checkToken(text); !strings.Contains(fmt.Sprint(err), "is revoked") {
			t.Errorf("a revoked token of the source has the error %v", err)
		}
	}
	if sourceNode.checkToken(firstToken) == nil || node.CheckCertificate(sourceNode.certificate.Load().Leaf) == nil {
		t.Error("the source accepts a token of its restore, or the restore a node of its source")
	}
	_, err = node.certificate.Load().Leaf.Verify(x509.VerifyOptions{Roots: sourceNode.authorities, DNSName: ServerName})
	testkit.RequireNoError(t, err)

	testkit.RequireNoError(t, os.Remove(filepath.Join(node.directory, revocationsFileName)))
	if _, err := LoadNode(node.directory, "c.restored-2", platform.NodeID{}); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a node without %s has the error %v", revocationsFileName, err)
	}
	if err := Inherit(t.TempDir(), newTopology("other.restored-1"), NodeOptions{}, source, nil); !strings.Contains(fmt.Sprint(err), "belongs to cluster") {
		t.Errorf("the credentials of another cluster have the error %v", err)
	}
}
