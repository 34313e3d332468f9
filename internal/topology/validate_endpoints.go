package topology

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/format/httprequest"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/signing"
)

// MaxEndpointConcurrency limits Endpoint.MaxConcurrency. Each request in flight needs a local port.
const MaxEndpointConcurrency = 65535

// The range of Endpoint.MaxRequestsPerSecond, apart from zero.
const minRequestRate, maxRequestRate = 0.001, 1_000_000

var variableNamePattern = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_]*$`)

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
	if err := cmp.Or(e.validateHeaders(field), e.validateTLSFiles(field), e.validateProxy(field+".proxy_url"), e.validateOAuth2(field+".oauth2")); err != nil {
		return err
	}
	if rate := e.MaxRequestsPerSecond; rate != 0 && (math.IsNaN(rate) || rate < minRequestRate || rate > maxRequestRate) {
		return newFieldError(field+".max_requests_per_second", "is %v, expected 0, or %v to %d", rate, minRequestRate, maxRequestRate)
	}
	if e.MaxConcurrency < 0 || e.MaxConcurrency > MaxEndpointConcurrency {
		return newFieldError(field+".max_concurrency", "is %d, expected 0 to %d", e.MaxConcurrency, MaxEndpointConcurrency)
	}
	return cmp.Or(e.Timeout.validateRange(field+".timeout"), e.validateKeyRetention(field+".key_retention"))
}

func (e Endpoint) validateTLSFiles(field string) error {
	for _, file := range []struct{ field, path string }{
		{".ca_file", e.CAFile}, {".client_certificate_file", e.ClientCertificateFile}, {".client_key_file", e.ClientKeyFile},
	} {
		switch {
		case file.path == "":
		case !filepath.IsAbs(file.path):
			return newFieldError(field+file.field, "is not an absolute path")
		case !UsesTLS(e.URL):
			return newFieldError(field+file.field, "requires a url with the scheme https")
		}
	}
	if e.ClientKeyFile != "" && e.ClientCertificateFile == "" {
		return newFieldError(field+".client_key_file", "requires client_certificate_file")
	}
	return nil
}

func (e Endpoint) validateProxy(field string) error {
	switch parsed, err := url.Parse(e.ProxyURL); {
	case e.ProxyURL == "":
		return nil
	case err != nil || parsed.Scheme != "http" || parsed.Hostname() == "" || parsed.RequestURI() != "/":
		return newFieldError(field, "is not of the form http://HOST[:PORT]")
	case parsed.User != nil:
		return newFieldError(field, "contains credentials; set a Proxy-Authorization header instead")
	}
	return validateURL(field, e.ProxyURL)
}

func (e Endpoint) validateOAuth2(field string) error {
	switch grant := e.OAuth2; {
	case grant == nil:
		return nil
	case grant.ClientID == "":
		return newFieldError(field+".client_id", "is missing")
	case (grant.ClientSecretFile == "") == (grant.ClientSecretVariable == ""):
		return newFieldError(field, "needs either client_secret_file or client_secret_variable")
	case grant.ClientSecretFile != "" && !filepath.IsAbs(grant.ClientSecretFile):
		return newFieldError(field+".client_secret_file", "is not an absolute path")
	case grant.ClientSecretVariable != "" && !variableNamePattern.MatchString(grant.ClientSecretVariable):
		return newFieldError(field+".client_secret_variable", "is not the name of an environment variable")
	case UsesTLS(e.URL) && !UsesTLS(grant.TokenURL):
		return newFieldError(field+".token_url", "needs the scheme https, like url")
	}
	return validateURL(field+".token_url", e.OAuth2.TokenURL)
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
			case !httprequest.IsHeaderName(name):
				// The name is not quoted, because it may be a whole header line with its secret.
				return newFieldError(endpointField+"."+table.name, `has a key that is not a valid header name; write NAME = "VALUE"`)
			case httprequest.IsReservedHeader(name):
				return newFieldError(field, "header %s is reserved", canonicalName)
			case e.OAuth2 != nil && canonicalName == "Authorization":
				return newFieldError(field, "header Authorization is also set by oauth2")
			case slices.Contains(canonicalNames, canonicalName):
				return newFieldError(field, "header %s is set twice", canonicalName)
			case !httprequest.IsHeaderValue(value):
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
