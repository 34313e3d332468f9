package replica

import (
	"errors"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/leader"
)

const quarantinePageSize = 1024

// QuarantinePage is the result of engine.State.ListQuarantine.
type QuarantinePage struct {
	IDs        []string
	NextCursor uint64
}

// ListQuarantine passes the page that begins at cursor to done.
func (i *Inspector) ListQuarantine(cursor uint64, done func(QuarantinePage, *request.Error)) {
	ids, nextCursor := i.machine.state.ListQuarantine(cursor, quarantinePageSize)
	holdAnswer(i.leadership, request.NotLeader, done)(QuarantinePage{ids, nextCursor}, nil)
}

// EndQuarantine calls done once release is applied or refused.
func (i *Inspector) EndQuarantine(release *enginepb.QuarantineRelease, done func(struct{}, *request.Error)) {
	serving, answer := i.leadership.leader, holdAnswer(i.leadership, request.OutcomeUnknown, done)
	// With one release at a time, the state after its entry tells whether it was void.
	if i.leadership.releasingLeader == serving {
		done(struct{}{}, request.NewError(request.Unavailable, "group %d is ending another quarantine", i.self.Group))
		return
	}
	shard := keyspace.GetTransactionShard(release.TransactionId)
	if err := i.machine.checkShardIsServed(shard); err != nil {
		done(struct{}{}, err)
		return
	}
	if err := i.machine.state.CheckRelease(release); errors.Is(err, engine.ErrNotQuarantined) {
		answer(struct{}{}, request.NewError(request.NotFound, "%v", err))
		return
	} else if err != nil {
		answer(struct{}{}, request.NewError(request.FailedPrecondition, "%v", err))
		return
	}
	i.leadership.releasingLeader = serving
	serving.EndQuarantine(release, func(isApplied bool) {
		if !isApplied {
			done(struct{}{}, leader.NewUnconfirmedError(request.OutcomeUnknown, i.self))
			return
		}
		i.leadership.releasingLeader = nil
		if err := i.machine.checkShardIsServed(shard); err != nil {
			done(struct{}{}, err)
			return
		}
		if !errors.Is(i.machine.state.CheckRelease(release), engine.ErrNotQuarantined) {
			answer(struct{}{}, request.NewError(request.Unavailable, "the transaction has changed meanwhile"))
			return
		}
		i.logger.Info("an operator has ended a quarantine", "transaction", release.TransactionId)
		answer(struct{}{}, nil)
	})
}
