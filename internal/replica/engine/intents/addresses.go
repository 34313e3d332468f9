package intents

import (
	"bytes"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
)

// areEligible reports whether a DIRECT_COMMIT can carry each of the effects that belongs to another group than home, if the
// reservations cover the debits.
func areEligible(shardMap *keyspace.ShardMap, home int, effects []progress.Effect) bool {
	remoteCount := 0
	for i := range effects {
		if e := &effects[i]; e.GetOwner(shardMap) != home {
			remoteCount++
			if e.Kind != progress.EffectAdd || e.Delta > maxCredit || len(e.Encoded) > maxItemBytes || remoteCount > maxEffectCount {
				return false
			}
		}
	}
	return true
}

// AppendAddresses appends, once each, the counters of other groups than home whose value or free amount a commit of the
// eligible effects changes. The result shares memory with reservations and effects.
func AppendAddresses(addresses [][]byte, shardMap *keyspace.ShardMap, home int, reservations Reservations, effects []progress.Effect) [][]byte {
	firstIndex := len(addresses)
	for i := range effects {
		if e := &effects[i]; e.Kind == progress.EffectAdd && shardMap.GetOwner(e.Address) != home {
			addresses = append(addresses, e.Address)
		}
	}
	for item := range reservations.visitItems {
		isListed := slices.ContainsFunc(addresses[firstIndex:], func(address []byte) bool { return bytes.Equal(address, item.address) })
		if !isListed && shardMap.GetOwner(item.address) != home {
			addresses = append(addresses, item.address)
		}
	}
	return addresses
}

// PredictAddresses is AppendAddresses for a step that Apply has yet to check. It appends nothing unless that step ends its
// transaction with eligible effects.
func PredictAddresses(addresses [][]byte, shardMap *keyspace.ShardMap, home int, reservations Reservations, step *progress.Step) [][]byte {
	isCommit := len(step.Completion) > 0 && !step.IsMalformed && !step.IsCompletionMalformed && len(step.ErrorCode) == 0
	if !isCommit || step.HasContinuation || !areEligible(shardMap, home, step.Effects) {
		return addresses
	}
	return AppendAddresses(addresses, shardMap, home, reservations, step.Effects)
}
