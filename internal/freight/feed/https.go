package feed

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"time"
)

// HTTPSService describes how an endpoint reaches the feed over TLS.
type HTTPSService struct {
	QuoteURL string `json:"quote_url"`
	// Certificate is self-signed, and in PEM.
	Certificate string `json:"certificate"`
}

// EnableHTTPS creates a certificate for the IP address of listener, and publishes both in the feed's Status. serve is
// like Serve, with TLS.
func (s *Server) EnableHTTPS(listener net.Listener) (serve func(context.Context) error, err error) {
	address := listener.Addr().(*net.TCPAddr)
	if address.IP.IsUnspecified() {
		return nil, fmt.Errorf("the HTTPS address %v is a wildcard; expected the IP address that nodes use", address)
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		IPAddresses: []net.IP{address.IP},
		NotBefore:   time.Now().AddDate(0, 0, -1), NotAfter: time.Now().AddDate(1, 0, 0),
	}
	template.Subject.CommonName = "freight feed"
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	s.https.Store(&HTTPSService{
		QuoteURL:    "https://" + address.String() + QuotePath,
		Certificate: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})),
	})
	config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}}
	config.NextProtos = []string{protocolHTTP2, "http/1.1"}
	return func(ctx context.Context) error { return s.serveConnections(ctx, listener, config) }, nil
}
