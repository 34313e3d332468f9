package topology

import (
	"encoding/base64"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/pb/enginepb"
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
	withoutFragment, _, _ := strings.Cut(e.URL, "#")
	publicURL, query, _ := strings.Cut(withoutFragment, "?")
	declaration := &enginepb.EndpointDeclaration{
		Name: name, Url: publicURL, Idempotent: e.Idempotent,
		MaxConcurrency: uint32(e.MaxConcurrency), PipelineDepth: uint32(e.PipelineDepth),
		Timeout: e.Timeout.GetMicroseconds(), KeyRetention: e.KeyRetention.GetMicroseconds(),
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
