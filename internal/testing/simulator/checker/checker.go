// Package checker verifies the promises of a simulated cluster while it runs.
//
// The first replica that applies an index defines the group's log. The checker applies that log to a state
// machine of its own, which tells it the hash that every replica must have and the moment at which each
// choice and outcome became final. It checks those choices and outcomes by separate models of counters,
// maps, messages and endpoints, and checks every reply to a client by them.
//
// A failed check panics with a *Violation.
package checker

import (
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// Check names a property.
type Check string

// The properties. The comment of package simulator describes each.
const (
	CheckDurability   Check = "durability"
	CheckLogAgreement Check = "log-agreement"
	CheckStateHash    Check = "state-hash"
	CheckReplay       Check = "replay"
	CheckAttestation  Check = "attestation"
	CheckOutcome      Check = "outcome"
	CheckExactlyOnce  Check = "exactly-once"
	CheckReply        Check = "reply"
	CheckRead         Check = "read"
	CheckMoney        Check = "money"
	CheckLock         Check = "lock"
	CheckMessage      Check = "message"
	CheckFetch        Check = "fetch"
	CheckAbort        Check = "abort"
	CheckTime         Check = "time"
	CheckLiveness     Check = "liveness"
	CheckLeak         Check = "leak"
	CheckBackup       Check = "backup"
	CheckArchive      Check = "archive"
	CheckOrder        Check = "order"
	CheckConflict     Check = "conflict"
	CheckInvariant    Check = "invariant"
	CheckIntent       Check = "intent"
	CheckMove         Check = "move"
	CheckEntryBound   Check = "entry-bound"
	// CheckPanic means that production code has panicked.
	CheckPanic Check = "panic"
)

// Violation is a failed check.
type Violation struct {
	Check   Check
	Message string
}

// Error returns the check and the message.
func (v *Violation) Error() string { return fmt.Sprintf("%s: %s", v.Check, v.Message) }

// Fail panics with a *Violation.
func Fail(check Check, format string, arguments ...any) {
	panic(&Violation{check, fmt.Sprintf(format, arguments...)})
}

// Coverage counts events by name.
type Coverage map[string]int

// Config holds the dependencies of a Checker.
type Config struct {
	// GroupCount is that of the initial shard map. A resize may add AddedGroupCount groups.
	GroupCount, AddedGroupCount int
	// AddressHashBits is that of the replicas.
	AddressHashBits int
	// SetWorkBudget gives a new state the work budget of the replicas. HasExhaustedWorkBudget reports whether a reduced
	// budget has ended the timers of the last entry.
	SetWorkBudget          func(*engine.State)
	HasExhaustedWorkBudget func(*engine.State) bool
	GetWorkBudget          func(*engine.State) int
	// GetTrueTime returns the time that a correct clock shows.
	GetTrueTime func() time.Time
	// Execute runs a task with the correct code of the executable that has the SHA-256 digest.
	Execute  func(digest []byte, task *programpb.Task) *programpb.TaskResult
	Coverage Coverage
}

// Checker is not safe for concurrent use.
type Checker struct {
	// HasKeyRetention permits an unknown outcome after any attempt. The schedule that sets it checks the time.
	HasKeyRetention bool

	config       Config
	groups       []*groupLog
	moves        moveModel
	attempts     attemptLogs
	transactions map[string]*transaction
	// transactionIDs is in order of start.
	transactionIDs []string
	// requestedStarts lists the starts that committed transactions requested.
	requestedStarts []*programpb.Effect
	writes          map[writeKey]*writeState
	ledger          ledger
	messages        messageModel
	fetches         map[string]*fetch
	grants          map[intentKey][]grant
	// requests holds the lock and select operations by address.
	requests map[string][]*issuedOperation
	// entryCount counts the applied entries of all groups, and thus orders their events.
	entryCount int
	// proposalTime is the true time at which the entry that is being applied was proposed.
	proposalTime int64
	// entryTime is the log time at the beginning of that entry, and raisedTime the result of findRaisedTime.
	entryTime, raisedTime int64
}

// New returns a checker for a cluster that has applied nothing.
func New(config Config) *Checker {
	c := &Checker{
		config: config, transactions: map[string]*transaction{}, writes: map[writeKey]*writeState{}, fetches: map[string]*fetch{},
		ledger:   ledger{keys: map[string]*keyHistory{}},
		messages: messageModel{byKey: map[writeKey]*message{}, byAddress: map[string][]*message{}},
		requests: map[string][]*issuedOperation{}, moves: newMoveModel(config.GroupCount), grants: map[intentKey][]grant{},
		attempts: attemptLogs{map[string]*attemptLog{}, map[attemptKey]*attemptLog{}},
	}
	for group := range config.GroupCount + config.AddedGroupCount {
		c.groups = append(c.groups, newGroupLog(group, c.newState(group)))
	}
	return c
}

func (c *Checker) newState(group int) *engine.State {
	state := engine.New(group, c.config.GroupCount)
	if c.config.AddressHashBits != 0 {
		state.SetAddressHashBits(c.config.AddressHashBits)
	}
	c.config.SetWorkBudget(state)
	// The replicas keep records decoded, so their state hashes show any result that depends on that.
	state.EnableEagerEviction()
	return state
}

func (c *Checker) listGroupTimes() (times []logTime) {
	for _, g := range c.groups {
		times = append(times, g.time)
	}
	return times
}

// GetEventCount returns how often the event with the given name has occurred.
func (c *Checker) GetEventCount(name string) int { return c.config.Coverage[name] }

func (c *Checker) countEvent(name string) { c.config.Coverage[name]++ }

func (c *Checker) getTrueTime() int64 { return c.config.GetTrueTime().UnixMicro() }

// decodeMessage fills message, which then shares memory with encoded.
func decodeMessage(encoded []byte, message interface{ UnmarshalVTUnsafe([]byte) error }) {
	if err := message.UnmarshalVTUnsafe(encoded); err != nil {
		Fail(CheckLogAgreement, "a committed %T of %d bytes does not decode: %v", message, len(encoded), err)
	}
}
