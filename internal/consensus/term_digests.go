package consensus

import (
	"cmp"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
)

// maxSentDigestCount bounds RaftMessage.TermDigests.
const maxSentDigestCount = 16

// termDigests identifies the leader of each committed term by its first entry with data, which contains a time. Raft
// compares entries only by term and index, and a disk that has forgotten an election lets a term have a second leader.
type termDigests struct {
	// known is in ascending order. It lacks a term in whose first entries a snapshot lies.
	known []*consensuspb.TermDigest
	// isPending is set from the first entry of a term until its first one with data.
	isPending bool
}

func (d *termDigests) recordEntry(committed *raftpb.Entry, isFirstOfTerm bool) {
	if isFirstOfTerm {
		d.isPending = len(d.known) == 0 || d.known[len(d.known)-1].Term < committed.GetTerm()
	}
	if d.isPending && committed.GetType() == raftpb.EntryNormal && len(committed.GetData()) > 0 {
		d.known = d.known[max(0, len(d.known)+1-maxTermEndCount):]
		d.known = append(d.known, &consensuspb.TermDigest{Term: committed.GetTerm(), Digest: xxh3.Hash(committed.GetData())})
		d.isPending = false
	}
}

// recordStoredDigests covers the committed entries that are yet to be replayed, because raft already takes appends
// meanwhile. It leaves errors to the replay.
func (n *Node) recordStoredDigests() {
	digests, commitIndex := &n.snapshots.termDigests, n.hardState.commit
	for index, term := n.applied.index+1, n.applied.term; index <= commitIndex; index++ {
		if !digests.isPending {
			index += uint64(sort.Search(int(commitIndex-index), func(offset int) bool { return getPosition(n.log, index+uint64(offset)).term > term }))
		}
		entries, err := n.log.GetEntries(index, index+1, maxApplyBytes)
		if err != nil {
			break
		}
		digests.recordEntry(entries[0], entries[0].GetTerm() != term)
		term = entries[0].GetTerm()
	}
	digests.isPending = false
}

func (d *termDigests) findTerm(term uint64) (position int, exists bool) {
	return slices.BinarySearchFunc(d.known, term, func(known *consensuspb.TermDigest, term uint64) int { return cmp.Compare(known.Term, term) })
}

// listUpTo returns a copy.
func (d *termDigests) listUpTo(lastTerm uint64) []*consensuspb.TermDigest {
	position, _ := d.findTerm(lastTerm + 1)
	return slices.Clone(d.known[:position])
}

func (d *termDigests) listFrom(firstTerm uint64) []*consensuspb.TermDigest {
	position, _ := d.findTerm(firstTerm)
	return d.known[position:min(position+maxSentDigestCount, len(d.known))]
}

func (d *termDigests) listLatest() []*consensuspb.TermDigest {
	return d.known[max(0, len(d.known)-maxSentDigestCount):]
}

// findReusedTerm returns the first term for which others has another digest.
func (d *termDigests) findReusedTerm(others []*consensuspb.TermDigest) (term uint64, exists bool) {
	for _, other := range others {
		if position, isKnown := d.findTerm(other.Term); isKnown && d.known[position].Digest != other.Digest {
			return other.Term, true
		}
	}
	return 0, false
}
