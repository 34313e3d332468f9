package engine

import "github.com/zeebo/xxh3"

// receivedChunks describes the last chunks from one group under format version 3. A sender whose log has no evidence of
// its wrong chunk numbers repeats the end of its stream; see outboxReplay.
type receivedChunks struct {
	// clock is that of the last chunk. The clocks of a stream never decrease.
	clock int64
	// isFull is set if the last chunk was sealed for its size, so that the next one may be from the same entry.
	isFull bool
	// messages has each PREPARE and COMMIT since the last chunk that raised clock and certainly began an entry.
	// requestHashes has the hashes of those chunks that have a REQUEST and are not full. A single REQUEST is not unique,
	// because an executable without the SDK can repeat an operation ID.
	messages      map[messageKey]bool
	requestHashes map[uint64]bool
}

// checkRepeatedChunk stops the replica before it applies a message from group for the second time, unless that is an
// ANSWER, which has no effect. content is the next chunk by its number, and has the given clock.
//
// The check continues under format version 4, which this group can reach before the sender has a leader.
func (s *State) checkRepeatedChunk(group int, content []byte, clock int64) {
	if s.accounts.lostValues == nil {
		return
	}
	r := &s.accounts.lostValues.inboxes[group]
	if clock > r.clock && !r.isFull {
		r.messages, r.requestHashes = nil, nil
	}
	if r.messages == nil {
		if s.HasVersion4() {
			return
		}
		r.messages, r.requestHashes = map[messageKey]bool{}, map[uint64]bool{}
	}
	isRepeated, hasRequest := false, false
	for key := range visitMessageKeys(content) {
		isRepeated = isRepeated || r.messages[key] || clock < r.clock && key.kind != kindAnswer
		hasRequest = hasRequest || key.kind == kindRequest
		if key.kind == kindPrepare || key.kind == kindCommit {
			r.messages[key] = true
		}
	}
	r.clock, r.isFull = max(r.clock, clock), len(content) >= chunkTargetBytes
	if hasRequest && !r.isFull {
		hash := xxh3.Hash(content)
		isRepeated, r.requestHashes[hash] = isRepeated || r.requestHashes[hash], true
	}
	if isRepeated {
		s.failAssertion("a chunk with clock %d repeats a message, so %s", clock, describeUnknownChunks(group))
	}
}
