package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"

	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

// A missing object is evident only from another one that implies it. The last segment of a log and the mark of an abandoned
// archive have no such successor, so each has a receipt in another directory tree, and nothing relies on it until that exists.
// A receipt is created after its object, because a disaster between the two must not look like a loss.
//
// An exact restore needs these receipts as a proof that each log is complete. If one group loses segments together with their
// receipts, the StoredIndexes of another group's next segment reveal it. A store that returns to an earlier state has the
// content of an earlier disaster, so only a replica's next upload, or receipts in a second store, the witness, can reveal that.
const receiptDirectory, reachedDirectory = platform.WitnessDirectory, "reached"

func (g Group) getReceiptName(elements ...string) string {
	return g.getSharedName(receiptDirectory, groupPrefix+strconv.Itoa(g.Number), path.Join(elements...))
}

func (g Group) getSegmentReceiptName(sequence uint64) string {
	return g.getReceiptName(logDirectory, formatSequence(sequence))
}

func encodeReceipt(header *Header) []byte {
	return wire.Encode(&Header{Sequence: header.Sequence, Successor: header.Successor, LastIndex: header.LastIndex})
}

// confirmSegment creates the receipt of a stored segment or seal. It fails if the sequence has had another one.
//
// A successful creation does not prove that the store is still the same, and complete. So a segment gets its receipt only if its
// predecessor exists afterwards, and is part of the log. Otherwise it stays without one, as evidence for a restore, and no replica continues after it.
func (g Group) confirmSegment(header *Header) error {
	if header.Successor == "" && header.Sequence > 1 {
		if err := g.checkPredecessor(header.Sequence); err != nil {
			return markLostLog(err)
		}
		// The store may have been another one only during the creation. The next attempt then creates the segment again.
		if err := checkObject(g.Store, g.getSegmentName(header.Sequence)); err != nil {
			return err
		}
	}
	err := createObject(g.Store, g.getSegmentReceiptName(header.Sequence), disk.EncodeChecksummed(objectVersion, encodeReceipt(header)))
	if errors.Is(err, fs.ErrExist) {
		_, err = g.checkReceipt(header)
	}
	return err
}

// checkPredecessor requires more than the existence of the segment before sequence, because the uploads of several replicas can
// reach another store, where they would confirm each other. None of those has a receipt. A store that has only lost its receipts,
// or has a new witness or an earlier format, still has all that a restore needs.
func (g Group) checkPredecessor(sequence uint64) error {
	if err := checkObject(g.Store, g.getSegmentName(sequence-1)); err != nil {
		return err
	}
	hasReceipt, err := g.Store.HasObject(g.getSegmentReceiptName(sequence - 1))
	if err == nil && !hasReceipt {
		_, err = g.checkLatestObjects(sequence)
	}
	return err
}

// checkReceipt returns an error if the receipt for the sequence of header belongs to another segment.
func (g Group) checkReceipt(header *Header) (exists bool, err error) {
	switch stored, err := readChecksummed(g.Store, g.getSegmentReceiptName(header.Sequence)); {
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	case err == nil && !bytes.Equal(stored, encodeReceipt(header)):
		return true, markLostLog(newDamageError("the archive's object %s has replaced a lost one", g.getSegmentName(header.Sequence)))
	case IsDamage(err): // The name suffices for a restore.
		return true, nil
	default:
		return true, err
	}
}

// readConfirmedTail is ReadTail for a replica. The uploader of the tail may have failed before its receipt.
func (g Group) readConfirmedTail() (tail *Header, successor string, err error) {
	tail, successor, err = g.ReadTail()
	if err != nil || tail == nil || successor != "" {
		return nil, successor, markLostLog(err)
	}
	hasReceipt, err := g.checkReceipt(tail)
	if err == nil && !hasReceipt {
		err = g.confirmSegment(tail)
	}
	if err != nil {
		return nil, "", err
	}
	return tail, "", nil
}

// markReachedIndex tells a restore that the log has had the entry at index, which a replica has found missing.
func (g Group) markReachedIndex(index uint64) error {
	return ignoreExisting(createObject(g.Store, g.getReceiptName(reachedDirectory, fmt.Sprintf("%020d", index)), []byte{0}))
}

// readReachedIndex returns the highest argument of markReachedIndex, or zero.
func (g Group) readReachedIndex() (uint64, error) {
	indexes, err := listNumbers(g.Store, g.getReceiptName(reachedDirectory))
	return slices.Max(append(indexes, 0)), err
}

// hasCurrentReceipts reports whether the receipts would reveal the loss of a segment after tail. Each segment follows the receipt
// of its predecessor, so only the last one may lack its own.
func (g Group) hasCurrentReceipts(tail *Header) (bool, error) {
	if tail.GetSequence() <= 1 {
		return true, nil
	}
	if exists, err := g.Store.HasObject(g.getSegmentReceiptName(tail.Sequence - 1)); exists || err != nil {
		return exists, err
	}
	return g.Store.HasObject(g.getSegmentReceiptName(tail.Sequence)) // Retention may have deleted the predecessor.
}

// findLastSequence returns the highest sequence that a segment or a seal has had, or zero. Its object may be missing.
func (g Group) findLastSequence() (uint64, error) {
	confirmedSequence, err := findOuterSequence(g.Store, g.getReceiptName(logDirectory), true)
	if err != nil {
		return 0, err
	}
	storedSequence, err := findOuterSequence(g.Store, g.getName(logDirectory), true)
	return max(confirmedSequence, storedSequence), err
}

func (g Group) markAbandoned() error {
	if err := ignoreExisting(createObject(g.Store, g.getName(abandonedName), []byte{0})); err != nil {
		return err
	}
	return ignoreExisting(createObject(g.Store, g.getReceiptName(abandonedName), []byte{0}))
}

func (g Group) isAbandoned() (bool, error) {
	if isMarked, err := g.Store.HasObject(g.getName(abandonedName)); isMarked || err != nil {
		return isMarked, err
	}
	return g.Store.HasObject(g.getReceiptName(abandonedName))
}
