// Package nginxtest runs a real nginx in front of nodes, on its own port and in its own directory.
package nginxtest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/localcluster/loopback"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// configurationFormat sets only paths and addresses, so all limits, timeouts and protocols are the defaults.
const configurationFormat = `daemon off; master_process off; user %s; pid nginx.pid; error_log error.log;
events {}
http {
  access_log off;
  client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
  upstream localhost { server %s; }
  server {
    listen %s;
    location / { proxy_pass %s://localhost; }
  }
}
`

// Proxy is a running nginx.
type Proxy struct {
	Address, URL string
	// Certificate is self-signed, and CAFile holds it. Both are set only with TLS.
	Certificate *x509.Certificate
	CAFile      string
}

// FindExecutable skips the test if nginx is not installed. `make test` installs it.
func FindExecutable(t testing.TB) string {
	t.Helper()
	for _, name := range []string{"nginx", "/usr/sbin/nginx"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	t.Skip("nginx is not installed")
	return ""
}

// StartProxy balances requests over nodeAddresses until the test ends. With hasTLS, nginx terminates TLS with a
// certificate of its own, and uses TLS to the nodes.
func StartProxy(t testing.TB, nodeAddresses []string, hasTLS bool) *Proxy {
	t.Helper()
	return startProxy(t, nodeAddresses, hasTLS, "")
}

// StartHTTP2Proxy passes unencrypted HTTP/2 to an HTTP/1.1 server. directives lacks its last semicolon.
func StartHTTP2Proxy(t testing.TB, serverAddress, directives string) *Proxy {
	t.Helper()
	return startProxy(t, []string{serverAddress}, false, " http2; "+directives)
}

func startProxy(t testing.TB, nodeAddresses []string, hasTLS bool, listenSuffix string) *Proxy {
	t.Helper()
	executable, directory, ports := FindExecutable(t), t.TempDir(), &loopback.Reservations{}
	t.Cleanup(ports.Release)
	address, err := ports.Reserve(0)
	testkit.RequireNoError(t, err)
	proxy, scheme, listenArguments := &Proxy{Address: address}, "http", address
	if hasTLS {
		proxy.createCertificate(t, directory)
		scheme, listenArguments = "https", address+" ssl; ssl_certificate proxy.crt; ssl_certificate_key proxy.key"
	}
	proxy.URL = scheme + "://" + address
	owner, err := user.Current()
	testkit.RequireNoError(t, err)
	configuration := fmt.Appendf(nil, configurationFormat, owner.Username, strings.Join(nodeAddresses, "; server "), listenArguments+listenSuffix, scheme)
	testkit.RequireNoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), configuration, 0o600))

	command := exec.CommandContext(t.Context(), executable, "-p", directory, "-c", "nginx.conf", "-e", "error.log")
	testkit.RequireNoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Wait() // The test's context has killed it.
		if log, err := os.ReadFile(filepath.Join(directory, "error.log")); err == nil && t.Failed() {
			t.Logf("nginx: %.3000s", log)
		}
	})
	testkit.WaitUntil(t, "nginx accepts connections", func() bool {
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil
	})
	return proxy
}

func (p *Proxy) createCertificate(t testing.TB, directory string) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	testkit.RequireNoError(t, err)
	host, _, err := net.SplitHostPort(p.Address)
	testkit.RequireNoError(t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "load balancer"}, IPAddresses: []net.IP{net.ParseIP(host)},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour),
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageDigitalSignature,
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	testkit.RequireNoError(t, err)
	p.Certificate, err = x509.ParseCertificate(encoded)
	testkit.RequireNoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	testkit.RequireNoError(t, err)
	p.CAFile = filepath.Join(directory, "proxy.crt")
	testkit.RequireNoError(t, os.WriteFile(p.CAFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
	testkit.RequireNoError(t, os.WriteFile(filepath.Join(directory, "proxy.key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
}
