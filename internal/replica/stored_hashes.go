package replica

// A logged confirmation delays each output by a second round trip. Where that is long, followers instead sync the state
// hash after each entry before they report it, and the outputs of a committed entry leave once three followers have
// stored the leader's hash (journal/stored-hashes.md). The log gets the hash afterwards. Until then, two rules keep a
// replay that differs from serving:
//
//  1. A replica whose replay contradicts a hash on its own disk confirms no state, while a majority may have that hash.
//  2. A new leader starts only once its peers' statuses show that no majority can have stored a hash other than its own.
//
// A single replica's hash may come from damaged memory. It stops no other replica, unless two more are unreachable.

import (
	"fmt"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/attestation"
)

// maxStoredHashes exceeds the entries between an append and the commit of its confirmation. An entry beyond it waits
// for that commit.
const maxStoredHashes = 64

// entryHash is the attested state hash after the log entry with Index and Term, which need not have committed.
type entryHash struct{ Index, Term, Hash uint64 }

func (h entryHash) contradicts(other entryHash) bool {
	return h.Index == other.Index && h.Term == other.Term && h.Hash != other.Hash
}

func encodeHashes(hashes []entryHash) (encoded []*peerpb.StateHash) {
	for _, hash := range hashes {
		encoded = append(encoded, &peerpb.StateHash{Index: hash.Index, Term: hash.Term, Hash: hash.Hash})
	}
	return encoded
}

// storedHashes holds each hash that the replica has reported as stored, until a logged confirmation covers its index.
type storedHashes struct {
	Count    uint8
	Elements [maxStoredHashes]entryHash
	// IsIncomplete is set from a start without the file until the replica applies a confirmation of the present term.
	IsIncomplete bool
}

func (h *storedHashes) listHashes() []entryHash { return h.Elements[:min(h.Count, maxStoredHashes)] }

func (c *replayCheck) deleteCoveredHashes(confirmedIndex uint64) {
	isCovered := func(hash entryHash) bool { return hash.Index <= confirmedIndex }
	c.hashes.Count = uint8(len(slices.DeleteFunc(c.hashes.listHashes(), isCovered)))
}

// tryStoreHash reports whether a call of reportHashes will follow.
func (c *replayCheck) tryStoreHash(hash entryHash) bool {
	if c.hashes.Count >= maxStoredHashes || c.hashes.IsIncomplete || c.isPending() {
		return false
	}
	c.hashes.Elements[c.hashes.Count] = hash
	c.hashes.Count++
	c.unwrittenHashes = append(c.unwrittenHashes, hash)
	c.startWrite()
	return true
}

// hasUnconfirmedEntry reports whether the last applied entry lacks a logged confirmation.
func (c *replayCheck) hasUnconfirmedEntry() bool {
	return c.latest.Index > c.confirmed.Index && c.recentHashes[c.latest.Index%recentHashCount].Index != 0
}

// checkStoredHashes reports whether no majority can have stored a hash that differs from this replica's. statuses has
// those of the replicas that report no further hash to an earlier leader. contradiction is nil if only statuses are missing.
func (c *replayCheck) checkStoredHashes(statuses []*peerpb.Status) (isClear bool, contradiction error) {
	if !c.hasUnconfirmedEntry() {
		return true, nil
	}
	// A replica that has lost its disk may have had any hash, like one without a status.
	holderCounts, unknownCount := map[entryHash]int{}, platform.GroupSize-len(statuses)
	for _, status := range statuses {
		if status.MayLackStoredHashes {
			unknownCount++
		}
	}
	for _, status := range statuses {
		for _, encoded := range status.StoredHashes {
			stored, own := entryHash{encoded.Index, encoded.Term, encoded.Hash}, c.recentHashes[encoded.Index%recentHashCount]
			if stored.Index <= c.confirmed.Index || !own.contradicts(stored) {
				continue
			}
			holderCounts[stored]++
			if holderCounts[stored]+unknownCount >= platform.Majority {
				return false, newContradictionError(stored)
			}
		}
	}
	// After three disks were lost in turn, no further status could tell more.
	return unknownCount < platform.Majority || len(statuses) == platform.GroupSize, nil
}

func newContradictionError(stored entryHash) error {
	return fmt.Errorf("%w: the replay of the log differs from its first application, which had the state hash %016x at log index %d",
		errNoCommonHash, stored.Hash, stored.Index)
}

// checkStoredHashes is replayCheck.checkStoredHashes with the statuses of term or a later one.
func (r *Replica) checkStoredHashes(term uint64) (isClear bool, contradiction error) {
	own := &peerpb.Status{}
	r.fillStoredHashes(own)
	statuses := slices.DeleteFunc(r.statuses.listStatuses(), func(status *peerpb.Status) bool { return status.Term < term })
	return r.replayCheck.checkStoredHashes(append(statuses, own))
}

// reviewContradiction returns an error while a stored hash keeps this replica from confirming, or from leading. It ends
// the former once no majority can have that hash: if all replicas were damaged, no confirmation would do so.
func (r *Replica) reviewContradiction() error {
	c, status := r.replayCheck, r.consensus.GetStatus()
	if !c.isContradicted() && (!status.Serving || r.leadership.term == status.Term) {
		return nil
	}
	isClear, contradiction := r.checkStoredHashes(status.Term)
	if isClear && status.Term > c.contradicted.Term {
		c.contradicted = entryHash{}
	}
	if c.isContradicted() {
		return newContradictionError(c.contradicted)
	}
	return contradiction
}

// completeStoredHashes takes the term of an entry with a confirmation. The present leader's covers what a lost disk had.
func (r *Replica) completeStoredHashes(term uint64) {
	if hashes := &r.replayCheck.hashes; hashes.IsIncomplete {
		status := r.consensus.GetStatus()
		hashes.IsIncomplete = term != status.Term || status.LeaderSlot == platform.NoSlot
	}
}

func (r *Replica) fillStoredHashes(status *peerpb.Status) {
	hashes, consensusStatus := &r.replayCheck.hashes, r.consensus.GetStatus()
	status.StoredHashes, status.MayLackStoredHashes = encodeHashes(hashes.listHashes()), hashes.IsIncomplete && consensusStatus.HasRejoined
	status.Term, status.RequestsStoredHashes = consensusStatus.Term, r.IsLeading() && r.gainsFromStoredHashes()
}

// gainsFromStoredHashes compares one round trip to three followers, and a sync that may wait for that of the log, with
// two round trips to two followers.
func (r *Replica) gainsFromStoredHashes() bool {
	var roundTrips []time.Duration
	for slot := range platform.GroupSize {
		member := r.statuses.describeMember(slot)
		if slot != r.config.Self.Slot && member.SkipReason == attestation.NotSkipped && !member.IsRoundTripUnknown {
			roundTrips = append(roundTrips, member.RoundTrip)
		}
	}
	if len(roundTrips) < platform.Majority {
		return false
	}
	slices.Sort(roundTrips)
	second, third := roundTrips[platform.Majority-2], roundTrips[platform.Majority-1]
	syncDuration, _ := r.consensus.GetWriteDurations()
	return r.isDistant() && third+syncDuration <= 2*second
}

// reportAppliedHash sends the hash of an entry that this follower has just applied, at once or after it is stored.
func (r *Replica) reportAppliedHash(hash entryHash) {
	r.appliedHash.Index, r.appliedHash.Term, r.appliedHash.Hash = hash.Index, hash.Term, hash.Hash
	status := r.consensus.GetStatus()
	isRequested := status.LeaderSlot != platform.NoSlot && r.statuses.getStatus(status.LeaderSlot).GetRequestsStoredHashes()
	if !isRequested || hash.Term != status.Term || !r.mayConfirm() || !r.replayCheck.tryStoreHash(hash) {
		r.sendConfirmation(nil)
	}
}
