package memorykv

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"strings"
	"sync"

	"github.com/tidwall/btree"
	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/platform/kv"
)

const (
	// A segment of this version is a sequence of length-prefixed keys and values.
	segmentVersion = 1
	segmentSuffix  = ".segment"
	// spontaneousFlushPeriod is the mean number of writes between flushes that nobody requested. They
	// imitate a full memtable, and depend only on the written bytes.
	spontaneousFlushPeriod = 16
)

type database struct {
	fileSystem platform.FileSystem
	directory  string
	unlock     func()

	// writeMutex orders writes and flushes. Readers do not take it.
	writeMutex   sync.Mutex
	unflushed    []byte
	segmentCount int

	itemsMutex sync.Mutex
	items      btree.Map[string, []byte]
}

func getSegmentPath(directory string, index int) string {
	return filepath.Join(directory, fmt.Sprintf("%010d%s", index, segmentSuffix))
}

func (d *database) loadSegments() error {
	if err := disk.MakeDirectoriesDurably(d.fileSystem, d.directory); err != nil {
		return err
	}
	// A previous process may have ended between the rename of a segment and the sync of the directory.
	if err := d.fileSystem.SyncDirectory(d.directory); err != nil {
		return err
	}
	entries, err := d.fileSystem.List(d.directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name, segmentSuffix) {
			continue
		}
		path := getSegmentPath(d.directory, d.segmentCount)
		if entry.Name != filepath.Base(path) {
			return fmt.Errorf("%w: %s is missing", platform.ErrCorrupt, path)
		}
		segment, _, err := disk.ReadChecksummedFile(d.fileSystem, path, segmentVersion)
		if err != nil {
			return err
		}
		d.applyMutations(segment)
		d.segmentCount++
	}
	return nil
}

func appendMutation(encoded, key, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendBytes(encoded, key), value)
}

// applyMutations takes ownership of encoded, which appendMutation produced.
func (d *database) applyMutations(encoded []byte) {
	d.itemsMutex.Lock()
	defer d.itemsMutex.Unlock()
	for len(encoded) > 0 {
		key, keySize := protowire.ConsumeString(encoded)
		value, valueSize := protowire.ConsumeBytes(encoded[keySize:])
		encoded = encoded[keySize+valueSize:]
		if len(value) == 0 {
			d.items.Delete(key)
		} else {
			d.items.Set(key, value)
		}
	}
}

func (d *database) Get(key []byte) ([]byte, error) {
	d.itemsMutex.Lock()
	defer d.itemsMutex.Unlock()
	value, _ := d.items.Get(string(key))
	return bytes.Clone(value), nil
}

func (d *database) Write(batch []kv.Mutation) error {
	var encoded []byte
	for _, mutation := range batch {
		encoded = appendMutation(encoded, mutation.Key, mutation.Value)
	}
	return d.writeEncoded(encoded)
}

func (d *database) WriteSorted(mutations iter.Seq2[[]byte, []byte]) error {
	var encoded, previousKey []byte
	for key, value := range mutations {
		if encoded != nil && bytes.Compare(previousKey, key) >= 0 {
			return fmt.Errorf("key %q follows key %q, expected ascending order", key, previousKey)
		}
		encoded, previousKey = appendMutation(encoded, key, value), append(previousKey[:0], key...)
	}
	return d.writeEncoded(encoded)
}

func (d *database) writeEncoded(encoded []byte) error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	d.applyMutations(encoded)
	d.unflushed = append(d.unflushed, encoded...)
	if xxh3.HashSeed(encoded, uint64(len(d.unflushed)))%spontaneousFlushPeriod == 0 {
		return d.flushLocked()
	}
	return nil
}

func (d *database) DropRange(start, end []byte) error {
	var deletions []kv.Mutation
	err := d.Scan(start, end, func(key, _ []byte) bool {
		deletions = append(deletions, kv.Mutation{Key: bytes.Clone(key)})
		return true
	})
	return cmp.Or(err, d.Write(deletions), d.Flush())
}

func (d *database) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	d.itemsMutex.Lock()
	snapshot := d.items.Copy()
	d.itemsMutex.Unlock()
	var keyBuffer, valueBuffer []byte // Reused, as in Pebble, to expose callers that retain them.
	snapshot.Ascend(string(start), func(key string, value []byte) bool {
		keyBuffer, valueBuffer = append(keyBuffer[:0], key...), append(valueBuffer[:0], value...)
		return (end == nil || key < string(end)) && visit(keyBuffer, valueBuffer)
	})
	return nil
}

func (d *database) Flush() error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	return d.flushLocked()
}

func (d *database) flushLocked() error {
	if len(d.unflushed) == 0 {
		return nil
	}
	path := getSegmentPath(d.directory, d.segmentCount)
	if err := disk.WriteChecksummedFile(d.fileSystem, path, segmentVersion, d.unflushed); err != nil {
		return err
	}
	d.segmentCount++
	d.unflushed = d.unflushed[:0]
	return nil
}

// Checkpoint writes all items as segment 0.
func (d *database) Checkpoint(directory string) error {
	var segment []byte
	err := d.Scan(nil, nil, func(key, value []byte) bool {
		segment = appendMutation(segment, key, value)
		return true
	})
	if err != nil {
		return err
	}
	if err := createNewDirectory(d.fileSystem, directory); err != nil {
		return err
	}
	path := getSegmentPath(directory, 0)
	if err := disk.WriteChecksummedFile(d.fileSystem, path, segmentVersion, segment); err != nil {
		return errors.Join(err, d.fileSystem.RemoveAll(directory))
	}
	return nil
}

func (d *database) Close() error {
	d.unlock()
	return nil
}
