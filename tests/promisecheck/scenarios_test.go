package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestKnownIssuePromiseCheckLacksScenarios(t *testing.T) {
	var violation error
	for _, subject := range []string{"hold-timers", "retention", "overload"} {
		if !slices.ContainsFunc(listScenarios(), func(s scenario) bool { return strings.Contains(s.name, subject) }) {
			violation = errors.Join(violation, fmt.Errorf("no scenario covers %s", subject))
		}
	}
	testkit.ExpectFailure(t, violation)
}
