package topology

import (
	"cmp"
	"encoding/base64"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// The secret names of a declaration that are not headers.
const (
	QuerySecretName       = "?"
	CertificateSecretName = "(client_certificate_file)"
	OAuth2SecretName      = "(oauth2)"
	ProxySecretName       = "(proxy_url)"
)

// DeclareEndpoints returns the parts of valid endpoints that are replicated, in order of name. They hold no secret.
func DeclareEndpoints(endpoints map[string]Endpoint) (declarations []*enginepb.EndpointDeclaration) {
	for _, name := range slices.Sorted(maps.Keys(endpoints)) {
		declarations = append(declarations, endpoints[name].newDeclaration(name))
	}
	return declarations
}

func (e Endpoint) newDeclaration(name string) *enginepb.EndpointDeclaration {
	publicURL, _ := e.splitURL()
	declaration := &enginepb.EndpointDeclaration{
		Name: name, Url: publicURL, ReadOnly: e.IsReadOnly(), Idempotent: e.IsIdempotent(), Http2: e.HTTP2,
		MaxConcurrency: uint32(e.MaxConcurrency), MaxRequestsPerSecond: e.MaxRequestsPerSecond, SecretNames: e.ListSecretNames(),
		Timeout: e.Timeout.GetMicroseconds(), KeyRetention: e.KeyRetention.GetMicroseconds(),
	}
	for _, text := range e.PublicKeys {
		key, _ := base64.StdEncoding.DecodeString(text) // Validation has decoded it.
		declaration.PublicKeys = append(declaration.PublicKeys, key)
	}
	declaration.PublicHeaders = formatHeaders(e.PublicHeaders)
	for _, fingerprint := range slices.Sorted(slices.Values(e.SecretFingerprints)) {
		declaration.SecretFingerprints = append(declaration.SecretFingerprints, uint32(fingerprint))
	}
	return declaration
}

// ListSecretNames returns the sorted names of what each node takes from its own file.
func (e Endpoint) ListSecretNames() (names []string) {
	_, query := e.splitURL()
	isUsed := map[string]bool{
		QuerySecretName: query != "", CertificateSecretName: e.ClientCertificateFile != "",
		OAuth2SecretName: e.OAuth2 != nil, ProxySecretName: e.ProxyURL != "",
	}
	names = slices.DeleteFunc(slices.Sorted(maps.Keys(isUsed)), func(name string) bool { return !isUsed[name] })
	for _, headers := range []map[string]string{e.Headers, e.HeaderFiles, e.HeaderVariables} {
		for _, header := range slices.Sorted(maps.Keys(headers)) {
			names = append(names, http.CanonicalHeaderKey(header))
		}
	}
	return slices.Sorted(slices.Values(names))
}

// formatHeaders returns sorted lines of the form "Name: value".
func formatHeaders(headers map[string]string) (lines []string) {
	for _, name := range slices.Sorted(maps.Keys(headers)) {
		lines = append(lines, http.CanonicalHeaderKey(name)+": "+headers[name])
	}
	slices.Sort(lines)
	return lines
}

// GetMicroseconds returns zero, which selects a default, only if d is zero.
func (d Duration) GetMicroseconds() int64 {
	return max(time.Duration(d).Microseconds(), min(int64(d), 1))
}

func (e Endpoint) splitURL() (publicURL, query string) {
	withoutFragment, _, _ := strings.Cut(e.URL, "#")
	publicURL, query, _ = strings.Cut(withoutFragment, "?")
	return publicURL, query
}

// HasSameOrigin reports whether two URLs name the same scheme, host and port. Only then may the secrets of one be
// sent to the other.
func HasSameOrigin(firstURL, secondURL string) bool {
	first, firstErr := url.Parse(firstURL)
	second, secondErr := url.Parse(secondURL)
	if firstErr != nil || secondErr != nil || first.Scheme != second.Scheme {
		return false
	}
	defaultPort := map[string]string{"http": "80", "https": "443"}[first.Scheme]
	return strings.EqualFold(first.Hostname(), second.Hostname()) &&
		cmp.Or(first.Port(), defaultPort) == cmp.Or(second.Port(), defaultPort)
}

// UsesTLS reports whether location has the scheme https.
func UsesTLS(location string) bool { return strings.HasPrefix(strings.ToLower(location), "https:") }
