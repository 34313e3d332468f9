package credentials

import (
	"crypto/x509"
	"fmt"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
)

// certificatePrefix starts the name of each slot's entry in the cluster registry. Its revision is the NotBefore, in
// microseconds, of the latest certificate with which that node has run. Earlier certificates of the slot are retired.
const certificatePrefix = "certificate/"

// Registry is the part of the cluster registry that a Node uses.
type Registry interface {
	FindEntry(name string) *reprisev1.RegistryEntry
	GetTime() time.Time
}

// SetRegistry makes n refuse retired certificates, and judge their validity by the time of registry.
func (n *Node) SetRegistry(registry Registry) { n.registry.Store(&registry) }

// NewCertificateEntry returns the entry that retires the predecessors of the certificate in use. Until its issue time,
// one from a fast clock counts as issued at its adoption, so that a renewal can replace it.
func (n *Node) NewCertificateEntry() *reprisev1.RegistryEntry {
	issueTime := getIssueTime(n.certificate.Load().Leaf)
	if now := n.getGroupTime(); now.Before(issueTime) {
		issueTime = now.Add(-time.Since(*n.adoptionTime.Load())).Truncate(time.Second)
	}
	return &reprisev1.RegistryEntry{Name: n.entryPrefix + n.self.String(), Revision: issueTime.Add(-backdating).UnixMicro()}
}

// CheckCertificate returns an error if a verified certificate belongs to no node of the cluster, or is retired.
func (n *Node) CheckCertificate(certificate *x509.Certificate) error {
	id, err := parseNodeID(certificate, n.clusterID)
	registry := n.registry.Load()
	if err != nil || registry == nil {
		return err
	}
	if certificate.NotBefore.UnixMicro() < (*registry).FindEntry(n.entryPrefix+id.String()).GetRevision() {
		return fmt.Errorf("the certificate of node %v from %s %s",
			id, getIssueTime(certificate).UTC().Format(time.RFC3339), retirementText)
	}
	return nil
}

const retirementText = "is retired, because that node has used a later one"

// IsRetirementError reports whether err has the message of CheckCertificate for a retired certificate, also if
// another node has sent it.
func IsRetirementError(err error) bool {
	return err != nil && strings.Contains(err.Error(), retirementText)
}
