package memory

import "unsafe"

// prefetchLines starts loading the cache lines of a range without waiting for them.
//
//go:noescape
func prefetchLines(address unsafe.Pointer, byteCount uintptr)

// loadRegions prefetches at least one region, and then reads each line, because the processor drops prefetches when
// many are outstanding.
//
//go:noescape
func loadRegions(regions []Region)
