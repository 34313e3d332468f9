package credentials

import (
	"crypto/x509"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// singleEntryRegistry uses the clock of its caller.
type singleEntryRegistry struct{ entry *reprisev1.RegistryEntry }

func (r *singleEntryRegistry) FindEntry(name string) *reprisev1.RegistryEntry {
	return map[string]*reprisev1.RegistryEntry{r.entry.GetName(): r.entry}[name]
}

func (r *singleEntryRegistry) GetTime() time.Time { return time.Now() }

// runAt calls function with a clock that is offset after a fixed time.
func runAt(t *testing.T, offset time.Duration, function func() error) (err error) {
	synctest.Test(t, func(*testing.T) {
		time.Sleep(offset)
		err = function()
	})
	return err
}

func TestCertificateFromAFastClockIsRepairedByARenewal(t *testing.T) {
	for offset, isAdopted := range map[time.Duration]bool{9 * time.Hour: true, 48 * time.Hour: false} {
		directory, cluster, registry := t.TempDir(), newTopology("c"), &singleEntryRegistry{}
		var node *Node
		testkit.RequireNoError(t, runAt(t, 0, func() error { return Create(directory, cluster, NodeOptions{}) }))
		testkit.RequireNoError(t, runAt(t, 0, func() (err error) {
			node, err = LoadNode(GetNodeDirectory(directory, platform.NodeID{}), "c", platform.NodeID{})
			return err
		}))
		node.SetRegistry(registry)
		first := node.certificate.Load().Leaf
		renewCertificates := func() error { return IssueNodes(directory, cluster, []platform.NodeID{{}}, NodeOptions{}) }
		reloadCertificate := func() error {
			err := node.ReloadCertificate()
			registry.entry = node.NewCertificateEntry()
			return err
		}
		testkit.RequireNoError(t, runAt(t, offset, renewCertificates))
		err := runAt(t, time.Minute, reloadCertificate)
		if retirement := node.CheckCertificate(first); (err == nil) != isAdopted || (retirement != nil) != isAdopted {
			t.Errorf("offset %v: the reload returns %v, and the check of the predecessor %v", offset, err, retirement)
		}
		_ = runAt(t, 3*time.Minute, reloadCertificate) // The renewal has not been copied yet.
		testkit.RequireNoError(t, runAt(t, 2*time.Minute, renewCertificates))
		testkit.RequireNoError(t, runAt(t, 4*time.Minute, reloadCertificate))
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

// loadPostdatedNode starts a node whose certificate was issued offset ahead of its clock.
func loadPostdatedNode(t *testing.T, offset time.Duration) (node *Node, renewCertificates func() error) {
	directory, cluster := t.TempDir(), newTopology("c")
	renewCertificates = func() error { return IssueNodes(directory, cluster, []platform.NodeID{{}}, NodeOptions{}) }
	testkit.RequireNoError(t, runAt(t, 0, func() error { return Create(directory, cluster, NodeOptions{}) }))
	testkit.RequireNoError(t, runAt(t, offset, renewCertificates))
	testkit.RequireNoError(t, runAt(t, time.Minute, func() (err error) {
		node, err = LoadNode(GetNodeDirectory(directory, platform.NodeID{}), "c", platform.NodeID{})
		return err
	}))
	return node, renewCertificates
}

func TestRenewalReplacesThePostdatedCertificateOfARestart(t *testing.T) {
	for _, offset := range []time.Duration{48 * time.Hour, DefaultNodeLifetime + 48*time.Hour} {
		node, renewCertificates := loadPostdatedNode(t, offset)
		testkit.RequireNoError(t, runAt(t, 2*time.Minute, renewCertificates))
		testkit.RequireNoError(t, runAt(t, 3*time.Minute, func() error {
			registry := &singleEntryRegistry{}
			node.SetRegistry(registry)
			registry.entry = node.NewCertificateEntry()
			return node.ReloadCertificate()
		}))
	}
}

func TestKnownIssueRestartAdoptsAPostdatedCertificate(t *testing.T) {
	node, _ := loadPostdatedNode(t, 48*time.Hour)
	testkit.ExpectFailure(t, runAt(t, time.Minute, func() error {
		_, err := node.certificate.Load().Leaf.Verify(x509.VerifyOptions{Roots: node.authorities})
		return err
	}))
}

func TestKnownIssueAuthorityFromAFastClockIsNotYetValid(t *testing.T) {
	verifyAuthority := func(offset time.Duration) error {
		directory := t.TempDir()
		var node *Node
		testkit.RequireNoError(t, runAt(t, offset, func() error { return Create(directory, newTopology("c"), NodeOptions{}) }))
		testkit.RequireNoError(t, runAt(t, offset, func() (err error) {
			node, err = LoadNode(GetNodeDirectory(directory, platform.NodeID{}), "c", platform.NodeID{})
			return err
		}))
		leaf := node.certificate.Load().Leaf
		chains, err := leaf.Verify(x509.VerifyOptions{Roots: node.authorities, CurrentTime: getIssueTime(leaf)})
		testkit.RequireNoError(t, err)
		return runAt(t, time.Minute, func() error {
			_, err := chains[0][1].Verify(x509.VerifyOptions{Roots: node.authorities})
			return err
		})
	}
	testkit.RequireNoError(t, verifyAuthority(23*time.Hour))
	testkit.ExpectFailure(t, verifyAuthority(48*time.Hour))
}

// checkReplacedCertificate renews a certificate from a clock that was offset ahead, and expects the node to refuse it.
func checkReplacedCertificate(t *testing.T, offset time.Duration) (violation error) {
	node, renewCertificates := loadPostdatedNode(t, offset)
	replaced := node.certificate.Load().Leaf
	testkit.RequireNoError(t, runAt(t, 2*time.Minute, renewCertificates))
	testkit.RequireNoError(t, runAt(t, 3*time.Minute, node.ReloadCertificate))
	return runAt(t, 4*time.Minute, func() error {
		node.SetRegistry(&singleEntryRegistry{node.NewCertificateEntry()})
		if _, err := replaced.Verify(x509.VerifyOptions{Roots: node.authorities}); err == nil && node.CheckCertificate(replaced) == nil {
			return fmt.Errorf("the replaced certificate with the offset %v is accepted", offset)
		}
		return nil
	})
}

func TestReplacedCertificateFromAFastClockIsRefused(t *testing.T) {
	testkit.RequireNoError(t, checkReplacedCertificate(t, 30*24*time.Hour))
}

func TestKnownIssueRenewalDoesNotRetireAPostdatedCertificate(t *testing.T) {
	testkit.RequireNoError(t, checkReplacedCertificate(t, 0))
	testkit.ExpectFailure(t, checkReplacedCertificate(t, 9*time.Hour))
}
