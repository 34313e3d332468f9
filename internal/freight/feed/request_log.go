package feed

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sort"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/freight/observation"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

const (
	// A record is the arrival time (8 bytes), the price, the signatureKind, the lengths of the key and of the contract
	// ID (2 bytes each), the key and the contract ID. Integers are little-endian.
	recordHeaderBytes = 14
	maxRecordBytes    = recordHeaderBytes + maxKeyBytes + limits.MaxIDBytes
	// maxBlockBytes limits the records of a block before compression.
	maxBlockBytes = 256 << 10
)

// The options are valid, so the constructors return no error. Keys and IDs are random hexadecimal digits, which only
// entropy coding shortens.
var (
	blockEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderConcurrency(1))
	selectionEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true))
	blockDecoder, _     = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))
)

// requestLog holds all requests in compressed blocks. It is safe for concurrent use.
type requestLog struct {
	mutex       sync.Mutex
	blocks      []logBlock
	openRecords []byte
	latestTime  trace.Time
}

type logBlock struct {
	// latestTime covers this block and the earlier ones.
	latestTime    trace.Time
	getCompressed func() []byte
}

// blockRange is the half-open range of the indexes of some blocks.
type blockRange struct {
	Start int `json:"start"`
	End   int `json:"end"`
}

func (l *requestLog) appendRequest(at trace.Time, key []byte, contract string, answer quote) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	records := append(binary.LittleEndian.AppendUint64(l.openRecords, uint64(at)), answer.price, byte(answer.signature))
	records = binary.LittleEndian.AppendUint16(records, uint16(len(key)))
	records = binary.LittleEndian.AppendUint16(records, uint16(len(contract)))
	l.openRecords, l.latestTime = append(append(records, key...), contract...), max(l.latestTime, at)
	if len(l.openRecords)+maxRecordBytes > maxBlockBytes {
		l.sealBlockLocked()
	}
}

// recordBuffers holds the buffers of blocks that have been compressed.
var recordBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (l *requestLog) sealBlockLocked() {
	records := l.openRecords
	getCompressed := sync.OnceValue(func() []byte {
		defer recordBuffers.Put(&records)
		recordBytes := len(records)
		records = blockEncoder.EncodeAll(records, records)
		return bytes.Clone(records[recordBytes:])
	})
	go getCompressed()
	l.blocks = append(l.blocks, logBlock{l.latestTime, getCompressed})
	l.openRecords = (*recordBuffers.Get().(*[]byte))[:0]
}

// findBlocks returns the blocks that hold all requests from since until now, and possibly some earlier ones.
func (l *requestLog) findBlocks(since trace.Time) blockRange {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.openRecords) > 0 {
		l.sealBlockLocked()
	}
	start := sort.Search(len(l.blocks), func(index int) bool { return l.blocks[index].latestTime >= since })
	return blockRange{start, len(l.blocks)}
}

func (l *requestLog) getBlock(index int) ([]byte, error) {
	l.mutex.Lock()
	blocks := l.blocks
	l.mutex.Unlock()
	if index < 0 || index >= len(blocks) {
		return nil, fmt.Errorf("the block index is %d, but the log has %d blocks", index, len(blocks))
	}
	return blocks[index].getCompressed(), nil
}

// blockQuery selects the requests of one player from one block.
type blockQuery struct {
	Index int         `json:"index"`
	Shard trace.Shard `json:"shard"`
}

// selectRecords returns a compressed block. It filters here, because each player would otherwise download the requests of all.
func (l *requestLog) selectRecords(query blockQuery) ([]byte, error) {
	block, err := l.getBlock(query.Index)
	if err != nil || query.Shard.Count <= 1 {
		return block, err
	}
	var selected []byte
	err = decodeBlock(block, func(line observation.FeedLine, record []byte) {
		if query.Shard.OwnsKey(line.Contract) {
			selected = append(selected, record...)
		}
	})
	return selectionEncoder.EncodeAll(selected, nil), err
}

var errTruncatedRecord = errors.New("the last record is truncated")

// decodeBlock calls visit for each request in a compressed block. The strings of a block share their memory.
func decodeBlock(compressed []byte, visit func(line observation.FeedLine, record []byte)) error {
	records, err := blockDecoder.DecodeAll(compressed, nil)
	if err != nil {
		return err
	}
	for text, offset := string(records), 0; offset < len(records); {
		header, keyStart := records[offset:], offset+recordHeaderBytes
		if keyStart > len(records) {
			return errTruncatedRecord
		}
		contractStart := keyStart + int(binary.LittleEndian.Uint16(header[10:]))
		offset = contractStart + int(binary.LittleEndian.Uint16(header[12:]))
		if offset > len(records) {
			return errTruncatedRecord
		}
		visit(observation.FeedLine{
			At: trace.Time(binary.LittleEndian.Uint64(header)), Price: int64(header[8]),
			HasInvalidSignature: signatureKind(header[9]) != validSignature,
			IdempotencyKey:      text[keyStart:contractStart], Contract: text[contractStart:offset],
		}, records[keyStart-recordHeaderBytes:offset])
	}
	return nil
}
