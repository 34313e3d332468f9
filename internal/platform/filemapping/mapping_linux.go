package filemapping

import (
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gendry-freight/reprise/internal/platform"
)

// A read from a mapping cannot be started without waiting for it. The mappings are therefore used only while the page cache has
// what is read: one read that waits for the disk suspends them all for mappingSuspension (journal/mapped-segments.md).
const (
	mappingSuspension = 500 * time.Millisecond
	// minDiskReadDuration is less than any major page fault takes.
	minDiskReadDuration = 20 * time.Microsecond
	// maxMappedCopyBytes bounds the pages that one copy can wait for, one after another.
	maxMappedCopyBytes = 16 << 10
)

var (
	// suspensionEnd is zero, or the time since clockOrigin until which no mapping is used.
	suspensionEnd atomic.Int64
	// majorFaultCount is that of the process after the last slow read.
	majorFaultCount atomic.Int64
	clockOrigin     = time.Now()
)

type mapping struct {
	content []byte
	// mutex keeps Close from unmapping content during a copy.
	mutex    sync.Mutex
	isClosed bool
}

// MapFile is a platform.FileMapper.
func MapFile(file platform.File, byteCount int) platform.Mapping {
	opened, hasDescriptor := file.(interface{ Fd() uintptr })
	if !hasDescriptor {
		return nil
	}
	content, err := unix.Mmap(int(opened.Fd()), 0, byteCount, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil
	}
	_ = unix.Madvise(content, unix.MADV_RANDOM) // Without it, a major page fault only reads more pages.
	return &mapping{content: content}
}

func (*mapping) IsUsable() bool {
	end := suspensionEnd.Load()
	return end == 0 || time.Since(clockOrigin) >= time.Duration(end) && suspensionEnd.CompareAndSwap(end, 0)
}

func (m *mapping) GetPrefetchRange(offset, byteCount int) []byte {
	if offset < 0 || byteCount < 0 || offset+byteCount > len(m.content) {
		return nil
	}
	return m.content[offset : offset+byteCount]
}

func (m *mapping) TryCopy(buffer []byte, offset int) (isFilled bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	source := m.GetPrefetchRange(offset, len(buffer))
	if m.isClosed || source == nil || len(source) > maxMappedCopyBytes || !m.IsUsable() {
		return false
	}
	startTime := time.Since(clockOrigin)
	isFilled = copyUnlessFault(buffer, source)
	if !isFilled || time.Since(clockOrigin)-startTime >= minDiskReadDuration && hasNewMajorFault() {
		suspensionEnd.Store(int64(time.Since(clockOrigin) + mappingSuspension))
	}
	return isFilled
}

// copyUnlessFault returns false after a SIGBUS, which stands for a read error or a truncated file.
func copyUnlessFault(destination, source []byte) (isCopied bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { isCopied = recover() == nil }()
	copy(destination, source)
	return true
}

// hasNewMajorFault tells a wait for the disk from a minor page fault or a preemption.
func hasNewMajorFault() bool {
	var usage unix.Rusage
	return unix.Getrusage(unix.RUSAGE_SELF, &usage) != nil || majorFaultCount.Swap(usage.Majflt) != usage.Majflt
}

func (m *mapping) Close() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isClosed {
		return nil
	}
	m.isClosed = true
	return unix.Munmap(m.content)
}
