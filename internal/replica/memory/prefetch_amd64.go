package memory

import "unsafe"

// prefetchLines starts loading the cache lines of a range without waiting for them.
//
//go:noescape
func prefetchLines(address unsafe.Pointer, byteCount uintptr)
