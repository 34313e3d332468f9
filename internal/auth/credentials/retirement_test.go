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

// verifyPostdatedNode checks the certificate of loadPostdatedNode as a client with a correct clock does.
func verifyPostdatedNode(t *testing.T, offset time.Duration) error {
	node, _ := loadPostdatedNode(t, offset)
	return runAt(t, time.Minute, func() error {
		_, err := node.certificate.Load().Leaf.Verify(x509.VerifyOptions{Roots: node.authorities})
		return err
	})
}

func TestClientsAcceptACertificateFromAFastClock(t *testing.T) {
	for _, offset := range []time.Duration{48 * time.Hour, 94 * 24 * time.Hour} {
		testkit.RequireNoError(t, verifyPostdatedNode(t, offset))
	}
}

func TestKnownIssueRestartAdoptsAPostdatedCertificate(t *testing.T) {
	testkit.ExpectFailure(t, verifyPostdatedNode(t, 95*24*time.Hour))
}

func TestIssueTimeOfACertificateFromAnEarlierRelease(t *testing.T) {
	expected := time.Unix(1_700_000_000, 0)
	if issueTime := getIssueTime(&x509.Certificate{NotBefore: expected.Add(-24 * time.Hour)}); !issueTime.Equal(expected) {
		t.Errorf("the issue time is %v, expected %v", issueTime, expected)
	}
}
