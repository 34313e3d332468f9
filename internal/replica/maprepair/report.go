package maprepair

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/payload"
)

// Status says what Repair has done with a map entry or a counter.
type Status string

// The statuses. docs/upgrade.md explains them to operators.
const (
	// StatusRestored means that the entry has its lost value again. A later deletion would have left no trace.
	StatusRestored Status = "restored"
	// StatusConfirmed means that the entry has its lost value again, and that the history has no later write.
	StatusConfirmed Status = "confirmed"
	// StatusReplaced means that the entry was written after the loss, and keeps that result.
	StatusReplaced Status = "replaced"
	// StatusAmbiguous means that the order of the entry's values is unknown.
	StatusAmbiguous Status = "ambiguous"
	// StatusNameLost means that the first byte of the map's name is unknown, so no value was stored.
	StatusNameLost Status = "name_lost"
	// StatusCounterLost means that a map value may have overwritten the counter, which has only its reserved amount.
	StatusCounterLost Status = "counter_lost"
	// StatusCounterRestored means that the counter has the sum of its effects in the history, which the hash confirms.
	StatusCounterRestored Status = "counter_restored"
)

// Finding describes one damaged map entry or counter.
type Finding struct {
	Address []byte
	Status  Status
	// Value is stored at Address. OtherValues are the other candidates.
	Value       []byte
	OtherValues [][]byte
	lostValues  [][]byte
}

// Report is the result of Repair.
type Report struct {
	// IsVerified is set if the repaired data has the hash with which the checkpoint was written.
	IsVerified bool
	Findings   []Finding
	// verifyCounters reports whether counters that change the hash of the data by hashChange explain the checkpoint's.
	verifyCounters func(hashChange uint64) bool
}

// HasLostCounter reports whether the amount of a counter is unknown.
func (r *Report) HasLostCounter() bool {
	return slices.ContainsFunc(r.Findings, func(f Finding) bool { return f.Status == StatusCounterLost })
}

// FormatFindings returns one line per finding, with all its values.
func (r *Report) FormatFindings() string {
	var text strings.Builder
	for _, f := range r.Findings {
		name, keyParts := keyspace.SplitAddress(f.Address)
		key := keyspace.JoinKey(keyParts)
		switch f.Status {
		case StatusCounterLost, StatusCounterRestored:
			amount, _ := binary.Uvarint(f.Value)
			fmt.Fprintf(&text, "%s counter=%q key=%q amount=%d", f.Status, name, key, amount)
		case StatusNameLost:
			fmt.Fprintf(&text, "%s map=%q key=%q", f.Status, "?"+name[1:], key)
		default:
			fmt.Fprintf(&text, "%s map=%q key=%q value=%s", f.Status, name, key, formatValue(f.Value))
		}
		for _, value := range f.OtherValues {
			text.WriteString(" other_value=" + formatValue(value))
		}
		text.WriteByte('\n')
	}
	return text.String()
}

func formatValue(value []byte) string {
	if len(value) == 0 {
		return "absent"
	}
	text, err := payload.ToJSON(value)
	if err != nil {
		return fmt.Sprintf("%#x", value)
	}
	return string(text)
}
