package core

import (
	"errors"
	"fmt"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

// NewFailure returns the cause of an abort. Its text is replicated, so it must be deterministic.
func NewFailure(code, format string, arguments ...any) *enginepb.Failure {
	return &enginepb.Failure{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// DescribeAddress avoids %q, whose output depends on the Unicode tables of the Go release: the text
// becomes part of the replicated state.
func DescribeAddress(address []byte) string {
	name, keyParts := keyspace.SplitAddress(address)
	return name + `["` + strings.Join(keyParts, `", "`) + `"]`
}

// FailAssertion panics with a description of a broken invariant. It returns after a failed read of the data store,
// which is no defect: the values are then arbitrary and the replica discards its state.
func (s *Shared) FailAssertion(format string, arguments ...any) {
	fallible, canFail := s.Data.(interface{ Err() error })
	if canFail && fallible.Err() != nil {
		return
	}
	panic(fmt.Sprintf("engine: group %d at time %d: %s", s.Group, s.Root.Time, fmt.Sprintf(format, arguments...)))
}

// Checker collects the broken invariants of one group.
type Checker struct {
	Group      int
	violations []error
}

// Require records a violation unless condition holds.
func (c *Checker) Require(condition bool, format string, arguments ...any) {
	if !condition {
		c.violations = append(c.violations, fmt.Errorf("group %d: %s", c.Group, fmt.Sprintf(format, arguments...)))
	}
}

// RequireEqual compares a container with one that has been derived from the records.
func (c *Checker) RequireEqual(name string, actual, expected tables.HashedContainer) {
	if actual.GetHash() != expected.GetHash() {
		c.Require(false, "%s has %d rows with hash %016x, expected %d with hash %016x",
			name, actual.GetCount(), actual.GetHash(), expected.GetCount(), expected.GetHash())
	}
}

// GetError returns an error that describes each violation, or nil.
func (c *Checker) GetError() error { return errors.Join(c.violations...) }
