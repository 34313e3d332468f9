package annotations

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
)

func TestNoLabelsCostNoBytesAndNoAllocation(t *testing.T) {
	var encoded []byte
	if count := testing.AllocsPerRun(10, func() { encoded = EncodeLabels(SortLabels(nil)) }); count > 0 || encoded != nil {
		t.Errorf("the encoding is %q after %v allocations, expected nil and none", encoded, count)
	}
}

func TestLimitKeepsTheLabelsAndTheLatestInterventions(t *testing.T) {
	encoded := EncodeLabels(SortLabels(map[string]string{"shipper": "acme"}))
	for time := range int64(limits.MaxInterventions + 1) {
		encoded = AddIntervention(encoded, &historypb.Intervention{Action: ActionResolveSend, Time: time})
	}
	decoded := Decode(encoded)
	if list := decoded.Interventions; GetLabels(decoded)["shipper"] != "acme" || len(list) != limits.MaxInterventions || list[0].Time != 1 {
		t.Errorf("the labels are %v, and %d interventions begin with %v", decoded.Labels, len(list), list[0])
	}
}
