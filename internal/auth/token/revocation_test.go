package token

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func isRevoked(entry *reprisev1.RegistryEntry, issueTime time.Time, generation int64) bool {
	claims := &Claims{IssueTimeMicros: issueTime.UnixMicro(), Generation: generation}
	claims.Subject = "carrier"
	return claims.CheckRevocation(func(name string) *reprisev1.RegistryEntry {
		return map[string]*reprisev1.RegistryEntry{entry.Name: entry}[name]
	}) != nil
}

func TestRevocationOfASubjectDoesNotDependOnClocks(t *testing.T) {
	now := time.Now()
	entry, err := NewSubjectRevocation("carrier")
	testkit.RequireNoError(t, err)
	entry.Revision = now.UnixMicro()
	current := GetGeneration([]*reprisev1.RegistryEntry{{Name: entry.Name + "-7", Revision: 1}, entry}, "carrier")
	for _, offset := range []time.Duration{-time.Hour, 0, time.Hour} {
		for generation, expected := range map[int64]bool{0: true, current - 1: true, current: false, current + 1: true} {
			if actual := isRevoked(entry, now.Add(offset), generation); actual != expected {
				t.Errorf("clock offset %v, generation %d: revoked = %v, expected %v", offset, generation, actual, expected)
			}
		}
	}
}

func TestStoredRevocationWithoutAGenerationAppliesByTime(t *testing.T) {
	now := time.Now()
	entry := &reprisev1.RegistryEntry{Name: subjectPrefix + "carrier", Revision: now.UnixMicro()}
	if earlier, later := isRevoked(entry, now, 0), isRevoked(entry, now.Add(time.Second), 0); !earlier || later {
		t.Errorf("revoked = %v for an earlier token and %v for a later one, expected true and false", earlier, later)
	}
}
