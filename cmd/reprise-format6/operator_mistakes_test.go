package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

// requireError runs a command that has to fail with expectedText.
func requireError(t *testing.T, expectedText string, arguments ...string) {
	t.Helper()
	if err := runCommand(t.Context(), arguments...); !strings.Contains(fmt.Sprint(err), expectedText) {
		t.Fatalf("%q: error = %v, expected %q", arguments, err, expectedText)
	}
}

// createCluster runs `cluster init` and returns its directory.
func createCluster(t *testing.T, clusterID string) string {
	directory := t.TempDir()
	testkit.RequireNoError(t, runCommand(t.Context(), "cluster", "init", directory, "--cluster-id", clusterID, "--allow-shared-hosts", "127.0.0.1"))
	return directory
}

func readFile(t *testing.T, path string) []byte {
	content, err := os.ReadFile(path)
	testkit.RequireNoError(t, err)
	return content
}

func TestMistakenArgumentsNameTheRemedy(t *testing.T) {
	t.Chdir(t.TempDir())
	requireError(t, `DIRECTORY is "127.0.0.21", which looks like a host`, "cluster", "init", "--cluster-id=x", "127.0.0.21", "127.0.0.22")
	requireError(t, `got 4 machines after the DIRECTORY "a", expected at least 5`, "cluster", "init", "--cluster-id=x", "a", "b", "c", "d", "e")
	requireError(t, `--credentials is "credentials"`, "token", "create", "gateway", "--scope=start")
	requireError(t, "pass a subject with --subject", "token", "revoke", "orca")
	requireError(t, `--to is "v0.2.0", expected a format version`, "cluster", "upgrade", "--to=v0.2.0", "--address", reserveAddress(t))
}

func TestTokenOutputReplacesOnlyTokens(t *testing.T) {
	directory := filepath.Join(createCluster(t, "test"), "credentials")
	keyPath, tokenPath := filepath.Join(directory, "token.key"), filepath.Join(directory, "admin.token")
	key, token := readFile(t, keyPath), readFile(t, tokenPath)
	getArguments := func(flags ...string) []string {
		return append([]string{"token", "create", "a", "--scope=read", "--credentials", directory}, flags...)
	}
	requireError(t, "holds no token", getArguments("--output", keyPath, "--overwrite")...)
	requireError(t, "is not a regular file", getArguments("--output", directory)...)
	requireError(t, "pass --overwrite", getArguments("--output", tokenPath)...)
	if !bytes.Equal(readFile(t, keyPath), key) || !bytes.Equal(readFile(t, tokenPath), token) {
		t.Fatal("a refused command has changed its output file")
	}
	testkit.RequireNoError(t, runCommand(t.Context(), getArguments("--output", tokenPath, "--overwrite")...))
	if bytes.Equal(readFile(t, tokenPath), token) {
		t.Fatal("--overwrite has kept the earlier token")
	}
}

func TestRestoredClusterIsNotInitialized(t *testing.T) {
	directory := createCluster(t, "test.restored-0123456789abcdef")
	instructions := string(readFile(t, filepath.Join(directory, instructionsFileName)))
	if strings.Contains(instructions, "node init") || strings.Count(instructions, "reprise restore node BACKUP") != 5 || !strings.Contains(instructions, "[endpoints]") {
		t.Errorf("expected the endpoints and `restore node` for each node, and no `node init`, in:\n%s", instructions)
	}
	requireError(t, "run 'reprise restore node BACKUP'", "node", "init", "--topology", filepath.Join(directory, "topology.toml"), "--group=0", "--slot=0", "--data-dir", t.TempDir())
}

func TestMachinesAndTopologyMayBeUTF16(t *testing.T) {
	writeUTF16 := func(content []byte) string {
		encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(content)
		testkit.RequireNoError(t, err)
		path := filepath.Join(t.TempDir(), "file")
		testkit.RequireNoError(t, os.WriteFile(path, encoded, 0o600))
		return path
	}
	first, second := t.TempDir(), t.TempDir()
	testkit.RequireNoError(t, runCommand(t.Context(), "cluster", "init", first, "--cluster-id=x", "--machines", writeUTF16([]byte("a\r\nb\r\nc\r\nd\r\ne\r\n"))))
	document := readFile(t, filepath.Join(first, "topology.toml"))
	path := writeUTF16(document)
	testkit.RequireNoError(t, runCommand(t.Context(), "cluster", "init", second, "--topology", path))
	if copied := readFile(t, filepath.Join(second, "topology.toml")); !bytes.Equal(copied, document) {
		t.Errorf("the copy is %q, expected %q", copied, document)
	}
	next := topology.NewNode("f", defaultPort, defaultPeerPort)
	testkit.RequireNoError(t, topology.ReplaceAddresses(path, topology.NewNode("e", defaultPort, defaultPeerPort), next))
	if cluster, err := topology.Load(path); err != nil || cluster.Groups[0].Nodes[4] != next {
		t.Errorf("Load = %+v, %v; expected node 0/4 at %+v", cluster, err, next)
	}
}
