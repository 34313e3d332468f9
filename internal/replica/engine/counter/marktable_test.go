package counter

import (
	"bufio"
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/holds"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/memory"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// markModel maps an address and a sequence to an amount.
type markModel map[string]map[uint64]uint64

func (m markModel) listMarks(address string) (marks []undecidedMark, sum int64) {
	for _, sequence := range slices.Sorted(maps.Keys(m[address])) {
		marks = append(marks, undecidedMark{sequence, m[address][sequence]})
		sum = int64(min(uint64(sum)+m[address][sequence], math.MaxInt64))
	}
	return marks, sum
}

func (m markModel) awaitsUndecided(h *holds.Hold, missingAmount int64, firstAwaitedMark uint64) bool {
	marks, sum := m.listMarks(string(h.Address))
	if sum < missingAmount || (h.BlockingTimestamp != noBlockingTimestamp && marks[0].sequence < firstAwaitedMark) {
		return false
	}
	marks = slices.DeleteFunc(marks, func(mark undecidedMark) bool { return h.Position != 0 && mark.sequence >= h.Position })
	for _, mark := range marks {
		missingAmount = max(0, missingAmount-int64(mark.amount))
	}
	return missingAmount == 0 || len(marks) >= MaxSummedMarks
}

func dumpMarks(t *testing.T, table *markTable) []byte { return dumpView(t, table.FreezeContent()) }

func dumpView(t *testing.T, view memory.View) []byte {
	var dump bytes.Buffer
	writer := bufio.NewWriter(&dump)
	testkit.RequireNoError(t, view.Dump(writer))
	testkit.RequireNoError(t, writer.Flush())
	return dump.Bytes()
}

// requireEqualMarks also compares table with one that gets the same marks in another order.
func requireEqualMarks(t *testing.T, table *markTable, model markModel) {
	t.Helper()
	var rebuilt markTable
	for address := range model {
		expected, expectedSum := model.listMarks(address)
		for _, mark := range slices.Backward(expected) {
			rebuilt.addAmount([]byte(address), mark.sequence, int64(mark.amount))
		}
		counter := table.findCounter([]byte(address))
		if (counter == nil) != (len(expected) == 0) {
			t.Fatalf("findCounter(%q) returned %v, expected %d marks", address, counter, len(expected))
		}
		if counter != nil && (!slices.Equal(slices.Collect(counter.visitMarks), expected) || counter.getSum() != expectedSum) {
			t.Fatalf("%q has %v with the sum %d, expected %v with %d", address, counter.blocks, counter.getSum(), expected, expectedSum)
		}
	}
	if table.GetHash() != rebuilt.GetHash() || table.GetCount() != rebuilt.GetCount() ||
		!bytes.Equal(dumpMarks(t, table), dumpMarks(t, &rebuilt)) {
		t.Fatal("the hash, the count or the dump depends on the order of writes")
	}
}

func TestMarkTableMatchesModel(t *testing.T) {
	random, s, model := rand.New(rand.NewPCG(1, 2)), &State{Shared: core.NewShared(0, 1, nil)}, markModel{}
	amounts := []int64{0, 1, 2, 3, 100, math.MaxUint32, math.MaxInt64}
	frozen, frozenDump := s.marks.FreezeContent(), dumpMarks(t, &s.marks)
	for step := range 60_000 {
		// Two counters have several blocks, and only the first has small sums. Some addresses exceed addressStorage.
		counterIndex, sequenceCount, amountCount := random.IntN(3), uint64(600), len(amounts)
		if counterIndex == 0 {
			amountCount -= 2
		} else if counterIndex == 2 {
			counterIndex, sequenceCount = 2+random.IntN(100), 3
		}
		address, sequence := fmt.Sprintf("%0*d", counterIndex, counterIndex), 1+random.Uint64N(sequenceCount)
		if model[address] == nil {
			model[address] = map[uint64]uint64{}
		}
		buffer := []byte(address)
		if isGrowing := step%15_000 < 3000; isGrowing && random.IntN(5) > 0 {
			amount := amounts[random.IntN(amountCount)]
			s.marks.addAmount(buffer, sequence, amount)
			model[address][sequence] = min(model[address][sequence]+uint64(amount), math.MaxInt64)
		} else {
			s.marks.deleteMark(buffer, sequence)
			delete(model[address], sequence)
		}
		clear(buffer) // The table must not retain its argument.
		if step%11 == 0 {
			h := &holds.Hold{Position: random.Uint64N(sequenceCount) * random.Uint64N(2), BlockingTimestamp: -random.Int64N(2)}
			h.Kind, h.Address = progress.OperationReserve, []byte(address)
			s.Root.FirstAwaitedMark = random.Uint64N(4)
			missingAmount := 1 + random.Int64N(1<<random.IntN(63))>>(40*random.IntN(2))
			if expected := model.awaitsUndecided(h, missingAmount, s.Root.FirstAwaitedMark); s.awaitsUndecided(h, missingAmount) != expected {
				t.Fatalf("step %d: awaitsUndecided(%+v, %d) differs from %t", step, h, missingAmount, expected)
			}
		}
		if step%251 == 0 {
			requireEqualMarks(t, &s.marks, model)
			if !bytes.Equal(dumpView(t, frozen), frozenDump) {
				t.Fatalf("step %d: a write has changed a frozen view", step)
			}
			frozen, frozenDump = s.marks.FreezeContent(), dumpMarks(t, &s.marks)
		}
		if step%8999 == 0 {
			dump := dumpMarks(t, &s.marks)
			if new(markTable).Load(bufio.NewReader(bytes.NewReader(dump[:len(dump)-1]))) == nil {
				t.Fatal("Load accepted a truncated dump")
			}
			s.marks = markTable{}
			testkit.RequireNoError(t, s.marks.Load(bufio.NewReader(bytes.NewReader(dump))))
		}
	}
}

func TestMarksRarelyAllocate(t *testing.T) {
	const contractCount, undecidedCount = 4000, 500
	var table markTable
	var addresses [][]byte
	for index := range contractCount {
		addresses = append(addresses, fmt.Append(nil, "shipper-", index))
	}
	sharedAddress, sequence := []byte("fees"), uint64(undecidedCount)
	allocationCount := testing.AllocsPerRun(3, func() {
		for range contractCount {
			sequence++
			table.addAmount(sharedAddress, sequence, 1)
			table.addAmount(addresses[sequence%contractCount], sequence, 1)
			table.deleteMark(sharedAddress, sequence-undecidedCount)
			table.deleteMark(addresses[(sequence-undecidedCount)%contractCount], sequence-undecidedCount)
		}
	})
	if limit := contractCount / 16; int(allocationCount) > limit {
		t.Errorf("the marks of %d contracts took %v allocations, expected at most %d", contractCount, allocationCount, limit)
	}
}

func TestMarkSumIsExactAfterSaturation(t *testing.T) {
	var table markTable
	address := []byte("counter")
	table.addAmount(address, 9, 0)
	for _, step := range []struct{ sequence, amount, sign, expectedSum int64 }{
		{1, math.MaxUint32, 1, math.MaxUint32}, {2, math.MaxUint32, 1, 2 * math.MaxUint32},
		{3, math.MaxInt64, 1, math.MaxInt64}, {4, math.MaxInt64, 1, math.MaxInt64},
		{3, math.MaxInt64, -1, math.MaxInt64}, {4, math.MaxInt64, -1, 2 * math.MaxUint32},
		{1, math.MaxUint32, -1, math.MaxUint32}, {2, math.MaxUint32, -1, 0},
	} {
		if step.sign > 0 {
			table.addAmount(address, uint64(step.sequence), step.amount)
		} else {
			table.deleteMark(address, uint64(step.sequence))
		}
		if sum := table.findCounter(address).getSum(); sum != step.expectedSum {
			t.Fatalf("getSum returned %d after %+v", sum, step)
		}
	}
}

// FreezeContent runs on the state stage, and the outage of a participant lets marks accumulate.
func TestFreezingMarksEncodesNone(t *testing.T) {
	const counterCount, maxAllocationCount = 20_000, 8
	var table markTable
	for index := range uint64(counterCount) {
		table.addAmount(fmt.Append(nil, "account-", index), 1+index, 1)
	}
	if count := testing.AllocsPerRun(1, func() { table.FreezeContent().Release() }); count > maxAllocationCount {
		t.Errorf("FreezeContent made %v allocations for %d counters, expected at most %d", count, counterCount, maxAllocationCount)
	}
}
