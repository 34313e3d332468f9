package home

import (
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gendry-freight/reprise/internal/format/annotations"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// inheritanceRule tells how a field of a successor follows from its predecessor.
type inheritanceRule int

const (
	// fresh fields are not inherited. The start of the successor may set them.
	fresh inheritanceRule = iota
	copied
	// derived fields are computed from those of the predecessor, as their comments below say.
	derived
)

// fieldRules has the rules for the next stage and for the follow-up. exportField is the field of exportpb.Transaction that takes
// the value through a move or an upgrade, if that has another name, or notExported.
type fieldRules struct {
	stage, followUp inheritanceRule
	exportField     protoreflect.Name
}

const notExported = "-"

var transactionFieldRules = map[protoreflect.Name]fieldRules{
	"id":         {stage: copied},
	"program":    {},
	"input":      {},
	"deployment": {stage: copied, followUp: copied},
	// The marker of beginSuccessor has the reservations, the stage's number and result, and the follow-up.
	"record":                 {},
	"follow_up":              {},
	"follow_up_reservations": {},
	// They follow from the inherited reservations and consumed messages.
	"participants": {},
	// An imported transaction prepares if it has another participant.
	"needs_prepare":       {exportField: "participants"},
	"remote_reservations": {exportField: notExported},

	"start_digest":           {stage: copied},
	"start_time":             {stage: copied},
	"duration":               {stage: copied, exportField: "deadline"},
	"has_default_deadline":   {stage: copied},
	"missed_deadline":        {stage: copied},
	"cancellation":           {stage: copied},
	"parent_abort":           {stage: copied},
	"topic_cursors":          {stage: copied},
	"undone_abort_backup_id": {stage: copied},
	// The aborting parent keeps the shard from moving, and a drain ends its wait for the archive.
	"awaits_archived_abort": {exportField: notExported},
	// They follow from the participants of the parent. A move or an upgrade waits for every deferred abort that has a follow-up.
	"unreleased_groups": {exportField: notExported},
	"pending_releases":  {stage: copied, followUp: copied, exportField: notExported},
	// The cursors of scans end with a move or an upgrade.
	"deadline_extensions": {stage: copied, exportField: notExported},
	"scan_number":         {stage: derived, exportField: notExported},
	// Retention begins with the first stage, and ends no earlier than limits.DefaultDeadline after the present one began.
	"retention_start_time": {stage: derived},
	"retention_end_time":   {stage: derived},
	// A follow-up gets only the labels.
	"annotations": {stage: copied, followUp: derived},
	// Children keep the fallbacks of the first stage and of the parent. A move translates the sequences.
	"migration_sequences": {stage: derived, followUp: derived},
	"ancestor_start_time": {stage: copied, followUp: derived},

	// The remaining fields belong to one execution of a program.
	"phase":                   {exportField: "is_held_after_panic"},
	"ending":                  {exportField: "hold_code"},
	"runnable":                {exportField: "is_runnable"},
	"unconsumed_answer_count": {},
	"choice_times":            {},
	"pending":                 {},
	"sent_requests":           {},
	"operation_count":         {},
	"cancellation_count":      {},
	"cancellation_hash":       {},
	"cancellation_disabled":   {},
	"forbids_abort":           {},
	"uses_fetch_ids":          {},
	"cancelled_fetches":       {},
	"stopped_timers":          {},
	"rejected_operations":     {},
	"recent_rejections":       {},
	"unconfirmed_receipts":    {},
}

func TestEveryFieldHasRulesForStagesFollowUpsAndMoves(t *testing.T) {
	fields := (&enginepb.Transaction{}).ProtoReflect().Descriptor().Fields()
	exportFields := (&exportpb.Transaction{}).ProtoReflect().Descriptor().Fields()
	if len(transactionFieldRules) > fields.Len() {
		t.Errorf("transactionFieldRules has %d fields, expected %d", len(transactionFieldRules), fields.Len())
	}
	for index := range fields.Len() {
		name := fields.Get(index).Name()
		rules, isListed := transactionFieldRules[name]
		if !isListed {
			t.Errorf("transactionFieldRules lacks %s: decide whether a stage and a follow-up inherit it, and how it moves", name)
		} else if rules.exportField != notExported && exportFields.ByName(name) == nil && exportFields.ByName(rules.exportField) == nil {
			t.Errorf("exportpb.Transaction has no field for %s", name)
		}
	}
}

func newRandomPredecessor(seed uint64) *Transaction {
	random, predecessor := rand.New(rand.NewPCG(seed, 0)), &Transaction{}
	testkit.NewRandomMessage(random, &predecessor.Transaction)
	predecessor.Number, predecessor.TopicCursors = 1+seed, cloneCursors(predecessor.TopicCursors)
	predecessor.Annotations = annotations.AddIntervention(annotations.EncodeLabels([]*programpb.Attribute{{Name: "route"}}),
		&historypb.Intervention{Action: annotations.ActionResolveReply, IdempotencyKey: "key"})
	return predecessor
}

func TestSuccessorsInheritTheListedFields(t *testing.T) {
	for kind, inherit := range map[string]func(successor, predecessor *Transaction){
		"stage":     func(successor, predecessor *Transaction) { successor.inheritFromStage(predecessor, 1) },
		"follow-up": (*Transaction).inheritFromParent,
	} {
		getRule := func(name protoreflect.Name) inheritanceRule {
			return map[string]inheritanceRule{"stage": transactionFieldRules[name].stage, "follow-up": transactionFieldRules[name].followUp}[kind]
		}
		isEverSet := map[protoreflect.Name]bool{}
		for seed := range uint64(50) {
			predecessor, successor := newRandomPredecessor(seed), &Transaction{}
			original := proto.CloneOf(&predecessor.Transaction).ProtoReflect()
			inherit(successor, predecessor)
			for name := range transactionFieldRules {
				field := original.Descriptor().Fields().ByName(name)
				isEverSet[name] = isEverSet[name] || successor.ProtoReflect().Has(field)
				if getRule(name) == copied && !successor.ProtoReflect().Get(field).Equal(original.Get(field)) {
					t.Fatalf("seed %d: a %s does not copy %s", seed, kind, name)
				}
			}
		}
		for name, isSet := range isEverSet {
			if isSet != (getRule(name) != fresh) {
				t.Errorf("a %s inherits %s: %t, expected %t", kind, name, isSet, !isSet)
			}
		}
	}
}
