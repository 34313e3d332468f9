package client

import (
	"errors"

	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// credentialOptions holds the options that concern a cluster with credentials.
type credentialOptions struct {
	source          credentials.ClientSource
	authority       []byte
	getToken        func() string
	usesEnvironment bool
}

// WithCAFile makes the client use TLS, and accept only the nodes of the authority in the cluster's ca.crt.
// A node may have any address.
func WithCAFile(path string) Option { return func(c *config) { c.source.CAFile = path } }

// WithCA is like WithCAFile for the content of that file. It takes precedence over a file.
func WithCA(certificate []byte) Option { return func(c *config) { c.authority = certificate } }

// WithToken sends token with each request. It requires a CA, so that no token travels unencrypted.
func WithToken(token string) Option { return func(c *config) { c.source.Token = token } }

// WithTokenFile is like WithToken for a token that New reads from a file.
func WithTokenFile(path string) Option { return func(c *config) { c.source.TokenFile = path } }

// WithTokenSource is like WithToken for a process that outlives its tokens. getToken is called concurrently,
// for each request, and must not block. It takes precedence over the other options.
func WithTokenSource(getToken func() string) Option { return func(c *config) { c.getToken = getToken } }

// WithEnvironment takes what no other option sets from REPRISE_CA, and from REPRISE_TOKEN or
// REPRISE_TOKEN_FILE. If New gets no address, it uses those in REPRISE_ADDRESS, separated by commas.
func WithEnvironment() Option { return func(c *config) { c.usesEnvironment = true } }

func (o credentialOptions) loadCredentials() (loaded rpc.Credentials, err error) {
	if o.usesEnvironment {
		o.source = o.source.ApplyEnvironment()
	}
	if o.authority != nil {
		loaded.TLS, err = credentials.NewClientTLSConfig(o.authority)
	} else {
		loaded.TLS, err = o.source.LoadTLSConfig()
	}
	loaded.GetToken = o.getToken
	if err == nil && o.getToken == nil {
		var token string
		token, err = o.source.LoadToken()
		if token != "" {
			loaded.GetToken = func() string { return token }
		}
	}
	if err == nil && loaded.GetToken != nil && loaded.TLS == nil {
		err = errors.New("a token requires the cluster's CA certificate, because it must not be sent unencrypted")
	}
	return loaded, err
}
