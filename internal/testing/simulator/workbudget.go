package simulator

import (
	"reflect"

	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// setWorkBudget applies Options.WorkBudget, before state gets its next entry.
func (c *Cluster) setWorkBudget(state *engine.State) {
	if budget := c.options.WorkBudget; budget != 0 {
		state.SetWorkLimit(budget)
	}
}

// hasExhaustedWorkBudget reports whether the last entry of state may have left due timers for lack of budget.
func (c *Cluster) hasExhaustedWorkBudget(state *engine.State) bool {
	budget := c.options.WorkBudget
	return budget != 0 && getField(reflect.ValueOf(state), "shared", "UsedWork").Int() >= int64(budget)
}

func getWorkBudget(state *engine.State) int {
	return int(getField(reflect.ValueOf(state), "shared", "WorkLimit").Int())
}
