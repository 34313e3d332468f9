//go:build !linux

package socketloop

import "golang.org/x/sys/unix"

func receiveBytes(descriptor int, buffer []byte) (int, error) { return unix.Read(descriptor, buffer) }
func sendBytes(descriptor int, data []byte) (int, error)      { return unix.Write(descriptor, data) }

func hasInput(descriptor int) bool {
	_, _, err := unix.Recvfrom(descriptor, make([]byte, 1), unix.MSG_PEEK)
	return err != unix.EAGAIN
}
