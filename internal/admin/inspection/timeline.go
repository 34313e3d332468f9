package inspection

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/programtext"
)

// buildTimeline orders what a description contains. An event gets a time only if the log has recorded one.
func buildTimeline(d *reprisev1.TransactionDescription) (events []*reprisev1.TimelineEvent) {
	addEvent := func(kind string, time int64, format string, arguments ...any) {
		events = append(events, &reprisev1.TimelineEvent{Kind: kind, TimeMicros: time, Description: fmt.Sprintf(format, arguments...)})
	}
	summary := d.Summary
	if !d.DetailsExpired {
		addEvent("start", summary.StartTimeMicros, "program %s starts", summary.Program)
	}
	for _, choice := range d.Choices {
		addEvent("choice", choice.TimeMicros, "%s", choice.Description)
	}
	if summary.Status == reprisev1.TransactionState_TRANSACTION_STATE_HELD {
		panicValue, _, _ := strings.Cut(d.Diagnostic, "\n")
		addEvent("hold", 0, "the transaction is held after %s", panicValue)
	}
	if d.Hash != "" {
		addEvent("program_end", 0, "the program ends; effects: %d", len(d.Effects))
	}
	for _, participant := range d.Participants {
		if participant.PrepareTimestamp != 0 {
			addEvent("prepare", 0, "group %d prepares at timestamp %d", participant.Group, participant.PrepareTimestamp)
		}
	}
	attestedCount := countAttestations(d, reprisev1.AttestationState_ATTESTATION_STATE_ATTESTED)
	mismatchCount := countAttestations(d, reprisev1.AttestationState_ATTESTATION_STATE_DISSENTED)
	if attestedCount+mismatchCount > 0 && !slices.Contains(summary.WaitsFor, reprisev1.WaitKind_WAIT_KIND_VERDICT) {
		addEvent("verdict", 0, "replicas that attest: %d; that dissent: %d", attestedCount, mismatchCount)
	}
	switch summary.Status {
	case reprisev1.TransactionState_TRANSACTION_STATE_COMMITTED:
		addEvent("commit", summary.EndTimeMicros, "the transaction commits at timestamp %d", d.Timestamp)
	case reprisev1.TransactionState_TRANSACTION_STATE_ABORTED:
		addEvent("abort", summary.EndTimeMicros, "the transaction aborts with %s", summary.ErrorCode)
	}
	for _, wait := range d.Waits {
		addEvent("wait", 0, "it waits for %s", wait.Description)
	}

	pastCount := len(events)
	for _, wait := range d.Waits {
		if wait.TimeoutTimeMicros != 0 && len(wait.UnconfirmedGroups) == 0 {
			addEvent("timeout", wait.TimeoutTimeMicros, "the %s wait times out%s", programtext.FormatEnum(wait.Kind), describeTimerLag(d))
		}
	}
	if summary.DeadlineMicros != 0 && !slices.Contains(summary.WaitsFor, reprisev1.WaitKind_WAIT_KIND_RELEASE) {
		addEvent("deadline", summary.DeadlineMicros, "the deadline aborts the transaction%s", describeTimerLag(d))
	}
	for _, event := range events[pastCount:] {
		event.Scheduled = true
	}
	slices.SortStableFunc(events[pastCount:], func(a, b *reprisev1.TimelineEvent) int { return cmp.Compare(a.TimeMicros, b.TimeMicros) })
	return events
}

func countAttestations(d *reprisev1.TransactionDescription, state reprisev1.AttestationState) (count int) {
	for _, attestation := range d.Attestations {
		if attestation.State == state {
			count++
		}
	}
	return count
}
