package engine

import (
	"testing"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
)

func TestRepeatedDebitsAreExemptOnlyInConvertedGroup(t *testing.T) {
	commitDebits := func(lastVersion2Sequence uint64, debitCount int) (panicValue any) {
		defer func() { panicValue = recover() }()
		state, p := New(0, 1), &participation{}
		state.AttachData(mapData{})
		state.root.LastVersion2Sequence = lastVersion2Sequence
		for range debitCount {
			p.effects = append(p.effects, effect{kind: effectAdd, address: keyspace.NewAddress(keyspace.Counter, "accounts", "a"), delta: -1})
		}
		state.beginEntry()
		state.retainAccounts(p)
		state.applyEffects(p, &groupMessage{timestamp: 1}, false)
		state.endEntry()
		return nil
	}
	if panicValue := commitDebits(1, 2); panicValue != nil {
		t.Errorf("repeated debits in a converted group panic with %v", panicValue)
	}
	if commitDebits(0, 2) == nil || commitDebits(1, 1) == nil {
		t.Error("the assertion accepts a negative counter that format version 2 cannot have caused")
	}
}
