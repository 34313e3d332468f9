package topology

import (
	"crypto/x509"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/platform/textfile"
)

// ResolveHeaders returns all headers of the endpoint name, with those from files and environment variables.
// Its errors quote no value.
func (e Endpoint) ResolveHeaders(name string) (map[string]string, error) {
	headers := map[string]string{}
	maps.Copy(headers, e.Headers)
	for _, source := range []struct {
		field     string
		locations map[string]string
		read      func(location string) ([]byte, error)
	}{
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
			case value == "":
				return nil, newFieldError(field, "%s is empty or not set", location)
			case !headerValuePattern.MatchString(value):
				return nil, newFieldError(field, "%s contains a control character", location)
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
