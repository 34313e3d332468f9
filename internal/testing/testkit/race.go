//go:build race

package testkit

// IsRaceEnabled reports whether the build has the race detector.
const IsRaceEnabled = true
