package rpc

import (
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/annotations"
)

// DecodeAnnotations returns the API's form of an encoded historypb.Annotations.
func DecodeAnnotations(encoded []byte) (labels map[string]string, interventions []*reprisev1.Intervention) {
	if len(encoded) == 0 {
		return nil, nil
	}
	decoded := annotations.Decode(encoded)
	for _, stored := range decoded.Interventions {
		interventions = append(interventions, &reprisev1.Intervention{
			Action: stored.Action, Subject: stored.Subject, TimeMicros: stored.Time, IdempotencyKey: stored.IdempotencyKey,
		})
	}
	return annotations.GetLabels(decoded), interventions
}
