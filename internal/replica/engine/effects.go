package engine

import (
	"bytes"
	"math"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// changesAccount reports whether e changes a counter or a map entry.
func (e *effect) changesAccount() bool { return e.kind == effectAdd || e.kind == effectWrite }

// getOwner returns the group that checks and applies e.
func (e *effect) getOwner(shardMap *keyspace.ShardMap) int {
	if e.kind == effectStart {
		return shardMap.GetHome(e.decodeDetails().Id)
	}
	return shardMap.GetOwner(e.address)
}

// checkEffects returns the reason why the transaction of p cannot apply effects now, or nil.
func (s *State) checkEffects(p *participation, effects []effect) *enginepb.Failure {
	for i := range effects {
		switch e := &effects[i]; e.kind {
		case effectAdd:
			if failure := s.checkCounterChange(p, e); failure != nil {
				return failure
			}
		case effectWrite:
			if p.sumGrants(e.address).exclusiveCount == 0 {
				return newFailure(abortcode.InvalidArgument, "the write to %s has no exclusive lock",
					describeAddress(e.address))
			}
		case effectMessage, effectStart:
		default:
			return newFailure(abortcode.InvalidArgument, "an effect has the unknown kind %d", e.kind)
		}
	}
	return nil
}

func (s *State) checkCounterChange(p *participation, e *effect) *enginepb.Failure {
	if e.delta < 0 {
		if reserved := p.sumGrants(e.address).reserved; reserved+e.delta < 0 {
			return newFailure(abortcode.InvalidArgument, "the change of %d to %s exceeds the reservation of %d",
				e.delta, describeAddress(e.address), reserved)
		}
		return nil
	}
	if a := s.accounts.getAccount(e.address); e.delta > math.MaxInt64-max(0, a.amount)-a.preparedCredit {
		return newFailure(abortcode.Overflow, "adding %d to %s would exceed the limit of %d",
			e.delta, describeAddress(e.address), int64(math.MaxInt64))
	}
	return nil
}

// retainAccounts keeps the accounts of the effects of p in memory, because the entry of the outcome does not name them.
// applyEffects or discardEffects releases them.
func (s *State) retainAccounts(p *participation) {
	for i := range p.effects {
		if e := &p.effects[i]; e.changesAccount() {
			a := s.accounts.getAccount(e.address)
			a.retain()
			a.preparedCredit += p.getPreparedCredit(e)
		}
	}
}

func (s *State) releaseAccount(p *participation, e *effect) *account {
	a := s.accounts.getAccount(e.address)
	a.release()
	a.preparedCredit -= p.getPreparedCredit(e)
	return a
}

// getPreparedCredit returns the amount for which the prepare of p keeps room in the counter of e.
func (p *participation) getPreparedCredit(e *effect) int64 {
	if p.prepareTimestamp == 0 || e.kind != effectAdd {
		return 0
	}
	return max(0, e.delta)
}

// applyEffects commits the effects of p, which checkEffects has accepted.
func (s *State) applyEffects(p *participation, commit *groupMessage, mayHaveRunInSource bool) {
	s.root.Clock = max(s.root.Clock, commit.timestamp)
	s.exemptRepeatedChanges(p)
	hasPreparedMessages := s.endPreparedMessages(p, commit)
	hasCheckedStarts := s.endPreparedStarts(p.getReference(), true, mayHaveRunInSource)
	for i := range p.effects {
		e := &p.effects[i]
		change := Change{Address: e.address, Timestamp: commit.timestamp}
		switch e.kind {
		case effectAdd:
			a := s.releaseAccount(p, e)
			change.Delta, change.PreviousAmount = e.delta, a.amount
			a.amount, s.result.Changes = a.amount+e.delta, append(s.result.Changes, change)
		case effectWrite:
			change.Value = bytes.Clone(e.decodeDetails().Value)
			a := s.releaseAccount(p, e)
			s.quarantineReplacedValue(p, a, change.Value)
			a.value = change.Value
			s.result.Changes = append(s.result.Changes, change)
		case effectMessage:
			if !hasPreparedMessages {
				s.acceptEffectMessage(e, s.createMessage(s.takeMessagePosition(e.address, 0)), 0)
			}
		case effectStart:
			if !hasCheckedStarts {
				s.scheduleStart(decodeStart(e.encoded), mayHaveRunInSource)
			}
		}
	}
}

func (s *State) acceptEffectMessage(e *effect, m *storedMessage, age int64) {
	details := e.decodeDetails()
	s.acceptMessage(&enginepb.MessageContent{
		Address: e.address, Id: details.Id, Sender: details.Sender, Payload: details.Value,
		Attributes: details.Attributes,
	}, details.Duration, age, details.Consumers, m)
}

func (s *State) discardEffects(p *participation) {
	s.endPreparedMessages(p, nil)
	s.endPreparedStarts(p.getReference(), false, false)
	for i := range p.effects {
		if e := &p.effects[i]; e.changesAccount() {
			s.releaseAccount(p, e)
		}
	}
}
