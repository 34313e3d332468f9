package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

func (c *cluster) releaseManifest(digest string, manifest *programpb.Manifest) {
	c.next[0].DeploymentChanges = []*enginepb.DeploymentChange{{Digest: []byte(digest), Manifest: manifest}, {Digest: []byte(digest)}}
	c.runUntilIdle()
}

// supersedeFirstDeployment activates so many releases that deployment 1 is not retained for a rollback.
func (c *cluster) supersedeFirstDeployment() {
	c.next[0].Configuration = &enginepb.Configuration{Retention: time.Hour.Microseconds(), AttestationTimeout: 1}
	manifest := c.states[0].GetDeployment(1).Manifest
	c.releaseManifest("digest", manifest) // The activation ends the retention that follows the staging.
	for index := range retainedDeploymentCount + 1 {
		c.releaseManifest(fmt.Sprint("release", index), manifest)
	}
}

func (c *cluster) hasFirstDeploymentExpiredAfter(delay time.Duration) bool {
	c.time += delay.Microseconds()
	c.runUntilIdle()
	return slices.Contains(c.states[0].ListExpiredDeployments(), c.states[0].GetDeployment(1))
}

func TestExecutableExpiresWithItsLastOutcome(t *testing.T) {
	c := startProgram(t, func(*reprise.Tx) {})
	c.requireOutcome("t", "committed")
	c.supersedeFirstDeployment()
	if c.hasFirstDeploymentExpiredAfter(59*time.Minute) || !c.hasFirstDeploymentExpiredAfter(2*time.Minute) {
		t.Error("deployment 1 does not expire one retention period after its outcome")
	}
}
