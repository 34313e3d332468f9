package token

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/platform/textfile"
)

// Revocation is the form in which the command line prints a revocation, and in which a restore takes it over.
type Revocation struct {
	// Kind is "token" or "subject".
	Kind string    `json:"kind"`
	Name string    `json:"name"`
	Time time.Time `json:"time"`
	// Generation is set for a subject, unless the revocation applies only to the tokens that were issued until Time.
	Generation int64 `json:"generation,omitempty"`
}

// ListRevocations converts the registry's entries with RevocationPrefix.
func ListRevocations(entries []*reprisev1.RegistryEntry) []Revocation {
	revocations := make([]Revocation, len(entries))
	for index, entry := range entries {
		kind, name, _ := strings.Cut(strings.TrimPrefix(entry.Name, RevocationPrefix), "/")
		revocations[index] = Revocation{Kind: kind, Name: name, Time: time.UnixMicro(entry.Revision).UTC()}
		if entry.Value == generationMarker {
			revocations[index].Generation = entry.Revision
		}
	}
	return revocations
}

// ReadRevocations returns the registry's entries for a file with a JSON array of Revocation.
func ReadRevocations(path string) ([]*reprisev1.RegistryEntry, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	var revocations []Revocation
	if err := json.Unmarshal(content, &revocations); err != nil {
		return nil, fmt.Errorf("%s is not the output of 'reprise token revocations --json': %w", path, err)
	}
	entries := make([]*reprisev1.RegistryEntry, len(revocations))
	for index, revocation := range revocations {
		entries[index], err = revocation.newEntry()
		if err != nil {
			return nil, fmt.Errorf("%s: revocation %d: %w", path, index+1, err)
		}
	}
	return entries, nil
}

func (r Revocation) newEntry() (*reprisev1.RegistryEntry, error) {
	if r.Time.UnixMicro() <= 0 {
		return nil, errors.New("time is missing")
	}
	switch strings.ToLower(r.Kind) {
	case "token":
		return NewIDRevocation(r.Name, r.Time)
	case "subject":
		entry, err := NewSubjectRevocation(r.Name)
		entry.Revision = r.Generation
		if r.Generation == 0 {
			entry.Revision, entry.Value = r.Time.UnixMicro(), ""
		}
		return entry, err
	}
	return nil, fmt.Errorf("kind is %q, expected token or subject", r.Kind)
}
