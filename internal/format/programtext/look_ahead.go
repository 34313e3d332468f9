package programtext

import "strings"

// LookAheadPatch is a Choice.skipped_patch after which a stage that continues does not execute the first step of the next one.
// Executables that predate that look-ahead ignore this marker, but would not decode one of a new kind.
const LookAheadPatch = "reprise: look-ahead"

// LookAheadSuffix ends the message of a task that has exhausted its worker during that look-ahead.
const LookAheadSuffix = ", in the first step of the next stage"

// IsLookAheadFailure reports whether failureMessage, which the node has given a task, has LookAheadSuffix.
func IsLookAheadFailure(failureMessage string) bool {
	return strings.HasSuffix(failureMessage, LookAheadSuffix)
}
