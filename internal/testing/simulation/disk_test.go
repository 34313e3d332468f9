package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// writeSectors writes one sector for each character of pattern, filled with that character.
func writeSectors(t *testing.T, file platform.File, firstSector int64, pattern string) {
	t.Helper()
	var data []byte
	for _, character := range []byte(pattern) {
		data = append(data, bytes.Repeat([]byte{character}, SectorBytes)...)
	}
	_, err := file.WriteAt(data, firstSector*SectorBytes)
	testkit.RequireNoError(t, err)
}

// readSectors reverses writeSectors, with "0" for a sector of zeros.
func readSectors(t *testing.T, d *Disk, path string) (pattern string) {
	t.Helper()
	data, err := disk.ReadFile(d.Mount(), path)
	testkit.RequireNoError(t, err)
	for sector := range slices.Chunk(data, SectorBytes) {
		if bytes.Count(sector, sector[:1]) != SectorBytes {
			t.Fatalf("%s has a torn sector", path)
		}
		pattern += string(max(sector[0], '0'))
	}
	return pattern
}

func createSyncedFile(t *testing.T, fileSystem platform.FileSystem, path, pattern string) platform.File {
	t.Helper()
	testkit.RequireNoError(t, disk.MakeDirectoriesDurably(fileSystem, filepath.Dir(path)))
	file, err := fileSystem.Create(path)
	testkit.RequireNoError(t, err)
	writeSectors(t, file, 0, pattern)
	testkit.RequireNoError(t, errors.Join(file.Sync(), fileSystem.SyncDirectory(filepath.Dir(path))))
	return file
}

// requireOutcomes checks the exact set of states in which a power loss after prepare leaves the disk.
func requireOutcomes(t *testing.T, prepare func(*Disk, platform.FileSystem), expected ...string) {
	t.Helper()
	outcomes := map[string]bool{}
	for seed := range uint64(2000) {
		d := NewDisk(seed)
		prepare(d, d.Mount())
		d.LosePower()
		var files []string
		for _, file := range d.ListFiles() {
			files = append(files, file.Path+"="+readSectors(t, d, file.Path))
		}
		outcomes[strings.Join(files, " ")] = true
	}
	slices.Sort(expected)
	if actual := slices.Sorted(maps.Keys(outcomes)); !slices.Equal(actual, expected) {
		t.Fatalf("outcomes are %q, expected %q", actual, expected)
	}
}

func TestPowerLossTearsUnsyncedWrites(t *testing.T) {
	requireOutcomes(t, func(_ *Disk, fileSystem platform.FileSystem) {
		file := createSyncedFile(t, fileSystem, "f", "sa")
		writeSectors(t, file, 1, "bx")
		writeSectors(t, file, 1, "c")
	}, "/f=sa", "/f=sb", "/f=sc", "/f=sa0", "/f=sb0", "/f=sc0", "/f=sax", "/f=sbx", "/f=scx")
}

func TestPowerLossUndoesTruncation(t *testing.T) {
	requireOutcomes(t, func(_ *Disk, fileSystem platform.FileSystem) {
		testkit.RequireNoError(t, createSyncedFile(t, fileSystem, "f", "ab").Truncate(SectorBytes))
	}, "/f=a", "/f=ab")
}

func TestFailedSyncDropsDataUntilItIsRewritten(t *testing.T) {
	requireOutcomes(t, func(d *Disk, fileSystem platform.FileSystem) {
		file := createSyncedFile(t, fileSystem, "f", "aa")
		writeSectors(t, file, 0, "bb")
		d.FailSyncs(1)
		if err := file.Sync(); !errors.Is(err, syscall.EIO) || readSectors(t, d, "f") != "bb" {
			t.Fatalf("Sync returned %v, and the file reads %q", err, readSectors(t, d, "f"))
		}
		writeSectors(t, file, 1, "b")
		testkit.RequireNoError(t, file.Sync())
	}, "/f=ab", "/f=bb")
}

func TestPowerLossUndoesDirectoryOperations(t *testing.T) {
	requireOutcomes(t, func(_ *Disk, fileSystem platform.FileSystem) {
		createSyncedFile(t, fileSystem, "old/f", "a")
		testkit.RequireNoError(t, fileSystem.Link("old/f", "old/g"))
		testkit.RequireNoError(t, fileSystem.Rename("old", "new"))
	}, "/old/f=a", "/new/f=a", "/old/f=a /old/g=a", "/new/f=a /new/g=a")

	requireOutcomes(t, func(_ *Disk, fileSystem platform.FileSystem) {
		createSyncedFile(t, fileSystem, "d/f", "a")
		createSyncedFile(t, fileSystem, "d/g", "b")
		testkit.RequireNoError(t, fileSystem.RemoveAll("d"))
	}, "", "/d/f=a", "/d/g=b", "/d/f=a /d/g=b")
}

func TestSyncDirectoryCoversOnlyItsOwnEntries(t *testing.T) {
	requireOutcomes(t, func(_ *Disk, fileSystem platform.FileSystem) {
		createSyncedFile(t, fileSystem, "a/f", "x")
		testkit.RequireNoError(t, disk.MakeDirectoriesDurably(fileSystem, "b"))
		testkit.RequireNoError(t, errors.Join(fileSystem.Link("a/f", "a/g"), fileSystem.Link("a/f", "a/h")))
		testkit.RequireNoError(t, errors.Join(fileSystem.Rename("a/g", "b/g"), fileSystem.SyncDirectory("b")))
	}, "/a/f=x /b/g=x", "/a/f=x /a/h=x /b/g=x")
}

func TestCrashDetachesFilesAndKeepsTheCache(t *testing.T) {
	d := NewDisk(1)
	fileSystem := d.Mount()
	file := createSyncedFile(t, fileSystem, "f", "a")
	d.CrashAfter(1)
	writeSectors(t, file, 0, "b")
	syncErr := file.Sync()
	_, writeErr := file.WriteAt([]byte("c"), 0)
	_, createErr := fileSystem.Create("f")
	for _, err := range []error{syncErr, writeErr, createErr, file.Truncate(0), fileSystem.RemoveAll("f")} {
		if !errors.Is(err, ErrCrashed) {
			t.Errorf("operation after the crash returned %v", err)
		}
	}
	if pattern := readSectors(t, d, "f"); pattern != "b" {
		t.Errorf("file reads %q, expected b", pattern)
	}
}

func TestFullDisk(t *testing.T) {
	d := NewDisk(1)
	fileSystem := d.Mount()
	file := createSyncedFile(t, fileSystem, "f", "")
	d.SetFull(true)
	byteCount, writeErr := file.WriteAt(make([]byte, 1<<20), 0)
	_, createErr := fileSystem.Create("g")
	if size, _ := file.Size(); !errors.Is(writeErr, syscall.ENOSPC) || !errors.Is(createErr, syscall.ENOSPC) || byteCount == 0 || size != int64(byteCount) {
		t.Fatalf("write returned %d, %v with size %d; create returned %v", byteCount, writeErr, size, createErr)
	}
	testkit.RequireNoError(t, fileSystem.RemoveAll("f"))
}

func TestImagesKeepHardLinks(t *testing.T) {
	d := NewDisk(1)
	file := createSyncedFile(t, d.Mount(), "f", "a")
	testkit.RequireNoError(t, d.Mount().Link("f", "g"))
	image := d.SaveImage()
	for range 2 {
		writeSectors(t, file, 0, "b")
		if pattern := readSectors(t, d, "g"); pattern != "b" {
			t.Fatalf("link reads %q, expected b", pattern)
		}
		d.Wipe()
		if len(d.ListFiles()) != 0 {
			t.Fatalf("wiped disk has %v", d.ListFiles())
		}
		d.RestoreImage(image)
		d.LosePower()
		if pattern := readSectors(t, d, "g"); pattern != "a" {
			t.Fatalf("restored link reads %q, expected a", pattern)
		}
		var err error
		file, err = d.Mount().Open("f")
		testkit.RequireNoError(t, err)
	}
}

// runRandomOperations returns a description of each result.
func runRandomOperations(fileSystem platform.FileSystem, root string, seed uint64) (results []string) {
	random := newRandom(seed)
	drawPath := func() string {
		path := root
		for range 1 + random.IntN(2) {
			path += "/" + string(rune('a'+random.IntN(3)))
		}
		return path
	}
	operations := []string{"create", "write", "truncate", "read", "mkdir", "list", "rename", "link", "remove"}
	for range 300 {
		path, otherPath, offset := drawPath(), drawPath(), random.Int64N(20)
		var value any
		var file platform.File
		var err error
		operation := operations[random.IntN(len(operations))]
		switch operation {
		case "create":
			file, err = fileSystem.Create(path)
		case "write":
			file, err = fileSystem.Open(path)
			if err == nil {
				value, err = file.WriteAt([]byte(otherPath[len(root):]), offset)
			}
		case "truncate":
			file, err = fileSystem.Open(path)
			if err == nil {
				err = file.Truncate(offset)
			}
		case "read":
			value, err = disk.ReadFile(fileSystem, path)
		case "mkdir":
			err = fileSystem.MakeDirectories(path)
		case "list":
			var entries []platform.DirectoryEntry
			entries, err = fileSystem.List(path)
			value = entries
		case "rename":
			err = fileSystem.Rename(path, otherPath)
		case "link":
			err = fileSystem.Link(path, otherPath)
		case "remove":
			err = fileSystem.RemoveAll(path)
		}
		if file != nil {
			err = errors.Join(err, file.Close())
		}
		if err != nil {
			value = "error"
			// With two paths, which of two errors takes precedence depends on the operating system.
			if errors.Is(err, fs.ErrNotExist) && operation != "rename" && operation != "link" {
				value = "missing"
			}
		}
		results = append(results, fmt.Sprintf("%s %s, %s: %v", operation, path[len(root):], otherPath[len(root):], value))
	}
	return results
}

func TestFileSystemAgreesWithOperatingSystem(t *testing.T) {
	for seed := range uint64(40) {
		fileSystem := NewDisk(seed).Mount()
		testkit.RequireNoError(t, fileSystem.MakeDirectories("/root"))
		expected := runRandomOperations(disk.OS{}, t.TempDir(), seed)
		for i, actual := range runRandomOperations(fileSystem, "/root", seed) {
			if actual != expected[i] {
				t.Fatalf("seed %d, step %d: result is %q, expected %q", seed, i, actual, expected[i])
			}
		}
	}
}
