//go:build !linux

package transport

// setAcknowledgmentTimeout does nothing, because TCP_USER_TIMEOUT is specific to Linux.
func setAcknowledgmentTimeout(int) error { return nil }
