package topology

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// FuzzLoad requires that a valid document can be saved and loaded again.
func FuzzLoad(f *testing.F) {
	f.Add(validDocument)
	f.Add(strings.Replace(validDocument, "10.0.0.3:7400", "10.0.0.3", 1))
	f.Add("cluster_id = 'c'\n[[groups]]\n[[groups.nodes]]\npeer = 'a:1'\n[endpoints.'a.b']\nheader_files = { A = '/a' }\n")
	f.Fuzz(func(t *testing.T, document string) {
		loaded, err := loadDocument(t, document)
		if err != nil {
			return
		}
		path := filepath.Join(t.TempDir(), "saved.toml")
		testkit.RequireNoError(t, loaded.Save(path))
		_, err = Load(path)
		testkit.RequireNoError(t, err)
	})
}

// FuzzAssignNodes takes the words of a machines file.
func FuzzAssignNodes(f *testing.F) {
	f.Add("10.0.0.1 ::1 fe80::1%lo node-4.example NODE-5", int8(2), 7400, 7500)
	f.Fuzz(func(t *testing.T, hosts string, groupCount int8, clientPort, peerPort int) {
		groups, err := AssignNodes(strings.Fields(hosts), int(groupCount), clientPort, peerPort)
		if err != nil {
			return
		}
		cluster, path := &Topology{ClusterID: "c", Groups: groups}, filepath.Join(t.TempDir(), "saved.toml")
		testkit.RequireNoError(t, cluster.Save(path))
		loaded, err := Load(path)
		testkit.RequireNoError(t, err)
		for _, id := range cluster.ListNodeIDs() {
			if actual, expected := loaded.GetNode(id), cluster.GetNode(id); actual != expected || actual.GetHost() == "" {
				t.Fatalf("node %v is %+v, expected %+v", id, actual, expected)
			}
		}
	})
}
