package topology

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/signing"
)

// MaxEndpointConcurrency limits Endpoint.MaxConcurrency. Each request in flight needs a local port.
const MaxEndpointConcurrency = 65535

var (
	variableNamePattern = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_]*$`)
	headerNamePattern   = regexp.MustCompile("^[A-Za-z0-9!#$%&'*+.^_`|~-]+$")
	headerValuePattern  = regexp.MustCompile(`^[^\x00-\x08\x0a-\x1f\x7f]*$`)
)

// reservedHeaders determine the framing, encoding or identity of a request.
var reservedHeaders = []string{
	"Accept-Encoding", "Connection", "Content-Length", "Expect", "Host", "Transfer-Encoding", "Upgrade",
	signing.IdempotencyKeyHeader,
}

// ValidateEndpoints is the part of Validate that concerns Topology.Endpoints.
func ValidateEndpoints(endpoints map[string]Endpoint) error {
	for _, name := range slices.Sorted(maps.Keys(endpoints)) {
		field := "endpoints." + name
		if len(name) == 0 || len(name) > limits.MaxNameBytes {
			return newFieldError(field, "name has %d bytes, expected 1 to %d", len(name), limits.MaxNameBytes)
		}
		if err := endpoints[name].validateFields(field); err != nil {
			return err
		}
	}
	return nil
}

func (e Endpoint) validateFields(field string) error {
	if err := validateURL(field+".url", e.URL); err != nil {
		return err
	}
	for index, key := range e.PublicKeys {
		if _, err := signing.ParsePublicKey(key); err != nil {
			return newFieldError(fmt.Sprintf("%s.public_keys[%d]", field, index), "%v", err)
		}
	}
	if err := cmp.Or(e.validateHeaders(field), e.validateCAFile(field+".ca_file")); err != nil {
		return err
	}
	if e.MaxConcurrency < 0 || e.MaxConcurrency > MaxEndpointConcurrency {
		return newFieldError(field+".max_concurrency", "is %d, expected 0 to %d", e.MaxConcurrency, MaxEndpointConcurrency)
	}
	return cmp.Or(e.Timeout.validateRange(field+".timeout"), e.validateKeyRetention(field+".key_retention"))
}

func (e Endpoint) validateCAFile(field string) error {
	switch {
	case e.CAFile == "":
	case !filepath.IsAbs(e.CAFile):
		return newFieldError(field, "is not an absolute path")
	case !UsesTLS(e.URL):
		return newFieldError(field, "requires a url with the scheme https")
	}
	return nil
}

func (e Endpoint) validateKeyRetention(field string) error {
	retention, timeout := time.Duration(e.KeyRetention), cmp.Or(time.Duration(e.Timeout), DefaultEndpointTimeout)
	switch {
	case retention <= 0:
	case !e.IsIdempotent():
		return newFieldError(field, "is %v, which requires idempotent = true", retention)
	case retention/2 < timeout:
		return newFieldError(field, "is %v, expected at least twice the timeout of %v", retention, timeout)
	}
	return e.KeyRetention.validateRange(field)
}

func validateURL(field, text string) error {
	parsed, err := url.Parse(text)
	switch {
	case err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Hostname() == "":
		return newFieldError(field, "is not of the form http://HOST[:PORT]/PATH or https://HOST[:PORT]/PATH")
	case parsed.User != nil:
		return newFieldError(field, "contains credentials; set an Authorization header instead")
	case strings.Contains(parsed.RawQuery, " "):
		return newFieldError(field, "has a space in its query; write it as %%20")
	case parsed.Port() != "":
		if _, err := parsePort(parsed.Port()); err != nil {
			return newFieldError(field, "%v", err)
		}
	}
	return nil
}

func (e Endpoint) validateHeaders(endpointField string) error {
	var canonicalNames []string
	for _, table := range []struct {
		name    string
		headers map[string]string
	}{{"public_headers", e.PublicHeaders}, {"headers", e.Headers}, {"header_files", e.HeaderFiles}, {"header_variables", e.HeaderVariables}} {
		for _, name := range slices.Sorted(maps.Keys(table.headers)) {
			canonicalName, value := http.CanonicalHeaderKey(name), table.headers[name]
			switch field := endpointField + "." + table.name + "." + name; {
			case !headerNamePattern.MatchString(name):
				// The name is not quoted, because it may be a whole header line with its secret.
				return newFieldError(endpointField+"."+table.name, `has a key that is not a valid header name; write NAME = "VALUE"`)
			case slices.Contains(reservedHeaders, canonicalName):
				return newFieldError(field, "header %s is reserved", canonicalName)
			case slices.Contains(canonicalNames, canonicalName):
				return newFieldError(field, "header %s is set twice", canonicalName)
			case !headerValuePattern.MatchString(value):
				return newFieldError(field, "value contains a control character")
			case table.name == "header_files" && !filepath.IsAbs(value):
				return newFieldError(field, "is not an absolute path")
			case table.name == "header_variables" && !variableNamePattern.MatchString(value):
				return newFieldError(field, "is not the name of an environment variable")
			}
			canonicalNames = append(canonicalNames, canonicalName)
		}
	}
	return nil
}
