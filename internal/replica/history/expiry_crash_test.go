package history

import (
	"errors"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// Queries omit a result as soon as it expires, but the manifest records that up to maintenanceCommitDelay later.
func TestKnownIssueExpiredResultReturnsAfterACrash(t *testing.T) {
	g := newGroup(t, 1)
	g.retention = time.Hour
	id := string(g.addBlock(1).Outcomes[0].Id)
	r := g.startSyncedReplica(0)
	hasAudit := func() bool {
		entries, err := r.findOutcomes([]string{id}, true)
		g.checkError(err)
		return entries[0].Audit != nil
	}
	if !hasAudit() {
		t.Fatalf("%s has no audit within the retention", id)
	}
	r.store.SetRetention(g.retention, g.time+2*hour)
	g.world.RunFor(3 * tickInterval)
	if hasAudit() {
		t.Fatalf("%s has its audit after the retention", id)
	}

	r.restartAt(g.getLastSequence())
	r.store.SetRetention(g.retention, g.time+2*hour)
	var violation error
	if hasAudit() {
		violation = errors.New("the expired audit is returned again after a restart")
	}
	testkit.ExpectFailure(t, violation)
}
