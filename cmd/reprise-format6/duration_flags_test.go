package main

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/durationtext/durationtest"
)

func TestEveryDurationFlagAcceptsDays(t *testing.T) {
	durationtest.RequireFlagsAcceptDays(t, newRootCommand())
}
