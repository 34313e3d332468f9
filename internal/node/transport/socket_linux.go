package transport

import "golang.org/x/sys/unix"

func setAcknowledgmentTimeout(descriptor int) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(acknowledgmentTimeout.Milliseconds()))
}
