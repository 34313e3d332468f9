package engine

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// releaseAfterDryRun stages "later", and then releases "earlier" and "later", under format version 3.
func releaseAfterDryRun(t *testing.T) *State {
	c := newCluster(t, 1)
	c.setFormatVersion(3)
	c.runUntilIdle()
	manifest := c.states[0].GetDeployment(1).Manifest
	c.next[0].DeploymentChanges = []*enginepb.DeploymentChange{{Digest: []byte("later"), Manifest: manifest}}
	c.runUntilIdle()
	c.releaseManifest("earlier", manifest)
	c.releaseManifest("later", manifest)
	return c.states[0]
}

func checkReleaseOrder(s *State) error {
	earlier := s.GetFirstActivation(s.GetDeployment(s.FindDeployment([]byte("earlier"))))
	later := s.GetFirstActivation(s.GetDeployment(s.FindDeployment([]byte("later"))))
	if earlier >= later {
		return fmt.Errorf("the first activations are %d and %d, so a rollback is refused", earlier, later)
	}
	return nil
}

func TestDryRunDoesNotOrderTheReleasesOfVersion3(t *testing.T) {
	testkit.RequireNoError(t, checkReleaseOrder(releaseAfterDryRun(t)))
}

func TestKnownIssueSnapshotOfVersion3LosesTheOrderOfReleases(t *testing.T) {
	frozen, loaded := releaseAfterDryRun(t).Freeze(), New(0, 1)
	defer frozen.Release()
	var dump bytes.Buffer
	testkit.RequireNoError(t, frozen.Dump(&dump))
	loaded.AttachData(mapData{})
	testkit.RequireNoError(t, loaded.Load(&dump))
	testkit.ExpectFailure(t, checkReleaseOrder(loaded))
}
