package participant

import (
	"bytes"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/accounts"
	"github.com/gendry-freight/reprise/internal/replica/engine/children"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/exchange"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
)

// checkEffects returns the reason why the transaction of p cannot apply effects now, or nil.
func (s *State) checkEffects(p *holds.Participation, effects []progress.Effect) *enginepb.Failure {
	var debits map[string]int64
	for i := range effects {
		switch e := &effects[i]; e.Kind {
		case progress.EffectAdd:
			if failure := s.counter.CheckCounterChange(p, e); failure != nil {
				return failure
			}
		case progress.EffectWrite:
			if p.SumGrants(e.Address).ExclusiveCount == 0 && len(e.GetWriterID()) == 0 {
				return core.NewFailure(abortcode.InvalidArgument, "the write to %s has no exclusive lock",
					core.DescribeAddress(e.Address))
			}
		case progress.EffectKeep:
			if debits == nil {
				debits = listDebits(effects)
			}
			if failure := checkKeepEffect(p, e, debits); failure != nil {
				return failure
			}
		case progress.EffectMessage, progress.EffectStart:
		default:
			return core.NewFailure(abortcode.InvalidArgument, "an effect has the unknown kind %d", e.Kind)
		}
	}
	return nil
}

// retainAccounts keeps the accounts of the effects of p in memory, because the entry of the outcome does not name them.
// applyEffects or discardEffects releases them.
func (s *State) retainAccounts(p *holds.Participation) {
	for i := range p.Effects {
		if e := &p.Effects[i]; e.ChangesAccount() {
			a := s.accounts.GetAccount(e.Address)
			a.Retain()
			a.PreparedCredit += p.GetPreparedCredit(e)
		}
	}
}

func (s *State) releaseAccount(p *holds.Participation, e *progress.Effect) *accounts.Account {
	a := s.accounts.GetAccount(e.Address)
	a.Release()
	a.PreparedCredit -= p.GetPreparedCredit(e)
	return a
}

// applyEffects commits the effects of p, which checkEffects has accepted.
func (s *State) applyEffects(p *holds.Participation, commit *exchange.Message) {
	s.Root.Clock = max(s.Root.Clock, commit.Timestamp)
	hasPreparedMessages := s.channel.EndPreparedMessages(p, commit)
	hasCheckedStarts := s.children.EndPreparedStarts(p.GetReference(), true)
	for i := range p.Effects {
		e := &p.Effects[i]
		switch e.Kind {
		case progress.EffectAdd:
			s.addToCounter(s.releaseAccount(p, e), e, commit.Timestamp)
		case progress.EffectWrite:
			change := accounts.Change{Address: e.Address, Timestamp: commit.Timestamp, Value: bytes.Clone(e.DecodeDetails().Value), WriterID: e.GetWriterID()}
			s.applyWrite(p, s.releaseAccount(p, e), change)
		case progress.EffectMessage:
			if !hasPreparedMessages {
				s.channel.AcceptUnpreparedMessage(e)
			}
		case progress.EffectStart:
			if !hasCheckedStarts {
				s.children.ScheduleStart(children.DecodeStart(e.Encoded))
			}
		}
	}
}

func (s *State) addToCounter(a *accounts.Account, e *progress.Effect, timestamp int64) {
	*s.changes = append(*s.changes, accounts.Change{Address: e.Address, Timestamp: timestamp, Delta: e.Delta, PreviousAmount: a.Amount})
	a.Amount += e.Delta
}

func (s *State) discardEffects(p *holds.Participation) {
	s.stopLeaseTimer(p)
	s.channel.EndPreparedMessages(p, nil)
	s.children.EndPreparedStarts(p.GetReference(), false)
	for i := range p.Effects {
		if e := &p.Effects[i]; e.ChangesAccount() {
			s.releaseAccount(p, e)
		}
	}
}
