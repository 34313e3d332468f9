package checker

import (
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// intentKey identifies the intents of one home on one counter of an owner.
type intentKey struct {
	owner, home int
	address     string
}

// grant is an intent that the committed log of its owner has.
type grant struct {
	id, sequence uint64
	clock        int64
}

// recordIntents follows the Apply of entry.
func (c *Checker) recordIntents(g *groupLog, entry *enginepb.Entry, result *engine.Result) {
	for position, request := range entry.IntentRequests {
		answer, home := result.IntentAnswers[position], int(request.Group)
		for index, address := range request.Addresses {
			if slices.Contains(answer.RefusedIndexes, uint32(index)) {
				c.countEvent("refused intent")
				continue
			}
			key, floor := intentKey{g.group, home, string(address)}, g.state.GetStream(home).ReceivedIntentFloor
			live := slices.DeleteFunc(c.grants[key], func(earlier grant) bool { return earlier.id < floor })
			if len(live) > 0 {
				c.countEvent("renewed intent")
			}
			c.grants[key] = append(live, grant{request.Id, answer.Sequence, answer.Clock})
		}
	}
	c.config.Coverage["direct commit"] += result.DirectCommitCount
	c.config.Coverage["prepare instead of intents"] += result.IntentFallbackCount
	checkCoveredEffects(g.group, result)
}

func checkCoveredEffects(group int, result *engine.Result) {
	if result.UncoveredEffectCount > 0 {
		Fail(CheckIntent, "group %d applies %d effects that have neither a prepare nor an intent", group, result.UncoveredEffectCount)
	}
}

// checkNamedIntents precedes the Apply of decision. The decision must cover a committed grant for each counter of the owners
// that it names. It ignores an owner whose named ID has ended, because Apply does not rely on that.
func (c *Checker) checkNamedIntents(g *groupLog, decision *enginepb.Decision) {
	stored := g.state.FindTransaction(decision.Transaction)
	if len(decision.IntentGroups) == 0 || stored == nil || !stored.Ending.GetAwaitsIntents() {
		return
	}
	for _, address := range c.transactions[stored.Id].listCounters(stored.Ending.Completion) {
		owner := g.state.GetShardMap().GetOwner(address)
		index := slices.Index(decision.IntentGroups, uint32(owner))
		if index < 0 || decision.IntentIds[index] < g.state.GetStream(owner).IntentFloor {
			continue
		}
		grants := c.grants[intentKey{owner, g.group, string(address)}]
		if !slices.ContainsFunc(grants, func(granted grant) bool {
			return granted.id >= decision.IntentIds[index] && granted.sequence <= decision.IntentSequences[index] && granted.clock <= decision.IntentClock
		}) {
			Fail(CheckIntent, "the decision {%v} on transaction %q covers none of the intents %+v that group %d has granted on %q",
				decision, stored.Id, grants, owner, address)
		}
	}
}

// listCounters returns the addresses that t has reserved, or that its encoded completion changes.
func (t *transaction) listCounters(encodedCompletion []byte) (addresses [][]byte) {
	var completion programpb.Completion
	decodeMessage(encodedCompletion, &completion)
	for _, effect := range completion.Effects {
		if effect.Kind == programpb.EffectKind_EFFECT_KIND_ADD {
			addresses = append(addresses, effect.Address)
		}
	}
	for _, choice := range t.choices {
		if choice.Kind == programpb.OperationKind_OPERATION_KIND_RESERVE && choice.Status == programpb.ChoiceStatus_CHOICE_STATUS_OK {
			addresses = append(addresses, t.operations[operationKey{choice.Operation, choice.Digest}].Address)
		}
	}
	return addresses
}

// describeLiveIntents returns "" unless a group has an intent.
func (c *Checker) describeLiveIntents() string {
	for _, g := range c.groups {
		for home := range g.state.GetStreamCount() {
			if g.state.HasIntents(home) {
				return fmt.Sprintf("group %d has intents of group %d", g.group, home)
			}
		}
	}
	return ""
}
