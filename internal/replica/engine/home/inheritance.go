package home

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/annotations"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// This file has the fields that pass to a successor. inheritance_test.go lists every field, and fails for a new one.

// inheritFromStage fills the new transaction t from the stage previous, which commits at the log time now. It takes over
// the cancellation, and the interventions other than resolutions, so that each is in one outcome.
func (t *Transaction) inheritFromStage(previous *Transaction, now int64) {
	t.Id, t.Deployment, t.StartDigest = strings.Clone(previous.Id), previous.Deployment, previous.StartDigest
	t.StartTime, t.Duration, t.HasDefaultDeadline = previous.StartTime, previous.Duration, previous.HasDefaultDeadline
	t.MissedDeadline, t.DeadlineExtensions, t.ScanNumber = previous.MissedDeadline, previous.DeadlineExtensions, previous.getScanNumber()
	t.ParentAbort, t.AncestorStartTime = bytes.Clone(previous.ParentAbort), previous.AncestorStartTime
	t.MigrationSequences, t.TopicCursors = previous.listFallbackSequences(), cloneCursors(previous.TopicCursors)
	if !previous.HasDeadline() {
		t.RetentionStartTime, t.RetentionEndTime = previous.StartTime, max(previous.RetentionEndTime, now+limits.DefaultDeadline.Microseconds())
	}
	previous.Annotations, t.Annotations = splitAnnotations(previous.Annotations)
	// The cuts remain, so a stream of later messages cannot delay the cancellation by one stage after another.
	t.Cancellation, previous.Cancellation = previous.Cancellation, nil
}

// splitAnnotations divides those of a committing stage. A resolution stays with the request that it has answered.
func splitAnnotations(encoded []byte) (ofStage, ofNextStage []byte) {
	stage := annotations.Decode(encoded)
	next := &historypb.Annotations{Labels: stage.Labels}
	stage.Interventions = slices.DeleteFunc(stage.Interventions, func(intervention *historypb.Intervention) bool {
		isInherited := intervention.IdempotencyKey == ""
		if isInherited {
			next.Interventions = append(next.Interventions, intervention)
		}
		return isInherited
	})
	return wire.Encode(stage), wire.Encode(next)
}

// inheritFromParent fills the new follow-up t from its aborted parent.
func (t *Transaction) inheritFromParent(parent *Transaction) {
	t.Deployment, t.Annotations = parent.Deployment, annotations.EncodeLabels(annotations.Decode(parent.Annotations).Labels)
	t.MigrationSequences, t.AncestorStartTime = parent.listFallbackSequences(), cmp.Or(parent.AncestorStartTime, parent.StartTime)
}
