package history

import (
	"testing"
	"time"
)

// The manifest records an expiry up to maintenanceCommitDelay after queries have reported it.
func TestExpiredResultStaysExpiredAfterACrash(t *testing.T) {
	g := newGroup(t, 1)
	g.retention = time.Hour
	id := string(g.addBlock(1).Outcomes[0].Id)
	r := g.startSyncedReplica(0)
	hasDetails := func() bool {
		entries, err := r.findOutcomes([]string{id}, true)
		g.checkError(err)
		return entries[0].Audit != nil || len(entries[0].Outcome.Result)+len(entries[0].Outcome.ErrorMessage) > 0
	}
	r.store.SetRetention(g.retention, g.time+hour-1)
	if !hasDetails() {
		t.Fatalf("%s has no audit within the retention", id)
	}
	r.store.SetRetention(g.retention, g.time+2*hour)
	g.world.RunFor(3 * tickInterval)
	if hasDetails() {
		t.Fatalf("%s has its result or audit after the retention", id)
	}

	r.restartAt(g.getLastSequence())
	r.store.SetRetention(g.retention, g.time+2*hour)
	if hasDetails() {
		t.Errorf("%s has its result or audit again after a restart", id)
	}
}
