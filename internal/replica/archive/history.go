package archive

import (
	"fmt"
	"io"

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
		err = fmt.Errorf("the archive's object %s/%020d-* is missing", g.getName(historyDirectory), nextSequence)
	}
	return selected, err
}

// CopyHistory writes the blocks up to lastSequence to output, each preceded by its length.
func (g Group) CopyHistory(lastSequence uint64, output io.Writer) error {
	parts, err := g.selectHistory(lastSequence)
	if err != nil {
		return err
	}
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer decoder.Close()
	nextSequence := uint64(1)
	var decoded, selected []byte
	for _, part := range parts {
		var blocks [][]byte
		err := readObject(g.Store, g.getHistoryName(part), func(content io.Reader) error {
			compressed, err := io.ReadAll(content)
			if err == nil {
				decoded, err = decoder.DecodeAll(compressed, decoded[:0])
			}
			if err == nil {
				blocks, err = splitItems(decoded)
			}
			if expectedCount := part.lastSequence + 1 - part.firstSequence; err == nil && uint64(len(blocks)) != expectedCount {
				err = newDamageError("it has %d blocks, expected %d", len(blocks), expectedCount)
			}
			return err
		})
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
