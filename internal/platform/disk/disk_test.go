package disk_test

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestOnlyTheOwnerHasAccess(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "a", "b")
	dataPath, executablePath := filepath.Join(directory, "data"), filepath.Join(directory, "executable")
	testkit.RequireNoError(t, disk.MakeDirectoriesDurably(disk.OS{}, directory))
	testkit.RequireNoError(t, disk.WriteFileAtomically(disk.OS{}, dataPath, nil))
	testkit.RequireNoError(t, disk.WriteFileAtomically(disk.OS{}, executablePath, nil))
	testkit.RequireNoError(t, disk.OS{}.MakeExecutable(executablePath))
	for path, expected := range map[string]fs.FileMode{directory: 0o700, dataPath: 0o600, executablePath: 0o700} {
		info, err := os.Stat(path)
		testkit.RequireNoError(t, err)
		if info.Mode().Perm() != expected {
			t.Errorf("%s has mode %v, expected %v", path, info.Mode().Perm(), expected)
		}
	}
	for path, expected := range map[string]bool{directory: true, dataPath: true, dataPath + disk.TemporarySuffix: false} {
		if exists, err := disk.Exists(disk.OS{}, path); exists != expected || err != nil {
			t.Errorf("Exists(%s) returned %v, %v", path, exists, err)
		}
	}
}

func TestWriteFileAtomicallyUnderPowerLoss(t *testing.T) {
	const path = "/a/b/file"
	oldData, newData := bytes.Repeat([]byte("old"), 1000), bytes.Repeat([]byte("new"), 2000)
	for seed := range uint64(300) {
		device := simulation.NewDisk(seed)
		testkit.RequireNoError(t, disk.MakeDirectoriesDurably(device.Mount(), filepath.Dir(path)))
		testkit.RequireNoError(t, disk.WriteFileAtomically(device.Mount(), path, oldData))
		device.LosePowerAfter(int(seed % 6))
		writeErr := disk.WriteFileAtomically(device.Mount(), path, newData)
		device.LosePower()
		data, err := disk.ReadFile(device.Mount(), path)
		testkit.RequireNoError(t, err)
		if !bytes.Equal(data, newData) && (writeErr == nil || !bytes.Equal(data, oldData)) {
			t.Fatalf("seed %d: file has %d unexpected bytes after error %v", seed, len(data), writeErr)
		}
	}
}

func TestChecksummedFile(t *testing.T) {
	device := simulation.NewDisk(1)
	fileSystem := device.Mount()
	if _, _, err := disk.ReadChecksummedFile(fileSystem, "file", 3); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a missing file gave %v", err)
	}
	testkit.RequireNoError(t, disk.WriteChecksummedFile(fileSystem, "file", 2, []byte("payload")))
	if payload, version, err := disk.ReadChecksummedFile(fileSystem, "file", 3); string(payload) != "payload" || version != 2 || err != nil {
		t.Errorf("read returned %q, %d, %v", payload, version, err)
	}
	if _, _, err := disk.ReadChecksummedFile(fileSystem, "file", 1); !errors.Is(err, platform.ErrUnsupportedFormat) {
		t.Errorf("a newer version gave %v", err)
	}
	data := disk.EncodeChecksummed(2, []byte("payload"))
	for offset := range data {
		flipped := slices.Clone(data)
		flipped[offset] ^= 0xff
		for _, damaged := range [][]byte{flipped, data[:offset]} {
			if _, _, err := disk.DecodeChecksummed(damaged, 3); !errors.Is(err, platform.ErrCorrupt) {
				t.Errorf("%x gave %v", damaged, err)
			}
		}
	}
}

// measuredFile records the largest amount of unsynced data.
type measuredFile struct {
	platform.File
	unsyncedBytes, maxUnsyncedBytes int
}

func (f *measuredFile) WriteAt(data []byte, offset int64) (int, error) {
	f.unsyncedBytes += len(data)
	f.maxUnsyncedBytes = max(f.maxUnsyncedBytes, f.unsyncedBytes)
	return f.File.WriteAt(data, offset)
}

func (f *measuredFile) Sync() error {
	f.unsyncedBytes = 0
	return f.File.Sync()
}

func TestWriterBoundsUnsyncedData(t *testing.T) {
	fileSystem := simulation.NewDisk(1).Mount()
	file, err := fileSystem.Create("file")
	testkit.RequireNoError(t, err)
	expected := make([]byte, 14<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	measured := &measuredFile{File: file}
	writer, remaining := disk.NewWriter(measured), expected
	for _, length := range []int{0, 1, 40 << 10, 40 << 10, 64 << 10, 7, 9 << 20, 100, len(expected)} {
		byteCount, err := writer.Write(remaining[:min(length, len(remaining))])
		testkit.RequireNoError(t, err)
		if expectedCount := min(length, len(remaining)); byteCount != expectedCount {
			t.Fatalf("Write accepted %d bytes, expected %d", byteCount, expectedCount)
		}
		remaining = remaining[byteCount:]
	}
	testkit.RequireNoError(t, writer.Sync())
	data, err := disk.ReadFile(fileSystem, "file")
	testkit.RequireNoError(t, err)
	if !bytes.Equal(data, expected) || measured.unsyncedBytes != 0 || measured.maxUnsyncedBytes > 4<<20 {
		t.Fatalf("file has %d bytes, %d unsynced, at most %d unsynced", len(data), measured.unsyncedBytes, measured.maxUnsyncedBytes)
	}
}

func TestWriterRemembersAFailedSync(t *testing.T) {
	device := simulation.NewDisk(1)
	file, err := device.Mount().Create("file")
	testkit.RequireNoError(t, err)
	writer := disk.NewWriter(file)
	device.FailSyncs(1)
	_, writeErr := writer.Write(make([]byte, 5<<20))
	if syncErr := writer.Sync(); !errors.Is(writeErr, syscall.EIO) || !errors.Is(syncErr, syscall.EIO) {
		t.Fatalf("Write returned %v and Sync returned %v, expected EIO from both", writeErr, syncErr)
	}
}
