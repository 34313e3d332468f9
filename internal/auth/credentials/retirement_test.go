package credentials

import (
	"crypto/x509"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

type singleEntryRegistry struct{ entry *reprisev1.RegistryEntry }

func (r *singleEntryRegistry) FindEntry(name string) *reprisev1.RegistryEntry {
	return map[string]*reprisev1.RegistryEntry{r.entry.GetName(): r.entry}[name]
}

func (*singleEntryRegistry) FindRetirementEntry(int) *reprisev1.RegistryEntry { return nil }

func (*singleEntryRegistry) IsTimeKnown() bool { return true }

func (*singleEntryRegistry) HasMajorityReached(time.Time) bool { return false }

// runAt calls function with a clock that is offset after a fixed time.
func runAt(t *testing.T, offset time.Duration, function func() error) (err error) {
	synctest.Test(t, func(*testing.T) {
		time.Sleep(offset)
		err = function()
	})
	return err
}

func TestRenewalRetiresItsPredecessorsWithAnyClock(t *testing.T) {
	directory, cluster, registry := t.TempDir(), newTopology("c"), &singleEntryRegistry{}
	testkit.RequireNoError(t, runAt(t, time.Hour, func() error { return Create(directory, cluster, NodeOptions{}) }))
	node := loadFirstNode(t, directory)
	node.SetRegistry(registry)
	var predecessors []*x509.Certificate
	for _, offset := range []time.Duration{9 * time.Hour, 0, 0, 48 * time.Hour, time.Minute, 2 * DefaultNodeLifetime, time.Hour} {
		predecessors = append(predecessors, node.certificate.Load().Leaf)
		testkit.RequireNoError(t, runAt(t, offset, func() error { return IssueNodes(directory, cluster, []platform.NodeID{{}}, NodeOptions{}) }))
		testkit.RequireNoError(t, node.ReloadCertificate())
		registry.entry = node.NewCertificateEntry()
		for index, predecessor := range predecessors {
			if err := node.verifyCertificate(predecessor); !IsRetirementError(err) {
				t.Errorf("offset %v: certificate %d gets the error %v, expected its retirement", offset, index, err)
			}
		}
	}
}

func TestRetirementDoesNotOutlastItsAuthority(t *testing.T) {
	registry := &singleEntryRegistry{}
	for _, offset := range []time.Duration{time.Hour, 0} {
		directory := t.TempDir()
		testkit.RequireNoError(t, runAt(t, offset, func() error { return Create(directory, newTopology("c"), NodeOptions{}) }))
		testkit.RequireNoError(t, runAt(t, offset, func() error {
			node, err := LoadNode(GetNodeDirectory(directory, platform.NodeID{}), "c", platform.NodeID{})
			if err == nil {
				node.SetRegistry(registry)
				err = node.ReloadCertificate()
				registry.entry = node.NewCertificateEntry()
			}
			return err
		}))
	}
}
