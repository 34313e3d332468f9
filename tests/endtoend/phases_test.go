package endtoend

import (
	"math"
	"testing"
)

func TestPhasesCoverEachStage(t *testing.T) {
	t.Parallel()
	c := startStageCluster(t, 1)
	c.startTransaction("staged", "receive-twice", "staged")
	for stage, proof := range []string{"first", "second"} {
		c.waitForMetricSums(map[string]float64{`reprise_resumption_duration_seconds_count trigger="start"`: float64(stage + 1)})
		c.sendProof("staged", proof)
	}
	c.requireResult("staged", `"second"`)
	c.waitForMetricSums(map[string]float64{
		"reprise_outcome_latency_seconds_count":                             2,
		`reprise_resumption_duration_seconds_count program="receive-twice"`: 4,
		`reprise_phase_duration_seconds_count phase="admission"`:            3,
		`reprise_phase_duration_seconds_count phase="attestation"`:          2,
		`reprise_phase_duration_seconds_count phase="confirmation"`:         2,
	})
	// Each duration is rounded down to microseconds.
	phaseSum, totalSum := c.sumMetric("reprise_phase_duration_seconds_sum"), c.sumMetric("reprise_resumption_duration_seconds_sum")
	if maxError := c.sumMetric("reprise_phase_duration_seconds_count") / 1e6; math.Abs(phaseSum-totalSum) > maxError {
		t.Errorf("the phases add up to %v s, expected the %v s of the resumptions", phaseSum, totalSum)
	}
	for _, part := range []string{"append", "fsync", "apply_queue", "apply", "dispatch"} {
		if sum := c.sumMetric(`reprise_entry_part_duration_seconds_sum part="` + part + `"`); sum <= 0 {
			t.Errorf("the entries have spent %v s in the part %s, expected a positive time", sum, part)
		}
	}
}
