//go:build !linux

package filemapping

import "github.com/gendry-freight/reprise/internal/platform"

// MapFile returns nil, because only Linux has an implementation.
func MapFile(platform.File, int) platform.Mapping { return nil }
