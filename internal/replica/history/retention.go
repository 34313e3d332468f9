package history

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/platform/kv"
)

// retentionBytesPerStep bounds the summaries that one job rewrites.
const retentionBytesPerStep = 256 << 10

// UnlimitedRetention keeps every result.
const UnlimitedRetention = time.Duration(math.MaxInt64)

// SetRetention replaces Config.Retention by the value that is in effect at logTime. A replica that replays its log
// has later blocks than that, and the retention may have grown since. Only what had expired at logTime is deleted.
// The caller repeats the call as logTime advances.
func (s *Store) SetRetention(retention time.Duration, logTime int64) {
	lead := max(0, s.latestTime-logTime)
	retention = time.Duration(min(retention.Microseconds()+lead, UnlimitedRetention.Microseconds())) * time.Microsecond
	if retention < s.config.Retention {
		if s.maintenance.isRetaining {
			return // The running step would overwrite dueTime.
		}
		s.maintenance.retention.dueTime = 0
	}
	s.config.Retention = retention
}

// retentionState saves work between steps. Its zero value is always valid.
type retentionState struct {
	// dueTime is the block time before which nothing expires.
	dueTime int64
	// expiryStartKey is at or below every expiry key that exists or will be written. Scanning from it
	// skips the database's deletion markers.
	expiryStartKey []byte
}

// retentionStep copies each block to the tombstones database when it reaches the retention period, without
// results, audits and expired receipts. The next commit drops the original. If receipts remain, an expiry key
// causes a second rewrite after the last of them has expired. A receipt exists only in its block, so a later one
// with the same digest is unaffected. The index drops its entries for expired receipts when it merges them.
type retentionStep struct {
	storage   *storage
	now       int64
	retention int64
	// sequence is the last block that was rewritten. The step advances it up to lastSequence.
	sequence     uint64
	lastSequence uint64
	retentionState

	mutations []kv.Mutation
	readBytes int
}

// getReceiptCutoff returns the expiry time up to which receipts no longer count at the log time now.
func getReceiptCutoff(now int64) int64 { return now - limits.DeduplicationMargin.Microseconds() }

func newExpiryKey(time int64, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{expiryPrefix}, uint64(time)), sequence)
}

// expireData reports whether it changed anything. After an error, the step's progress must be discarded.
func (r *retentionStep) expireData() (hasWorked bool, err error) {
	r.dueTime = math.MaxInt64
	if err := r.expireReceipts(); err != nil {
		return false, err
	}
	if err := r.expireBlocks(); err != nil || len(r.mutations) == 0 {
		return false, err
	}
	r.dueTime = r.now
	return true, r.storage.tombstones.Write(r.mutations)
}

func (r *retentionStep) expireReceipts() error {
	var blockError error
	err := r.storage.tombstones.Scan(r.expiryStartKey, []byte{expiryPrefix + 1}, func(key, _ []byte) bool {
		expiryTime, sequence := int64(binary.BigEndian.Uint64(key[1:])), binary.BigEndian.Uint64(key[9:])
		if expiryTime > getReceiptCutoff(r.now) || r.readBytes >= retentionBytesPerStep {
			r.dueTime = expiryTime + limits.DeduplicationMargin.Microseconds()
			return false
		}
		r.expiryStartKey = slices.Clone(key)
		r.mutations = append(r.mutations, kv.Mutation{Key: r.expiryStartKey})
		var block *historypb.Block
		block, blockError = r.readSummary(sequence)
		if blockError == nil {
			blockError = r.rewriteBlock(block)
		}
		return blockError == nil
	})
	return cmp.Or(err, blockError)
}

func (r *retentionStep) expireBlocks() error {
	for ; r.sequence < r.lastSequence && r.readBytes < retentionBytesPerStep; r.sequence++ {
		block, err := r.readSummary(r.sequence + 1)
		if err != nil {
			return err
		}
		if r.now-block.Time < r.retention {
			r.dueTime = min(r.dueTime, block.Time+r.retention)
			return nil
		}
		if err := r.rewriteBlock(block); err != nil {
			return err
		}
	}
	r.dueTime = r.now // The time of the next block is unknown.
	return nil
}

func (r *retentionStep) readSummary(sequence uint64) (*historypb.Block, error) {
	summary, err := r.storage.readBlock(sequence, false)
	if err != nil {
		return nil, err
	}
	r.readBytes += blockReadCostBytes + len(summary)
	return decodeBlock(sequence, summary)
}

func (r *retentionStep) rewriteBlock(block *historypb.Block) error {
	for _, outcome := range block.Outcomes {
		*outcome = historypb.Outcome{Id: outcome.Id, ErrorCode: outcome.ErrorCode, Timestamp: outcome.Timestamp}
	}
	block.Messages = slices.DeleteFunc(block.Messages, func(receipt *historypb.MessageReceipt) bool { return receipt.ExpiryTime <= getReceiptCutoff(r.now) })
	if len(block.Messages) > 0 {
		last := slices.MaxFunc(block.Messages, func(a, b *historypb.MessageReceipt) int { return cmp.Compare(a.ExpiryTime, b.ExpiryTime) })
		// The value is arbitrary, but an empty one would delete the key.
		r.mutations = append(r.mutations, kv.Mutation{Key: newExpiryKey(last.ExpiryTime, block.Sequence), Value: []byte{0}})
	}
	summary, err := block.MarshalVT()
	r.mutations = append(r.mutations, kv.Mutation{Key: newBlockKey(block.Sequence), Value: summary})
	return err
}
