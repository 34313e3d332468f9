package fetch

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/topology"
)

// resolvedSettings describe an endpoint whose secrets have been read.
type resolvedSettings struct {
	topology.Endpoint
	// headers holds the secret ones, including those from files and variables.
	headers map[string]string
	// authorities is the content of CAFile, or nil for the system's root certificates.
	authorities []byte
	// problem is that of platform.Endpoint.
	problem     string
	fingerprint topology.Fingerprint
}

// PrepareEndpoints validates the settings of this node's topology file and reads their secrets. activate replaces the
// earlier ones and does not block. Call it on the loop, so that a request is sent under the configuration that
// GetEndpoint has just returned. Requests in flight finish under their earlier configuration. Neither may be called
// concurrently with Close.
func (c *Client) PrepareEndpoints(settings map[string]topology.Endpoint) (activate func(), err error) {
	if err := topology.ValidateEndpoints(settings); err != nil {
		return nil, err
	}
	local := map[string]resolvedSettings{}
	for name, endpoint := range settings {
		headers, err := endpoint.ResolveHeaders(name)
		if err != nil {
			return nil, err
		}
		authorities, err := endpoint.ReadAuthorities(name)
		if err != nil {
			return nil, err
		}
		fingerprint, err := endpoint.ComputeFingerprint(name, headers, authorities)
		if err != nil {
			return nil, err
		}
		local[name] = resolvedSettings{Endpoint: endpoint, headers: headers, authorities: authorities, fingerprint: fingerprint}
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
		URL: declared.Url, ReadOnly: new(declared.ReadOnly), Idempotent: declared.Idempotent,
		MaxConcurrency: int(declared.MaxConcurrency),
		Timeout:        topology.Duration(time.Duration(declared.Timeout) * time.Microsecond),
		KeyRetention:   topology.Duration(time.Duration(declared.KeyRetention) * time.Microsecond),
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
	settings := resolvedSettings{Endpoint: convertDeclaration(declared), headers: map[string]string{}}
	if !local.fingerprint.IsAcceptedBy(declared) {
		settings.problem = fmt.Sprintf("the group does not accept the leader's secrets for endpoint %q", declared.Name)
	}
	missingNames := slices.Clone(declared.SecretNames)
	takeName := func(name string) (isDeclared bool) {
		missingNames = slices.DeleteFunc(missingNames, func(missing string) bool { return missing == name })
		return slices.Contains(declared.SecretNames, name)
	}
	location, err := url.Parse(declared.Url)
	localLocation, localErr := url.Parse(local.URL)
	if err == nil && localErr == nil && topology.HasSameOrigin(declared.Url, local.URL) {
		settings.authorities = local.authorities
		for name, value := range local.headers {
			isDeclared := takeName(http.CanonicalHeaderKey(name))
			if isDeclared {
				settings.headers[name] = value
			}
		}
		hasQuery := localLocation.RawQuery != "" && takeName(topology.QuerySecretName)
		if hasQuery {
			location.RawQuery = localLocation.RawQuery
			settings.URL = location.String()
		}
	} else if topology.UsesTLS(declared.Url) {
		// The declaration does not say whether the system's root certificates may be used.
		settings.problem = fmt.Sprintf(
			"the leader's topology file lacks the scheme, host and port of endpoint %q, and so its ca_file", declared.Name)
	}
	if len(missingNames) > 0 {
		settings.problem = fmt.Sprintf(
			"the leader's topology file lacks the secrets %q for the scheme, host and port of endpoint %q",
			missingNames, declared.Name)
	}
	return settings
}
