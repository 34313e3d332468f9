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

// listConfirmationChecks returns the independent requests that must follow the creation of a segment.
//
// A successful creation does not prove that the store is still the same, and complete. So a segment counts only if its predecessor exists
// afterwards, and is part of the log. Otherwise it stays as evidence for a restore, and no replica continues after it.
func (g Group) listConfirmationChecks(header *Header) []func() error {
	if header.Successor != "" || header.Sequence <= 1 {
		return nil
	}
	return []func() error{
		func() error { return markLostLog(checkObject(g.Store, g.getSegmentName(header.Sequence-1))) },
		func() error { return markLostLog(g.checkPredecessorReceipt(header.Sequence)) },
		// The store may have been another one only during the creation. The next attempt then creates the segment again.
		func() error { return checkObject(g.Store, g.getSegmentName(header.Sequence)) },
	}
}

// checkPredecessorReceipt requires more than the existence of the segment before sequence, because the uploads of several replicas can
// reach another store, where they would confirm each other. The first of those has no receipt. A store that has only lost its receipts,
// or has a new witness or an earlier format, still has all that a restore needs.
func (g Group) checkPredecessorReceipt(sequence uint64) error {
	hasReceipt, err := g.Store.HasObject(g.getSegmentReceiptName(sequence - 1))
	if err == nil && !hasReceipt {
		_, err = g.checkLatestObjects(sequence)
	}
	return err
}

// createReceipt fails if the sequence of a stored segment or seal has had another one.
func (g Group) createReceipt(header *Header) error {
	err := createObject(g.Store, g.getSegmentReceiptName(header.Sequence), disk.EncodeChecksummed(objectVersion, encodeReceipt(header)))
	if errors.Is(err, fs.ErrExist) {
		_, err = g.checkReceipt(header)
	}
	return err
}

// confirmSegment completes the upload of a stored segment or seal, whose uploader may have failed at any point. An existing receipt
// does not replace the checks, which may have run beside its creation.
func (g Group) confirmSegment(header *Header, hasReceipt bool) error {
	for _, check := range g.listConfirmationChecks(header) {
		if err := check(); err != nil {
			return err
		}
	}
	if hasReceipt {
		return nil
	}
	return g.createReceipt(header)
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

// readConfirmedTail is ReadTail for a replica. It confirms the segments from the last one with a receipt on.
func (g Group) readConfirmedTail() (tail *Header, successor string, err error) {
	tail, successor, err = g.ReadTail()
	if err != nil || tail == nil || successor != "" {
		return nil, successor, markLostLog(err)
	}
	headers := []*Header{tail}
	hasReceipt, err := g.checkReceipt(tail)
	for err == nil && !hasReceipt && len(headers) <= maxUnconfirmedCount && headers[0].Sequence > 1 {
		var previous *Header
		previous, err = g.readHeader(headers[0].Sequence - 1)
		if IsDamage(err) {
			err = nil // The checks of its successor decide.
			break
		} else if err == nil {
			headers = slices.Insert(headers, 0, previous)
			hasReceipt, err = g.checkReceipt(previous)
		}
	}
	for position := 0; err == nil && position < len(headers); position++ {
		err = g.confirmSegment(headers[position], hasReceipt && position == 0)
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

// hasCurrentReceipts reports whether the receipts would reveal the loss of a segment after tail. Only the last maxUnconfirmedCount
// segments may lack their own.
func (g Group) hasCurrentReceipts(tail *Header) (exists bool, err error) {
	if tail.GetSequence() <= maxUnconfirmedCount {
		return true, nil
	}
	for sequence := tail.Sequence; !exists && err == nil && sequence >= tail.Sequence-maxUnconfirmedCount; sequence-- {
		exists, err = g.Store.HasObject(g.getSegmentReceiptName(sequence))
	}
	return exists, err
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
