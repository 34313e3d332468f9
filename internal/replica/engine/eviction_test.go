package engine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/testing/statediff"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// The state that has written each log has kept its records decoded.
func TestRandomStepsDoNotDependOnEviction(t *testing.T) {
	for seed := range uint64(24) {
		generator := stepGenerator{Rand: rand.New(rand.NewPCG(seed, 1)), breaksRules: seed%2 == 1}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c := runRandomSteps(t, generator, []int{core.DefaultWorkLimit, 1}[seed/16], func(c *cluster) { c.checksInvariants = false })
			for group, log := range c.logs {
				cached, evicting := New(group, len(c.logs)), New(group, len(c.logs))
				evicting.EnableEagerEviction()
				for _, state := range []*State{cached, evicting} {
					copyParameters(state, c.states[group])
					state.AttachData(mapData{})
				}
				for index, entry := range log {
					if !bytes.Equal(applyEncoded(cached, entry).EncodedBlock, applyEncoded(evicting, entry).EncodedBlock) || cached.GetHash() != evicting.GetHash() {
						t.Fatalf("entry %d of group %d has another result after an eviction: %v", index, group, statediff.Compare(evicting, cached))
					}
					if index%8 == 0 {
						testkit.RequireNoError(t, statediff.Compare(reloadState(t, cached), cached))
					}
				}
			}
		})
	}
}
