package credentials

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"strings"
)

// The environment variables of clients.
const (
	AddressVariable   = "REPRISE_ADDRESS"
	CAVariable        = "REPRISE_CA"
	TokenVariable     = "REPRISE_TOKEN"
	TokenFileVariable = "REPRISE_TOKEN_FILE"
)

// GetEnvironmentAddresses returns the addresses that AddressVariable lists, separated by commas.
func GetEnvironmentAddresses() []string {
	return strings.Fields(strings.ReplaceAll(os.Getenv(AddressVariable), ",", " "))
}

// ClientSource says where a client's credentials are. The zero value stands for a cluster without credentials.
type ClientSource struct {
	CAFile string
	// At most one of Token and TokenFile may be set.
	Token, TokenFile string
}

// ApplyEnvironment returns s with the values of the environment variables in place of absent ones.
func (s ClientSource) ApplyEnvironment() ClientSource {
	s.CAFile = cmp.Or(s.CAFile, os.Getenv(CAVariable))
	if s.Token == "" && s.TokenFile == "" {
		s.Token, s.TokenFile = os.Getenv(TokenVariable), os.Getenv(TokenFileVariable)
	}
	return s
}

// LoadToken returns the token, or "" if s has none.
func (s ClientSource) LoadToken() (string, error) {
	text := strings.TrimSpace(s.Token)
	if s.TokenFile != "" {
		if text != "" {
			return "", errors.New("both a token and a token file are set, expected one")
		}
		content, err := readTextFile(s.TokenFile)
		if pathErr, hasPath := errors.AsType[*os.PathError](err); hasPath && strings.HasPrefix(s.TokenFile, encodedTokenPrefix) {
			return "", fmt.Errorf("the token file's name looks like a token: %w", pathErr.Err)
		} else if err != nil {
			return "", fmt.Errorf("read the token: %w", err)
		} else {
			text = string(content)
			if text == "" {
				return "", fmt.Errorf("the token file %s is empty", s.TokenFile)
			}
		}
	}
	if strings.ContainsFunc(text, func(character rune) bool { return character <= ' ' || character > '~' }) {
		if s.TokenFile != "" {
			return "", fmt.Errorf("the file %s holds no token: it contains white space or a character outside ASCII", s.TokenFile)
		}
		return "", errors.New("the token contains white space or a character outside ASCII")
	}
	return text, nil
}

// encodedTokenPrefix is the start of a JSON object in base64.
const encodedTokenPrefix = "eyJ"

// LoadTLSConfig returns nil if s has no CAFile.
func (s ClientSource) LoadTLSConfig() (*tls.Config, error) {
	if s.CAFile == "" {
		return nil, nil
	}
	content, err := readTextFile(s.CAFile)
	if err != nil {
		return nil, fmt.Errorf("read the CA certificate: %w", err)
	}
	config, err := NewClientTLSConfig(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.CAFile, err)
	}
	return config, nil
}

// NewClientTLSConfig returns a configuration that accepts the nodes of authority at any address.
func NewClientTLSConfig(authority []byte) (*tls.Config, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authority) {
		return nil, errors.New("the CA certificate is not a certificate in PEM format")
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: roots, ServerName: ServerName, DynamicRecordSizingDisabled: true}, nil
}
