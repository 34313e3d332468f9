package archive

import (
	"errors"
	"io/fs"
	"path"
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
// content of an earlier disaster, so only receipts in a second store, the witness, can reveal that.
const receiptDirectory = platform.WitnessDirectory

func (g Group) getReceiptName(elements ...string) string {
	return g.getSharedName(receiptDirectory, groupPrefix+strconv.Itoa(g.Number), path.Join(elements...))
}

func (g Group) getSegmentReceiptName(sequence uint64) string {
	return g.getReceiptName(logDirectory, formatSequence(sequence))
}

// confirmSegment creates the receipt of a stored segment or seal. It fails if the sequence has had another one.
func (g Group) confirmSegment(header *Header) error {
	name := g.getSegmentReceiptName(header.Sequence)
	receipt := wire.Encode(&Header{Sequence: header.Sequence, Successor: header.Successor, LastIndex: header.LastIndex})
	if err := createObject(g.Store, name, disk.EncodeChecksummed(objectVersion, receipt)); !errors.Is(err, fs.ErrExist) {
		return err
	}
	switch stored, err := readChecksummed(g.Store, name); {
	case err == nil && string(stored) != string(receipt):
		return newDamageError("the archive's object %s has replaced a lost one", g.getSegmentName(header.Sequence))
	case isDamage(err): // The name suffices for a restore.
		return nil
	default:
		return err
	}
}

// readConfirmedTail is ReadTail for a replica. The uploader of the tail may have failed before its receipt.
func (g Group) readConfirmedTail() (tail *Header, successor string, err error) {
	tail, successor, err = g.ReadTail()
	if err == nil && tail != nil && successor == "" {
		err = g.confirmSegment(tail)
	}
	if err != nil {
		return nil, successor, err
	}
	return tail, successor, nil
}

// hasCurrentReceipts reports whether the receipts would reveal the loss of a segment after tail. Each segment follows the receipt
// of its predecessor, so only the last one may lack its own.
func (g Group) hasCurrentReceipts(tail *Header) (bool, error) {
	if tail.GetSequence() <= 1 {
		return true, nil
	}
	if exists, err := hasObject(g.Store, g.getSegmentReceiptName(tail.Sequence-1)); exists || err != nil {
		return exists, err
	}
	return hasObject(g.Store, g.getSegmentReceiptName(tail.Sequence)) // Retention may have deleted the predecessor.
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
	if isMarked, err := hasObject(g.Store, g.getName(abandonedName)); isMarked || err != nil {
		return isMarked, err
	}
	return hasObject(g.Store, g.getReceiptName(abandonedName))
}
