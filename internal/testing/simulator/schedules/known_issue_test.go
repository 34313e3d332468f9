package schedules

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// runKnownIssue requires that findViolation returns nil without the trigger of an open bug, and an error with it.
func runKnownIssue(t *testing.T, options simulator.Options, findViolation func(s *scenario, hasTrigger bool) error) {
	runSchedule(t, "without the trigger", options, func(s *scenario) { testkit.RequireNoError(s.t, findViolation(s, false)) })
	runSchedule(t, "with the trigger", options, func(s *scenario) { testkit.ExpectFailure(s.t, findViolation(s, true)) })
}
