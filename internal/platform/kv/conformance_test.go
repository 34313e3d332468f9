package kv_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/platform/kv"
	"github.com/gendry-freight/reprise/internal/platform/kv/memorykv"
	"github.com/gendry-freight/reprise/internal/platform/kv/pebblekv"
)

type fixture struct {
	*testing.T
	engine kv.Engine
	root   string
	random *rand.Rand
}

func runWithEachEngine(t *testing.T, test func(*fixture)) {
	for name, f := range map[string]*fixture{
		"pebble": {engine: pebblekv.NewEngine(nil)},
		"memory": {engine: memorykv.NewEngine(disk.OS{})},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f.T, f.root, f.random = t, t.TempDir(), rand.New(rand.NewPCG(1, 2))
			test(f)
		})
	}
}

func (f *fixture) checkError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) getPath(name string) string { return filepath.Join(f.root, name) }

func (f *fixture) openDatabase(name string) kv.Database {
	f.Helper()
	database, err := f.engine.Open(f.getPath(name))
	f.checkError(err)
	return database
}

// writeBatches applies random batches, with deletions and repeated keys, to database and model.
func (f *fixture) writeBatches(database kv.Database, model map[string]string, batchCount int) {
	f.Helper()
	for range batchCount {
		var batch []kv.Mutation
		for range f.random.IntN(20) {
			key := fmt.Sprintf("key-%03d", f.random.IntN(200))
			value := strings.Repeat(fmt.Sprint(f.random.Uint64()), f.random.IntN(4))
			batch = append(batch, kv.Mutation{Key: []byte(key), Value: []byte(value)})
			model[key] = value
			if value == "" {
				delete(model, key)
			}
		}
		f.checkError(database.Write(batch))
		for _, mutation := range batch { // Write must not retain the batch's memory.
			clear(mutation.Key)
			clear(mutation.Value)
		}
	}
}

// sortingDatabase implements Write with WriteSorted.
type sortingDatabase struct{ kv.Database }

func (d sortingDatabase) Write(batch []kv.Mutation) error {
	values := map[string][]byte{}
	for _, mutation := range batch {
		values[string(mutation.Key)] = mutation.Value
	}
	return d.WriteSorted(func(yield func(key, value []byte) bool) {
		for _, key := range slices.Sorted(maps.Keys(values)) {
			if !yield([]byte(key), values[key]) {
				return
			}
		}
	})
}

func TestWriteSortedIsOrderedWithOtherWrites(t *testing.T) {
	runWithEachEngine(t, func(f *fixture) {
		database, model := f.openDatabase("source"), map[string]string{}
		for range 5 {
			f.writeBatches(database, model, 3)
			f.writeBatches(sortingDatabase{database}, model, 5)
			f.checkContents(database, model)
		}
		f.checkError(errors.Join(database.Checkpoint(f.getPath("checkpoint")), database.Close()))
		restored, err := f.engine.Restore(f.getPath("checkpoint"), f.getPath("restored"))
		f.checkError(err)
		f.checkContents(restored, model)
		f.checkError(restored.Close())
	})
}

func readItems(database kv.Database) (map[string]string, error) {
	items := map[string]string{}
	return items, database.Scan(nil, nil, func(key, value []byte) bool {
		items[string(key)] = string(value)
		return true
	})
}

func (f *fixture) checkContents(database kv.Database, expected map[string]string) {
	f.Helper()
	actual, err := readItems(database)
	f.checkError(err)
	if !maps.Equal(actual, expected) {
		f.Fatalf("scan returned %v, expected %v", actual, expected)
	}
	for number := range 200 {
		key := fmt.Sprintf("key-%03d", number)
		value, err := database.Get([]byte(key))
		f.checkError(err)
		if string(value) != expected[key] || (value == nil) != (expected[key] == "") {
			f.Fatalf("Get(%q) = %#v, expected %q", key, value, expected[key])
		}
		clear(value) // Get must return a copy.
	}
}

func (f *fixture) readFiles(name string) map[string]string {
	entries, err := os.ReadDir(f.getPath(name))
	f.checkError(err)
	files := map[string]string{}
	for _, entry := range entries {
		contents, err := os.ReadFile(filepath.Join(f.getPath(name), entry.Name()))
		f.checkError(err)
		files[entry.Name()] = string(contents)
	}
	return files
}

func (f *fixture) writeFiles(name string, files map[string]string) {
	f.checkError(os.RemoveAll(f.getPath(name)))
	f.checkError(os.Mkdir(f.getPath(name), 0o700))
	for fileName, contents := range files {
		f.checkError(os.WriteFile(filepath.Join(f.getPath(name), fileName), []byte(contents), 0o600))
	}
}

func TestFlushedWritesSurviveReopening(t *testing.T) {
	runWithEachEngine(t, func(f *fixture) {
		model := map[string]string{}
		for range 5 {
			database := f.openDatabase("parent/database")
			f.checkContents(database, model)
			f.checkError(database.Flush()) // Nothing is unflushed.
			f.writeBatches(database, model, 30)
			f.checkContents(database, model)
			f.checkError(database.Flush())
			f.checkContents(database, model)
			f.checkError(database.Close())
		}
	})
}

func TestDropRangeIsDurable(t *testing.T) {
	runWithEachEngine(t, func(f *fixture) {
		model := map[string]string{}
		for _, bounds := range [][2]string{{"a", "b"}, {"key-050", "key-100"}, {"key", "key-020"}, {"a", "z"}} {
			database := f.openDatabase("database")
			f.checkContents(database, model)
			f.writeBatches(database, model, 20)
			f.checkError(database.Flush())
			f.checkError(database.Write([]kv.Mutation{{Key: []byte(bounds[0]), Value: []byte("unflushed")}}))
			f.checkError(database.DropRange([]byte(bounds[0]), []byte(bounds[1])))
			maps.DeleteFunc(model, func(key, _ string) bool { return key >= bounds[0] && key < bounds[1] })
			f.checkContents(database, model)
			f.checkError(database.Close())
		}
	})
}

func TestScanHasBoundsOrderAndSnapshot(t *testing.T) {
	runWithEachEngine(t, func(f *fixture) {
		database := f.openDatabase("database")
		defer database.Close()
		for _, key := range []string{"d", "b", "e", "a", "c"} {
			f.checkError(database.Write([]kv.Mutation{{Key: []byte(key), Value: []byte("v")}}))
		}
		var keys []string
		f.checkError(database.Scan([]byte("b"), []byte("e"), func(key, _ []byte) bool {
			keys = append(keys, string(key))
			f.checkError(database.Write([]kv.Mutation{{Key: []byte("d")}}))
			return true
		}))
		f.checkError(database.Scan(nil, nil, func(key, _ []byte) bool {
			keys = append(keys, string(key))
			return false
		}))
		if expected := []string{"b", "c", "d", "a"}; !slices.Equal(keys, expected) {
			f.Fatalf("visited %q, expected %q", keys, expected)
		}
	})
}

func TestCheckpointIsIndependentOfItsSourceAndItsCopies(t *testing.T) {
	runWithEachEngine(t, func(f *fixture) {
		for _, batchCount := range []int{0, 50} {
			source, model := f.openDatabase("source"), map[string]string{}
			f.writeBatches(source, model, batchCount)
			f.checkError(source.Checkpoint(f.getPath("checkpoint")))
			if err := source.Checkpoint(f.getPath("checkpoint")); !errors.Is(err, os.ErrExist) {
				f.Fatalf("a checkpoint in an existing directory returned %v", err)
			}
			files := f.readFiles("checkpoint")
			f.writeBatches(source, map[string]string{}, 20)
			f.checkError(source.Flush())
			f.checkError(source.Close())
			f.checkError(f.engine.Remove(f.getPath("source")))
			f.writeFiles("copy", files)

			for _, name := range []string{"checkpoint", "copy"} {
				restored, err := f.engine.Restore(f.getPath(name), f.getPath("restored"))
				f.checkError(err)
				f.checkContents(restored, model)
				changed := maps.Clone(model)
				f.writeBatches(restored, changed, 20)
				f.checkError(restored.Flush())
				if !maps.Equal(f.readFiles(name), files) {
					f.Fatalf("the files of %s were modified", name)
				}
				f.checkError(os.RemoveAll(f.getPath(name)))
				f.checkContents(restored, changed)
				f.checkError(restored.Close())
				f.checkError(f.engine.Remove(f.getPath("restored")))
			}
		}
	})
}

func TestOpenDatabaseCannotBeOpenedOrRemoved(t *testing.T) {
	runWithEachEngine(t, func(f *fixture) {
		path := f.getPath("database")
		f.checkError(f.engine.Remove(path))
		database := f.openDatabase("database")
		if _, err := f.engine.Open(path); !errors.Is(err, kv.ErrInUse) {
			f.Fatalf("a second Open returned %v", err)
		}
		if err := f.engine.Remove(path); !errors.Is(err, kv.ErrInUse) {
			f.Fatalf("Remove returned %v", err)
		}
		f.checkError(database.Close())
		f.checkError(f.engine.Remove(path))
		if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
			f.Fatalf("Stat after Remove returned %v", err)
		}
	})
}

// Pebble reads a damaged last record of its manifest as a torn write and opens the previous state. That
// is the only undetected loss, and the callers detect it by their hashes.
func TestDamagedCheckpointIsReportedAsCorrupt(t *testing.T) {
	runWithEachEngine(t, func(f *fixture) {
		source, model := f.openDatabase("source"), map[string]string{}
		f.writeBatches(source, model, 50)
		f.checkError(source.Checkpoint(f.getPath("checkpoint")))
		f.checkError(source.Close())
		files := f.readFiles("checkpoint")

		detectedCount := 0
		checkDamage := func(name, description string, damagedFiles map[string]string) {
			f.writeFiles("damaged", damagedFiles)
			var items map[string]string
			restored, err := f.engine.Restore(f.getPath("damaged"), f.getPath("restored"))
			if err == nil {
				items, err = readItems(restored)
				_ = restored.Close()
			}
			f.checkError(f.engine.Remove(f.getPath("restored")))
			switch {
			case errors.Is(err, platform.ErrCorrupt):
				detectedCount++
			case err != nil:
				f.Errorf("%s %s: %v does not match ErrCorrupt", name, description, err)
			case !maps.Equal(items, model) && !(len(items) == 0 && strings.HasPrefix(name, "MANIFEST")):
				f.Errorf("%s %s: wrong contents without an error", name, description)
			}
		}
		for name, contents := range files {
			damaged := maps.Clone(files)
			delete(damaged, name)
			checkDamage(name, "missing", damaged)
			damaged[name] = contents[:len(contents)/2]
			checkDamage(name, "truncated", damaged)
			for offset := len(contents) - 1; offset >= 0; offset -= 1 + (len(contents)-offset)/2 {
				flipped := bytes.Clone([]byte(contents))
				flipped[offset] ^= 0x10
				damaged[name] = string(flipped)
				checkDamage(name, fmt.Sprintf("flipped at offset %d", offset), damaged)
			}
		}
		if detectedCount < 10 {
			f.Fatalf("%d damaged checkpoints were detected, expected at least 10", detectedCount)
		}
	})
}
