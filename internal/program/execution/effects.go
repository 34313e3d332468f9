package execution

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

const (
	// maxUnindexedCounters is the number of counters up to which a linear search beats a map.
	maxUnindexedCounters = 8
	// maxBufferedEffectBytes bounds the memory of effects while a program runs. MaxEffectBytes itself
	// is checked at the end, where the reported size does not depend on the order of emission.
	maxBufferedEffectBytes = 16 * limits.MaxEffectBytes
	effectBytesSubject     = "size of the effects in bytes"
	effectCountSubject     = "number of effects"
)

// counterChange sums credits and debits separately, so that overflow does not depend on their order.
type counterChange struct {
	address       []byte
	credit, debit int64
}

// effectSet collects what a transaction changes if it commits.
type effectSet struct {
	// counters has one element per address. inlineCounters is its initial storage, and
	// counterIndexes indexes it once it is longer than maxUnindexedCounters.
	counters       []counterChange
	inlineCounters [2]counterChange
	counterIndexes map[string]int
	// others holds writes, messages and starts in program order.
	others        []*programpb.Effect
	bufferedBytes int
	lockedEntries map[string]*lockedEntry
	// unlockedWrites has the elements of others from WriteWithoutLock, by address.
	unlockedWrites map[string]*programpb.Effect
}

// CreditCounter adds amount, which is not negative, to the counter at address at commit.
// After an error nothing has changed.
func (e *Execution) CreditCounter(address []byte, amount int64) error {
	return addChecked(&e.getCounterChange(address).credit, amount, address)
}

// DebitCounter subtracts amount, which a reservation covers, from the counter at address at commit.
// The reservations on one address never exceed its value, so an overflow aborts the transaction.
func (e *Execution) DebitCounter(address []byte, amount int64) {
	e.RequireNoError(addChecked(&e.getCounterChange(address).debit, amount, address))
}

func addChecked(sum *int64, amount int64, address []byte) error {
	if amount > math.MaxInt64-*sum {
		name, key := keyspace.SplitAddress(address)
		return Errorf(abortcode.Overflow, "%s: the changes to key %q exceed the limit of %d", name, key[0], int64(math.MaxInt64))
	}
	*sum += amount
	return nil
}

func (e *Execution) getCounterChange(address []byte) *counterChange {
	e.requireActive()
	set := &e.effects
	if set.counterIndexes == nil {
		for index := range set.counters {
			if bytes.Equal(set.counters[index].address, address) {
				return &set.counters[index]
			}
		}
	} else if index, found := set.counterIndexes[string(address)]; found {
		return &set.counters[index]
	}
	e.checkEffectCount()
	if set.counters == nil {
		set.counters = set.inlineCounters[:0]
	}
	set.counters = append(set.counters, counterChange{address: address})
	if len(set.counters) > maxUnindexedCounters {
		if set.counterIndexes == nil {
			set.counterIndexes = map[string]int{}
		}
		for index := len(set.counterIndexes); index < len(set.counters); index++ {
			set.counterIndexes[string(set.counters[index].address)] = index
		}
	}
	return &set.counters[len(set.counters)-1]
}

// WriteWithoutLock replaces the map entry at address at commit. An empty value deletes.
func (e *Execution) WriteWithoutLock(address, value []byte) {
	e.requireActive()
	write := e.effects.unlockedWrites[string(address)]
	if write == nil {
		write = &programpb.Effect{Kind: programpb.EffectKind_EFFECT_KIND_WRITE, Address: address, Id: e.transactionID}
		e.AddEffect(write)
		if e.effects.unlockedWrites == nil {
			e.effects.unlockedWrites = map[string]*programpb.Effect{}
		}
		e.effects.unlockedWrites[string(address)] = write
	}
	e.addBufferedBytes(len(value) - len(write.Value))
	write.Value = value
}

// AddEffect adds a write, a message or a start. A message without an ID gets one at commit.
func (e *Execution) AddEffect(effect *programpb.Effect) {
	e.checkEffectCount()
	e.addBufferedBytes(effect.SizeVT())
	e.effects.others = append(e.effects.others, effect)
}

// checkEffectCount aborts the execution unless there is room for one more effect.
func (e *Execution) checkEffectCount() {
	effectCount := len(e.effects.counters) + len(e.effects.others) + 1
	e.RequireNoError(CheckLimit(effectCountSubject, effectCount, "MaxEffects", limits.MaxEffects))
}

func (e *Execution) addBufferedBytes(byteCount int) {
	e.effects.bufferedBytes += byteCount
	if e.effects.bufferedBytes > maxBufferedEffectBytes {
		e.RequireNoError(CheckLimit(effectBytesSubject, e.effects.bufferedBytes, "MaxEffectBytes", limits.MaxEffectBytes))
	}
}

// listEffects returns the effects in canonical order: by kind, address and, for starts, transaction
// ID. Effects that are equal in those stay in program order. The result aliases the workspace.
func (e *Execution) listEffects() ([]*programpb.Effect, error) {
	w := e.workspace
	w.additions = slices.Grow(w.additions[:0], len(e.effects.counters))[:len(e.effects.counters)]
	effects := w.effectList[:0]
	for index, change := range e.effects.counters {
		if delta := change.credit - change.debit; delta != 0 {
			w.additions[index] = programpb.Effect{Kind: programpb.EffectKind_EFFECT_KIND_ADD, Address: change.address, Delta: delta}
			effects = append(effects, &w.additions[index])
		}
	}
	effects = e.appendStageEffects(append(effects, e.effects.others...))
	w.effectList = effects
	slices.SortStableFunc(effects, compareEffects)

	effectBytes := 0
	for index, effect := range effects {
		if effect.Kind == programpb.EffectKind_EFFECT_KIND_MESSAGE && effect.Id == "" {
			effect.Id = deriveMessageID(e.transactionID, e.stage.committedCount, index)
		}
		effectBytes += effect.SizeVT()
	}
	return effects, cmp.Or(CheckLimit(effectCountSubject, len(effects), "MaxEffects", limits.MaxEffects),
		CheckLimit(effectBytesSubject, effectBytes, "MaxEffectBytes", limits.MaxEffectBytes))
}

func compareEffects(a, b *programpb.Effect) int {
	if a.Kind == programpb.EffectKind_EFFECT_KIND_START && b.Kind == a.Kind {
		return cmp.Compare(a.Id, b.Id)
	}
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), bytes.Compare(a.Address, b.Address))
}

// deriveMessageID returns an ID that no other effect of any transaction has.
func deriveMessageID(transactionID string, committedStageCount uint32, effectIndex int) string {
	suffix := "#" + strconv.Itoa(effectIndex)
	if committedStageCount > 0 {
		suffix = fmt.Sprintf("#%d.%d", committedStageCount+1, effectIndex)
	}
	if len(transactionID)+len(suffix) > limits.MaxIDBytes {
		return fmt.Sprintf("%x%s", sha256.Sum256([]byte(transactionID)), suffix)
	}
	return transactionID + suffix
}
