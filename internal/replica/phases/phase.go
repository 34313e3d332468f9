package phases

import "github.com/gendry-freight/reprise/internal/replica/stateview"

// Phase is a part of a resumption. docs/monitoring.md describes each.
type Phase uint8

// The values of Phase, in their usual order.
const (
	Admission Phase = iota
	FirstEntry
	Reservation
	Lock
	AnswerEntry
	FetchAttestation
	FetchQueue
	Fetch
	FetchEntry
	Step
	StepEntry
	Attestation
	Intent
	DecisionEntry
	Prepare
	Release
	OutcomeEntry
	Confirmation
	PhaseCount
)

// String returns the value of the label phase.
func (p Phase) String() string {
	return [PhaseCount]string{
		"admission", "first_entry", "reservation", "lock", "answer_entry", "fetch_attestation", "fetch_queue", "fetch", "fetch_entry",
		"step", "step_entry", "attestation", "intent", "decision_entry", "prepare", "release", "outcome_entry", "confirmation",
	}[p]
}

// entryPhases has, for each phase that waits, the phase of the entry that ends the wait.
var entryPhases = [PhaseCount]Phase{
	Admission: FirstEntry, Reservation: AnswerEntry, Lock: AnswerEntry,
	FetchAttestation: FetchEntry, FetchQueue: FetchEntry, Fetch: FetchEntry,
	Step: StepEntry, Attestation: DecisionEntry, Intent: DecisionEntry, Prepare: OutcomeEntry, Release: OutcomeEntry,
}

// waitPhases has the phase with which each wait begins.
var waitPhases = [stateview.WaitCount]Phase{
	stateview.WaitReservation: Reservation, stateview.WaitLock: Lock, stateview.WaitFetch: FetchAttestation,
	stateview.WaitStep: Step, stateview.WaitAttestation: Attestation, stateview.WaitPrepare: Prepare, stateview.WaitRelease: Release,
}

// EntryPart is a part of the time of a log entry. docs/monitoring.md describes each.
type EntryPart uint8

// The values of EntryPart, in their order.
const (
	Batching EntryPart = iota
	Append
	Fsync
	Replication
	ApplyQueue
	Apply
	Dispatch
	EntryPartCount
)

// String returns the value of the label part.
func (p EntryPart) String() string {
	return [EntryPartCount]string{"batching", "append", "fsync", "replication", "apply_queue", "apply", "dispatch"}[p]
}

// Trigger is what begins a resumption.
type Trigger uint8

// The values of Trigger.
const (
	TriggerStart  Trigger = iota // A start, or the commit of the previous stage.
	TriggerWakeUp                // A message, a publication or a timer.
	TriggerCount
)

// String returns the value of the label trigger.
func (t Trigger) String() string { return [TriggerCount]string{"start", "wake_up"}[t] }
