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
	// generationMarker is the value of a subject's revocation whose revision is a generation. Revocations of format
	// versions 2 to 4 lack it, and apply to the tokens that were issued until their time.
	generationMarker = "generation"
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

// NewSubjectRevocation returns the entry that revokes every existing token of subject. The cluster gives it a new
// revision, which becomes the subject's generation.
func NewSubjectRevocation(subject string) (*reprisev1.RegistryEntry, error) {
	return &reprisev1.RegistryEntry{Name: subjectPrefix + subject, Value: generationMarker}, checkSubject(subject)
}

// GetGeneration returns the generation of subject, which is zero unless it is among revocations.
func GetGeneration(revocations []*reprisev1.RegistryEntry, subject string) int64 {
	for _, entry := range revocations {
		if entry.Name == subjectPrefix+subject {
			return entry.Revision
		}
	}
	return 0
}

// CheckRevocation returns an error if the token of c is revoked. findEntry returns nil for an absent name.
func (c *Claims) CheckRevocation(findEntry func(name string) *reprisev1.RegistryEntry) error {
	if findEntry(idPrefix+c.ID) != nil {
		return fmt.Errorf("token %s of %q is revoked", c.ID, c.Subject)
	}
	bySubject := findEntry(subjectPrefix + c.Subject)
	if bySubject == nil || c.Generation == bySubject.Revision || bySubject.Value != generationMarker && c.IssueTimeMicros > bySubject.Revision {
		return nil
	}
	return fmt.Errorf("token %s of %q is revoked with its subject; create a new one with 'reprise token create --generation %d'",
		c.ID, c.Subject, bySubject.Revision)
}
