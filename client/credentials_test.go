package client

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestPrecedenceOfCredentialOptions(t *testing.T) {
	directory := t.TempDir()
	nodes := slices.Repeat([]topology.Node{{Client: "127.0.0.1:1"}}, platform.GroupSize)
	testkit.RequireNoError(t, credentials.Create(directory, &topology.Topology{ClusterID: "c", Groups: []topology.Group{{Nodes: nodes}}}, credentials.NodeOptions{}))
	caPath := filepath.Join(directory, credentials.CAFileName)
	certificate, err := os.ReadFile(caPath)
	testkit.RequireNoError(t, err)
	t.Setenv(credentials.CAVariable, caPath)
	t.Setenv(credentials.TokenVariable, "environment")
	t.Setenv(credentials.TokenFileVariable, "")
	withSource := WithTokenSource(func() string { return "source" })

	for name, test := range map[string]struct {
		options                  []Option
		expectedToken            string
		expectsTLS, expectsError bool
	}{
		"environment is ignored by default": {},
		"environment":                       {options: []Option{WithEnvironment()}, expectedToken: "environment", expectsTLS: true},
		"token before environment":          {options: []Option{WithToken("option"), WithEnvironment()}, expectedToken: "option", expectsTLS: true},
		"source before token":               {options: []Option{withSource, WithToken("option"), WithCAFile(caPath)}, expectedToken: "source", expectsTLS: true},
		"certificate before file":           {options: []Option{WithCA(certificate), WithCAFile(caPath + ".missing")}, expectsTLS: true},
		"source without CA":                 {options: []Option{withSource}, expectsError: true},
		"malformed certificate":             {options: []Option{WithCA([]byte("text"))}, expectsError: true},
	} {
		var settings config
		for _, option := range test.options {
			option(&settings)
		}
		loaded, err := settings.loadCredentials()
		if err != nil || test.expectsError {
			if (err != nil) != test.expectsError {
				t.Errorf("%s: the error is %v, expected an error: %t", name, err, test.expectsError)
			}
			continue
		}
		var token string
		if loaded.GetToken != nil {
			token = loaded.GetToken()
		}
		if token != test.expectedToken || (loaded.TLS != nil) != test.expectsTLS {
			t.Errorf("%s: the token is %q and TLS is %t, expected %q and %t", name, token, loaded.TLS != nil, test.expectedToken, test.expectsTLS)
		}
	}
}
