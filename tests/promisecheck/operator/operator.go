// Package operator reaches a cluster as its operator does: with the reprise command, and with HTTP requests.
package operator

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

const httpTimeout = time.Minute

// Operator holds the addresses and the credentials of one cluster. It is safe for concurrent use.
type Operator struct {
	Binary    string
	Addresses []string
	// CredentialsDirectory and AdminToken are empty for a cluster without credentials.
	CredentialsDirectory, AdminToken string
	// HTTPClient accepts the cluster's nodes at any address.
	HTTPClient *http.Client
}

// New returns the operator of the cluster at addresses. credentialsDirectory is empty, or has ca.crt, token.key
// and admin.token.
func New(binary string, addresses []string, credentialsDirectory string) (*Operator, error) {
	transport := &http.Transport{MaxIdleConnsPerHost: 64, IdleConnTimeout: 5 * time.Second}
	o := &Operator{
		Binary: binary, Addresses: addresses, CredentialsDirectory: credentialsDirectory,
		HTTPClient: &http.Client{Transport: transport, Timeout: httpTimeout},
	}
	if !o.HasCredentials() {
		return o, nil
	}
	certificate, err := os.ReadFile(o.GetCAPath())
	if err != nil {
		return nil, err
	}
	transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "reprise.internal"}
	if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(certificate) {
		return nil, fmt.Errorf("%s contains no certificate", o.GetCAPath())
	}
	token, err := os.ReadFile(o.getAdminTokenPath())
	o.AdminToken = strings.TrimSpace(string(token))
	return o, err
}

// HasCredentials reports whether the cluster requires TLS and tokens.
func (o *Operator) HasCredentials() bool { return o.CredentialsDirectory != "" }

// GetCAPath returns the path of the cluster's CA certificate.
func (o *Operator) GetCAPath() string { return filepath.Join(o.CredentialsDirectory, "ca.crt") }

func (o *Operator) getAdminTokenPath() string {
	return filepath.Join(o.CredentialsDirectory, "admin.token")
}

// GetURL returns the base URL of the node at address.
func (o *Operator) GetURL(address string) string {
	if o.HasCredentials() {
		return "https://" + address
	}
	return "http://" + address
}

// SetToken adds token to request, unless it is empty.
func SetToken(request *http.Request, token string) {
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
}

// CallPath sends a GET request, or a POST request if jsonBody is not nil, and returns the body of a 2xx response.
func (o *Operator) CallPath(address, token, path string, jsonBody []byte) ([]byte, error) {
	request, err := http.NewRequest(http.MethodGet, o.GetURL(address)+path, bytes.NewReader(jsonBody))
	if err != nil {
		return nil, err
	}
	if jsonBody != nil {
		// This lets net/http repeat the request if a restart has closed the connection. It sends no header.
		request.Header["Idempotency-Key"] = nil
		request.Method = http.MethodPost
		request.Header.Set("Content-Type", "application/json")
	}
	SetToken(request, token)
	response, err := o.HTTPClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode/100 != 2 {
		return nil, fmt.Errorf("%s: status %s: %s", request.URL, response.Status, bytes.TrimSpace(body))
	}
	return body, err
}

// RunExecutable runs binary and returns its standard output. An error includes all output.
func RunExecutable(binary string, arguments ...string) ([]byte, error) {
	var standardError bytes.Buffer
	command := exec.Command(binary, arguments...)
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("reprise %s: %w: %s%s", strings.Join(arguments, " "), err, output, &standardError)
	}
	return output, nil
}

// RunCommand runs a reprise command that calls the cluster, as its administrator.
func (o *Operator) RunCommand(arguments ...string) error {
	_, err := o.GetCommandOutput(arguments...)
	return err
}

// GetCommandOutput is RunCommand, and returns the standard output.
func (o *Operator) GetCommandOutput(arguments ...string) ([]byte, error) {
	flags := []string{"--address", strings.Join(o.Addresses, ",")}
	if o.HasCredentials() {
		flags = append(flags, "--ca", o.GetCAPath(), "--token-file", o.getAdminTokenPath())
	}
	return RunExecutable(o.Binary, append(arguments[:len(arguments):len(arguments)], flags...)...)
}

// Token is a signed token with its public properties.
type Token struct {
	Text    string    `json:"-"`
	ID      string    `json:"id"`
	Subject string    `json:"subject"`
	Expiry  time.Time `json:"expiry_time"`
}

// CreateToken signs a token.
func (o *Operator) CreateToken(subject string, lifetime time.Duration, scopes ...string) (Token, error) {
	directory, err := os.MkdirTemp("", "promise-check-token-")
	if err != nil {
		return Token{}, err
	}
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, "token")
	arguments := []string{"token", "create", subject, "--credentials", o.CredentialsDirectory, "--lifetime", lifetime.String(), "--output", path}
	for _, scope := range scopes {
		arguments = append(arguments, "--scope", scope)
	}
	if _, err := RunExecutable(o.Binary, arguments...); err != nil {
		return Token{}, err
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return Token{}, err
	}
	token := Token{Text: strings.TrimSpace(string(text))}
	properties, err := RunExecutable(o.Binary, "token", "inspect", path, "--json")
	if err == nil {
		err = json.Unmarshal(properties, &token)
	}
	return token, err
}

// VerifyBackup checks the backup in directory, and returns the ID of a cluster that is restored from it.
func (o *Operator) VerifyBackup(directory string) (restoredClusterID string, err error) {
	var summary struct {
		RestoredClusterID string `json:"restored_cluster_id"`
	}
	output, err := RunExecutable(o.Binary, "backup", "verify", directory, "--json")
	if err == nil {
		err = json.Unmarshal(output, &summary)
	}
	return summary.RestoredClusterID, err
}
