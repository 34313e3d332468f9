package topology

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"maps"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/httprequest"
	"github.com/gendry-freight/reprise/internal/platform/textfile"
)

// MinSecretBytes keeps a reply from containing a secret by coincidence.
const MinSecretBytes = 8

var credentialNamePattern = regexp.MustCompile(`(?i)auth|key|token|secret|passw|cookie|signature`)

// IsCredentialName reports whether the name of a header or a query parameter suggests a confidential value.
func IsCredentialName(name string) bool { return credentialNamePattern.MatchString(name) }

// Secrets is what one node has read for an endpoint. A field is zero if the endpoint does not use it.
type Secrets struct {
	// Headers is indexed by canonical name.
	Headers      map[string]string
	ClientSecret string
	// These are in PEM.
	Authorities, Certificate, PrivateKey []byte
}

// CheckSecrets returns an error unless this process can read the secrets and the certificates of endpoints.
func CheckSecrets(endpoints map[string]Endpoint) error {
	_, err := ReadSecrets(endpoints)
	return err
}

// ReadSecrets reads the files and the environment variables of valid endpoints. Its errors quote no value.
func ReadSecrets(endpoints map[string]Endpoint) (map[string]Secrets, error) {
	secretsByName := map[string]Secrets{}
	for _, name := range slices.Sorted(maps.Keys(endpoints)) {
		var secrets Secrets
		for _, read := range []func(Endpoint, string) error{
			secrets.readHeaders, secrets.readClientSecret, secrets.readAuthorities, secrets.readCertificate,
		} {
			if err := read(endpoints[name], "endpoints."+name); err != nil {
				return nil, err
			}
		}
		secretsByName[name] = secrets
	}
	return secretsByName, nil
}

func readVariable(name string) ([]byte, error) { return []byte(os.Getenv(name)), nil }

func readSecret(field, location string, read func(location string) ([]byte, error)) (string, error) {
	content, err := read(location)
	value := strings.TrimSpace(string(content))
	switch {
	case err != nil:
		return "", newFieldError(field, "%v", err)
	case value == "":
		return "", newFieldError(field, "%s is empty or not set", location)
	case !httprequest.IsHeaderValue(value):
		return "", newFieldError(field, "%s contains a control character", location)
	case len(value) < MinSecretBytes:
		return "", newFieldError(field, "has %d bytes, and a secret needs at least %d; put any other header into public_headers", len(value), MinSecretBytes)
	}
	return value, nil
}

func (s *Secrets) readHeaders(e Endpoint, endpointField string) error {
	s.Headers = map[string]string{}
	for _, source := range []struct {
		field     string
		locations map[string]string
		read      func(location string) ([]byte, error)
	}{
		{"headers", e.Headers, func(value string) ([]byte, error) { return []byte(value), nil }},
		{"header_files", e.HeaderFiles, textfile.Read},
		{"header_variables", e.HeaderVariables, readVariable},
	} {
		for _, header := range slices.Sorted(maps.Keys(source.locations)) {
			field := endpointField + "." + source.field + "." + header
			if source.field == "headers" && !IsCredentialName(header) {
				return newFieldError(field, "move it to public_headers, or to header_files or header_variables if its value is a secret")
			}
			value, err := readSecret(field, source.locations[header], source.read)
			if err != nil {
				return err
			}
			s.Headers[http.CanonicalHeaderKey(header)] = value
		}
	}
	return nil
}

func (s *Secrets) readClientSecret(e Endpoint, endpointField string) (err error) {
	switch {
	case e.OAuth2 == nil:
	case e.OAuth2.ClientSecretFile != "":
		s.ClientSecret, err = readSecret(endpointField+".oauth2.client_secret_file", e.OAuth2.ClientSecretFile, textfile.Read)
	default:
		s.ClientSecret, err = readSecret(endpointField+".oauth2.client_secret_variable", e.OAuth2.ClientSecretVariable, readVariable)
	}
	return err
}

func (s *Secrets) readAuthorities(e Endpoint, endpointField string) (err error) {
	if e.CAFile == "" {
		return nil
	}
	s.Authorities, err = textfile.Read(e.CAFile)
	if err != nil {
		return newFieldError(endpointField+".ca_file", "%v", err)
	}
	if !x509.NewCertPool().AppendCertsFromPEM(s.Authorities) {
		return newFieldError(endpointField+".ca_file", "%s contains no certificate in PEM", e.CAFile)
	}
	return nil
}

func (s *Secrets) readCertificate(e Endpoint, endpointField string) (err error) {
	if e.ClientCertificateFile == "" {
		return nil
	}
	s.Certificate, err = textfile.Read(e.ClientCertificateFile)
	if err == nil {
		s.PrivateKey, err = textfile.Read(cmp.Or(e.ClientKeyFile, e.ClientCertificateFile))
	}
	if err == nil {
		_, err = s.ParseCertificate()
	}
	if err != nil {
		return newFieldError(endpointField+".client_certificate_file", "%v", err)
	}
	return nil
}

// ParseCertificate requires a Certificate.
func (s *Secrets) ParseCertificate() (tls.Certificate, error) {
	return tls.X509KeyPair(s.Certificate, s.PrivateKey)
}
