package filemapping

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// createMapping returns a synced file of 64 pages, its content and its mapping.
func createMapping(t *testing.T) (*os.File, []byte, *mapping) {
	content := bytes.Repeat([]byte("0123456789abcdef"), 4*os.Getpagesize())
	file, err := os.Create(filepath.Join(t.TempDir(), "rows"))
	testkit.RequireNoError(t, err)
	_, err = file.WriteAt(content, 0)
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, file.Sync())
	opened, err := disk.OS{}.OpenReadOnly(file.Name())
	testkit.RequireNoError(t, err)
	mapped := MapFile(opened, len(content)).(*mapping)
	testkit.RequireNoError(t, opened.Close())
	t.Cleanup(func() {
		suspensionEnd.Store(0)
		testkit.RequireNoError(t, mapped.Close())
		testkit.RequireNoError(t, file.Close())
	})
	return file, content, mapped
}

func TestMappingCopiesOnlyShortRangesOfAnOpenFile(t *testing.T) {
	_, content, mapped := createMapping(t)
	buffer := make([]byte, 100)
	if !mapped.TryCopy(buffer, 4090) || !bytes.Equal(buffer, content[4090:4190]) {
		t.Fatalf("TryCopy at offset 4090 returned %q, expected %q", buffer, content[4090:4190])
	}
	suspensionEnd.Store(0) // An unrelated major page fault may have coincided with the copy.
	if mapped.TryCopy(buffer, len(content)-99) || mapped.TryCopy(buffer, -1) || mapped.TryCopy(make([]byte, maxMappedCopyBytes+1), 0) {
		t.Error("TryCopy accepted a range outside the mapping, or one above maxMappedCopyBytes")
	}
	testkit.RequireNoError(t, mapped.Close())
	if mapped.TryCopy(buffer, 0) {
		t.Error("TryCopy succeeded after Close")
	}
}

func TestMappingOfATruncatedFileIsSuspended(t *testing.T) {
	file, content, mapped := createMapping(t)
	testkit.RequireNoError(t, file.Truncate(10))
	if mapped.TryCopy(make([]byte, 100), len(content)/2) || suspensionEnd.Load() == 0 {
		t.Fatal("TryCopy beyond the end of the file succeeded, or did not suspend the mapping")
	}
	suspensionEnd.Store(int64(time.Since(clockOrigin) + time.Hour))
	if mapped.IsUsable() || mapped.TryCopy(make([]byte, 1), 0) {
		t.Error("the mapping is usable during its suspension")
	}
	suspensionEnd.Store(int64(time.Since(clockOrigin)))
	if !mapped.IsUsable() {
		t.Error("the mapping is not usable after the end of its suspension")
	}
}

func TestMappingIsSuspendedAfterADiskRead(t *testing.T) {
	file, content, mapped := createMapping(t)
	testkit.RequireNoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	var residency byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped.content[0])), 1, uintptr(unsafe.Pointer(&residency)))
	if errno != 0 || residency&1 != 0 {
		t.Skip("the file system keeps the file in memory")
	}
	// The kernel does not count about one wait in 500 as a major fault.
	buffer := make([]byte, os.Getpagesize())
	for offset := 0; offset < len(content) && suspensionEnd.Load() == 0; offset += len(buffer) {
		if !mapped.TryCopy(buffer, offset) || !bytes.Equal(buffer, content[offset:][:len(buffer)]) {
			t.Fatalf("TryCopy did not return the content of the page at offset %d, which is outside the page cache", offset)
		}
	}
	if suspensionEnd.Load() == 0 {
		t.Error("the mapping is not suspended after reads that waited for the disk")
	}
}
