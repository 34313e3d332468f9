package wal

import (
	"errors"
	"math"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const (
	sampleSegmentBytes = 4 * sectorBytes
	sampleRecordBytes  = 2 * sectorBytes
	sampleEntryCount   = 6
	lastSampleSegment  = testDirectory + "/0000000003.segment"
)

// writeSampleLog fills three segments with two synced records each.
func writeSampleLog(t testing.TB) (*simulation.Disk, *Log, []*raftpb.Entry) {
	device := simulation.NewDisk(1)
	log := openLog(t, device.Mount(), sampleSegmentBytes)
	entries := makeEntries(1, 1, sampleEntryCount, 700)
	for i := range entries {
		testkit.RequireNoError(t, log.Append(nil, entries[i:i+1], true))
	}
	return device, log, entries
}

func tryOpen(device *simulation.Disk) (*Log, error) {
	return Open(Config{FileSystem: device.Mount(), Directory: testDirectory, SegmentBytes: sampleSegmentBytes})
}

// Only the last write can be torn: the last Append after a crash, and the empty record after Close.
func TestDamageAtEveryOffset(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		device, log, entries := writeSampleLog(t)
		tailOffset, survivors := int64(sampleRecordBytes), entries[:sampleEntryCount-1]
		if isClosed {
			testkit.RequireNoError(t, log.Close())
			tailOffset, survivors = 2*sampleRecordBytes, entries
		}
		image := device.SaveImage()
		for _, file := range device.ListFiles() {
			for offset := range file.Size {
				device.RestoreImage(image)
				testkit.RequireNoError(t, device.FlipByte(file.Path, offset))
				log, err := tryOpen(device)
				if file.Path == lastSampleSegment && offset >= tailOffset {
					testkit.RequireNoError(t, err)
					requireEntries(t, log, survivors)
				} else if !errors.Is(err, platform.ErrCorrupt) {
					t.Fatalf("damage to %s at offset %d gave %v", file.Path, offset, err)
				}
			}
		}
	}
}

func TestDamagedFilesAreCorrupt(t *testing.T) {
	device, _, _ := writeSampleLog(t)
	image := device.SaveImage()
	check := func(description string, damage func(platform.FileSystem) error) {
		device.RestoreImage(image)
		testkit.RequireNoError(t, damage(device.Mount()))
		before := device.ListFiles()
		if _, err := tryOpen(device); !errors.Is(err, platform.ErrCorrupt) {
			t.Errorf("%s gave %v", description, err)
		}
		if !slices.Equal(device.ListFiles(), before) {
			t.Errorf("%s: Open changed the files", description)
		}
	}
	for _, file := range device.ListFiles() {
		check("removing "+file.Path, func(f platform.FileSystem) error { return f.RemoveAll(file.Path) })
		device.RestoreImage(image)
		data, err := disk.ReadFile(device.Mount(), file.Path)
		testkit.RequireNoError(t, err)
		if file.Path != lastSampleSegment {
			check("truncating "+file.Path, func(f platform.FileSystem) error { return disk.WriteFileAtomically(f, file.Path, data[:len(data)/2]) })
		}
		if filepath.Ext(file.Path) == segmentSuffix {
			zeroed := slices.Concat(make([]byte, sampleRecordBytes), data[sampleRecordBytes:])
			check("zeroing a record of "+file.Path, func(f platform.FileSystem) error { return disk.WriteFileAtomically(f, file.Path, zeroed) })
		}
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	device, log, _ := writeSampleLog(t)
	testkit.RequireNoError(t, disk.WriteChecksummedFile(device.Mount(), log.getManifestPath(), formatVersion+1, nil))
	if _, err := tryOpen(device); !errors.Is(err, platform.ErrUnsupportedFormat) {
		t.Fatalf("Open returned %v", err)
	}
}

func TestLogKeepsVersion1UntilAnEntryIsCompressed(t *testing.T) {
	device, log, entries := writeSampleLog(t)
	manifestPath := log.getManifestPath()
	testkit.RequireNoError(t, disk.WriteChecksummedFile(device.Mount(), manifestPath, 1, log.manifest.encodeFields()))
	log, err := tryOpen(device)
	testkit.RequireNoError(t, err)
	requireEntries(t, log, entries)
	for _, step := range []struct {
		data     []byte
		expected uint32
	}{{nil, 1}, {[]byte{8}, 1}, {[]byte{CompressedPrefix}, formatVersion}} {
		appended := makeEntries(log.GetLastIndex()+1, 9, 1, 0)
		appended[0].Data = step.data
		testkit.RequireNoError(t, log.Append(nil, appended, true))
		_, version, err := disk.ReadChecksummedFile(device.Mount(), manifestPath, formatVersion)
		if err != nil || version != step.expected {
			t.Errorf("after the data %x the version is %d (%v), expected %d", step.data, version, err, step.expected)
		}
	}
}

// The data of a torn record holds valid sectors that claim a later sync, at every alignment.
func TestEntryDataCannotImitateSectors(t *testing.T) {
	for padding := range sectorBytes {
		device := simulation.NewDisk(1)
		log := openLog(t, device.Mount(), DefaultSegmentBytes) // The second record starts at the second sector.
		entries := makeEntries(1, 1, 2, padding)
		for number := range int64(4) {
			imitation := appendRecord(nil, hardState{term: 9}, makeEntries(2, 9, 1, 10))
			writeSectorHeaders(imitation, 1, 2+number, 2+number)
			entries[1].Data = append(entries[1].Data, imitation...)
		}
		entries[0].Data = nil
		testkit.RequireNoError(t, log.Append(nil, entries[:1], true))
		testkit.RequireNoError(t, log.Append(nil, entries[1:], false))
		testkit.RequireNoError(t, device.FlipByte(log.active.segment.path, sectorBytes))
		device.Crash()
		requireEntries(t, openLog(t, device.Mount(), 0), entries[:1])
	}
}

func TestProcessCrashKeepsUnsyncedAppendsAndOpenSyncsThem(t *testing.T) {
	for seed := range uint64(20) {
		device := simulation.NewDisk(seed)
		log := openLog(t, device.Mount(), 0)
		entries := makeEntries(1, 1, 3, 5000)
		testkit.RequireNoError(t, log.Append(nil, entries[:2], false))
		device.FailSyncs(1)
		if err := log.Append(nil, entries[2:], true); !errors.Is(err, syscall.EIO) {
			t.Fatalf("Append returned %v, expected EIO", err)
		}
		device.Crash()
		requireEntries(t, openLog(t, device.Mount(), 0), entries[:2])
		device.LosePower()
		requireEntries(t, openLog(t, device.Mount(), 0), entries[:2])
	}
}

// A power loss can bring back a failed Append, so Compact must keep the segments that it would need.
func TestCompactAfterFailedReplacement(t *testing.T) {
	for seed := range uint64(50) {
		device := simulation.NewDisk(seed)
		log := openLog(t, device.Mount(), sampleSegmentBytes)
		testkit.RequireNoError(t, log.Append(nil, makeEntries(1, 1, 4, 700), true))
		testkit.RequireNoError(t, log.Append(nil, makeEntries(5, 1, 1, 10), true))
		device.FailSyncs(1)
		if log.Append(nil, makeEntries(3, 2, 1, 10), true) == nil {
			t.Fatal("Append succeeded although its sync failed")
		}
		testkit.RequireNoError(t, log.Compact(5))
		device.LosePower()
		openLog(t, device.Mount(), sampleSegmentBytes)
	}
}

func TestPowerLossAtEachStepOfARotation(t *testing.T) {
	for seed := range uint64(1500) {
		device := simulation.NewDisk(seed)
		log := openLog(t, device.Mount(), sampleSegmentBytes)
		entries := makeEntries(1, 1, 4, 700)
		testkit.RequireNoError(t, log.Append(nil, entries[:3], true))
		device.LosePowerAfter(int(seed % 10))
		err := log.Append(nil, entries[3:], true)
		device.LosePower()
		log = openLog(t, device.Mount(), sampleSegmentBytes)
		if err != nil && log.GetLastIndex() == 3 {
			entries = entries[:3]
		}
		requireEntries(t, log, entries)
	}
}

func TestAppendAfterFailedReset(t *testing.T) {
	device := simulation.NewDisk(1)
	log := openLog(t, device.Mount(), 0)
	entries := makeEntries(1, 1, 2, 10)
	testkit.RequireNoError(t, log.Append(nil, entries[:1], true))
	device.FailSyncsAfter(1, 1) // The new manifest already has its name when the directory sync fails.
	if err := log.Reset(100, 2); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Reset returned %v, expected EIO", err)
	}
	testkit.RequireNoError(t, log.Append(nil, entries[1:], true))
	device.Crash()
	requireEntries(t, openLog(t, device.Mount(), 0), entries)
}

func TestRecordAfterATornOneNeverReappears(t *testing.T) {
	device := simulation.NewDisk(1)
	log := openLog(t, device.Mount(), DefaultSegmentBytes) // The second record starts at the second sector.
	for index := range uint64(3) {
		testkit.RequireNoError(t, log.Append(nil, makeEntries(index+1, 1, 1, 10), index == 0))
	}
	testkit.RequireNoError(t, device.FlipByte(log.active.segment.path, sectorBytes))
	device.Crash()
	log = openLog(t, device.Mount(), 2*sectorBytes) // With this size, no zeros follow the next record.
	testkit.RequireNoError(t, log.Append(nil, makeEntries(2, 2, 1, 10), true))
	device.LosePower()
	requireEntries(t, openLog(t, device.Mount(), 0), append(makeEntries(1, 1, 1, 10), makeEntries(2, 2, 1, 10)...))
}

// FuzzOpen gives the decoders arbitrary input. With hasValidChecksums, the input gets past the checksums.
func FuzzOpen(f *testing.F) {
	device := simulation.NewDisk(1)
	log := openLog(f, device.Mount(), sampleSegmentBytes)
	testkit.RequireNoError(f, log.Append(makeHardState(1, 2, 3), makeEntries(1, 1, 3, 200), true))
	testkit.RequireNoError(f, log.Append(nil, makeEntries(2, 2, 1, 10), true))
	segmentPath, manifestPath := log.active.segment.path, log.getManifestPath()
	segmentData, err := disk.ReadFile(device.Mount(), segmentPath)
	testkit.RequireNoError(f, err)
	f.Add(log.manifest.encodeFields(), segmentData, true)
	f.Add(log.manifest.encodeFields(), segmentData[:700], false)

	f.Fuzz(func(t *testing.T, manifestData, segmentData []byte, hasValidChecksums bool) {
		segmentData = slices.Clone(segmentData)
		for number := int64(0); hasValidChecksums && (number+1)*sectorBytes <= int64(len(segmentData)); number++ {
			sector := segmentData[number*sectorBytes:][:sectorBytes]
			writeSectorHeaders(sector, 1, number, getSyncedCount(sector))
		}
		device := simulation.NewDisk(1)
		testkit.RequireNoError(t, device.Mount().MakeDirectories(testDirectory))
		testkit.RequireNoError(t, disk.WriteChecksummedFile(device.Mount(), manifestPath, formatVersion, manifestData))
		testkit.RequireNoError(t, disk.WriteFileAtomically(device.Mount(), segmentPath, segmentData))
		log, err := tryOpen(device)
		if errors.Is(err, platform.ErrCorrupt) {
			return
		}
		testkit.RequireNoError(t, err)
		if log.GetLastIndex() < math.MaxUint64 {
			entries := readAllEntries(t, log)
			device.LosePower()
			requireEntries(t, openLog(t, device.Mount(), sampleSegmentBytes), entries)
		}
	})
}

func TestNewLogIsReadableByTheFirstRelease(t *testing.T) {
	device := simulation.NewDisk(1)
	log := openLog(t, device.Mount(), DefaultSegmentBytes)
	_, _, err := disk.ReadChecksummedFile(device.Mount(), log.getManifestPath(), 1)
	testkit.RequireNoError(t, err)
}
