package fifo

import (
	"math/rand/v2"
	"testing"
)

func TestQueueMatchesSliceWhileItGrowsAndShrinks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var queue Queue[int]
	var model []int
	for _, targetLength := range []int{7, 0, 9, 3, 17, maxIdleCapacity, 0, maxIdleCapacity + 1, 0, 9, 3 * maxIdleCapacity, 0} {
		for len(model) != targetLength {
			if len(model) == 0 || (len(model) < targetLength) == (random.IntN(3) > 0) {
				model = append(model, random.Int())
				queue.Push(model[len(model)-1])
			} else if peeked, popped := queue.Peek(), queue.Pop(); peeked != model[0] || popped != model[0] {
				t.Fatalf("Peek returns %d and Pop %d, expected %d", peeked, popped, model[0])
			} else {
				model = model[1:]
			}
			if queue.Len() != len(model) {
				t.Fatalf("Len returns %d, expected %d", queue.Len(), len(model))
			}
		}
	}
}
