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

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/auth/token"
	"github.com/gendry-freight/reprise/internal/platform"
)

// Node holds the credentials of one node. It is safe for concurrent use.
type Node struct {
	// Tokens verifies the tokens of clients.
	Tokens *token.Verifier
	// InheritedRevocations must be in the registry before the node accepts a token.
	InheritedRevocations []*reprisev1.RegistryEntry

	directory   string
	clusterID   string
	self        platform.NodeID
	authorities *x509.CertPool
	// authorityCreationTime is by the clock of the issuing machine.
	authorityCreationTime time.Time
	certificate           atomic.Pointer[tls.Certificate]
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
	revocations, err := readInheritedRevocations(directory)
	if err != nil {
		return nil, err
	}
	node := &Node{
		Tokens: token.NewVerifier(tokenKey, append(listSourceIDs(authority), clusterID)...), InheritedRevocations: revocations,
		directory: directory, clusterID: clusterID, self: self, authorities: x509.NewCertPool(),
		authorityCreationTime: authority.NotAfter.Add(-authorityLifetime),
	}
	node.authorities.AddCert(authority)
	node.entryPrefix = fmt.Sprintf("%s%.8x/", CertificatePrefix, sha256.Sum256(authority.RawSubjectPublicKeyInfo))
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
	certificate, err := tls.X509KeyPair(content, content)
	if err == nil {
		err = checkNodeID(certificate.Leaf, n.clusterID, n.self)
	}
	if err == nil {
		err = n.verifyCertificate(certificate.Leaf)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	n.certificate.Store(&certificate)
	return nil
}

// verifyCertificate returns an error unless the authority has issued certificate to a node, and it is neither retired nor expired.
func (n *Node) verifyCertificate(certificate *x509.Certificate) error {
	return cmp.Or(n.verifyIssuer(certificate), n.CheckCertificate(certificate))
}

// verifyIssuer leaves dates to CheckCertificate, because a node with a wrong clock learns the time only from its peers.
func (n *Node) verifyIssuer(certificate *x509.Certificate) error {
	_, err := certificate.Verify(x509.VerifyOptions{Roots: n.authorities, DNSName: nodeServerName, CurrentTime: certificate.NotAfter})
	if err != nil {
		return &tls.CertificateVerificationError{UnverifiedCertificates: []*x509.Certificate{certificate}, Err: err}
	}
	_, err = parseNodeID(certificate, n.clusterID)
	return err
}

// GetExpiryTime returns the end of the validity of the certificate in use.
func (n *Node) GetExpiryTime() time.Time { return n.certificate.Load().Leaf.NotAfter }

// GetAuthorityCreationTime returns when the cluster's credentials were created. A renewal does not change it.
func (n *Node) GetAuthorityCreationTime() time.Time { return n.authorityCreationTime }

func (n *Node) newTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return n.certificate.Load(), nil },
		// Small first records would multiply the system calls of each batch.
		DynamicRecordSizingDisabled: true,
	}
}

// NewMutualTLSConfig returns the configuration for both ends of a connection between two nodes of the cluster.
func (n *Node) NewMutualTLSConfig() *tls.Config {
	config := n.newTLSConfig()
	config.ServerName = nodeServerName
	// VerifyConnection replaces the standard verification at both ends. crypto/tls still requires a certificate, and
	// proof of its key.
	config.InsecureSkipVerify, config.ClientAuth = true, tls.RequireAnyClientCert
	config.SessionTicketsDisabled = true
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return n.certificate.Load(), nil }
	config.VerifyConnection = func(state tls.ConnectionState) error {
		return n.verifyCertificate(state.PeerCertificates[0])
	}
	return config
}

// NewAnonymousTLSConfig returns the configuration for a connection to another node's client port that has none of this
// node's authority.
func (n *Node) NewAnonymousTLSConfig() *tls.Config {
	config := n.NewMutualTLSConfig()
	config.ServerName, config.GetClientCertificate = ServerName, nil
	return config
}

// NewAPIServerTLSConfig returns the configuration of the client port. A connection has a peer
// certificate only if it comes from a node of the cluster. That may be retired or expired: the server must call CheckCertificate
// for each request, whose answer can state the reason.
func (n *Node) NewAPIServerTLSConfig() *tls.Config {
	forClients, forNodes := n.newTLSConfig(), n.NewMutualTLSConfig()
	forClients.MinVersion = tls.VersionTLS12
	forClients.NextProtos = []string{"h2", "http/1.1"}
	forNodes.VerifyConnection = func(state tls.ConnectionState) error { return n.verifyIssuer(state.PeerCertificates[0]) }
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
	return cmp.Or(checkNodeID(state.PeerCertificates[0], n.clusterID, peer), n.CheckProvisionalExpiry(state.PeerCertificates[0]))
}
