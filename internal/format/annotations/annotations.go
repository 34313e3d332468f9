// Package annotations encodes the labels and the interventions of a transaction as a historypb.Annotations. The log, the
// state and the history hold those bytes, which are empty for a transaction that has neither.
package annotations

import (
	"maps"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
)

// The actions of interventions.
const (
	ActionCancel         = "cancel"
	ActionTerminate      = "terminate"
	ActionExtend         = "extend"
	ActionResolveReply   = "resolve_reply"
	ActionResolveFailed  = "resolve_failed"
	ActionResolveUnknown = "resolve_unknown"
	ActionResolveSend    = "resolve_send"
)

// SortLabels returns labels in ascending order of name.
func SortLabels(labels map[string]string) (sorted []*programpb.Attribute) {
	if len(labels) == 0 {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		sorted = append(sorted, &programpb.Attribute{Name: name, Value: labels[name]})
	}
	return sorted
}

// EncodeLabels returns the annotations of a new transaction, from a result of SortLabels.
func EncodeLabels(labels []*programpb.Attribute) []byte {
	if len(labels) == 0 {
		return nil
	}
	return wire.Encode(&historypb.Annotations{Labels: labels})
}

// Decode returns a copy of the content of encoded, which must be a result of this package.
func Decode(encoded []byte) *historypb.Annotations {
	decoded := &historypb.Annotations{}
	_ = decoded.UnmarshalVT(encoded) // The log, the state and the history verify their checksums.
	return decoded
}

// GetLabels returns the labels of decoded by name, or nil.
func GetLabels(decoded *historypb.Annotations) map[string]string {
	if len(decoded.Labels) == 0 {
		return nil
	}
	labels := make(map[string]string, len(decoded.Labels))
	for _, label := range decoded.Labels {
		labels[label.Name] = label.Value
	}
	return labels
}

// AddIntervention returns a copy of encoded that ends with intervention, and has at most limits.MaxInterventions.
func AddIntervention(encoded []byte, intervention *historypb.Intervention) []byte {
	decoded := Decode(encoded)
	kept := decoded.Interventions[max(0, len(decoded.Interventions)+1-limits.MaxInterventions):]
	decoded.Interventions = append(kept, intervention)
	return wire.Encode(decoded)
}
