// Package pagelog stores checksummed pages, each of which covers a range of sequences, in append-only segment files.
//
// No stored byte is ever rewritten, and space is freed by deleting whole segments. A segment's size is a fraction of
// the log's, so the number of files is logarithmic in that size. A log needs no memory per page.
package pagelog

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// A segment is full at 1/segmentSizeDivisor of the log's size, but not below minSegmentBytes.
	segmentSizeDivisor = 8
	minSegmentBytes    = 256 << 20
	// flushBytes bounds the data of one sync, behind which a sync of the Raft log on the same disk may wait.
	flushBytes = 1 << 20
)

// Page is the data for the sequences from First to Last.
type Page struct {
	First, Last uint64
	Data        []byte
	// Time and ExpiryTime enter the SegmentInfo. They are zero in a page that has been read.
	Time, ExpiryTime int64
}

// Log is a set of pages whose ranges are disjoint. One goroutine at a time may call its methods, concurrently with any
// number of Readers.
type Log struct {
	fileSystem      platform.FileSystem
	directory, name string
	checksumSeed    uint64
	minSegmentBytes int64

	// mutex is never held during I/O. The writer reads segments without it.
	mutex sync.Mutex
	// segments is sorted by sequence.
	segments []*segment

	// retired has the segments that can no longer be read, but may be in the list that the caller has stored.
	retired    []*segment
	lastNumber uint64
	// lastNamedNumber is the last segment whose files have durable names.
	lastNamedNumber uint64
	bufferedBytes   int
}

// Open opens the segments in infos, which must be durable, and removes the log's other files. directory must exist,
// and may be shared by logs with other names.
func Open(fileSystem platform.FileSystem, directory, name string, infos []SegmentInfo) (*Log, error) {
	l := &Log{
		fileSystem: fileSystem, directory: directory, name: name,
		checksumSeed: xxh3.HashString(name), minSegmentBytes: minSegmentBytes,
	}
	for _, info := range infos {
		opened := l.newSegment(info)
		l.segments, l.lastNumber = append(l.segments, opened), max(l.lastNumber, info.Number)
		err := cmp.Or(
			opened.pages.openExisting(info.PageBytes), opened.locators.openExisting(int64(info.PageCount)*locatorBytes))
		if err != nil {
			return nil, errors.Join(err, l.Close())
		}
	}
	l.lastNamedNumber = l.lastNumber
	if err := l.removeUnreferencedFiles(); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

func (l *Log) newSegment(info SegmentInfo) *segment {
	pathPrefix := filepath.Join(l.directory, fmt.Sprintf("%s-%010d", l.name, info.Number))
	return &segment{
		info:     info,
		pages:    appendFile{fileSystem: l.fileSystem, path: pathPrefix + pageSuffix},
		locators: appendFile{fileSystem: l.fileSystem, path: pathPrefix + locatorSuffix},
	}
}

func (l *Log) removeUnreferencedFiles() error {
	entries, err := l.fileSystem.List(l.directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		path := filepath.Join(l.directory, entry.Name)
		hasPath := func(s *segment) bool { return path == s.pages.path || path == s.locators.path }
		if !strings.HasPrefix(entry.Name, l.name+"-") || slices.ContainsFunc(l.segments, hasPath) {
			continue
		}
		if err := l.fileSystem.RemoveAll(path); err != nil {
			return err
		}
	}
	return nil
}

// AppendPage copies page, which is not empty, to memory, and makes it visible to Readers. The page joins a segment only
// if their times differ by at most maxTimeSpan, so that a segment's pages expire at about the same time.
func (l *Log) AppendPage(page Page, maxTimeSpan int64) {
	var totalBytes int64
	for _, s := range l.segments {
		totalBytes += s.info.PageBytes
	}
	index := slices.IndexFunc(l.segments, func(s *segment) bool {
		return s.info.canAppend(page) && s.info.PageBytes < max(l.minSegmentBytes, totalBytes/segmentSizeDivisor) &&
			max(page.Time-s.info.StartTime, s.info.StartTime-page.Time) <= maxTimeSpan
	})
	var target *segment
	if index >= 0 {
		target = l.segments[index]
	} else {
		l.lastNumber++
		target = l.newSegment(SegmentInfo{Number: l.lastNumber, First: page.First, StartTime: page.Time})
	}
	info := &target.info
	located := newLocator(page, info.PageBytes, l.checksumSeed)
	target.pages.appendData(page.Data)
	target.locators.appendData(located[:])
	l.bufferedBytes += len(page.Data)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	info.IsDescending = page.First < info.First
	info.First, info.Last = min(info.First, page.First), max(info.Last, page.Last)
	info.PageCount, info.PageBytes = info.PageCount+1, info.PageBytes+int64(len(page.Data))
	info.ExpiryTime = max(info.ExpiryTime, page.ExpiryTime)
	if index < 0 {
		l.segments = slices.Insert(l.segments, l.searchSegment(page.First), target)
	}
}

// searchSegment returns the index of the first segment that ends at or after sequence.
func (l *Log) searchSegment(sequence uint64) int {
	return sort.Search(len(l.segments), func(index int) bool { return l.segments[index].info.Last >= sequence })
}

// findSegment returns the segment that covers sequence and a copy of its info, or nil.
func (l *Log) findSegment(sequence uint64) (*segment, SegmentInfo) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index := l.searchSegment(sequence); index < len(l.segments) && l.segments[index].info.First <= sequence {
		return l.segments[index], l.segments[index].info
	}
	return nil, SegmentInfo{}
}

// FlushIfFull writes the pages in memory if they have reached flushBytes. It may be repeated after an error.
func (l *Log) FlushIfFull() error {
	if l.bufferedBytes < flushBytes {
		return nil
	}
	return l.flushPages()
}

func (l *Log) flushPages() error {
	for _, s := range l.segments {
		if err := s.pages.flushBuffer(); err != nil {
			return err
		}
	}
	l.bufferedBytes = 0
	return nil
}

// Sync makes all pages durable, and returns the list for Open. It may be repeated after an error.
func (l *Log) Sync() ([]SegmentInfo, error) {
	if err := l.flushPages(); err != nil {
		return nil, err
	}
	infos := make([]SegmentInfo, len(l.segments))
	for index, s := range l.segments {
		if err := s.locators.flushBuffer(); err != nil {
			return nil, err
		}
		infos[index] = s.info
	}
	if l.lastNamedNumber < l.lastNumber {
		if err := l.fileSystem.SyncDirectory(l.directory); err != nil {
			return nil, err
		}
		l.lastNamedNumber = l.lastNumber
	}
	return infos, nil
}

// RetireSegments hides the segments for which isExpired returns true from Readers and from Sync.
func (l *Log) RetireSegments(isExpired func(SegmentInfo) bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var kept []*segment
	for _, s := range l.segments {
		if isExpired(s.info) {
			l.retired = append(l.retired, s)
		} else {
			kept = append(kept, s)
		}
	}
	l.segments = kept
}

// RemoveRetired deletes the retired segments. The caller must have stored a list without them. Errors are ignored,
// because Open removes the files that remain.
func (l *Log) RemoveRetired() {
	for _, s := range l.retired {
		_ = s.closeFiles()
		_ = l.fileSystem.RemoveAll(s.pages.path)
		_ = l.fileSystem.RemoveAll(s.locators.path)
	}
	l.retired = nil
}

// Close closes all files without a sync. No other call may run during or after it.
func (l *Log) Close() (err error) {
	for _, s := range slices.Concat(l.segments, l.retired) {
		err = errors.Join(err, s.closeFiles())
	}
	return err
}
