package checker

import (
	"bytes"
	"cmp"

	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/memory"
	"github.com/gendry-freight/reprise/internal/replica/rowstore"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/statediff"
)

// reloadInterval is the number of log entries between two calls of checkRebuiltIndexes.
const reloadInterval = 64

// checkRebuiltIndexes requires that a replica which loads the state of g, with all rows in segments, derives the indexes of g.
func (c *Checker) checkRebuiltIndexes(g *groupLog) {
	fileSystem := simulation.NewDisk(1).Mount()
	reloadState := func(source *engine.State) (*engine.State, error) {
		loaded := c.newState(g.group)
		store := memory.NewCellStore(memory.CellStoreConfig{Files: rowstore.New(fileSystem, "/rows"), CacheBytes: 1, KeepsAllSummaries: true})
		loaded.AttachData(g.data)
		loaded.AttachCellStore(store)
		var dump bytes.Buffer
		frozen := source.Freeze()
		defer frozen.Release()
		return loaded, cmp.Or(frozen.Dump(&dump), loaded.Load(&dump), store.RunJobs())
	}
	spilled, spillErr := reloadState(g.state)
	loaded, loadErr := reloadState(spilled)
	if err := cmp.Or(spillErr, loadErr, statediff.Compare(loaded, g.state)); err != nil {
		Fail(CheckInvariant, "after a load of the state at index %d: %v", g.lastIndex, err)
	}
}
