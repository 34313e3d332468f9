package admission

import "time"

// windowInterval covers the time from the admission of a step to its commit, and from a write to the status that measures it.
const windowInterval = 500 * time.Millisecond

// recentAmounts sums what was added in the present and the previous window. The zero value is empty.
type recentAmounts[Key comparable] struct{ previous, present map[Key]int }

func (r *recentAmounts[Key]) addAmount(key Key, amount int) {
	if amount == 0 {
		return
	}
	if r.present == nil {
		r.present = map[Key]int{}
	}
	r.present[key] += amount
}

func (r *recentAmounts[Key]) getAmount(key Key) int { return r.previous[key] + r.present[key] }

func (r *recentAmounts[Key]) beginWindow() { r.previous, r.present = r.present, nil }
