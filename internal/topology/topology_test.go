package topology

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
)

var publicKey = base64.StdEncoding.EncodeToString(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public().(ed25519.PublicKey))

var validDocument = `cluster_id = "test"

[[groups]]
nodes = [
  { peer = "10.0.0.1:7401", client = "10.0.0.1:7400" },
  { peer = "10.0.0.2:7401", client = "10.0.0.2:7400" },
  { peer = "10.0.0.3:7401", client = "10.0.0.3:7400" },
  { peer = "[::1]:7401", client = "[::1]:7400" },
  { peer = "node-5.example:7401", client = "node-5.example:7400" },
]

[endpoints.fuel-price]
url = "https://feed.example/quote?token=secret"
idempotent = true
public_keys = [
  "` + publicKey + `",
]
headers = { Authorization = "Bearer secret" }
max_concurrency = 100
timeout = "2s"

[settings]
batch_interval = "500us"
`

func loadDocument(t *testing.T, document string) (*Topology, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "topology.toml")
	if err := os.WriteFile(path, []byte(document), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func loadValidDocument(t *testing.T) *Topology {
	t.Helper()
	loaded, err := loadDocument(t, validDocument)
	if err != nil {
		t.Fatal(err)
	}
	return loaded
}

func TestLoadIgnoresByteOrderMarkLineEndingsAndKeyCase(t *testing.T) {
	expected := loadValidDocument(t)
	if timeout := time.Duration(expected.Endpoints["fuel-price"].Timeout); timeout != 2*time.Second {
		t.Fatalf("timeout = %v, expected 2s", timeout)
	}
	actual, err := loadDocument(t, "\ufeff"+strings.NewReplacer("\n", "\r\n\r\n", "url", "URL").Replace(validDocument))
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("Load = %+v, %v; expected %+v", actual, err, expected)
	}
}

func TestLoadNamesLineAndFieldWithoutSecrets(t *testing.T) {
	for _, test := range []struct{ old, new, expected string }{
		{`cluster_id = "test"`, ``, `topology.toml: cluster_id: has 0 bytes`},
		{`idempotent`, `idempotant`, `:14: endpoints.fuel-price.idempotant: unknown field`},
		{`= 100`, `= "many"`, `:19: endpoints.fuel-price.max_concurrency: `},
		{`= 100`, `= -1`, `:19: endpoints.fuel-price.max_concurrency: is -1`},
		{`max_concurrency = 100`, `max_requests_per_second = nan`, `:19: endpoints.fuel-price.max_requests_per_second: is NaN`},
		{`max_concurrency = 100`, `max_requests_per_second = -1`, `max_requests_per_second: is -1`},
		{`max_concurrency = 100`, `proxy_url = "http://a:secret@proxy.example"`, `proxy_url: contains credentials`},
		{`max_concurrency = 100`, `proxy_url = "proxy.example:3128"`, `proxy_url: is not of the form`},
		{`max_concurrency = 100`, `client_key_file = "/key"`, `client_key_file: requires client_certificate_file`},
		{`max_concurrency = 100`, `oauth2 = {}`, `header Authorization is also set by oauth2`},
		{`headers = { Authorization = "Bearer secret" }`, `oauth2 = { client_id = "a", client_secret_file = "/a", token_url = "http://a.example" }`, `:18: endpoints.fuel-price.oauth2.token_url: needs the scheme https`},
		{`"2s"`, `"2 seconds"`, `:20: endpoints.fuel-price.timeout: `},
		{`"2s"`, `30`, `:20: endpoints.fuel-price.timeout: `},
		{`"500us"`, `"-1s"`, `:23: settings.batch_interval: is -1s`},
		{`"Bearer secret" }`, `"Bearer secret }`, `:18: `},
		{`"Bearer secret"`, `"Bearer secret\r\nX: y"`, `:18: endpoints.fuel-price.headers.Authorization: value contains a control character`},
		{`Authorization`, `content-length`, `:18: endpoints.fuel-price.headers.content-length: header Content-Length is reserved`},
		{`Authorization`, `"a b"`, `headers: has a key that is not a valid header name`},
		{`Authorization`, `authorization = "secret", Authorization`, `header Authorization is set twice`},
		{`https://feed`, `ftp://feed`, `:13: endpoints.fuel-price.url: is not of the form`},
		{`https://feed`, `https://user:secret@feed`, `:13: endpoints.fuel-price.url: contains credentials`},
		{`feed.example/`, `feed.example:99999/`, `:13: endpoints.fuel-price.url: port "99999"`},
		{`token=secret`, `token=secret x`, `:13: endpoints.fuel-price.url: has a space`},
		{`url = "https://feed.example/quote?token=secret"`, ``, `:12: endpoints.fuel-price.url: `},
		{publicKey, `AAAA`, `:16: endpoints.fuel-price.public_keys[0]: key has 3 bytes, expected 32`},
		{`10.0.0.3:7401`, `10.0.0.3`, `:7: groups[0].nodes[2].peer: address "10.0.0.3" is not of the form HOST:PORT`},
		{`10.0.0.3:7401`, `10.0.0.3:0`, `:7: groups[0].nodes[2].peer: port "0"`},
		{`10.0.0.3:7401`, `0.0.0.0:7401`, `:7: groups[0].nodes[2].peer: host "0.0.0.0" is a wildcard`},
		{`10.0.0.3:7401`, `:7401`, `:7: groups[0].nodes[2].peer: host ""`},
		{`node-5.example:7400`, `NODE-5.example:07401`, `:9: groups[0].nodes[4].client: address "NODE-5.example:07401" is also used by groups[0].nodes[4].peer`},
		{`{ peer = "[::1]:7401", client = "[::1]:7400" },`, ``, `:4: groups[0].nodes: has 4 nodes, expected 5`},
		{"[settings]", "[[groups]]\n[[groups.nodes]]\n[settings]", `:23: groups[1].nodes: has 1 nodes, expected 5`},
	} {
		_, err := loadDocument(t, strings.Replace(validDocument, test.old, test.new, 1))
		if err == nil || !strings.Contains(err.Error(), test.expected) || strings.Contains(err.Error(), "secret") {
			t.Errorf("with %s: error = %v, expected %q and no secret", test.new, err, test.expected)
		}
	}
}

func TestSaveWritesPrivateFileThatLoadsEqual(t *testing.T) {
	expected := loadValidDocument(t)
	path := filepath.Join(t.TempDir(), "saved.toml")
	if err := expected.Save(path); err != nil {
		t.Fatal(err)
	}
	if err := (&Topology{}).Save(path); err == nil {
		t.Error("Save accepted an empty topology")
	}
	if actual, err := Load(path); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("Load = %+v, %v; expected %+v", actual, err, expected)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("Stat = %v, %v; expected mode 0600", info, err)
	}
}

func TestValidateLimitsGroupCount(t *testing.T) {
	large := Topology{ClusterID: "large", Groups: make([]Group, keyspace.ShardCount)}
	for group := range large.Groups {
		for slot := range 5 {
			host := fmt.Sprintf("node-%d-%d", group, slot)
			large.Groups[group].Nodes = append(large.Groups[group].Nodes, Node{Peer: host + ":1", Client: host + ":2"})
		}
	}
	if err := large.Validate(); err != nil {
		t.Fatal(err)
	}
	large.Groups = append(large.Groups, Group{})
	if err := large.Validate(); err == nil || err.Error() != "groups: has 4097 groups, expected 1 to 4096" {
		t.Fatalf("Validate = %v", err)
	}
}

// The third release reads saved files during an upgrade, and has no unit for days.
func TestDaysAreLoadedAndSavedAsHours(t *testing.T) {
	loaded, err := loadDocument(t, validDocument+`retention = "30d12h"`)
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "saved.toml")
	if err := loaded.Save(path); err != nil {
		t.Fatal(err)
	}
	if saved, err := os.ReadFile(path); err != nil || !strings.Contains(string(saved), "retention = '732h0m0s'") {
		t.Fatalf("error %v, expected a retention of 732h0m0s in:\n%s", err, saved)
	}
}
