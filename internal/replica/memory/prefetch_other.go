//go:build !amd64

package memory

import "unsafe"

func prefetchLines(unsafe.Pointer, uintptr) {}

func loadRegions([]Region) {}
