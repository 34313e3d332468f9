package checker

import (
	"cmp"
	"math/big"
	"math/bits"
	"slices"
	"sort"

	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// total is a 128-bit integer, because sums of int64 amounts can overflow.
type total struct {
	high int64
	low  uint64
}

func newTotal(amount int64) total { return total{amount >> 63, uint64(amount)} }

func (t total) addTotal(other total) total {
	low, carry := bits.Add64(t.low, other.low, 0)
	return total{t.high + other.high + int64(carry), low}
}

func (t total) subtractTotal(other total) total {
	low, borrow := bits.Sub64(t.low, other.low, 0)
	return total{t.high - other.high - int64(borrow), low}
}

func (t total) compareTo(amount int64) int {
	other := newTotal(amount)
	return cmp.Or(cmp.Compare(t.high, other.high), cmp.Compare(t.low, other.low))
}

func (t total) String() string {
	value := new(big.Int).Lsh(big.NewInt(t.high), 64)
	return value.Add(value, new(big.Int).SetUint64(t.low)).String()
}

// timeline sums amounts by time. Call addAmount for each, then accumulateAmounts once, then query.
type timeline []timelinePoint

type timelinePoint struct {
	at     trace.Time
	amount total
}

func (t *timeline) addAmount(at trace.Time, amount int64) {
	*t = append(*t, timelinePoint{at, newTotal(amount)})
}

func (t timeline) accumulateAmounts() {
	slices.SortFunc(t, func(a, b timelinePoint) int { return cmp.Compare(a.at, b.at) })
	for index := 1; index < len(t); index++ {
		t[index].amount = t[index].amount.addTotal(t[index-1].amount)
	}
}

// sumBefore returns the sum of the amounts strictly before at.
func (t timeline) sumBefore(at trace.Time) total {
	count := sort.Search(len(t), func(index int) bool { return t[index].at >= at })
	if count == 0 {
		return total{}
	}
	return t[count-1].amount
}

// sumUntil also includes the amounts at that very time.
func (t timeline) sumUntil(at trace.Time) total { return t.sumBefore(at + 1) }
