package history

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/replica/history/hashindex"
)

// minOverlayRebuildCount is the number of written blocks that the overlay may contain in any case.
const minOverlayRebuildCount = 64

// searcher finds keys in written blocks through the index, and in unwritten ones through an overlay that it
// builds itself, so that it never waits for the writer. It must be given views in the order of their creation.
type searcher struct {
	// overlay indexes every block that is unwritten in the latest view, and some that have been written since.
	overlay             hashindex.Table
	overlayBlockCount   int
	overlayLastSequence uint64

	entries []hashindex.Entry
	// hashes has one element per key of the current query.
	hashes  []uint64
	matches []hashindex.Match
}

// candidateKeys are the keys of a query that one block may contain, sorted by hash.
type candidateKeys struct {
	hashes  []uint64
	matches []hashindex.Match
}

// findHash returns the candidates with the given hash.
func (c candidateKeys) findHash(hash uint64) []hashindex.Match {
	start := sort.Search(len(c.matches), func(index int) bool { return c.hashes[c.matches[index].QueryIndex] >= hash })
	end := start
	for end < len(c.matches) && c.hashes[c.matches[end].QueryIndex] == hash {
		end++
	}
	return c.matches[start:end]
}

// countBelow returns the number of candidates whose QueryIndex is below endIndex.
func (c candidateKeys) countBelow(endIndex int) (count int) {
	for _, match := range c.matches {
		if match.QueryIndex < endIndex {
			count++
		}
	}
	return count
}

// visitMatchingIDs calls visit, in the order of the block's outcomes, for the candidates among ids that the block has.
// candidateCount is the number of those candidates.
func (c candidateKeys) visitMatchingIDs(
	block blockReader, ids []string, candidateCount int, visit func(queryIndex, outcomeIndex int),
) error {
	if candidateCount == 0 {
		return nil
	}
	// A block can have several copies of one outcome.
	isFound := map[int]bool{}
	return block.visitIDs(func(outcomeIndex int, id []byte) bool {
		for _, match := range c.findHash(hashTransactionID(id)) {
			if match.QueryIndex < len(ids) && ids[match.QueryIndex] == string(id) && !isFound[match.QueryIndex] {
				visit(match.QueryIndex, outcomeIndex)
				candidateCount--
				isFound[match.QueryIndex] = true
			}
		}
		return candidateCount > 0
	})
}

func (r *searcher) checkExistence(
	blocks blockView, ids []string, digests [][16]byte, now int64,
) ([]bool, []Receipt, error) {
	r.setQuery(ids, digests)
	exists, receipts := make([]bool, len(ids)), make([]Receipt, len(digests))
	err := r.visitCandidateBlocks(blocks, false, func(block blockReader, keys candidateKeys) error {
		idCount := keys.countBelow(len(ids))
		err := keys.visitMatchingIDs(block, ids, idCount, func(queryIndex, _ int) { exists[queryIndex] = true })
		if err != nil || idCount == len(keys.matches) {
			return err
		}
		var converted []*Receipt
		err = block.visitReceipts(func(receipt *historypb.MessageReceipt) {
			for _, match := range keys.findHash(hashMessageDigest(receipt.Digest)) {
				index, isLive := match.QueryIndex-len(ids), receipt.ExpiryTime > getReceiptCutoff(now)
				if index >= 0 && isLive && bytes.Equal(digests[index][:], receipt.Digest) {
					receipts[index] = Receipt{Exists: true, ContentDigest: receipt.ContentDigest}
					if receipt.ContentDigest == 0 {
						receipts[index].ExpiryTime, converted = receipt.ExpiryTime, append(converted, &receipts[index])
					}
				}
			}
		})
		if err != nil || len(converted) == 0 {
			return err
		}
		blockTime, err := block.readTime()
		for _, receipt := range converted {
			receipt.AcceptTime = blockTime
		}
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	return exists, receipts, nil
}

// findOutcomes fills results with copies, so that they do not keep whole blocks in memory.
// It subtracts the size of each result from remainingBytes, and stops once that is negative.
func (r *searcher) findOutcomes(
	blocks blockView, ids []string, includeAudit bool, results []Entry, remainingBytes *int,
) error {
	type location struct{ queryIndex, outcomeIndex int }
	var locations []location
	var outcomeIndexes []int
	r.setQuery(ids, nil)
	return r.visitCandidateBlocks(blocks, includeAudit, func(block blockReader, keys candidateKeys) error {
		locations, outcomeIndexes = locations[:0], outcomeIndexes[:0]
		err := keys.visitMatchingIDs(block, ids, len(keys.matches), func(queryIndex, outcomeIndex int) {
			locations = append(locations, location{queryIndex, outcomeIndex})
			outcomeIndexes = append(outcomeIndexes, outcomeIndex)
		})
		if err != nil || len(locations) == 0 {
			return err
		}
		remaining := locations
		if *remainingBytes < 0 {
			return nil
		}
		return block.readEntries(slices.Compact(outcomeIndexes), includeAudit, func(outcomeIndex int, entry Entry) {
			entry.Time = cmp.Or(entry.Outcome.OriginTime, entry.Time)
			// The copy of an expired outcome has an empty audit.
			if entry.Time <= blocks.resultCutoff || includeAudit && entry.Outcome.OriginTime != 0 && entry.Audit.GetProgram() == "" {
				entry.Audit = nil
				removeDetails(entry.Outcome)
			}
			for ; len(remaining) > 0 && remaining[0].outcomeIndex == outcomeIndex; remaining = remaining[1:] {
				results[remaining[0].queryIndex] = entry
				*remainingBytes -= entry.Outcome.SizeVT() + entry.Audit.SizeVT()
			}
		})
	})
}

func (r *searcher) setQuery(ids []string, digests [][16]byte) {
	r.hashes = r.hashes[:0]
	for _, id := range ids {
		r.hashes = append(r.hashes, hashTransactionID(aliasBytes(id)))
	}
	for index := range digests {
		r.hashes = append(r.hashes, hashMessageDigest(digests[index][:]))
	}
}

// visitCandidateBlocks calls visit once for each block that may contain a key of the query.
func (r *searcher) visitCandidateBlocks(
	blocks blockView, includeAudit bool, visit func(block blockReader, keys candidateKeys) error,
) (err error) {
	if err := r.updateOverlay(blocks.tailBlocks[blocks.writtenCount:]); err != nil {
		return err
	}
	r.matches, err = r.overlay.Find(r.hashes, r.matches[:0])
	if err == nil {
		r.matches, err = blocks.storage.index.Find(r.hashes, r.matches)
	}
	if err != nil {
		return err
	}
	slices.SortFunc(r.matches, func(a, b hashindex.Match) int {
		if a.Sequence != b.Sequence {
			return cmp.Compare(a.Sequence, b.Sequence)
		}
		return cmp.Or(cmp.Compare(r.hashes[a.QueryIndex], r.hashes[b.QueryIndex]), a.QueryIndex-b.QueryIndex)
	})
	for remaining := slices.Compact(r.matches); len(remaining) > 0 && remaining[0].Sequence <= blocks.lastSequence; {
		sequence := remaining[0].Sequence
		count := sort.Search(len(remaining), func(index int) bool { return remaining[index].Sequence > sequence })
		block, err := blocks.openBlock(sequence)
		if err != nil {
			return err
		}
		if err := visit(block, candidateKeys{hashes: r.hashes, matches: remaining[:count]}); err != nil {
			return err
		}
		remaining = remaining[count:]
	}
	return nil
}

func (r *searcher) updateOverlay(unwritten []encodedBlock) error {
	// A rebuild indexes at most half as many blocks as it discards, so its amortized cost is constant.
	if r.overlayBlockCount > 2*len(unwritten)+minOverlayRebuildCount {
		r.overlay.Clear()
		r.overlayBlockCount, r.overlayLastSequence = 0, 0
	}
	start := sort.Search(len(unwritten), func(index int) bool {
		return unwritten[index].sequence > r.overlayLastSequence
	})
	for _, block := range unwritten[start:] {
		if err := block.verifyChecksum(); err != nil {
			return err
		}
		r.entries = r.entries[:0]
		_, _, err := visitBlock(block.sequence, block.encoded, blockVisitor{
			visitOutcome: func(_ int, outcome *historypb.Outcome) bool {
				r.entries = append(r.entries, newOutcomeEntry(block.sequence, outcome))
				return true
			},
			visitReceipt: func(receipt *historypb.MessageReceipt) {
				r.entries = append(r.entries, newReceiptEntry(block.sequence, receipt))
			},
		})
		if err != nil {
			return err
		}
		r.overlay.Add(r.entries)
		r.overlayBlockCount++
		r.overlayLastSequence = block.sequence
	}
	return nil
}
