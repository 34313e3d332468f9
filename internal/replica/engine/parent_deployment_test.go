package engine

import (
	"fmt"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func (c *cluster) releaseManifest(digest string, manifest *programpb.Manifest) {
	c.next[0].DeploymentChanges = []*enginepb.DeploymentChange{{Digest: []byte(digest), Manifest: manifest}, {Digest: []byte(digest)}}
	c.runUntilIdle()
}

func listExpiredChildReleases(t *testing.T) (digests []string) {
	c := newCluster(t, 1)
	c.runUntilIdle()
	for index := range retainedDeploymentCount + 5 {
		c.releaseManifest(fmt.Sprint("child", index), &programpb.Manifest{Programs: []string{"child"}})
		if index == 1 {
			c.releaseManifest("parent", &programpb.Manifest{Programs: []string{"parent"}})
		}
	}
	for _, deployment := range c.states[0].ExcludeFallbacks(c.states[0].ListExpiredDeployments()) {
		digests = append(digests, string(deployment.Digest))
	}
	return digests
}

func TestFallbacksOfARetainedParentDoNotExpire(t *testing.T) {
	// The cluster's first deployment retains child0 and child1, and parent retains child1 and child2.
	if digests := listExpiredChildReleases(t); !slices.Equal(digests, []string{"child3"}) {
		t.Errorf("%q have expired, expected child3", digests)
	}
}

func TestKnownIssueLaterFallbackOfAParentExpires(t *testing.T) {
	var violation error
	if digests := listExpiredChildReleases(t); len(digests) > 0 {
		violation = fmt.Errorf("%q have expired, although only they may accept the input of a parent", digests)
	}
	testkit.ExpectFailure(t, violation)
}
