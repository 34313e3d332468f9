package credentials

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

func newTopology(clusterID string) *topology.Topology {
	return &topology.Topology{ClusterID: clusterID, Groups: []topology.Group{{Nodes: slices.Repeat([]topology.Node{{Client: "node.example:1"}}, platform.GroupSize)}}}
}

func TestNodeGetsOnlyItsOwnPrivateFiles(t *testing.T) {
	const clusterID = "prod/é ?&#"
	directory, self := t.TempDir(), platform.NodeID{Slot: 3}
	testkit.RequireNoError(t, Create(directory, newTopology(clusterID), NodeOptions{Hosts: []string{"balancer.example"}}))
	testkit.RequireNoError(t, filepath.Walk(directory, func(path string, information fs.FileInfo, err error) error {
		if err == nil && information.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v, expected access for the owner only", path, information.Mode())
		}
		return err
	}))
	nodeDirectory := GetNodeDirectory(directory, self)
	if entries, _ := os.ReadDir(nodeDirectory); fmt.Sprint(entries) != "[- ca.crt - node.pem - token.pub]" {
		t.Fatalf("the node's files are %v", entries)
	}
	node, err := LoadNode(nodeDirectory, clusterID, self)
	testkit.RequireNoError(t, err)
	for _, host := range []string{ServerName, "node.example", "balancer.example", "localhost", "127.0.0.1"} {
		testkit.RequireNoError(t, node.certificate.Load().Leaf.VerifyHostname(host))
	}
	if _, err := LoadNode(nodeDirectory, "other", self); !strings.Contains(fmt.Sprint(err), `expected "other"`) {
		t.Errorf("another cluster ID: error = %v", err)
	}
	if err := IssueNodes(directory, newTopology("other"), []platform.NodeID{self}, NodeOptions{}); !strings.Contains(fmt.Sprint(err), "belongs to cluster") {
		t.Errorf("another topology: error = %v", err)
	}
	testkit.RequireNoError(t, writeFile(nodeDirectory, nodeFileName, []byte("half a copy")))
	if err := node.ReloadCertificate(); err == nil || node.GetExpiryTime().IsZero() {
		t.Errorf("a damaged file: error = %v, expected an error and the previous certificate", err)
	}
}

func TestFailedCreationLeavesNoFile(t *testing.T) {
	parent := t.TempDir()
	err := Create(filepath.Join(parent, "credentials"), newTopology("c"), NodeOptions{Hosts: []string{"https://a.example"}})
	if entries, _ := os.ReadDir(parent); !strings.Contains(fmt.Sprint(err), "neither an IP address nor a host name") || len(entries) > 0 {
		t.Fatalf("error = %v, files = %v", err, entries)
	}
}

func TestTokenFileMayHaveAByteOrderMarkAndCRLF(t *testing.T) {
	directory := t.TempDir()
	testkit.RequireNoError(t, writeFile(directory, "token", []byte("\ufeffa.b.c\r\n\r\n")))
	t.Setenv(TokenVariable, "ignored")
	if text, err := (ClientSource{TokenFile: filepath.Join(directory, "token")}).ApplyEnvironment().LoadToken(); text != "a.b.c" {
		t.Fatalf("token = %q, %v", text, err)
	}
}
