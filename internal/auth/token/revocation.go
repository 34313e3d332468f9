package token

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
)

// A revocation is an entry of the cluster registry whose revision is the time of the revocation in microseconds.
const (
	// RevocationPrefix starts the name of every revocation.
	RevocationPrefix = "revoked/"
	idPrefix         = RevocationPrefix + "token/"
	subjectPrefix    = RevocationPrefix + "subject/"
	// revocationRetention keeps a revocation after its token's expiry, for nodes whose clocks are behind.
	revocationRetention = 30 * 24 * time.Hour
	// maxIssueDelay is how long a request waits for a token from a clock that is ahead.
	maxIssueDelay = 2 * time.Second
)

var idPattern = regexp.MustCompile(`^[A-Z2-7]{26}$`)

// NewRevocation returns the entry that revokes the token of c.
func (c *Claims) NewRevocation(now time.Time) *reprisev1.RegistryEntry {
	return &reprisev1.RegistryEntry{Name: idPrefix + c.ID, Revision: now.UnixMicro(), ExpiryTimeMicros: c.ExpiresAt.Add(revocationRetention).UnixMicro()}
}

// NewIDRevocation returns the entry that revokes the token with the given id, whose expiry is unknown.
func NewIDRevocation(id string, now time.Time) (*reprisev1.RegistryEntry, error) {
	id = strings.ToUpper(strings.TrimSpace(id))
	if !idPattern.MatchString(id) {
		return nil, fmt.Errorf("the token ID has %d bytes, expected 26 characters of A to Z and 2 to 7", len(id))
	}
	return &reprisev1.RegistryEntry{Name: idPrefix + id, Revision: now.UnixMicro()}, nil
}

// NewSubjectRevocation returns the entry that revokes every token of subject that was issued until now.
func NewSubjectRevocation(subject string, now time.Time) (*reprisev1.RegistryEntry, error) {
	return &reprisev1.RegistryEntry{Name: subjectPrefix + subject, Revision: now.UnixMicro()}, checkSubject(subject)
}

// CheckRevocation returns an error if the token of c is revoked. findEntry returns nil for an absent name.
func (c *Claims) CheckRevocation(findEntry func(name string) *reprisev1.RegistryEntry) error {
	bySubject := findEntry(subjectPrefix + c.Subject)
	if findEntry(idPrefix+c.ID) != nil || bySubject != nil && c.IssueTimeMicros <= bySubject.Revision {
		return fmt.Errorf("token %s of %q is revoked", c.ID, c.Subject)
	}
	return nil
}

// WaitForIssueTime returns an error unless the token of c was issued by now, or shortly after. If it were accepted
// earlier, it would count as later than a revocation of its subject.
func (c *Claims) WaitForIssueTime(now time.Time) error {
	delay := time.UnixMicro(c.IssueTimeMicros).Sub(now)
	if delay > maxIssueDelay {
		return fmt.Errorf("token %s of %q is not valid for another %v; the clock of the machine that created it was ahead",
			c.ID, c.Subject, delay.Round(time.Second))
	}
	time.Sleep(delay)
	return nil
}
