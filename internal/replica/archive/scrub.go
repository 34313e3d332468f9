package archive

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/platform"
)

// journal/damaged-archive-object.md explains these values.
const (
	// One verification reads objects until they have maxScrubBytes. Each counts as at least minObjectBytes.
	maxScrubBytes  = 8 << 20
	minObjectBytes = 256 << 10
	// maxScrubPause limits the time between two passes over all objects.
	maxScrubPause = 10 * time.Minute
)

// requiredObject is one that a restore of the latest cut reads.
type requiredObject struct {
	name string
	// copyContent writes about as many bytes as it reads, and verifies them as a restore does.
	copyContent func(io.Writer) error
	// isReplaceable is set if the uploader stores the same content again once the object is missing.
	isReplaceable bool
}

// scrubber reads the required objects in passes. It is confined to one task at a time.
type scrubber struct {
	// A pass visits the objects in the order of their hashes with seed, so that each new leader begins with other ones.
	seed, nextHash uint64
	nextPassTime   time.Duration
	// damage is that of the object damagedName, until no restore of the latest cut needs that.
	damage      error
	damagedName string
}

type byteCounter int

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

// scrubObjects continues the pass, and returns an error that names a damaged one of objects. It deletes that if it is replaceable.
func (s *scrubber) scrubObjects(store platform.ObjectStore, objects []requiredObject, now, pause time.Duration) error {
	if s.damage != nil && slices.ContainsFunc(objects, func(object requiredObject) bool { return object.name == s.damagedName }) {
		return s.damage
	}
	s.damage = nil
	if now < s.nextPassTime {
		return nil
	}
	if s.nextHash == 0 {
		s.seed = uint64(now)
	}
	getHash := func(object requiredObject) uint64 { return xxh3.HashStringSeed(object.name, s.seed) }
	objects = slices.DeleteFunc(objects, func(object requiredObject) bool { return getHash(object) < s.nextHash })
	slices.SortFunc(objects, func(a, b requiredObject) int { return cmp.Compare(getHash(a), getHash(b)) })
	totalBytes := 0
	for _, object := range objects {
		if totalBytes >= maxScrubBytes {
			return nil
		}
		var byteCount byteCounter
		s.nextHash = getHash(object) + 1
		// The second read excludes damage in transit.
		if err := object.copyContent(&byteCount); errors.Is(err, platform.ErrCorrupt) && errors.Is(object.copyContent(io.Discard), platform.ErrCorrupt) {
			if !object.isReplaceable || store.Delete(object.name) != nil {
				s.damage, s.damagedName = err, object.name
			}
			return err
		}
		totalBytes += max(int(byteCount), minObjectBytes)
	}
	s.nextHash, s.nextPassTime = 0, now+min(pause, maxScrubPause)
	return nil
}

// listRequiredObjects takes the segments that follow snapshot.
func (g Group) listRequiredObjects(snapshot *Snapshot, firstSequence, lastSequence uint64) (objects []requiredObject, err error) {
	for _, file := range snapshot.Files {
		objects = append(objects, requiredObject{g.getName(fileDirectory, file.Name), func(output io.Writer) error { return g.CopyFile(file, output) }, false})
	}
	for sequence := firstSequence; sequence <= lastSequence; sequence++ {
		objects = append(objects, requiredObject{g.getSegmentName(sequence), func(output io.Writer) error {
			_, entries, err := g.readSegment(sequence)
			return cmp.Or(err, writeItems(output, entries))
		}, false})
	}
	parts, err := g.selectHistory(snapshot.Point.HistorySequence)
	for _, part := range parts {
		objects = append(objects, requiredObject{g.getHistoryName(part), func(output io.Writer) error {
			blocks, err := g.readHistoryPart(part)
			return cmp.Or(err, writeItems(output, blocks))
		}, true})
	}
	return objects, err
}

func writeItems(output io.Writer, items [][]byte) (err error) {
	for position := 0; err == nil && position < len(items); position++ {
		_, err = output.Write(items[position])
	}
	return err
}

func (t Timeline) newExecutableObject(executable Executable) requiredObject {
	return requiredObject{
		t.getExecutableName(executable.Digest), func(output io.Writer) error { return t.CopyExecutable(executable.Digest, output) }, executable.Path != "",
	}
}
