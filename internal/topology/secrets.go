package topology

import (
	"cmp"
	"crypto/x509"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/platform/textfile"
)

// MinSecretBytes keeps a reply from containing a secret by coincidence.
const MinSecretBytes = 8

var credentialNamePattern = regexp.MustCompile(`(?i)auth|key|token|secret|passw|cookie|signature`)

// IsCredentialName reports whether the name of a header or a query parameter suggests a confidential value.
func IsCredentialName(name string) bool { return credentialNamePattern.MatchString(name) }

// CheckSecrets returns an error unless this process can read the secrets and the certificates of endpoints.
func CheckSecrets(endpoints map[string]Endpoint) error {
	for _, name := range slices.Sorted(maps.Keys(endpoints)) {
		_, headerErr := endpoints[name].ResolveHeaders(name)
		_, authorityErr := endpoints[name].ReadAuthorities(name)
		if err := cmp.Or(headerErr, authorityErr); err != nil {
			return err
		}
	}
	return nil
}

// ResolveHeaders returns the secret headers of the endpoint name, with those from files and environment variables.
// Its errors quote no value.
func (e Endpoint) ResolveHeaders(name string) (map[string]string, error) {
	headers := map[string]string{}
	for _, source := range []struct {
		field     string
		locations map[string]string
		read      func(location string) ([]byte, error)
	}{
		{"headers", e.Headers, func(value string) ([]byte, error) { return []byte(value), nil }},
		{"header_files", e.HeaderFiles, textfile.Read},
		{"header_variables", e.HeaderVariables, func(variable string) ([]byte, error) { return []byte(os.Getenv(variable)), nil }},
	} {
		for _, header := range slices.Sorted(maps.Keys(source.locations)) {
			field, location := "endpoints."+name+"."+source.field+"."+header, source.locations[header]
			content, err := source.read(location)
			value := strings.TrimSpace(string(content))
			switch {
			case err != nil:
				return nil, newFieldError(field, "%v", err)
			case source.field == "headers" && !IsCredentialName(header):
				return nil, newFieldError(field, "move it to public_headers, or to header_files or header_variables if its value is a secret")
			case value == "" && source.field != "headers":
				return nil, newFieldError(field, "%s is empty or not set", location)
			case !headerValuePattern.MatchString(value):
				return nil, newFieldError(field, "%s contains a control character", location)
			case len(value) < MinSecretBytes:
				return nil, newFieldError(field, "has %d bytes, and a secret needs at least %d; put any other value into public_headers", len(value), MinSecretBytes)
			}
			headers[header] = value
		}
	}
	return headers, nil
}

// ReadAuthorities returns the content of the CAFile of the endpoint name, or nil if it has none.
func (e Endpoint) ReadAuthorities(name string) ([]byte, error) {
	if e.CAFile == "" {
		return nil, nil
	}
	field := "endpoints." + name + ".ca_file"
	content, err := textfile.Read(e.CAFile)
	if err != nil {
		return nil, newFieldError(field, "%v", err)
	}
	if !x509.NewCertPool().AppendCertsFromPEM(content) {
		return nil, newFieldError(field, "%s contains no certificate in PEM", e.CAFile)
	}
	return content, nil
}
