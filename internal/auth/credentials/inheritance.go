package credentials

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/auth/token"
	"github.com/gendry-freight/reprise/internal/format/clusterid"
	"github.com/gendry-freight/reprise/internal/topology"
)

// A restored cluster can inherit the keys of its source, so that clients keep their ca.crt and their tokens. The
// certificate of its authority then names the source's ID after its own. Such credentials are valid only together with
// the source's revocations, so no node accepts an inherited token without them.

const revocationsFileName = "revocations.json"

// Inherit is Create for a cluster that is restored from the one with the credentials in sourceDirectory.
func Inherit(directory string, cluster *topology.Topology, options NodeOptions, sourceDirectory string, revocations []*reprisev1.RegistryEntry) error {
	authority, sourceID, authorityErr := readAuthority(sourceDirectory)
	key, keyErr := readBlock[*ecdsa.PrivateKey](sourceDirectory, caKeyFileName, x509.ParsePKCS8PrivateKey)
	tokenKey, tokenKeyErr := readBlock[ed25519.PrivateKey](sourceDirectory, tokenKeyFileName, x509.ParsePKCS8PrivateKey)
	encodedRevocations, encodingErr := json.MarshalIndent(token.ListRevocations(revocations), "", "  ")
	if err := cmp.Or(authorityErr, keyErr, tokenKeyErr, encodingErr); err != nil {
		return err
	}
	if origin := clusterid.GetOrigin(cluster.ClusterID); clusterid.GetOrigin(sourceID) != origin {
		return fmt.Errorf("%s belongs to cluster %q, expected %q or a restore of it", sourceDirectory, sourceID, origin)
	}
	return createDirectory(directory, cluster, options, func(pending string) error {
		identities := append(newIdentity(authorityHost, "", cluster.ClusterID), authority.URIs...)
		return errors.Join(
			writeAuthority(pending, authority.Subject.CommonName, identities, key, tokenKey),
			writeFile(pending, revocationsFileName, encodedRevocations),
		)
	})
}

// listSourceIDs returns the clusters whose keys authority has inherited.
func listSourceIDs(authority *x509.Certificate) (clusterIDs []string) {
	for _, uri := range authority.URIs[1:] {
		clusterIDs = append(clusterIDs, uri.Query().Get(clusterParameter))
	}
	return clusterIDs
}

// readInheritedRevocations returns nil unless the credentials in directory are inherited.
func readInheritedRevocations(directory string) ([]*reprisev1.RegistryEntry, error) {
	authority, _, err := readAuthority(directory)
	if err != nil || len(listSourceIDs(authority)) == 0 {
		return nil, err
	}
	return token.ReadRevocations(filepath.Join(directory, revocationsFileName))
}
