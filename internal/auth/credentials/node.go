package credentials

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/gendry-freight/reprise/internal/auth/token"
	"github.com/gendry-freight/reprise/internal/platform"
)

// Node holds the credentials of one node. It is safe for concurrent use.
type Node struct {
	// Tokens verifies the tokens of clients.
	Tokens *token.Verifier

	directory   string
	clusterID   string
	self        platform.NodeID
	authorities *x509.CertPool
	certificate atomic.Pointer[tls.Certificate]
	// adoptionTime is when certificate was first loaded. Only the time since then is used.
	adoptionTime atomic.Pointer[time.Time]
	// entryPrefix starts the names of the registry's entries for the certificates of this authority.
	entryPrefix string
	// registry is nil until SetRegistry.
	registry atomic.Pointer[Registry]
}

// LoadNode reads the directory of the node self, and checks that its certificate is valid and is that node's.
func LoadNode(directory, clusterID string, self platform.NodeID) (*Node, error) {
	authority, _, authorityErr := readAuthority(directory)
	tokenKey, keyErr := readBlock[ed25519.PublicKey](directory, tokenPublicKeyFileName, x509.ParsePKIXPublicKey)
	if err := errors.Join(authorityErr, keyErr); err != nil {
		return nil, err
	}
	node := &Node{Tokens: token.NewVerifier(tokenKey, clusterID), directory: directory, clusterID: clusterID, self: self, authorities: x509.NewCertPool()}
	node.authorities.AddCert(authority)
	node.entryPrefix = fmt.Sprintf("%s%.8x/", certificatePrefix, sha256.Sum256(authority.RawSubjectPublicKeyInfo))
	if err := node.ReloadCertificate(); err != nil {
		return nil, err
	}
	return node, nil
}

// ReloadCertificate reads the certificate again, for later connections. After an error the previous one stays in use.
func (n *Node) ReloadCertificate() error {
	path := filepath.Join(n.directory, nodeFileName)
	content, err := readTextFile(path)
	if err != nil {
		return fmt.Errorf("%w; a node's credentials are in %s", err, GetNodeDirectory("CREDENTIALS", n.self))
	}
	previous := n.certificate.Load()
	certificate, err := tls.X509KeyPair(content, content)
	if err == nil {
		err = checkNodeID(certificate.Leaf, n.clusterID, n.self)
	}
	if err == nil {
		// A replacement does not correct the clock, because the machine that issued it may be ahead.
		now := n.getVerificationTime(cmp.Or(previous, &certificate).Leaf)
		if now.After(certificate.Leaf.NotAfter) {
			now = n.getGroupTime() // The certificate in use may be the one from a fast clock.
		}
		_, err = certificate.Leaf.Verify(x509.VerifyOptions{Roots: n.authorities, DNSName: nodeServerName, CurrentTime: now})
	}
	if err == nil {
		err = n.CheckCertificate(certificate.Leaf)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if previous == nil || !previous.Leaf.Equal(certificate.Leaf) {
		n.adoptionTime.Store(new(time.Now()))
	}
	n.certificate.Store(&certificate)
	return nil
}

func getIssueTime(certificate *x509.Certificate) time.Time {
	return certificate.NotBefore.Add(backdating)
}

func (n *Node) getGroupTime() time.Time {
	if registry := n.registry.Load(); registry != nil {
		return (*registry).GetTime()
	}
	return time.Now()
}

// getVerificationTime corrects a clock that precedes the issue of the node's own certificate, and so must be behind.
func (n *Node) getVerificationTime(own *x509.Certificate) time.Time {
	now := n.getGroupTime()
	if issueTime := getIssueTime(own); now.Before(issueTime) {
		return issueTime
	}
	return now
}

// GetExpiryTime returns the end of the validity of the certificate in use.
func (n *Node) GetExpiryTime() time.Time { return n.certificate.Load().Leaf.NotAfter }

func (n *Node) newTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return n.certificate.Load(), nil },
		Time:           func() time.Time { return n.getVerificationTime(n.certificate.Load().Leaf) },
		// Small first records would multiply the system calls of each batch.
		DynamicRecordSizingDisabled: true,
	}
}

// NewMutualTLSConfig returns the configuration for both ends of a connection between two nodes of the cluster.
func (n *Node) NewMutualTLSConfig() *tls.Config {
	config := n.newTLSConfig()
	config.ServerName, config.RootCAs = nodeServerName, n.authorities
	config.ClientAuth, config.ClientCAs = tls.RequireAndVerifyClientCert, n.authorities
	config.SessionTicketsDisabled = true
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return n.certificate.Load(), nil }
	config.VerifyConnection = func(state tls.ConnectionState) error {
		return n.CheckCertificate(state.PeerCertificates[0])
	}
	return config
}

// NewAPIServerTLSConfig returns the configuration of the client port. A connection has a verified
// certificate chain only if it comes from a node of the cluster.
func (n *Node) NewAPIServerTLSConfig() *tls.Config {
	forClients, forNodes := n.newTLSConfig(), n.NewMutualTLSConfig()
	forClients.MinVersion = tls.VersionTLS12
	forClients.NextProtos = []string{"h2", "http/1.1"}
	forNodes.NextProtos = forClients.NextProtos
	forClients.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if hello.ServerName == nodeServerName {
			return forNodes, nil
		}
		return nil, nil
	}
	return forClients
}

// VerifyPeer checks that the other end of a connection from NewMutualTLSConfig is the node peer.
func (n *Node) VerifyPeer(state tls.ConnectionState, peer platform.NodeID) error {
	return checkNodeID(state.PeerCertificates[0], n.clusterID, peer)
}
