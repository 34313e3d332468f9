package topology

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/pem"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// QuerySecretName stands for the query of the URL among the secret names of a declaration.
const QuerySecretName = "?"

// DeclareEndpoints returns the parts of valid endpoints that are replicated, in order of name. They hold no secret.
func DeclareEndpoints(endpoints map[string]Endpoint) (declarations []*enginepb.EndpointDeclaration) {
	for _, name := range slices.Sorted(maps.Keys(endpoints)) {
		declarations = append(declarations, endpoints[name].newDeclaration(name))
	}
	return declarations
}

func (e Endpoint) newDeclaration(name string) *enginepb.EndpointDeclaration {
	publicURL, query := e.splitURL()
	declaration := &enginepb.EndpointDeclaration{
		Name: name, Url: publicURL, ReadOnly: e.IsReadOnly(), Idempotent: e.IsIdempotent(),
		MaxConcurrency: uint32(e.MaxConcurrency),
		Timeout:        e.Timeout.GetMicroseconds(), KeyRetention: e.KeyRetention.GetMicroseconds(),
	}
	for _, text := range e.PublicKeys {
		key, _ := base64.StdEncoding.DecodeString(text) // Validation has decoded it.
		declaration.PublicKeys = append(declaration.PublicKeys, key)
	}
	if query != "" {
		declaration.SecretNames = append(declaration.SecretNames, QuerySecretName)
	}
	for _, headers := range []map[string]string{e.Headers, e.HeaderFiles, e.HeaderVariables} {
		for _, header := range slices.Sorted(maps.Keys(headers)) {
			declaration.SecretNames = append(declaration.SecretNames, http.CanonicalHeaderKey(header))
		}
	}
	slices.Sort(declaration.SecretNames)
	return declaration
}

// GetMicroseconds returns zero, which selects a default, only if d is zero.
func (d Duration) GetMicroseconds() int64 {
	return max(time.Duration(d).Microseconds(), min(int64(d), 1))
}

// HashSecrets covers what a node adds to the declaration of e. headers and authorities are the results of
// ResolveHeaders and ReadAuthorities. The result is zero only if there is nothing to add.
func (e Endpoint) HashSecrets(headers map[string]string, authorities []byte) uint32 {
	_, query := e.splitURL()
	if len(query)+len(headers)+len(authorities) == 0 {
		return 0
	}
	var lines []string
	for _, name := range slices.Sorted(maps.Keys(headers)) {
		lines = append(lines, http.CanonicalHeaderKey(name)+": "+headers[name])
	}
	for block, rest := pem.Decode(authorities); block != nil; block, rest = pem.Decode(rest) {
		lines = append(lines, string(block.Bytes))
	}
	slices.Sort(lines)
	hash := sha256.Sum256(fmt.Appendf(nil, "%q %q", query, lines))
	return max(1, binary.BigEndian.Uint32(hash[:]))
}

// HashInlineSecrets covers the queries and the header values in the file. Nodes that support only format version 3
// report it in place of HashSecrets. The result is never zero.
func HashInlineSecrets(endpoints map[string]Endpoint) uint32 {
	hash := sha256.New()
	for _, name := range slices.Sorted(maps.Keys(endpoints)) {
		endpoint := endpoints[name]
		if _, query := endpoint.splitURL(); query != "" || len(endpoint.Headers) > 0 {
			fmt.Fprintf(hash, "%q %q %q\n", name, query, endpoint.Headers) // A map is printed in order of key.
		}
	}
	return max(1, binary.BigEndian.Uint32(hash.Sum(nil)))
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
