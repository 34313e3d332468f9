package credentials

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/auth/token"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	// DefaultNodeLifetime is below the 825 days that Apple's systems accept.
	DefaultNodeLifetime = 2 * 365 * 24 * time.Hour
	authorityLifetime   = 20 * 365 * 24 * time.Hour
	// AdministratorSubject is the subject of the first token.
	AdministratorSubject = "admin"
)

// validityStart is the NotBefore of every certificate, so that the clock of the issuing machine delays none.
var validityStart = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// NodeOptions describes the certificates of nodes. The zero value selects the defaults.
type NodeOptions struct {
	// Hosts are further names and IP addresses under which curl, browsers and gRPC libraries reach the nodes.
	Hosts    []string
	Lifetime time.Duration
}

// Create writes the credentials of a new cluster to directory, which must be absent or empty. After a
// failure, directory holds no file.
func Create(directory string, cluster *topology.Topology, options NodeOptions) error {
	key, keyErr := ecdsa.GenerateKey(elliptic.P256(), rand.Reader) // Browsers do not accept Ed25519.
	_, tokenKey, tokenKeyErr := ed25519.GenerateKey(nil)
	if err := errors.Join(keyErr, tokenKeyErr); err != nil {
		return err
	}
	return createDirectory(directory, cluster, options, func(pending string) error {
		return writeAuthority(pending, "Reprise authority "+rand.Text(), newIdentity(authorityHost, "", cluster.ClusterID), key, tokenKey)
	})
}

// createDirectory issues the certificates and the first token with the keys that writeKeys has written.
func createDirectory(directory string, cluster *topology.Topology, options NodeOptions, writeKeys func(directory string) error) error {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return err
	}
	if entries, err := os.ReadDir(directory); len(entries) > 0 {
		return fmt.Errorf("%s is not empty, and credentials are never overwritten: %w", directory, fs.ErrExist)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(directory)
	if err := disk.MakeDirectoriesDurably(disk.OS{}, parent); err != nil {
		return err
	}
	pending, err := os.MkdirTemp(parent, filepath.Base(directory)+".*")
	if err != nil {
		return err
	}
	defer os.RemoveAll(pending)
	if err := writeKeys(pending); err != nil {
		return err
	}
	if err := IssueNodes(pending, cluster, cluster.ListNodeIDs(), options); err != nil {
		return err
	}
	revocations, err := readInheritedRevocations(pending)
	if err != nil {
		return err
	}
	text, _, err := IssueToken(pending, token.Request{
		Subject: AdministratorSubject, Scopes: token.Scopes{{Action: token.Administer}}, Lifetime: token.DefaultLifetime,
		Generation: token.GetGeneration(revocations, AdministratorSubject),
	})
	if err != nil {
		return err
	}
	if err := writeFile(pending, AdministratorTokenFileName, []byte(text+"\n")); err != nil {
		return err
	}
	if err := os.Remove(directory); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.Rename(pending, directory); err != nil {
		return err
	}
	return disk.OS{}.SyncDirectory(parent)
}

func writeAuthority(directory, name string, identities []*url.URL, key *ecdsa.PrivateKey, tokenKey ed25519.PrivateKey) error {
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: name},
		URIs:      identities,
		NotBefore: validityStart, NotAfter: time.Now().Add(authorityLifetime),
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	encodedKey, keyErr := encodePrivateKey(key)
	encodedTokenKey, tokenKeyErr := encodePrivateKey(tokenKey)
	publicKey, publicKeyErr := x509.MarshalPKIXPublicKey(tokenKey.Public())
	if err := errors.Join(certificateErr, keyErr, tokenKeyErr, publicKeyErr); err != nil {
		return err
	}
	return errors.Join(
		writeFile(directory, CAFileName, encodeBlock(certificateBlockType, certificate)),
		writeFile(directory, caKeyFileName, encodedKey),
		writeFile(directory, tokenKeyFileName, encodedTokenKey),
		writeFile(directory, tokenPublicKeyFileName, encodeBlock(publicKeyBlockType, publicKey)),
	)
}

func readAuthority(directory string) (authority *x509.Certificate, clusterID string, err error) {
	authority, err = readBlock[*x509.Certificate](directory, CAFileName, x509.ParseCertificate)
	if err == nil {
		_, clusterID, err = parseIdentity(authority, authorityHost)
	}
	return authority, clusterID, err
}

// IssueNodes gives each of ids a new key and certificate, in GetNodeDirectory. Earlier ones stay valid until the node uses it.
func IssueNodes(directory string, cluster *topology.Topology, ids []platform.NodeID, options NodeOptions) error {
	authority, clusterID, err := readAuthority(directory)
	if err != nil {
		return err
	}
	if clusterID != cluster.ClusterID {
		return fmt.Errorf("%s belongs to cluster %q, but the topology describes %q", directory, clusterID, cluster.ClusterID)
	}
	authorityKey, err := readBlock[*ecdsa.PrivateKey](directory, caKeyFileName, x509.ParsePKCS8PrivateKey)
	if err != nil {
		return err
	}
	sharedFileNames := []string{tokenPublicKeyFileName}
	if len(listSourceIDs(authority)) > 0 {
		sharedFileNames = append(sharedFileNames, revocationsFileName)
	}
	for _, id := range ids {
		template, err := newNodeTemplate(cluster, id, options, authority.NotAfter)
		if err != nil {
			return err
		}
		nodeDirectory := GetNodeDirectory(directory, id)
		setNextGeneration(template, nodeDirectory)
		key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		if err != nil {
			return err
		}
		certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, authority, key.Public(), authorityKey)
		encodedKey, keyErr := encodePrivateKey(key)
		if err := errors.Join(certificateErr, keyErr, disk.MakeDirectoriesDurably(disk.OS{}, nodeDirectory)); err != nil {
			return err
		}
		for _, name := range sharedFileNames {
			if err := copyFile(directory, nodeDirectory, name); err != nil {
				return err
			}
		}
		if err := errors.Join(
			writeFile(nodeDirectory, CAFileName, encodeBlock(certificateBlockType, authority.Raw)),
			writeFile(nodeDirectory, nodeFileName, append(encodeBlock(certificateBlockType, certificate), encodedKey...)),
		); err != nil {
			return err
		}
	}
	return nil
}

// IssueMissingNodes is IssueNodes for those of ids that have no certificate.
func IssueMissingNodes(directory string, cluster *topology.Topology, ids []platform.NodeID, options NodeOptions) error {
	ids = slices.DeleteFunc(slices.Clone(ids), func(id platform.NodeID) bool {
		_, err := os.Stat(filepath.Join(GetNodeDirectory(directory, id), nodeFileName))
		return err == nil
	})
	if len(ids) == 0 {
		return nil
	}
	return IssueNodes(directory, cluster, ids, options)
}

func newNodeTemplate(cluster *topology.Topology, id platform.NodeID, options NodeOptions, authorityExpiry time.Time) (*x509.Certificate, error) {
	lifetime := cmp.Or(options.Lifetime, DefaultNodeLifetime)
	if limit := time.Until(authorityExpiry).Truncate(time.Hour); lifetime < time.Second || lifetime > limit {
		return nil, fmt.Errorf("the lifetime is %v, expected 1s to the authority's remaining %v", lifetime, limit)
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "Reprise node " + id.String()},
		URIs:      newIdentity(nodeHost, fmt.Sprintf(nodePathFormat, id.Group, id.Slot), cluster.ClusterID),
		NotBefore: validityStart, NotAfter: time.Now().Add(lifetime),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	clientHost, _, _ := net.SplitHostPort(cluster.GetNode(id).Client) // The topology is valid.
	hosts := append([]string{ServerName, nodeServerName, "localhost", "127.0.0.1", "::1", clientHost}, options.Hosts...)
	for _, host := range slices.Compact(slices.Sorted(slices.Values(hosts))) {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else if topology.IsHostName(host) {
			template.DNSNames = append(template.DNSNames, host)
		} else if host != clientHost { // A certificate cannot hold an IPv6 zone.
			return nil, fmt.Errorf("host %q is neither an IP address nor a host name", host)
		}
	}
	return template, nil
}

// IssueToken signs a token with the key in directory. It needs no other file than that and CAFileName.
func IssueToken(directory string, request token.Request) (string, *token.Claims, error) {
	_, clusterID, err := readAuthority(directory)
	if err != nil {
		return "", nil, err
	}
	key, err := readBlock[ed25519.PrivateKey](directory, tokenKeyFileName, x509.ParsePKCS8PrivateKey)
	if err != nil {
		return "", nil, err
	}
	return token.Issue(key, clusterID, request)
}
