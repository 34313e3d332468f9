package archive

import (
	"cmp"
	"fmt"
	"path"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
)

// checkObjects returns an error that names a missing object of snapshot, or of the log from there to lastSequence. The log begins
// at oldestSequence, and the entry after snapshot is in the segment at firstSequence.
func (g Group) checkObjects(snapshot *Snapshot, oldestSequence, lastSequence uint64) (firstSequence uint64, err error) {
	firstSequence, err = g.searchSegments(oldestSequence, lastSequence, func(h *Header) bool { return h.LastIndex > snapshot.Point.Index })
	if err == nil {
		_, err = g.selectHistory(snapshot.Point.HistorySequence)
	}
	for position := 0; err == nil && position < len(snapshot.Files); position++ {
		err = checkObject(g.Store, g.getName(fileDirectory, snapshot.Files[position].Name))
	}
	if err != nil || firstSequence > lastSequence {
		return firstSequence, err
	}
	first, err := g.readHeader(firstSequence)
	if err == nil && first.FirstIndex > snapshot.Point.Index+1 {
		err = newDamageError("the archive's directory %s lacks entry %d, which follows the latest snapshot in %s",
			g.getName(logDirectory), snapshot.Point.Index+1, g.getName(snapshotDirectory))
	}
	return firstSequence, cmp.Or(err, g.checkSegments(firstSequence, lastSequence))
}

func (g Group) checkSegments(firstSequence, lastSequence uint64) (err error) {
	var offsets []uint64
	for sequence := firstSequence; err == nil && sequence <= lastSequence; sequence++ {
		if sequence == firstSequence || sequence%segmentsPerDirectory == 0 {
			offsets, err = listNumbers(g.Store, path.Dir(g.getSegmentName(sequence)))
		}
		if _, exists := slices.BinarySearch(offsets, sequence%segmentsPerDirectory); err == nil && !exists {
			err = newMissingError(g.getSegmentName(sequence))
		}
	}
	return err
}

// checkLatestObjects is checkObjects for the latest snapshot, and returns those objects. A store can lose old ones at any time, as by a
// rule for their expiry.
func (g Group) checkLatestObjects(lastSequence uint64) ([]requiredObject, error) {
	snapshot, err := g.readLatestSnapshot()
	switch {
	case err != nil:
		return nil, err
	case snapshot == nil:
		return nil, newMissingError(g.getName(snapshotDirectory, "*"))
	case snapshot.FormatVersion != formatversion.Latest:
		return nil, nil // The log's next segment needs a new one.
	}
	oldestSequence, err := g.findFirstSequence()
	if err != nil || oldestSequence == 0 || oldestSequence > lastSequence {
		return nil, err
	}
	firstSequence, err := g.checkObjects(snapshot, oldestSequence, lastSequence)
	if err != nil {
		return nil, err
	}
	return g.listRequiredObjects(snapshot, firstSequence, lastSequence)
}

// checkSharedStore returns an error that matches platform.ErrCorrupt if this store lacks an entry that the group has announced as stored.
func (g Group) checkSharedStore(storedIndex uint64) error {
	tail, _, err := g.ReadTail()
	if err == nil && tail.GetLastIndex() < storedIndex {
		err = newDamageError("its log ends at entry %d, but has had entry %d", tail.GetLastIndex(), storedIndex)
	}
	if err != nil {
		return fmt.Errorf("a restore would fail on group %d; all nodes must share the store: %w", g.Number, err)
	}
	return nil
}
