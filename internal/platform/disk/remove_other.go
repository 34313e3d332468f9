//go:build !linux

package disk

import "os"

func removeAll(path string) error { return os.RemoveAll(path) }
