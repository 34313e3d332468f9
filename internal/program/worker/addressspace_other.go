//go:build !linux || race

package worker

// limitAddressSpace does nothing: macOS does not enforce such a limit reliably, and the race detector
// maps shadow memory far beyond it. The watchdog alone enforces the memory limit.
func limitAddressSpace(_, _ int64) error { return nil }
