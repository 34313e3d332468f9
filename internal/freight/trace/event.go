package trace

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
)

// Operation is the "op" of a line.
type Operation string

// The operations of a trace.
const (
	OperationAccount  Operation = "account"
	OperationFeed     Operation = "feed"
	OperationContract Operation = "contract"
	OperationProof    Operation = "proof"
	OperationArrival  Operation = "arrival"
	OperationCancel   Operation = "cancel"
	OperationRead     Operation = "read"
	OperationFault    Operation = "fault"
	OperationResize   Operation = "resize"
)

// Action is the "action" of a fault event.
type Action string

// The actions of fault events.
const (
	ActionKill      Action = "kill"
	ActionPause     Action = "pause"
	ActionPartition Action = "partition"
	ActionRecover   Action = "recover"
)

// DefaultFeedLatency applies until the first feed event.
const DefaultFeedLatency = 5 * Millisecond

// MaxDocumentBytes limits Event.Document, so that an input or a message with it is within the limit of a payload.
const MaxDocumentBytes = limits.MaxPayloadBytes / 2

// Event is one line of a trace. Operation decides which other fields are set.
type Event struct {
	Operation Operation
	At        Time
	// Contract is the contract ID of a contract, proof or cancel.
	Contract string
	// MessageID is the "id" of a proof or arrival.
	MessageID string

	Account string
	Balance int64

	Shipper, Carrier, Lane, Voyage string
	Base, FuelLitres, Escrow       int64
	Deadline                       Time
	// Document is the free text of a contract or proof.
	Document string

	// Accounts are the distinct accounts of a read.
	Accounts []string
	Feed     *FeedChange
	Fault    *Fault
	// GroupCount is the number of groups after a resize.
	GroupCount int

	// IsInherited marks an account or a suspended contract that an earlier trace left in the cluster. Such events
	// precede all others. They are checked but not sent, and have no form in a file.
	IsInherited bool
}

// FeedChange sets the behavior of the feed. A nil field keeps its previous value.
type FeedChange struct {
	Latency      *Time    `json:"latency_ms,omitzero"`
	ErrorPercent *float64 `json:"error_percent,omitzero"`
}

// Fault acts on the nodes of a local cluster.
type Fault struct {
	Action    Action
	Group     int
	Leader    bool
	Followers int
	Erase     bool
	Sizes     []int
}

// Source calls consume for each line of a trace in order, and returns the first error. Every call
// produces the same events. consume must not retain the Event itself.
type Source func(consume func(*Event) error) error

// Shard selects the part of a trace that one of Count players sends. The zero value is the whole trace.
type Shard struct {
	Index, Count int
}

// MaxShardCount is far below keyspace.ShardCount, so that the players' parts are about equal.
const MaxShardCount = 256

// OwnsKey reports whether the contract ID or voyage in key belongs to the shard. If Count divides the number of groups in the
// initial shard map, all contracts of one home group belong to one player.
func (s Shard) OwnsKey(key string) bool {
	return s.Count <= 1 || s.OwnsIndex(keyspace.GetTransactionShard(key))
}

// OwnsIndex reports whether the read, account or shard of the key space at index belongs to the shard.
func (s Shard) OwnsIndex(index int) bool { return s.Count <= 1 || index%s.Count == s.Index }

// String returns the form "INDEX/COUNT".
func (s Shard) String() string { return fmt.Sprintf("%d/%d", s.Index, max(s.Count, 1)) }

// ParseShard parses the form "INDEX/COUNT".
func ParseShard(text string) (Shard, error) {
	indexText, countText, _ := strings.Cut(text, "/")
	index, indexErr := strconv.Atoi(indexText)
	count, countErr := strconv.Atoi(countText)
	if indexErr != nil || countErr != nil || index < 0 || index >= count || count > MaxShardCount {
		return Shard{}, fmt.Errorf("shard %q must have the form INDEX/COUNT with 0 <= INDEX < COUNT <= %d", text, MaxShardCount)
	}
	return Shard{index, count}, nil
}
