package credentials

import (
	"crypto/x509"
	"fmt"
	"net/url"

	"github.com/gendry-freight/reprise/internal/platform"
)

// Every node's certificate has these host names. Nodes and the Go client verify them in place of the
// address that they dial, so a certificate stays valid when its machine gets another address.
const (
	// ServerName is the name for clients.
	ServerName = "reprise.internal"
	// nodeServerName is the name for other nodes. The client port asks for a certificate only under this
	// name, so browsers show no prompt.
	nodeServerName = "node.reprise.internal"
)

// A certificate states its identity as a URI: reprise://authority?cluster=ID or reprise://node/GROUP/SLOT?cluster=ID.
const (
	identityScheme   = "reprise"
	authorityHost    = "authority"
	nodeHost         = "node"
	nodePathFormat   = "/%d/%d"
	clusterParameter = "cluster"
)

func newIdentity(host, path, clusterID string) []*url.URL {
	return []*url.URL{{Scheme: identityScheme, Host: host, Path: path, RawQuery: url.Values{clusterParameter: {clusterID}}.Encode()}}
}

func parseIdentity(certificate *x509.Certificate, host string) (path, clusterID string, err error) {
	for _, uri := range certificate.URIs {
		if uri.Scheme == identityScheme && uri.Host == host {
			return uri.Path, uri.Query().Get(clusterParameter), nil
		}
	}
	return "", "", fmt.Errorf("the certificate of %q has no URI %s://%s", certificate.Subject.CommonName, identityScheme, host)
}

// parseNodeID returns the node of a certificate that must belong to the cluster clusterID.
func parseNodeID(certificate *x509.Certificate, clusterID string) (id platform.NodeID, err error) {
	path, actualClusterID, err := parseIdentity(certificate, nodeHost)
	if err != nil {
		return id, err
	}
	if actualClusterID != clusterID {
		return id, fmt.Errorf("the certificate belongs to cluster %q, expected %q", actualClusterID, clusterID)
	}
	if _, err := fmt.Sscanf(path, nodePathFormat, &id.Group, &id.Slot); err != nil {
		return id, fmt.Errorf("the certificate names the node %q, expected /GROUP/SLOT", path)
	}
	return id, nil
}

func checkNodeID(certificate *x509.Certificate, clusterID string, expected platform.NodeID) error {
	actual, err := parseNodeID(certificate, clusterID)
	if err == nil && actual != expected {
		return fmt.Errorf("the certificate belongs to node %v, expected %v", actual, expected)
	}
	return err
}
