package snapshot

import (
	"bytes"
	"errors"
	"path"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/consensus/transfer"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

var testFiles = map[string][]byte{
	"dump":          bytes.Repeat([]byte("dump"), 200_000),
	"empty":         {},
	"data/0001.sst": bytes.Repeat([]byte("table"), 10_000),
	"data/0002.sst": []byte("small table"),
	"data/MANIFEST": []byte("manifest"),
}

func newStore(fileSystem platform.FileSystem) Store {
	return Store{FileSystem: fileSystem, RootDirectory: "/node", RelativePath: "snapshots"}
}

// writeSnapshot stages files without syncing them, and seals them.
func writeSnapshot(store Store, previous *Manifest, files map[string][]byte) (*Manifest, error) {
	manifest := &Manifest{Name: GetNextName(previous.GetName(), 7), Index: previous.GetIndex() + 10, Term: 2}
	directory := store.GetStagingDirectory(manifest.Name)
	err := errors.Join(store.FileSystem.MakeDirectories(directory+"/data"), store.FileSystem.MakeDirectories(directory+"/unused"))
	for name, data := range files {
		file, createErr := store.FileSystem.Create(path.Join(directory, name))
		if createErr != nil {
			return nil, createErr
		}
		_, writeErr := file.WriteAt(data, 0)
		if IsImmutablePath(name) {
			err = errors.Join(err, file.Sync())
		}
		err = errors.Join(err, writeErr, file.Close())
	}
	if err != nil {
		return nil, err
	}
	return manifest, store.Seal(manifest, previous, nil)
}

func openWithSnapshot(t *testing.T, fileSystem platform.FileSystem) (Store, *Manifest) {
	store := newStore(fileSystem)
	_, _, err := store.Open()
	testkit.RequireNoError(t, err)
	manifest, err := writeSnapshot(store, nil, testFiles)
	testkit.RequireNoError(t, err)
	return store, manifest
}

func requireContents(t *testing.T, store Store, manifest *Manifest) {
	t.Helper()
	testkit.RequireNoError(t, store.Verify(manifest))
	for name, expected := range testFiles {
		actual, err := disk.ReadFile(store.FileSystem, path.Join(store.GetStateDirectory(manifest.Name), name))
		testkit.RequireNoError(t, err)
		if !bytes.Equal(actual, expected) {
			t.Errorf("file %s differs", name)
		}
	}
	_, err := store.FileSystem.List(path.Join(store.GetStateDirectory(manifest.Name), "unused"))
	testkit.RequireNoError(t, err)
}

func TestPowerLossLeavesCompleteSnapshot(t *testing.T) {
	for operationCount, hasCrashed := 0, true; hasCrashed; operationCount++ {
		device := simulation.NewDisk(uint64(operationCount))
		store, first := openWithSnapshot(t, device.Mount())
		device.LosePowerAfter(operationCount)
		second, err := writeSnapshot(store, first, testFiles)
		isSealed := err == nil
		hasCrashed = !isSealed || store.Remove(first.Name) != nil
		device.LosePower()

		store = newStore(device.Mount())
		latest, obsoleteNames, err := store.Open()
		testkit.RequireNoError(t, err)
		if isSealed && latest.Name != second.Name {
			t.Fatalf("operation %d: the latest snapshot is %s, expected %s", operationCount, latest.Name, second.Name)
		}
		for _, name := range obsoleteNames {
			testkit.RequireNoError(t, store.Remove(name))
		}
		requireContents(t, store, latest)
		if entries, _ := store.FileSystem.List(store.getPath()); len(entries) != 1 {
			t.Fatalf("operation %d: the store holds %v, expected one snapshot", operationCount, entries)
		}
	}
}

func TestDamageIsCorruption(t *testing.T) {
	for name, damage := range map[string]func(device *simulation.Disk, directory string) error{
		"flipped byte": func(d *simulation.Disk, directory string) error { return d.FlipByte(directory+"/state/dump", 500_000) },
		"missing file": func(d *simulation.Disk, directory string) error {
			return d.Mount().RemoveAll(directory + "/state/empty")
		},
		"flipped manifest": func(d *simulation.Disk, directory string) error { return d.FlipByte(directory+"/manifest", 30) },
		"missing manifest": func(d *simulation.Disk, directory string) error { return d.Mount().RemoveAll(directory + "/manifest") },
	} {
		device := simulation.NewDisk(1)
		store, manifest := openWithSnapshot(t, device.Mount())
		testkit.RequireNoError(t, damage(device, store.getPath(manifest.Name)))
		latest, _, err := store.Open()
		if err == nil {
			err = store.Verify(latest)
		}
		if !errors.Is(err, platform.ErrCorrupt) {
			t.Errorf("%s: got %v, expected ErrCorrupt", name, err)
		}
	}
}

func TestOnlyUnchangedImmutableFilesKeepChecksums(t *testing.T) {
	store, first := openWithSnapshot(t, simulation.NewDisk(1).Mount())
	files := map[string][]byte{"dump": testFiles["dump"], "data/0001.sst": testFiles["data/0001.sst"], "data/0002.sst": []byte("other table")}
	second, err := writeSnapshot(store, first, files)
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, store.Verify(second))
	var reusedPaths []string
	for _, file := range second.Files {
		if slices.Contains(first.Files, file) {
			reusedPaths = append(reusedPaths, file.Path)
		}
	}
	if expected := []string{"data/0001.sst"}; !reflect.DeepEqual(reusedPaths, expected) {
		t.Errorf("the checksums of %v were reused, expected %v", reusedPaths, expected)
	}
}

type transferProcess struct {
	loop    platform.Loop
	service *transfer.Service
}

func (p *transferProcess) Receive(from platform.NodeID, _ platform.Channel, payload []byte) {
	p.service.Receive(from, payload)
}

func (p *transferProcess) Flush() {}

func TestDownload(t *testing.T) {
	type fixture struct {
		world    *simulation.World
		source   *simulation.Machine
		store    Store
		manifest *Manifest
	}
	for name, test := range map[string]struct {
		prepare     func(fixture) error
		cancelAfter time.Duration
		expected    error
	}{
		"intact": {},
		"flipped byte": {expected: platform.ErrCorrupt, prepare: func(f fixture) error {
			return f.source.GetDisk().FlipByte(f.store.GetStateDirectory(f.manifest.Name)+"/dump", 9)
		}},
		"deleted":      {expected: ErrMissingAtPeer, prepare: func(f fixture) error { return f.store.Remove(f.manifest.Name) }},
		"outside path": {expected: platform.ErrCorrupt, prepare: func(f fixture) error { f.manifest.Files[0].Path = "../../x"; return nil }},
		"source down":  {expected: transfer.ErrStalled, prepare: func(f fixture) error { f.source.Crash(); return nil }},
		"canceled":     {expected: ErrCanceled, cancelAfter: 4 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			world := simulation.NewWorld(1)
			source, target := world.GetMachine(platform.NodeID{Slot: 0}), world.GetMachine(platform.NodeID{Slot: 1})
			for _, machine := range []*simulation.Machine{source, target} {
				testkit.RequireNoError(t, machine.Start(func(loop platform.Loop, network platform.Network) (simulation.Process, error) {
					return &transferProcess{loop, transfer.New(transfer.Config{
						Loop: loop, Network: network, Channel: platform.ChannelTransfer,
						FileSystem: machine.GetFileSystem(), Directory: "/node",
					})}, nil
				}))
			}
			sourceStore, remote := openWithSnapshot(t, source.GetFileSystem())
			if test.prepare != nil {
				testkit.RequireNoError(t, test.prepare(fixture{world, source, sourceStore, remote}))
			}
			store, process := newStore(target.GetFileSystem()), target.GetProcess().(*transferProcess)
			_, _, err := store.Open()
			testkit.RequireNoError(t, err)
			var results []error
			target.Call(func() {
				download := StartDownload(DownloadConfig{
					Loop: process.loop, Transfer: process.service, Store: store, From: source.GetID(), Remote: remote, Name: "local",
					Done: func(_ *Manifest, err error) {
						results = append(results, err)
						if err != nil {
							testkit.RequireNoError(t, store.Remove("local"))
						}
					},
				})
				if test.cancelAfter > 0 {
					process.loop.After(test.cancelAfter, download.Cancel)
				}
			})
			world.RunFor(time.Minute)
			if len(results) != 1 || !errors.Is(results[0], test.expected) {
				t.Fatalf("Done got %v, expected %v once", results, test.expected)
			}
			if test.expected != nil {
				if files := target.GetDisk().ListFiles(); len(files) > 0 {
					t.Errorf("the failed download left %v", files)
				}
				return
			}
			target.LosePower()
			store = newStore(target.GetFileSystem())
			latest, _, err := store.Open()
			testkit.RequireNoError(t, err)
			requireContents(t, store, latest)
			if latest.Index != remote.Index || latest.Term != remote.Term {
				t.Errorf("the snapshot is at index %d of term %d, expected %d of %d", latest.Index, latest.Term, remote.Index, remote.Term)
			}
		})
	}
}
