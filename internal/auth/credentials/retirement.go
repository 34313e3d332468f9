package credentials

import (
	"cmp"
	"crypto/x509"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/platform"
)

// CertificatePrefix starts the name of each slot's entry in the cluster registry. Its revision is the highest
// generation with which that node has run. The slot's certificates of lower generations are retired.
const CertificatePrefix = "certificate/"

// Registry is the part of the cluster registry that a Node uses.
type Registry interface {
	FindEntry(name string) *reprisev1.RegistryEntry
	// HasMajorityReached is false until a majority of the group has reported its clocks.
	HasMajorityReached(time.Time) bool
	IsTimeKnown() bool
	// FindRetirementEntry returns nil unless group is retired.
	FindRetirementEntry(group int) *reprisev1.RegistryEntry
}

// SetRegistry makes n refuse retired and expired certificates.
func (n *Node) SetRegistry(registry Registry) { n.registry.Store(&registry) }

// getGeneration returns the number that orders the certificates of a slot. Those of format versions 2 to 4 have
// none, and are ordered by NotBefore.
func getGeneration(certificate *x509.Certificate) int64 {
	generation, err := strconv.ParseInt(certificate.Subject.SerialNumber, 10, 64)
	if err != nil {
		return certificate.NotBefore.UnixMicro()
	}
	return generation
}

// setNextGeneration orders template after the certificate in nodeDirectory. The time orders it after those that were
// issued from another copy of the directory.
func setNextGeneration(template *x509.Certificate, nodeDirectory string) {
	generation := time.Now().UnixMicro()
	if previous, err := readBlock[*x509.Certificate](nodeDirectory, nodeFileName, x509.ParseCertificate); err == nil {
		generation = max(generation, getGeneration(previous)+1)
	}
	template.Subject.SerialNumber = strconv.FormatInt(generation, 10)
}

// NewCertificateEntry returns the entry that retires the predecessors of the certificate in use.
func (n *Node) NewCertificateEntry() *reprisev1.RegistryEntry {
	return &reprisev1.RegistryEntry{Name: n.entryPrefix + n.self.String(), Revision: getGeneration(n.certificate.Load().Leaf)}
}

// NewGroupCertificateEntries returns the entries that retire all certificates which group has got until they are stored, but no
// later ones. present has the registry's entries with CertificatePrefix, which name the authority.
func NewGroupCertificateEntries(present []*reprisev1.RegistryEntry, group int) (entries []*reprisev1.RegistryEntry) {
	prefixes := map[string]bool{}
	for _, entry := range present {
		authority, _, _ := strings.Cut(strings.TrimPrefix(entry.Name, CertificatePrefix), "/")
		prefixes[CertificatePrefix+authority+"/"] = true
	}
	for _, prefix := range slices.Sorted(maps.Keys(prefixes)) {
		for slot := range platform.GroupSize {
			// The registry replaces the revision 0 by its time, or by the successor of the stored revision.
			entries = append(entries, &reprisev1.RegistryEntry{Name: prefix + platform.NodeID{Group: group, Slot: slot}.String()})
		}
	}
	return entries
}

// CheckCertificate returns an error if a verified certificate belongs to no node of the cluster, is retired, or has expired.
func (n *Node) CheckCertificate(certificate *x509.Certificate) error {
	if registry := n.registry.Load(); registry != nil && (*registry).HasMajorityReached(certificate.NotAfter) {
		return fmt.Errorf("the certificate of %s has expired at %s; run 'reprise credentials renew'",
			certificate.Subject.CommonName, certificate.NotAfter.UTC().Format(time.RFC3339))
	}
	if n.findGroupRetirement(certificate) != nil {
		return fmt.Errorf("the certificate of %s belongs to a retired group", certificate.Subject.CommonName)
	}
	return n.checkRetirement(certificate)
}

func (n *Node) findGroupRetirement(certificate *x509.Certificate) *reprisev1.RegistryEntry {
	id, err := parseNodeID(certificate, n.clusterID)
	if registry := n.registry.Load(); err == nil && registry != nil {
		return (*registry).FindRetirementEntry(id.Group)
	}
	return nil
}

// CheckProvisionalExpiry returns an error if certificate has expired by this node's clock, while the group's time is unknown.
// That clock may be wrong, so the owner must still get the answers from which it learns the time.
func (n *Node) CheckProvisionalExpiry(certificate *x509.Certificate) error {
	if registry := n.registry.Load(); registry != nil && !(*registry).IsTimeKnown() && time.Now().After(certificate.NotAfter) {
		return fmt.Errorf("the certificate of %s has expired at %s by the clock of node %v, which has not heard from two peers yet",
			certificate.Subject.CommonName, certificate.NotAfter.UTC().Format(time.RFC3339), n.self)
	}
	return nil
}

func (n *Node) checkRetirement(certificate *x509.Certificate) error {
	id, err := parseNodeID(certificate, n.clusterID)
	registry := n.registry.Load()
	if err != nil || registry == nil {
		return err
	}
	if generation := getGeneration(certificate); generation < (*registry).FindEntry(n.entryPrefix+id.String()).GetRevision() {
		return fmt.Errorf("the certificate of node %v with generation %d %s", id, generation, retirementText)
	}
	return nil
}

// CheckOwnCertificate returns an error if the certificate in use is retired.
func (n *Node) CheckOwnCertificate() error { return n.checkRetirement(n.certificate.Load().Leaf) }

// FindCertificateEntry returns the registry's entry for the retired group, or else for the slot, of a verified certificate, or nil.
func (n *Node) FindCertificateEntry(certificate *x509.Certificate) *reprisev1.RegistryEntry {
	id, err := parseNodeID(certificate, n.clusterID)
	if registry := n.registry.Load(); err == nil && registry != nil {
		return cmp.Or((*registry).FindRetirementEntry(id.Group), (*registry).FindEntry(n.entryPrefix+id.String()))
	}
	return nil
}

const retirementText = "is retired, because that node has used a later one"

// IsRetirementError reports whether err has the message of CheckCertificate for a retired certificate, also if
// another node has sent it.
func IsRetirementError(err error) bool {
	return err != nil && strings.Contains(err.Error(), retirementText)
}
