package home

import (
	"bytes"
	"cmp"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/annotations"
	"github.com/gendry-freight/reprise/internal/format/limits"
)

// This file has the fields that pass to a successor. inheritance_test.go lists every field, and fails for a new one.

// inheritFromStage fills the new transaction t from the stage previous, which commits at the log time now. It takes over
// the cancellation, and the interventions, which only the last outcome has.
func (t *Transaction) inheritFromStage(previous *Transaction, now int64) {
	t.Id, t.Deployment, t.StartDigest = strings.Clone(previous.Id), previous.Deployment, previous.StartDigest
	t.StartTime, t.Duration, t.HasDefaultDeadline = previous.StartTime, previous.Duration, previous.HasDefaultDeadline
	t.MissedDeadline, t.DeadlineExtensions, t.ScanNumber = previous.MissedDeadline, previous.DeadlineExtensions, previous.getScanNumber()
	t.ParentAbort, t.AncestorStartTime = bytes.Clone(previous.ParentAbort), previous.AncestorStartTime
	t.MigrationSequences, t.TopicCursors = previous.listFallbackSequences(), cloneCursors(previous.TopicCursors)
	t.PendingReleases, t.UndoneAbortBackupId = previous.PendingReleases, strings.Clone(previous.UndoneAbortBackupId)
	if !previous.HasDeadline() {
		t.RetentionStartTime, t.RetentionEndTime = previous.StartTime, max(previous.RetentionEndTime, now+limits.DefaultDeadline.Microseconds())
	}
	t.Annotations, previous.Annotations = bytes.Clone(previous.Annotations), previous.encodeLabels()
	// The cuts remain, so a stream of later messages cannot delay the cancellation by one stage after another.
	t.Cancellation, previous.Cancellation = previous.Cancellation, nil
}

// encodeLabels returns the annotations of t without its interventions.
func (t *Transaction) encodeLabels() []byte {
	return annotations.EncodeLabels(annotations.Decode(t.Annotations).Labels)
}

// inheritFromParent fills the new follow-up t from its aborted parent.
func (t *Transaction) inheritFromParent(parent *Transaction) {
	t.Deployment, t.Annotations, t.PendingReleases = parent.Deployment, parent.encodeLabels(), parent.PendingReleases
	t.MigrationSequences, t.AncestorStartTime = parent.listFallbackSequences(), cmp.Or(parent.AncestorStartTime, parent.StartTime)
}
