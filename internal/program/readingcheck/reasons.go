package readingcheck

import (
	"errors"
	"fmt"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/payload"
)

var (
	errNewlyAccepted = errors.New("it was invalid, and would be accepted")
	errNewlyRefused  = errors.New("it was accepted, and would be invalid")
	errNotComparable = errors.New("it is too large to compare, or a method of its type panics")
)

func newIgnoredFieldError(paths ...string) error {
	return fmt.Errorf("%s was read, and would be ignored", describePaths(paths))
}

func describePaths(paths []string) string {
	if paths[0] == "" {
		return "the value"
	}
	const maxListedPaths = 8
	var names []string
	for _, path := range paths[:min(len(paths), maxListedPaths)] {
		names = append(names, fmt.Sprintf("%q", payload.Abbreviate(strings.TrimPrefix(path, "."))))
	}
	if len(paths) > maxListedPaths {
		names = append(names, "another")
	}
	return "field " + strings.Join(names, " or ")
}

func describeDifference(subject string, difference error) string {
	return fmt.Sprintf("the program reads %s differently: %v", subject, difference)
}

func describeUncertainty(subject string, paths []string) string {
	return fmt.Sprintf("the program may read %s differently: it would not read %s, and a replay does not show "+
		"whether the deployment of worker protocol 1 does", subject, describePaths(paths))
}
