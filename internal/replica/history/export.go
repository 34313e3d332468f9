package history

import (
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/gendry-freight/reprise/internal/platform"
)

// Subdirectory is the name of the store's directory in a data directory.
const Subdirectory = "history"

// ExportBlocks encodes the blocks from firstSequence on, each as its length in a varint and its content. It stops
// at lastSequence, or once it has maxListBytes. The job does not delay look-ups.
func (s *Store) ExportBlocks(
	firstSequence, lastSequence uint64, done func(data []byte, nextSequence uint64, err error),
) {
	err := s.checkComplete()
	s.submitRead(platform.QueueMaintenance, func(blocks blockView) func() {
		if err != nil {
			return func() { done(nil, firstSequence, err) }
		}
		data, sequence := make([]byte, 0, maxListBytes+maxListBytes/4), firstSequence
		for ; err == nil && sequence <= lastSequence && len(data) < maxListBytes; sequence++ {
			var encoded []byte
			encoded, err = blocks.encodeBlock(sequence)
			data = append(binary.AppendUvarint(data, uint64(len(encoded))), encoded...)
		}
		return func() {
			s.handleError("export", err)
			done(data, sequence, err)
		}
	})
}

// Import durably creates a store in config.Directory from the blocks that read passes to add, which are consecutive
// from the first on. add takes ownership of its argument. Import blocks, and does not use config.Loop.
func Import(config Config, read func(add func(encoded []byte) error) error) (err error) {
	config.MaxUnflushedEntryCount = cmp.Or(config.MaxUnflushedEntryCount, DefaultMaxUnflushedEntryCount)
	target, _, err := openStorage(config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, target.closeFiles()) }()
	var batch []encodedBlock
	var sequence uint64
	var batchBytes int
	var batchTime int64
	// A page is deleted with its last block, and a segment with its last page, so each gets half of the allowed delay.
	retention := cmp.Or(config.Retention, UnlimitedRetention) / 2
	err = read(func(encoded []byte) error {
		sequence++
		header, err := parseBlock(sequence, encoded, blockVisitor{})
		if err != nil {
			return err
		}
		if batchBytes >= maxWriteBytes || header.time-batchTime > getMaxSegmentSpan(partReceipts, retention, 0) {
			err = target.writeBlocks(batch, retention)
			batch, batchBytes, batchTime = nil, 0, header.time
		}
		if err == nil && target.isIndexFull() {
			err = target.commitAndMerge()
		}
		batch, batchBytes = append(batch, newEncodedBlock(sequence, encoded)), batchBytes+len(encoded)
		return err
	})
	if err == nil {
		err = target.writeBlocks(batch, retention)
	}
	if err != nil {
		return err
	}
	return target.commitManifest(cursors{})
}

// commitAndMerge keeps the number of the index's runs low while no maintenance is running. It drops no receipt,
// because the source of the backup may have held its timers, and with them the expiry of receipts.
func (s *storage) commitAndMerge() error {
	err := s.commitManifest(cursors{})
	for hasWorked := true; hasWorked && err == nil; {
		hasWorked, err = s.mergeIndex(0)
	}
	return err
}
