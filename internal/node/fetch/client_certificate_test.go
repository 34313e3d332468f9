package fetch

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

// writeClientCertificate returns a self-signed certificate, and the path of a file that also has its key.
func writeClientCertificate(t *testing.T, commonName string) (*x509.Certificate, string) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	testkit.RequireNoError(t, err)
	template := &x509.Certificate{Subject: pkix.Name{CommonName: commonName}, NotAfter: time.Now().Add(24 * time.Hour)}
	encoded, certificateErr := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	certificate, err := x509.ParseCertificate(encoded)
	testkit.RequireNoError(t, errors.Join(certificateErr, keyErr, err))
	return certificate, writeSecretFile(t, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...))
}

func TestRequestWithARefusedClientCertificateIsNotSent(t *testing.T) {
	trusted, trustedPath := writeClientCertificate(t, "trusted")
	_, otherPath := writeClientCertificate(t, "other")
	forEachProtocol(t, func(t *testing.T, protocol protocolCase) {
		for path, expected := range map[string]platform.FetchStatus{trustedPath: platform.FetchReplied, otherPath: platform.FetchNotSent} {
			server := httptest.NewUnstartedServer(http.HandlerFunc(replyWithAddress))
			server.TLS = &tls.Config{ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: x509.NewCertPool()}
			server.TLS.ClientCAs.AddCert(trusted)
			expectStatus(t, startFetch(protocol.startServerWith(t, server, topology.Endpoint{ClientCertificateFile: path}), "key"), expected)
		}
	})
}

func TestRenewedClientCertificateKeepsItsFingerprint(t *testing.T) {
	getFingerprint := func(commonName string) topology.Fingerprint {
		_, path := writeClientCertificate(t, commonName)
		return newClient(t, Config{}, topology.Endpoint{URL: "https://bank.invalid", ClientCertificateFile: path}).GetFingerprints()[endpointName]
	}
	if first, renewed, other := getFingerprint("a"), getFingerprint("a"), getFingerprint("b"); first != renewed || first == other {
		t.Errorf("the fingerprints are %v, %v and %v, expected that only the last differs", first, renewed, other)
	}
}
