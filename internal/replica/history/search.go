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

func (r *searcher) checkExistence(blocks blockView, ids []string, digests [][16]byte, now int64) ([]bool, []Receipt, error) {
	r.setQuery(ids, digests)
	exists, receipts := make([]bool, len(ids)), make([]Receipt, len(digests))
	err := r.visitCandidateBlocks(blocks, func(sequence uint64, summary []byte, keys candidateKeys) error {
		_, err := visitBlock(sequence, summary, blockVisitor{
			visitOutcome: func(outcome *historypb.Outcome, _ []byte) bool {
				for _, match := range keys.findHash(hashTransactionID(outcome.Id)) {
					if match.QueryIndex < len(ids) && ids[match.QueryIndex] == outcome.Id {
						exists[match.QueryIndex] = true
					}
				}
				return true
			},
			visitReceipt: func(receipt *historypb.MessageReceipt) {
				for _, match := range keys.findHash(hashMessageDigest(receipt.Digest)) {
					index := match.QueryIndex - len(ids)
					if index >= 0 && receipt.ExpiryTime > getReceiptCutoff(now) && bytes.Equal(digests[index][:], receipt.Digest) {
						receipts[index] = Receipt{Exists: true, ContentDigest: receipt.ContentDigest}
					}
				}
			},
		})
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	return exists, receipts, nil
}

// findOutcomes fills results with copies, so that they do not keep whole blocks in memory.
func (r *searcher) findOutcomes(blocks blockView, ids []string, includeAudit bool, results []Entry) error {
	type location struct {
		queryIndex, outcomeIndex int
		encodedOutcome           []byte
	}
	var locations []location
	r.setQuery(ids, nil)
	return r.visitCandidateBlocks(blocks, func(sequence uint64, summary []byte, keys candidateKeys) error {
		locations = locations[:0]
		outcomeIndex := 0
		block, err := visitBlock(sequence, summary, blockVisitor{visitOutcome: func(outcome *historypb.Outcome, encoded []byte) bool {
			for _, match := range keys.findHash(hashTransactionID(outcome.Id)) {
				if ids[match.QueryIndex] == outcome.Id {
					locations = append(locations, location{match.QueryIndex, outcomeIndex, encoded})
				}
			}
			outcomeIndex++
			return len(locations) < len(keys.matches)
		}})
		var audits [][]byte
		if err == nil && includeAudit {
			audits, err = readAudits(blocks, sequence)
		}
		if err != nil {
			return err
		}
		for _, found := range locations {
			entry := Entry{Outcome: &historypb.Outcome{}, Time: block.time}
			err := entry.Outcome.UnmarshalVT(found.encodedOutcome)
			if err == nil && found.outcomeIndex < len(audits) {
				entry.Audit = &historypb.Audit{}
				err = entry.Audit.UnmarshalVT(audits[found.outcomeIndex])
			}
			if err != nil {
				return newDecodeError(sequence, err)
			}
			results[found.queryIndex] = entry
		}
		return nil
	})
}

func readAudits(blocks blockView, sequence uint64) ([][]byte, error) {
	encoded, err := blocks.readBlock(sequence, true)
	if err != nil {
		return nil, err
	}
	parsed, err := visitBlock(sequence, encoded, blockVisitor{})
	if err != nil {
		return nil, err
	}
	block, err := decodeBlock(sequence, parsed.audits)
	return block.GetAudits(), err
}

func (r *searcher) setQuery(ids []string, digests [][16]byte) {
	r.hashes = r.hashes[:0]
	for _, id := range ids {
		r.hashes = append(r.hashes, hashTransactionID(id))
	}
	for index := range digests {
		r.hashes = append(r.hashes, hashMessageDigest(digests[index][:]))
	}
}

// visitCandidateBlocks calls visit once for each block that may contain a key of the query.
func (r *searcher) visitCandidateBlocks(blocks blockView, visit func(sequence uint64, summary []byte, keys candidateKeys) error) (err error) {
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
		summary, err := blocks.readBlock(sequence, false)
		if err != nil {
			return err
		}
		if err := visit(sequence, summary, candidateKeys{hashes: r.hashes, matches: remaining[:count]}); err != nil {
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
	start := sort.Search(len(unwritten), func(index int) bool { return unwritten[index].sequence > r.overlayLastSequence })
	for _, block := range unwritten[start:] {
		if err := block.verifyChecksum(); err != nil {
			return err
		}
		r.entries = r.entries[:0]
		if _, err := parseBlock(block.sequence, block.encoded, &r.entries); err != nil {
			return err
		}
		r.overlay.Add(r.entries)
		r.overlayBlockCount++
		r.overlayLastSequence = block.sequence
	}
	return nil
}
