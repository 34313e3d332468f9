// Package historyhash defines the hash chain of a group's history. The state machine holds its head, and the
// history store verifies blocks against it.
package historyhash

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
)

// ListOutcomes returns the outcomes of block and then its copies, which is the order of its audits.
func ListOutcomes(block *historypb.Block) []*historypb.Outcome {
	return append(slices.Clip(block.Outcomes), block.Copies...)
}

// HashBlock returns the hash that the next block stores as previous_hash. It covers the sequence, the time,
// previous_hash, details_hash and the tombstone fields of the outcomes, so retention does not change it.
func HashBlock(block *historypb.Block) uint64 {
	var outcomesHash uint64
	for _, outcome := range ListOutcomes(block) {
		outcomesHash = HashOutcome(outcomesHash, outcome)
	}
	return HashHeader(outcomesHash, block.Sequence, block.Time, block.PreviousHash, block.DetailsHash)
}

// HashDetails returns a hash of the fields that retention removes from the outcomes. Through it, the chain of
// a replica whose state had diverged differs even if its tombstones do not. An audit includes the result.
func HashDetails(block *historypb.Block) (hash uint64) {
	for i, outcome := range ListOutcomes(block) {
		hash = HashOutcomeDetails(hash, outcome, block.Audits[i])
	}
	return hash
}

// HashOutcomeDetails extends the HashDetails of a block's preceding outcomes, which starts at 0.
func HashOutcomeDetails(hash uint64, outcome *historypb.Outcome, audit []byte) uint64 {
	hash = xxh3.HashSeed(audit, xxh3.HashStringSeed(outcome.ErrorMessage, hash))
	if outcome.ReleasePending {
		hash++
	}
	if len(outcome.SideEffects) > 0 {
		hash = xxh3.HashSeed(outcome.SideEffects, hash)
	}
	if len(outcome.Annotations) > 0 {
		hash = xxh3.HashSeed(outcome.Annotations, hash)
	}
	return hash
}

// HashOutcome extends the hash of a block's preceding outcomes, which starts at 0.
func HashOutcome(hash uint64, outcome *historypb.Outcome) uint64 {
	var buffer [128]byte
	encoded := binary.LittleEndian.AppendUint64(buffer[:0], hash)
	encoded = binary.LittleEndian.AppendUint64(encoded, uint64(outcome.Timestamp))
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(len(outcome.Id)))
	encoded = append(append(encoded, outcome.Id...), outcome.ErrorCode...)
	if outcome.StartDigest != 0 {
		encoded = binary.LittleEndian.AppendUint64(encoded, outcome.StartDigest)
	}
	if outcome.OriginTime != 0 {
		encoded = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(encoded, uint64(outcome.OriginTime)), outcome.OriginGroup)
	}
	return xxh3.Hash(encoded)
}

// HashHeader completes the hash of a block.
func HashHeader(outcomesHash, sequence uint64, time int64, previousHash, detailsHash uint64) uint64 {
	var buffer [40]byte
	for index, word := range [...]uint64{outcomesHash, sequence, uint64(time), previousHash, detailsHash} {
		binary.LittleEndian.PutUint64(buffer[8*index:], word)
	}
	return xxh3.Hash(buffer[:])
}
