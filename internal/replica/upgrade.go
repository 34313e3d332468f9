package replica

import (
	"fmt"

	"github.com/gendry-freight/reprise/internal/consensus"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/version2"
)

// A group of format version 2 is upgraded by restarting its nodes on this release:
//
//  1. Each replica loads its snapshot and replays its log with package version2. Its stateMachine meanwhile has an
//     empty state, so the components treat the group as a new one, which serves nothing and writes no snapshot.
//  2. An elected replica waits, as in a new group, until a majority of every other group has confirmed the shard map.
//     Only nodes of this release can, so the first release remains usable until the whole cluster has been restarted.
//  3. It proposes an entry of version 3 without commands. Each replica converts its state before that entry.
//
// The conversion depends only on the log. A replica that restarts before its next snapshot repeats it.

// prepareStateFor reports whether the entry at index is for package engine, and converts the state before the first
// such entry. Otherwise it has replayed the entry, or has failed.
func (r *Replica) prepareStateFor(index uint64, data []byte) (isReady bool) {
	if !r.machine.isNewGroup() {
		return true
	}
	defer r.recoverApplyFailure(index)
	var err error
	if isVersion2Entry(data) {
		err = r.machine.replayVersion2Entry(data)
	} else {
		err = r.convertState(index)
		isReady = err == nil
	}
	if err != nil {
		r.stopForReplacement(fmt.Errorf("applying log entry %d: %w", index, err))
	}
	return isReady
}

// convertState has no effect in a group that began at a later version.
func (r *Replica) convertState(index uint64) error {
	if r.machine.version2 == nil {
		return nil
	}
	r.config.Logger.Info("converting the state from format version 2", "index", index)
	blocks := r.machine.version2.blocks
	if err := r.machine.convertVersion2(); err != nil {
		return err
	}
	for _, block := range blocks {
		r.history.Append(block.sequence, block.encoded)
	}
	r.announceState()
	r.consensus.RequestSnapshot()
	r.config.Logger.Info("converted the state", "open_transactions", r.machine.state.GetUsage().OpenTransactionCount)
	return nil
}

// proposeConversion proposes one entry per term. It is a full audit, so replicas compare the converted states at once.
func (r *Replica) proposeConversion(status consensus.Status) {
	if replay := r.machine.version2; status.Serving && replay.proposalTerm != status.Term {
		entry := &enginepb.Entry{FormatVersion: version2.NextFormatVersion, FullAudit: true}
		if r.consensus.Propose(wire.Encode(entry)) == nil {
			replay.proposalTerm = status.Term
		}
	}
}
