package localcluster

import (
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"

	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/auth/token"
)

// GetCredentialsDirectory returns the directory that holds the credentials of a cluster with Config.Secure.
func (c *Cluster) GetCredentialsDirectory() string {
	return filepath.Join(c.config.Directory, "credentials")
}

// GetCredentials returns the CA and an administrator's token, or the zero value without Config.Secure.
func (c *Cluster) GetCredentials() credentials.ClientSource { return c.credentials }

// GetHTTPClient returns a client that calls the URLs of GetBaseURL as an administrator.
func (c *Cluster) GetHTTPClient() *http.Client { return c.httpClient }

// prepareCredentials creates the credentials unless an earlier start has, and issues a token for this start.
func (c *Cluster) prepareCredentials() (err error) {
	if !c.config.Secure {
		return nil
	}
	directory := c.GetCredentialsDirectory()
	c.credentials.CAFile = filepath.Join(directory, credentials.CAFileName)
	_, err = os.Stat(c.credentials.CAFile)
	if errors.Is(err, fs.ErrNotExist) {
		err = credentials.Create(directory, c.GetTopology(), credentials.NodeOptions{})
	} else if err == nil {
		err = credentials.IssueMissingNodes(directory, c.GetTopology(), c.GetTopology().ListNodeIDs(), credentials.NodeOptions{})
	}
	if err != nil {
		return err
	}
	request := token.Request{Subject: "local-cluster", Scopes: token.Scopes{{Action: token.Administer}}, Lifetime: token.DefaultLifetime}
	c.credentials.Token, _, err = credentials.IssueToken(directory, request)
	if err != nil {
		return err
	}
	tlsConfig, err := c.credentials.LoadTLSConfig()
	c.httpClient.Transport = tokenTransport{&http.Transport{TLSClientConfig: tlsConfig}, c.credentials.Token}
	return err
}

// tokenTransport adds a token to each request.
type tokenTransport struct {
	*http.Transport
	token string
}

func (t tokenTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", "Bearer "+t.token)
	return t.Transport.RoundTrip(request)
}
