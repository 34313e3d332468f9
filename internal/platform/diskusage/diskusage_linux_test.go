package diskusage

import (
	"encoding/binary"
	"fmt"
	"os"
	"syscall"
	"testing"
)

// These are the opcodes and layouts of linux/fuse.h.
const fuseStatfs, fuseInit = 17, 26

type fuseRequestHeader struct {
	Length, Opcode uint32
	Unique         uint64
}

type fuseReplyHeader struct {
	Length uint32
	Error  int32
	Unique uint64
}

type fuseStatistics struct {
	Blocks, Bfree, Bavail, Files, Ffree uint64
	Bsize, Namelen, Frsize              uint32
	_                                   [7]uint32
}

// serveStatistics answers only statfs, until the file system is unmounted.
func serveStatistics(device int, statistics fuseStatistics) {
	defer syscall.Close(device)
	replies := map[uint32]any{fuseInit: [16]uint32{7, 23}, fuseStatfs: statistics}
	for buffer := make([]byte, 1<<20); ; {
		if _, err := syscall.Read(device, buffer); err == syscall.EINTR {
			continue
		} else if err != nil {
			return
		}
		var request fuseRequestHeader
		_, _ = binary.Decode(buffer, binary.NativeEndian, &request)
		header, body := fuseReplyHeader{Error: -int32(syscall.ENOSYS), Unique: request.Unique}, []byte(nil)
		if reply, exists := replies[request.Opcode]; exists {
			header.Error = 0
			body, _ = binary.Append(nil, binary.NativeEndian, reply)
		}
		header.Length = uint32(binary.Size(header) + len(body))
		encoded, _ := binary.Append(nil, binary.NativeEndian, header)
		_, _ = syscall.Write(device, append(encoded, body...))
	}
}

// virtiofs reports these two sizes.
func TestFileSystemIsCountedInFragments(t *testing.T) {
	device, err := syscall.Open("/dev/fuse", syscall.O_RDWR|syscall.O_CLOEXEC, 0)
	if err != nil {
		t.Skip("cannot open /dev/fuse: ", err)
	}
	directory, options := t.TempDir(), fmt.Sprintf("fd=%d,rootmode=40000,user_id=%d,group_id=%d", device, os.Getuid(), os.Getgid())
	if err := syscall.Mount("test", directory, "fuse", 0, options); err != nil {
		_ = syscall.Close(device)
		t.Skip("cannot mount a FUSE file system: ", err)
	}
	defer syscall.Unmount(directory, syscall.MNT_DETACH)
	go serveStatistics(device, fuseStatistics{Blocks: 1000, Bfree: 20, Bavail: 10, Bsize: 1 << 20, Frsize: 4096})
	if sizeBytes, availableBytes, err := MeasureFileSystem(directory); sizeBytes != 1000*4096 || availableBytes != 10*4096 || err != nil {
		t.Errorf("the result is %d, %d and %v, expected 1000 and 10 fragments of 4096 bytes", sizeBytes, availableBytes, err)
	}
}
