package record

import "github.com/gendry-freight/reprise/tests/promisecheck/schema"

// CommandKind is the purpose of a Command.
type CommandKind string

// The kinds of commands.
const (
	// Revoke revokes the token Subject.
	Revoke CommandKind = "revoke"
	// CreateBackup creates the backup Subject, and VerifyBackup verifies it.
	CreateBackup CommandKind = "create_backup"
	VerifyBackup CommandKind = "verify_backup"
	// ReleaseEndpoint ends the hold of the endpoint Subject in a restored cluster, and Resume starts its timers.
	ReleaseEndpoint CommandKind = "release_endpoint"
	Resume          CommandKind = "resume"
	// Stop sends SIGTERM and waits for the exit status 0.
	Stop CommandKind = "stop"
	// Replace, Reload and Upgrade are the steps of those procedures.
	Replace CommandKind = "replace"
	Reload  CommandKind = "reload"
	Upgrade CommandKind = "upgrade"
	// RaiseVersion is the step of an upgrade that ends the previous release's behavior.
	RaiseVersion CommandKind = "raise_version"
	// Activate activates the deployment Subject, and Migrate moves the open transactions to it.
	Activate CommandKind = "activate"
	Migrate  CommandKind = "migrate"
	// PauseDeployment pauses the active deployment Subject until the next ResumeDeployment.
	PauseDeployment  CommandKind = "pause_deployment"
	ResumeDeployment CommandKind = "resume_deployment"
	// OtherDeploymentCommand is a command on deployments that changes no transaction's deployment.
	OtherDeploymentCommand CommandKind = "other_release"
	// VerifyAudit exports a transaction, or verifies its file.
	VerifyAudit CommandKind = "verify_audit"
	// WaitForHealth waits for a health endpoint, or until the cluster is healthy.
	WaitForHealth CommandKind = "wait_for_health"
	// WaitForAlarms waits, while the feed signs every reply correctly, until the cluster has no problem at all.
	WaitForAlarms CommandKind = "wait_for_alarms"
	// ScanLogs searches the nodes' logs for secrets.
	ScanLogs CommandKind = "scan_logs"
)

// Expectation is the result that the documentation prescribes for a Command.
type Expectation string

// The expectations. With AnyResult, a fault may make the command fail.
const (
	Success   Expectation = "success"
	Failure   Expectation = "failure"
	AnyResult Expectation = "any"
)

// Command is an action of the operator. Error is empty if it succeeded.
type Command struct {
	Kind     CommandKind `json:"kind"`
	Subject  string      `json:"subject"`
	Expected Expectation `json:"expected"`
	Began    Time        `json:"began"`
	Ended    Time        `json:"ended"`
	Error    string      `json:"error,omitempty"`
}

// Token describes a token that calls name in Call.Token.
type Token struct {
	Name string `json:"name"`
	// Expiry is zero for a token that was never valid.
	Expiry Time `json:"expiry"`
}

// The methods of accesses that the checker distinguishes.
const (
	// StreamMethod is a stream of outcomes that is read until it ends.
	StreamMethod = "stream"
	// ReplacedMachineMethod is a read at the old address of a replaced machine.
	ReplacedMachineMethod = "read_at_replaced_machine"
)

// Access is a query that tests whether a node admits the caller. Code is empty if it succeeded.
type Access struct {
	Call
	Method string `json:"method"`
	Code   string `json:"code,omitempty"`
	Error  string `json:"error,omitempty"`
	// LastIDs are the transactions in the last batch of a stream that had any.
	LastIDs []string `json:"last_ids,omitempty"`
}

// Export is an export of the counter Counter, or of all counters if that is empty.
type Export struct {
	Call
	Counter   string `json:"counter,omitempty"`
	Timestamp int64  `json:"timestamp,omitempty"`
	// Values holds the amounts by counter and key. It is nil if Error is set.
	Values map[string]map[string]int64 `json:"values,omitempty"`
	// RepeatedKeyCount counts the rows whose key an earlier row had, and OtherTimestampCount the batches whose
	// timestamp differed from that of the first one.
	RepeatedKeyCount    int    `json:"repeated_key_count,omitempty"`
	OtherTimestampCount int    `json:"other_timestamp_count,omitempty"`
	Error               string `json:"error,omitempty"`
}

// Summary is the state of a transaction in a Description or a Listing.
type Summary struct {
	ID      string `json:"id"`
	Status  string `json:"status"`
	Program string `json:"program,omitempty"`
	Code    string `json:"code,omitempty"`
}

// Description is an answer to DescribeTransaction.
type Description struct {
	Call
	Summary
	Attempt   int64         `json:"attempt,omitempty"`
	Timestamp int64         `json:"timestamp,omitempty"`
	Result    schema.Result `json:"result,omitzero"`
	// MessageID is that of the recorded choice of a message.
	MessageID string `json:"message_id,omitempty"`
	// AwaitedKeys are the channel and topic keys on which the transaction waits.
	AwaitedKeys  []schema.Key `json:"awaited_keys,omitempty"`
	UnmatchedIDs []string     `json:"unmatched_ids,omitempty"`
	// ReservedAmount is the sum of the reservations that the participants have granted.
	ReservedAmount int64 `json:"reserved_amount,omitempty"`
	// IsPartial means that a participant did not answer.
	IsPartial bool `json:"partial,omitempty"`
}

// Listing holds all pages of a list of the transactions whose ID starts with Prefix.
type Listing struct {
	Call
	Prefix  string    `json:"prefix"`
	Entries []Summary `json:"entries"`
	// IsPartial means that a page failed or named an unreachable group.
	IsPartial bool `json:"partial,omitempty"`
}

// Health holds the answers of Call.Node to GetClusterStatus and to /safe-to-stop.
type Health struct {
	Call
	// HealthyGroups has one element per group. The alarm about the feed's forged replies does not count.
	HealthyGroups []bool `json:"healthy_groups"`
	IsSafeToStop  bool   `json:"safe_to_stop,omitempty"`
	ActivityEpoch int64  `json:"activity_epoch"`
	// Counts are the cluster's numbers of starts, commits and aborts.
	Counts [3]uint64 `json:"counts"`
}

// Scrape holds sums over the /metrics of all nodes that answered.
type Scrape struct {
	Call
	StartCount   int `json:"start_count"`
	OutcomeCount int `json:"outcome_count"`
}

// Expiry is a lookup of a transaction after its retention and a restart of all nodes, and a later start of its ID.
type Expiry struct {
	// FirstReported is when a lookup before the restart first reported the outcome as expired.
	FirstReported Time   `json:"first_reported"`
	IsExpired     bool   `json:"expired"`
	HasResult     bool   `json:"has_result,omitempty"`
	Status        string `json:"status"`
	Code          string `json:"code,omitempty"`
	Timestamp     int64  `json:"timestamp,omitempty"`
	RepeatedStart *Write `json:"repeated_start"`
}
