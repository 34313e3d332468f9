package socketloop

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

func receiveBytes(descriptor int, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_RECVFROM, descriptor, buffer, 0)
}

func sendBytes(descriptor int, data []byte) (int, error) {
	return transferBytes(unix.SYS_SENDTO, descriptor, data, unix.MSG_NOSIGNAL)
}

func hasInput(descriptor int) bool {
	var buffer [1]byte
	_, err := transferBytes(unix.SYS_RECVFROM, descriptor, buffer[:], unix.MSG_PEEK)
	return err != unix.EAGAIN
}

// transferBytes never blocks, so it need not notify Go's scheduler. Unlike read and write, the socket calls skip the
// checks of the file system layer.
func transferBytes(call uintptr, descriptor int, buffer []byte, flags uintptr) (int, error) {
	byteCount, _, errno := unix.RawSyscall6(
		call, uintptr(descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(byteCount), nil
}
