package checker

import (
	"cmp"
	"math/big"
	"math/bits"
	"sort"

	"github.com/gendry-freight/reprise/internal/freight/compact"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// int128 is a 128-bit integer, because sums of int64 amounts can overflow.
type int128 struct {
	high int64
	low  uint64
}

func newTotal(amount int64) int128 { return int128{amount >> 63, uint64(amount)} }

func (t int128) addTotal(other int128) int128 {
	low, carry := bits.Add64(t.low, other.low, 0)
	return int128{t.high + other.high + int64(carry), low}
}

func (t int128) subtractTotal(other int128) int128 {
	low, borrow := bits.Sub64(t.low, other.low, 0)
	return int128{t.high - other.high - int64(borrow), low}
}

func (t int128) compareTo(amount int64) int {
	other := newTotal(amount)
	return cmp.Or(cmp.Compare(t.high, other.high), cmp.Compare(t.low, other.low))
}

func (t int128) String() string {
	value := new(big.Int).Lsh(big.NewInt(t.high), 64)
	return value.Add(value, new(big.Int).SetUint64(t.low)).String()
}

// timeline sums amounts by time. Call addAmount for each, then accumulateAmounts once, then query.
type timeline []timelinePoint

type timelinePoint struct {
	at     trace.Time
	amount int128
}

func (t *timeline) addAmount(at trace.Time, amount int64) {
	*t = append(*t, timelinePoint{at, newTotal(amount)})
}

func (t timeline) accumulateAmounts() {
	compact.SortByKey(t, func(point *timelinePoint) int64 { return int64(point.at) })
	for index := 1; index < len(t); index++ {
		t[index].amount = t[index].amount.addTotal(t[index-1].amount)
	}
}

// sumBefore returns the sum of the amounts strictly before at.
func (t timeline) sumBefore(at trace.Time) int128 {
	count := sort.Search(len(t), func(index int) bool { return t[index].at >= at })
	if count == 0 {
		return int128{}
	}
	return t[count-1].amount
}

// sumUntil also includes the amounts at that very time.
func (t timeline) sumUntil(at trace.Time) int128 { return t.sumBefore(at + 1) }
