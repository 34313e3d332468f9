package archive

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	historyDirectory  = "history"
	historyNameFormat = "%020d-%020d-%020d"
	// historyPartBytes is the size of the blocks at which a part ends.
	historyPartBytes = 16 << 20
)

// historyPart names an object with a Zstandard frame of consecutive blocks, each preceded by its length. Parts may overlap.
type historyPart struct {
	firstSequence, lastSequence uint64
	// time follows that of the blocks. It is zero if their results and records had expired at the upload.
	time int64
}

func (g Group) getHistoryName(part historyPart) string {
	return g.getName(historyDirectory, fmt.Sprintf(historyNameFormat, part.firstSequence, part.lastSequence, part.time))
}

// listHistory returns the parts in the order of their first blocks.
func (g Group) listHistory() (parts []historyPart, err error) {
	names, err := g.Store.List(g.getName(historyDirectory))
	for _, name := range names {
		var part historyPart
		if _, err := fmt.Sscanf(name, historyNameFormat, &part.firstSequence, &part.lastSequence, &part.time); err == nil {
			parts = append(parts, part)
		}
	}
	return parts, err
}

func (g Group) createHistoryPart(part historyPart, blocks []byte) error {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	return ignoreExisting(createObject(g.Store, g.getHistoryName(part), encoder.EncodeAll(blocks, nil)))
}

// selectHistory returns parts that have every block up to lastSequence, in order.
func (g Group) selectHistory(lastSequence uint64) (selected []historyPart, err error) {
	parts, err := g.listHistory()
	nextSequence := uint64(1)
	for _, part := range parts {
		if part.firstSequence <= nextSequence && nextSequence <= min(part.lastSequence, lastSequence) {
			selected, nextSequence = append(selected, part), part.lastSequence+1
		}
	}
	if err == nil && nextSequence <= lastSequence {
		err = newMissingError(g.getName(historyDirectory, fmt.Sprintf("%020d-*", nextSequence)))
	}
	return selected, err
}

// listHistoryGaps returns the blocks of whole that no part has.
func (g Group) listHistoryGaps(whole historyPart) (gaps []historyPart, err error) {
	parts, err := g.listHistory()
	nextSequence := whole.firstSequence
	for _, part := range append(parts, historyPart{firstSequence: whole.lastSequence + 1}) {
		if lastSequence := min(part.firstSequence-1, whole.lastSequence); nextSequence <= lastSequence {
			gaps = append(gaps, historyPart{nextSequence, lastSequence, whole.time})
		}
		nextSequence = max(nextSequence, part.lastSequence+1)
	}
	return gaps, err
}

func (g Group) readHistoryPart(part historyPart) (blocks [][]byte, err error) {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	err = readObject(g.Store, g.getHistoryName(part), func(content io.Reader) error {
		compressed, err := io.ReadAll(content)
		if err != nil {
			return err
		}
		decoded, err := decoder.DecodeAll(compressed, nil)
		if err == nil {
			blocks, err = splitItems(decoded)
		}
		if err != nil {
			return newDamageError("%v", err)
		} else if expectedCount := part.lastSequence + 1 - part.firstSequence; uint64(len(blocks)) != expectedCount {
			return newDamageError("it has %d blocks, expected %d", len(blocks), expectedCount)
		}
		return nil
	})
	return blocks, err
}

// CopyHistory writes the blocks up to lastSequence to output, each preceded by its length.
func (g Group) CopyHistory(lastSequence uint64, output io.Writer) error {
	parts, err := g.selectHistory(lastSequence)
	if err != nil {
		return err
	}
	nextSequence := uint64(1)
	var selected []byte
	for len(parts) > 0 {
		part := parts[0]
		parts = parts[1:]
		if part.lastSequence < nextSequence {
			continue
		}
		blocks, err := g.readHistoryPart(part)
		if errors.Is(err, fs.ErrNotExist) {
			// The retention of a running source replaces parts.
			if present, listErr := g.selectHistory(lastSequence); listErr == nil && !slices.Contains(present, part) {
				parts = present
				continue
			}
		}
		if err != nil {
			return err
		}
		for selected = selected[:0]; nextSequence <= min(part.lastSequence, lastSequence); nextSequence++ {
			selected = protowire.AppendBytes(selected, blocks[nextSequence-part.firstSequence])
		}
		if _, err := output.Write(selected); err != nil {
			return err
		}
	}
	return nil
}
