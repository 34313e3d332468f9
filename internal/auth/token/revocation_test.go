package token

import (
	"errors"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// isAcceptedAfterRevocation checks a token from a clock that is one hour ahead, delay after its subject was revoked.
func isAcceptedAfterRevocation(t *testing.T, delay time.Duration) bool {
	now := time.Now()
	claims := &Claims{IssueTimeMicros: now.Add(time.Hour).UnixMicro()}
	claims.Subject = "carrier"
	entry, err := NewSubjectRevocation(claims.Subject, now)
	testkit.RequireNoError(t, err)
	findEntry := func(name string) *reprisev1.RegistryEntry {
		return map[string]*reprisev1.RegistryEntry{entry.Name: entry}[name]
	}
	return errors.Join(claims.WaitForIssueTime(now.Add(delay)), claims.CheckRevocation(findEntry)) == nil
}

func TestTokenIsRefusedBeforeItsIssueTime(t *testing.T) {
	if isAcceptedAfterRevocation(t, time.Minute) {
		t.Fatal("the token is accepted 59 minutes before its issue time")
	}
}

func TestKnownIssuePostdatedTokenOutlivesTheRevocationOfItsSubject(t *testing.T) {
	var violation error
	if isAcceptedAfterRevocation(t, 2*time.Hour) {
		violation = errors.New("a token that was created before the revocation becomes valid at its issue time")
	}
	testkit.ExpectFailure(t, violation)
}
