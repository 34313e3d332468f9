package topology

import (
	"cmp"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
)

// The defaults of Settings.
const (
	DefaultAttestationTimeout = 50 * time.Millisecond
	DefaultBatchInterval      = 2 * time.Millisecond
	DefaultSnapshotLogBytes   = 384 << 20
	DefaultMaxBacklog         = 16_384
	DefaultMaxOutboxBytes     = 32 << 20
	DefaultRetention          = 7 * 24 * time.Hour
)

// The defaults of Endpoint.
const (
	DefaultEndpointTimeout        = 10 * time.Second
	DefaultEndpointMaxConcurrency = 4096
)

// Settings tune every node. A zero value selects the default; see ApplyDefaults. AttestationTimeout and
// Retention affect results, so a group replicates the values that a majority of its nodes has.
type Settings struct {
	// AttestationTimeout is how long a leader that has a majority waits for a healthy replica, beyond two of its
	// round trips.
	AttestationTimeout Duration `toml:"attestation_wait,omitempty"`
	// BatchInterval is the least time between log entries under sustained load. It doubles while entries wait for Apply
	// or for distant followers. It also sets GetWorkerBatchInterval.
	BatchInterval Duration `toml:"batch_interval,omitempty"`
	// SnapshotLogBytes is the least amount of log between two snapshots.
	SnapshotLogBytes int64 `toml:"snapshot_log_bytes,omitempty"`
	// MaxOpenTransactions is the number of open transactions at which a group refuses starts. The default depends on the machine.
	MaxOpenTransactions int `toml:"max_open_transactions,omitempty"`
	// MaxBacklog is the number of unanswered writes, or of transactions that wait for a step or a decision, at
	// which a group refuses starts.
	MaxBacklog int `toml:"max_backlog,omitempty"`
	// MaxOutboxBytes is the size of the unacknowledged messages to one group at which starts that involve it
	// are refused.
	MaxOutboxBytes int `toml:"max_outbox_bytes,omitempty"`
	// DataCacheBytes is the memory in which a node caches counters and map entries. The default depends on the machine.
	DataCacheBytes int `toml:"data_cache_bytes,omitempty"`
	// StateCacheBytes is the size of the suspended transactions and buffered messages above which a node moves them to disk.
	StateCacheBytes int `toml:"state_cache_bytes,omitempty"`
	// Retention is how long results and records are kept after a transaction has finished.
	Retention Duration `toml:"retention,omitempty"`
}

// ApplyDefaults returns s with each zero field replaced by its default. A replica calls it on the settings that it
// is given, so its components have no defaults. A Topology keeps its zeros, because a rewritten file and a node's
// report list only the values that the operator has set.
func (s Settings) ApplyDefaults() Settings {
	return Settings{
		AttestationTimeout:  cmp.Or(s.AttestationTimeout, Duration(DefaultAttestationTimeout)),
		BatchInterval:       cmp.Or(s.BatchInterval, Duration(DefaultBatchInterval)),
		DataCacheBytes:      s.DataCacheBytes,
		StateCacheBytes:     s.StateCacheBytes,
		SnapshotLogBytes:    cmp.Or(s.SnapshotLogBytes, DefaultSnapshotLogBytes),
		MaxOpenTransactions: s.MaxOpenTransactions,
		MaxBacklog:          cmp.Or(s.MaxBacklog, DefaultMaxBacklog),
		MaxOutboxBytes:      cmp.Or(s.MaxOutboxBytes, DefaultMaxOutboxBytes),
		Retention:           cmp.Or(s.Retention, Duration(DefaultRetention)),
	}
}

// GetWorkerBatchInterval returns the time between a leader's batches of worker tasks under sustained load.
func (s Settings) GetWorkerBatchInterval() time.Duration { return time.Duration(s.BatchInterval) / 3 }

// String returns the fields that are set, as a TOML inline table.
func (s Settings) String() string {
	document, _ := toml.Marshal(s) // Every field has a type that can be encoded.
	return "{" + strings.ReplaceAll(strings.TrimSpace(string(document)), "\n", ", ") + "}"
}

func (s Settings) validateFields() error {
	if s.SnapshotLogBytes < 0 {
		return newFieldError("settings.snapshot_log_bytes", "is %d, expected 0 or more", s.SnapshotLogBytes)
	}
	if s.MaxOpenTransactions < 0 {
		return newFieldError("settings.max_open_transactions", "is %d, expected 0 or more", s.MaxOpenTransactions)
	}
	if s.MaxBacklog < 0 {
		return newFieldError("settings.max_backlog", "is %d, expected 0 or more", s.MaxBacklog)
	}
	if s.StateCacheBytes < 0 {
		return newFieldError("settings.state_cache_bytes", "is %d, expected 0 or more", s.StateCacheBytes)
	}
	if s.DataCacheBytes < 0 {
		return newFieldError("settings.data_cache_bytes", "is %d, expected 0 or more", s.DataCacheBytes)
	}
	if s.MaxOutboxBytes < 0 {
		return newFieldError("settings.max_outbox_bytes", "is %d, expected 0 or more", s.MaxOutboxBytes)
	}
	if err := s.AttestationTimeout.validateRange("settings.attestation_wait"); err != nil {
		return err
	}
	if err := s.BatchInterval.validateRange("settings.batch_interval"); err != nil {
		return err
	}
	return s.Retention.validateRange("settings.retention")
}
