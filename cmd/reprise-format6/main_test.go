package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/localcluster/loopback"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

// The tests in tests/endtoend run these commands as processes, with whole clusters.

func runCommand(ctx context.Context, arguments ...string) error {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	return root.ExecuteContext(ctx)
}

func reserveAddress(t *testing.T) string {
	ports := &loopback.Reservations{}
	t.Cleanup(ports.Release)
	address, err := ports.Reserve(0)
	testkit.RequireNoError(t, err)
	return address
}

func writeNodeFlags(t *testing.T) []string {
	cluster := topology.Topology{ClusterID: "test", Groups: make([]topology.Group, 1)}
	for range platform.GroupSize {
		cluster.Groups[0].Nodes = append(cluster.Groups[0].Nodes, topology.Node{Peer: reserveAddress(t), Client: reserveAddress(t)})
	}
	path := filepath.Join(t.TempDir(), "topology.toml")
	testkit.RequireNoError(t, cluster.Save(path))
	return []string{"--topology", path, "--group", "0", "--slot", "0", "--data-dir", t.TempDir(), "--runtime-dir", t.TempDir()}
}

func TestInvalidArgumentsAreNamedWithoutSecrets(t *testing.T) {
	nodeFlags := writeNodeFlags(t)
	withNodeFlags := func(arguments ...string) []string { return slices.Concat([]string{"node"}, nodeFlags, arguments) }
	const endpoint = "--endpoint=feed=http://127.0.0.1:1/"
	for _, test := range []struct {
		arguments []string
		expected  string
	}{
		{[]string{"node"}, `"data-dir", "group", "slot", "topology" not set`},
		{[]string{"node", "init"}, `"data-dir", "group", "slot", "topology" not set`},
		{withNodeFlags("--group=1"), "--group is 1, expected 0 to 0"},
		{withNodeFlags("--slot=-1"), "--slot is -1, expected 0 to 4"},
		{withNodeFlags("--data-dir="), "--data-dir is empty"},
		{withNodeFlags("--log-level=loud"), `--log-level is "loud"`},
		{withNodeFlags("--topology=absent.toml"), "absent.toml: no such file"},
		{withNodeFlags("--grup=1"), "unknown flag: --grup; see 'reprise node --help'"},
		{[]string{"deploy", "main.go"}, "main.go is neither a Linux executable"},
		{[]string{"deploy", ".", "--timeout=0"}, "--timeout is 0s"},
		{[]string{"deployment", "pause"}, "usage: reprise deployment pause ID"},
		{[]string{"deployment", "lst"}, "see 'reprise deployment --help'"},
		{withNodeFlags("--credentials="), "--credentials is empty"},
		{[]string{"token", "create", "a", "--scope=send"}, "requires sender=NAME"},
		{[]string{"token", "create", "a", "--scope=read", "--lifetime=0d"}, "expected a positive duration"},
		{[]string{"token", "revoke"}, "expected a token FILE, --id or --subject"},
		{[]string{"token", "revoke", "eyJsecret"}, "looks like a token"},
		{[]string{"token", "revoke", "--id=secret"}, "expected 26 characters"},
		{[]string{"credentials", "renew", "1/0", "--topology", nodeFlags[1]}, "expected GROUP/SLOT from 0/0 to 0/4"},
		{[]string{"dev", "absent"}, "absent: no such file"},
		{[]string{"dev", "--groups=-1"}, "group count is -1, expected 1 to 4096"},
		{[]string{"dev", "--port=65536"}, "--port is 65536"},
		{[]string{"dev", "--endpoint=http://127.0.0.1:1/?secret=1"}, "not of the form NAME=URL"},
		{[]string{"dev", "--endpoint=feed=secret"}, "endpoints.feed.url"},
		{[]string{"dev", endpoint, endpoint}, `defines "feed" twice`},
		{[]string{"dev", endpoint, "--endpoint-key=feed=AAAA"}, "key has 3 bytes"},
		{[]string{"dev", endpoint, "--endpoint-header=feed=secret"}, "not of the form NAME=HEADER:VALUE"},
		{[]string{"dev", endpoint, "--endpoint-idempotent=other"}, "a NAME that --endpoint defines"},
		{[]string{"dev", endpoint, "--endpoint-idempotent=feed=false"}, "not of the form NAME"},
	} {
		err := runCommand(t.Context(), test.arguments...)
		if message := fmt.Sprint(err); !strings.Contains(message, test.expected) || strings.Contains(message, "secret") {
			t.Errorf("%q: error = %v, expected %q", test.arguments, err, test.expected)
		}
	}
}

func TestInitAndMarkDiskCurrentRequireTheRightDirectory(t *testing.T) {
	nodeFlags := writeNodeFlags(t)
	for index, step := range []struct {
		arguments []string
		isValid   bool
	}{
		{[]string{"vouch"}, false},
		{[]string{"init", "--log-level=WARN"}, true},
		{[]string{"init"}, false},
		{[]string{"vouch", "--slot=1"}, false},
		{[]string{"vouch"}, true},
	} {
		err := runCommand(t.Context(), slices.Concat([]string{"node"}, step.arguments[:1], nodeFlags, step.arguments[1:])...)
		if (err == nil) != step.isValid {
			t.Fatalf("step %d, %q: error = %v", index, step.arguments, err)
		}
	}
}

func TestNodeWithoutCredentialsRefusesToListenBeyondLoopback(t *testing.T) {
	nodeFlags := writeNodeFlags(t)
	cluster, err := topology.Load(nodeFlags[1])
	testkit.RequireNoError(t, err)
	// The address is reserved for documentation. The refusal precedes any use of it.
	cluster.Groups[0].Nodes[0].Peer = "192.0.2.1:7500"
	testkit.RequireNoError(t, cluster.Save(nodeFlags[1]))
	if err := runCommand(t.Context(), append([]string{"node"}, nodeFlags...)...); !strings.Contains(fmt.Sprint(err), "pass --credentials") {
		t.Fatalf("error = %v, expected a refusal that names --credentials", err)
	}
}

func TestEndpointsFileAddsToTheFlags(t *testing.T) {
	flags := endpointFlags{path: filepath.Join(t.TempDir(), "endpoints.toml"), urls: []string{"feed=http://127.0.0.1:1/"}}
	testkit.RequireNoError(t, os.WriteFile(flags.path, []byte("[endpoints.bank]\nurl = 'http://127.0.0.1:1/'\nmax_requests_per_second = 10"), 0o600))
	if endpoints, err := flags.parseEndpoints(); err != nil || len(endpoints) != 2 || endpoints["bank"].MaxRequestsPerSecond != 10 {
		t.Errorf("the endpoints are %+v with the error %v, expected feed and bank", endpoints, err)
	}
	flags.urls[0] = "bank=http://127.0.0.1:1/"
	if _, err := flags.parseEndpoints(); err == nil {
		t.Error("two definitions of bank are accepted")
	}
}

func TestEndpointFlagsKeepSeparatorsInValues(t *testing.T) {
	const key = "O2onvM62pC1io6jQKm8Nc2UyFXcd4kOmOsBIoYtZ2ik="
	flags := endpointFlags{
		urls: []string{"feed=https://feed.example/?a=1,2"}, keys: []string{"feed=" + key},
		headers: []string{"feed=Authorization: Basic a:b=="}, idempotentNames: []string{"feed"},
	}
	expected := topology.Endpoint{
		URL: "https://feed.example/?a=1,2", PublicKeys: []string{key},
		Headers: map[string]string{"Authorization": "Basic a:b=="}, PublicHeaders: map[string]string{}, Idempotent: true, ReadOnly: new(false),
	}
	if endpoints, err := flags.parseEndpoints(); err != nil || !reflect.DeepEqual(endpoints["feed"], expected) {
		t.Fatalf("parse = %+v, %v; expected %+v", endpoints, err, expected)
	}
}

func TestDocumentationListsEveryCommand(t *testing.T) {
	paths, err := filepath.Glob("../../docs/*.md")
	testkit.RequireNoError(t, err)
	var pages []byte
	for _, path := range paths {
		page, err := os.ReadFile(path)
		testkit.RequireNoError(t, err)
		pages = append(pages, page...)
	}
	for commands := newRootCommand().Commands(); len(commands) > 0; commands = slices.Concat(commands[1:], commands[0].Commands()) {
		if path := commands[0].CommandPath(); !commands[0].Hidden && !strings.Contains(string(pages), "| `"+path) {
			t.Errorf("no command table has %q", path)
		}
	}
}
