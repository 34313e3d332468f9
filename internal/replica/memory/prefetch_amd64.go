package memory

import "unsafe"

// prefetchLines starts loading the cache lines of a range without waiting for them.
//
//go:noescape
func prefetchLines(address unsafe.Pointer, byteCount uintptr)

// prefetchRegions prefetches the first line of each of at least one regions, and then their other lines.
//
//go:noescape
func prefetchRegions(regions []Region)
