package fetch

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/topology"
)

// resolvedSettings describe an endpoint whose secrets have been read.
type resolvedSettings struct {
	topology.Endpoint
	secrets topology.Secrets
	// problem is that of platform.Endpoint.
	problem     string
	fingerprint topology.Fingerprint
}

// PrepareEndpoints takes the settings of this node's topology file and their secrets. activate replaces the
// earlier ones and does not block. Call it on the loop, so that a request is sent under the configuration that
// GetEndpoint has just returned. Requests in flight finish under their earlier configuration. Neither may be called
// concurrently with Close.
func (c *Client) PrepareEndpoints(settings map[string]topology.Endpoint, secrets map[string]topology.Secrets) (activate func(), err error) {
	if err := topology.ValidateEndpoints(settings); err != nil {
		return nil, err
	}
	local := map[string]resolvedSettings{}
	for name, endpoint := range settings {
		fingerprint, err := endpoint.ComputeFingerprint(name, secrets[name])
		if err != nil {
			return nil, err
		}
		local[name] = resolvedSettings{Endpoint: endpoint, secrets: secrets[name], fingerprint: fingerprint}
	}
	return func() {
		c.localSettings = local
		c.replaceEndpoints()
	}, nil
}

// GetFingerprints describes the secrets that were last activated, by endpoint name. Call it on the loop.
func (c *Client) GetFingerprints() map[string]topology.Fingerprint {
	fingerprints := map[string]topology.Fingerprint{}
	for name, settings := range c.localSettings {
		fingerprints[name] = settings.fingerprint
	}
	return fingerprints
}

// SetConfiguration implements platform.Fetcher.
func (c *Client) SetConfiguration(configuration *enginepb.Configuration) {
	c.replicated = configuration
	c.replaceEndpoints()
}

func (c *Client) replaceEndpoints() {
	effective := c.localSettings
	if c.replicated != nil {
		effective = map[string]resolvedSettings{}
		for _, declared := range c.replicated.Endpoints {
			effective[declared.Name] = addSecrets(declared, c.localSettings[declared.Name])
		}
	}
	next := map[string]*endpoint{}
	for name, previous := range c.getEndpoints() {
		if previous.hasSettings(effective[name]) {
			next[name] = previous // It keeps its connections.
		} else {
			previous.drainConnections()
		}
	}
	for name, settings := range effective {
		if next[name] == nil {
			next[name] = newEndpoint(c, name, settings)
			c.goroutines.Go(next[name].expireIdleConnections)
		}
	}
	c.endpoints.Store(&next)
}

func convertDeclaration(declared *enginepb.EndpointDeclaration) topology.Endpoint {
	endpoint := topology.Endpoint{
		URL: declared.Url, ReadOnly: new(declared.ReadOnly), Idempotent: declared.Idempotent, HTTP2: declared.Http2,
		MaxConcurrency: int(declared.MaxConcurrency), MaxRequestsPerSecond: declared.MaxRequestsPerSecond,
		Timeout:      topology.Duration(time.Duration(declared.Timeout) * time.Microsecond),
		KeyRetention: topology.Duration(time.Duration(declared.KeyRetention) * time.Microsecond),
	}
	endpoint.PublicHeaders = map[string]string{}
	for _, line := range declared.PublicHeaders {
		name, value, _ := strings.Cut(line, ": ")
		endpoint.PublicHeaders[name] = value
	}
	for _, key := range declared.PublicKeys {
		endpoint.PublicKeys = append(endpoint.PublicKeys, base64.StdEncoding.EncodeToString(key))
	}
	return endpoint
}

// addSecrets completes declared with the secrets that it names. local is zero if this node's file lacks the endpoint.
// No secret goes to another origin than the one that this file names for it, and no request is sent without one of its
// secrets, because the service's refusal could be final.
func addSecrets(declared *enginepb.EndpointDeclaration, local resolvedSettings) resolvedSettings {
	settings := resolvedSettings{Endpoint: convertDeclaration(declared)}
	hasSameOrigin, missingNames := topology.HasSameOrigin(declared.Url, local.URL), []string(nil)
	for _, name := range declared.SecretNames {
		if hasSameOrigin && slices.Contains(local.ListSecretNames(), name) {
			settings.copySecret(name, local)
		} else {
			missingNames = append(missingNames, name)
		}
	}
	switch {
	case len(missingNames) > 0:
		settings.problem = fmt.Sprintf(
			"the leader's topology file lacks the secrets %q for the scheme, host and port of endpoint %q",
			missingNames, declared.Name)
	case !hasSameOrigin && topology.UsesTLS(declared.Url):
		// The declaration does not say whether the system's root certificates may be used.
		settings.problem = fmt.Sprintf(
			"the leader's topology file lacks the scheme, host and port of endpoint %q, and so its ca_file", declared.Name)
	case !local.fingerprint.IsAcceptedBy(declared):
		settings.problem = fmt.Sprintf("the group does not accept the leader's secrets for endpoint %q", declared.Name)
	case hasSameOrigin:
		settings.secrets.Authorities = local.secrets.Authorities
	}
	return settings
}

// copySecret takes an element of local.ListSecretNames.
func (s *resolvedSettings) copySecret(name string, local resolvedSettings) {
	switch name {
	case topology.QuerySecretName:
		_, query, _ := strings.Cut(local.URL, "?")
		s.URL += "?" + query
	case topology.CertificateSecretName:
		s.secrets.Certificate, s.secrets.PrivateKey = local.secrets.Certificate, local.secrets.PrivateKey
	case topology.OAuth2SecretName:
		s.OAuth2, s.secrets.ClientSecret = local.OAuth2, local.secrets.ClientSecret
	case topology.ProxySecretName:
		s.ProxyURL = local.ProxyURL
	default:
		if s.secrets.Headers == nil {
			s.secrets.Headers = map[string]string{}
		}
		s.secrets.Headers[name] = local.secrets.Headers[name]
	}
}
