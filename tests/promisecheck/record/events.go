// Package record defines the history of a run: everything that clients sent and received, what the
// feed saw, and the injected faults. It is stored as JSON Lines.
package record

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

// GroupSize is the number of nodes in a group, and Majority the number that a commit needs.
const (
	GroupSize = 5
	Majority  = 3
)

// Time is in microseconds since the Unix epoch, on the clock of the process that records.
type Time int64

var clockOrigin = time.Now()

// GetTime returns the current time. It is monotonic between calls of ResetClock.
func GetTime() Time { return Time(clockOrigin.UnixMicro()).Add(time.Since(clockOrigin)) }

// ResetClock sets GetTime to the wall clock, and returns how far that has been stepped since the previous call, as
// after the suspension of a virtual machine. Nothing may be recording meanwhile.
func ResetClock() (step time.Duration) {
	previous := clockOrigin
	clockOrigin = time.Now()
	return clockOrigin.Round(0).Sub(previous.Round(0)) - clockOrigin.Sub(previous)
}

// Add returns t + duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration.Microseconds()) }

// AddMillis returns t + milliseconds.
func (t Time) AddMillis(milliseconds int64) Time { return t + Time(milliseconds*1000) }

// Sub returns t - earlier.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t-earlier) * time.Microsecond }

// String formats t like the timestamps in a node's log.
func (t Time) String() string { return time.UnixMicro(int64(t)).UTC().Format("15:04:05.000000") }

// Node identifies a node.
type Node struct {
	Group int `json:"group"`
	Slot  int `json:"slot"`
}

// String implements fmt.Stringer.
func (n Node) String() string { return fmt.Sprintf("%d/%d", n.Group, n.Slot) }

// Call holds what all requests have in common. Sent precedes the request, and Received follows the answer.
type Call struct {
	Sent     Time `json:"sent"`
	Received Time `json:"received"`
	// Node is the receiver of a single raw API call. It is nil for a call through the Go client.
	Node      *Node `json:"node,omitempty"`
	NoForward bool  `json:"no_forward,omitempty"`
	// OutlastsFaults marks a call through the Go client whose timeout exceeds every fault.
	OutlastsFaults bool `json:"outlasts_faults,omitempty"`
	// Token names the caller's Token. It is empty for a token that is valid for everything that the workload does.
	Token string `json:"token,omitempty"`
	// OutOfScope means that no scope of the token allows the call.
	OutOfScope bool `json:"out_of_scope,omitempty"`
}

// WriteKind is the method of a write.
type WriteKind string

// The methods of writes.
const (
	Start   WriteKind = "start"
	Send    WriteKind = "send"
	Publish WriteKind = "publish"
	Cancel  WriteKind = "cancel"
)

// Answer classifies the answer to a write as the API documentation prescribes.
type Answer string

// The answers to writes.
const (
	Accepted  Answer = "accepted"
	Duplicate Answer = "duplicate"
	Conflict  Answer = "conflict"
	Refused   Answer = "refused"
	Unknown   Answer = "unknown"
)

// Write is one start, message or cancellation, with its answer.
type Write struct {
	Call
	Kind WriteKind `json:"kind"`
	// ID is that of the transaction or the message. The workload never uses one ID for two keys.
	ID     string `json:"id"`
	Answer Answer `json:"answer"`
	Code   string `json:"code,omitempty"`
	Error  string `json:"error,omitempty"`

	Program        string       `json:"program,omitempty"`
	Input          schema.Input `json:"input,omitzero"`
	DeadlineMillis int64        `json:"deadline_ms,omitempty"`

	Name      string `json:"name,omitempty"`
	Key       string `json:"key,omitempty"`
	Sender    string `json:"sender,omitempty"`
	TTLMillis int64  `json:"ttl_ms,omitempty"`
	// ConsumerCount is the number of receivers that get the message. Zero means one.
	ConsumerCount uint32 `json:"consumers,omitempty"`
	// Malformed means that the payload does not have the channel's type.
	Malformed bool `json:"malformed,omitempty"`
	// HasOtherPayload means that the payload differs from that of the acknowledged message with this ID.
	HasOtherPayload bool `json:"other_payload,omitempty"`
}

// IsAcknowledged reports whether the cluster declared a write with this ID durable.
func (w *Write) IsAcknowledged() bool { return w.Answer == Accepted || w.IsRepetition() }

// IsRepetition reports whether the cluster declared that it already had a write with this ID.
func (w *Write) IsRepetition() bool { return w.Answer == Duplicate || w.Answer == Conflict }

// MayHaveEffect reports whether the answer allows that this request took effect. A duplicate can be
// the answer to a retry of the same request.
func (w *Write) MayHaveEffect() bool { return w.Answer != Refused && w.Answer != Conflict }

// The states of a transaction.
const (
	NotFound  = "not_found"
	Open      = "open"
	Committed = "committed"
	Aborted   = "aborted"
)

// Source is the origin of an Observation.
type Source string

// The sources of observations.
const (
	// Query is a Lookup or a Wait during the load.
	Query Source = "query"
	// Stream is the single stream of all outcomes.
	Stream Source = "stream"
	// Restored is a Lookup of each ID in a restored cluster, before any endpoint is released.
	Restored Source = "restored"
	// TimersHeld is the same after the releases, and before the timers run.
	TimersHeld Source = "timers_held"
	// Drained is a Lookup of each ID after all faults and all load have ended, and the cluster is idle.
	Drained Source = "drained"
	// Final is a Lookup of each ID, with audit, after the remaining transactions were cancelled.
	Final Source = "final"
)

// Observation is a reported state of a transaction.
type Observation struct {
	Call
	Source         Source        `json:"source"`
	ID             string        `json:"id"`
	Status         string        `json:"status"`
	Group          int           `json:"group"`
	Result         schema.Result `json:"result,omitzero"`
	Timestamp      int64         `json:"timestamp,omitempty"`
	Code           string        `json:"code,omitempty"`
	Error          string        `json:"error,omitempty"`
	ReleasePending bool          `json:"release_pending,omitempty"`
	Audit          *Audit        `json:"audit,omitempty"`
	// SentKeys has the idempotency keys of the requests that an abort lists.
	SentKeys []string `json:"sent_keys,omitempty"`
}

// IsFinished reports whether the transaction has committed or aborted.
func (o *Observation) IsFinished() bool { return o.Status == Committed || o.Status == Aborted }

// Audit is the audit information of a transaction.
type Audit struct {
	// Attempt is schema.Input.Attempt of the stored input.
	Attempt    int64  `json:"attempt"`
	Deployment string `json:"deployment,omitempty"`
	// Record is the encoded choice record, which the checker treats as opaque bytes.
	Record    []byte   `json:"record,omitempty"`
	Hash      string   `json:"hash,omitempty"`
	Attesters []uint32 `json:"attesters,omitempty"`
}

// Read is a read of several keys. If Error is empty, Values and Groups have one element per key.
type Read struct {
	Call
	Keys      []schema.Key `json:"keys"`
	Values    []int64      `json:"values,omitempty"`
	Groups    []int        `json:"groups,omitempty"`
	Timestamp int64        `json:"timestamp,omitempty"`
	Error     string       `json:"error,omitempty"`
	// Final marks the reads of all keys after the last transaction has ended.
	Final bool `json:"final,omitempty"`
}

// Fetch is a request that the feed received.
type Fetch struct {
	Received       Time                `json:"received"`
	Endpoint       string              `json:"endpoint"`
	IdempotencyKey string              `json:"idempotency_key"`
	Request        schema.QuoteRequest `json:"request"`
	// Status is the HTTP status of the reply, or 0 if the feed closed the connection.
	Status int `json:"status,omitempty"`
	// Quote is the reply, or nil if the feed failed the request.
	Quote *schema.Quote `json:"quote,omitempty"`
	// HasRetiredKey means that the reply was signed with a key that a rotation had removed.
	HasRetiredKey bool `json:"retired_key,omitempty"`
	// QuotesSecret means that the failure's body contained schema.FeedSecret.
	QuotesSecret bool `json:"quotes_secret,omitempty"`
}

// IsDeferred reports whether the feed declined to process the request for now.
func (f *Fetch) IsDeferred() bool {
	return f.Status == http.StatusUnauthorized || f.Status == http.StatusTooManyRequests
}

// IsRejected reports whether the feed answered with a final 4xx status.
func (f *Fetch) IsRejected() bool { return f.Status == http.StatusUnprocessableEntity }

// MayBeProcessed reports whether the reply, or its absence, allows that the feed processed the request.
func (f *Fetch) MayBeProcessed() bool { return !f.IsDeferred() && !f.IsRejected() }

// Status is an answer to GetNodeStatus. Call.Node is set.
type Status struct {
	Call
	Role         string   `json:"role"`
	Reason       string   `json:"reason,omitempty"`
	Serving      bool     `json:"serving,omitempty"`
	Term         uint64   `json:"term"`
	AppliedIndex uint64   `json:"applied_index"`
	StateHash    string   `json:"state_hash"`
	Snapshot     uint64   `json:"snapshot_index,omitempty"`
	Alarms       []string `json:"alarms,omitempty"`
	// FormatVersion is the node's active version both before and after the call, or 0 if that is unknown.
	FormatVersion uint32 `json:"format_version,omitempty"`
}

// FaultKind classifies a Fault.
type FaultKind string

// The kinds of faults.
const (
	// Crash means that the processes of Slots are gone.
	Crash FaultKind = "crash"
	// Silence means that Slots are paused, or cannot exchange messages with a majority.
	Silence FaultKind = "silence"
	// Slowdown means that Slots run slowly.
	Slowdown FaultKind = "slowdown"
	// FullDisk means that the disks of Slots have no free space.
	FullDisk FaultKind = "full_disk"
	// ClockJump means that the clocks of Slots are wrong.
	ClockJump FaultKind = "clock_jump"
	// Maintenance is a documented procedure on a healthy cluster, which must fail no transaction in any group.
	Maintenance FaultKind = "maintenance"
	// Other is any other disturbance. No claim depends on its details.
	Other FaultKind = "other"
)

// Fault is a fault of some nodes of one group. Its injection began at Began, and it was certainly in
// effect from From until To.
type Fault struct {
	Name  string    `json:"name"`
	Kind  FaultKind `json:"kind"`
	Group int       `json:"group"`
	Slots []int     `json:"slots"`
	Began Time      `json:"began"`
	From  Time      `json:"from"`
	To    Time      `json:"to"`
}

// DisablesNodes reports whether the nodes in Slots could take no part in a majority.
func (f *Fault) DisablesNodes() bool { return f.Kind == Crash || f.Kind == Silence }

// RemovesMajority reports whether the group had no majority from From until To.
func (f *Fault) RemovesMajority() bool { return f.DisablesNodes() && GroupSize-len(f.Slots) < Majority }

// Affects reports whether node is one of the fault's nodes.
func (f *Fault) Affects(node Node) bool {
	return node.Group == f.Group && slices.Contains(f.Slots, node.Slot)
}

// Contains reports whether the fault was in effect from start until end.
func (f *Fault) Contains(start, end Time) bool { return f.From <= start && end <= f.To }

// Recovery reports whether, after a scenario, every node became a voter with a complete history and no
// node exited by itself.
type Recovery struct {
	Scenario string `json:"scenario"`
	Finished Time   `json:"finished"`
	Error    string `json:"error,omitempty"`
}
