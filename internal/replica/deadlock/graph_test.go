package deadlock

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
)

type transactionKey struct {
	home   uint32
	number uint64
}

func getTransaction(r *peerpb.LockRequest) transactionKey {
	return transactionKey{r.Home, r.Transaction}
}

// isOnCycle searches for a path from wait back to its transaction, through transactions that isAllowed accepts.
func isOnCycle(requests []*peerpb.LockRequest, wait *peerpb.LockRequest, isAllowed func(transactionKey) bool) bool {
	isReached := map[transactionKey]bool{}
	var followWait func(*peerpb.LockRequest)
	followWait = func(wait *peerpb.LockRequest) {
		for _, hold := range requests {
			holder := getTransaction(hold)
			if hold.IsWaiting || hold.Owner != wait.Owner || hold.Lock != wait.Lock || holder == getTransaction(wait) ||
				isReached[holder] || !isAllowed(holder) {
				continue
			}
			isReached[holder] = true
			for _, next := range requests {
				if next.IsWaiting && getTransaction(next) == holder {
					followWait(next)
				}
			}
		}
	}
	followWait(wait)
	return isReached[getTransaction(wait)]
}

// selectReferenceVictims is the rule of the package comment, with one search per wait.
func selectReferenceVictims(requests []*peerpb.LockRequest) (victims []*peerpb.LockRequest) {
	var cycleWaits []*peerpb.LockRequest
	timeoutTimes := map[transactionKey]int64{}
	for _, r := range requests {
		if r.IsWaiting && isOnCycle(requests, r, func(transactionKey) bool { return true }) {
			cycleWaits = append(cycleWaits, r)
			timeoutTimes[getTransaction(r)] = min(r.TimeoutTime, cmp.Or(timeoutTimes[getTransaction(r)], r.TimeoutTime))
		}
	}
	isVictim := map[transactionKey]bool{}
	for _, wait := range cycleWaits {
		t := getTransaction(wait)
		isVictim[t] = isVictim[t] || isOnCycle(requests, wait, func(other transactionKey) bool {
			return cmp.Or(cmp.Compare(timeoutTimes[other], timeoutTimes[t]), cmp.Compare(other.home, t.home), cmp.Compare(other.number, t.number)) >= 0
		})
	}
	return slices.DeleteFunc(cycleWaits, func(wait *peerpb.LockRequest) bool { return !isVictim[getTransaction(wait)] })
}

func listOperations(requests []*peerpb.LockRequest) (operations []uint32) {
	for _, r := range requests {
		operations = append(operations, r.Operation)
	}
	slices.Sort(operations)
	return operations
}

func TestVictimsOfRandomGraphsMatchTheReference(t *testing.T) {
	victimCounts := map[int]int{}
	for seed := range uint64(10_000) {
		random := rand.New(rand.NewPCG(seed, 0))
		transactionCount, lockCount := 1+random.Uint64N(8), 1+random.Uint64N(8)
		var requests []*peerpb.LockRequest
		for operation := range random.Uint32N(50) {
			requests = append(requests, &peerpb.LockRequest{
				Home: random.Uint32N(2), Transaction: random.Uint64N(transactionCount), Operation: operation, Owner: random.Uint32N(2),
				Lock: random.Uint64N(lockCount), IsWaiting: random.IntN(2) == 0, TimeoutTime: 1 + random.Int64N(20),
			})
		}
		expected := listOperations(selectReferenceVictims(requests))
		// A round selects the cycles after each of three phases.
		victims := selectVictims(selectCycles(selectCycles(selectCycles(requests))))
		if actual := listOperations(victims); !slices.Equal(actual, expected) {
			t.Fatalf("seed %d: the waits %v fail, expected %v among %v", seed, actual, expected, requests)
		}
		remaining := slices.DeleteFunc(requests, func(r *peerpb.LockRequest) bool { return slices.Contains(victims, r) })
		if further := selectReferenceVictims(remaining); len(further) > 0 {
			t.Fatalf("seed %d: a cycle through %v remains", seed, further)
		}
		victimCounts[min(len(victims), 2)]++
	}
	if min(victimCounts[0], victimCounts[1], victimCounts[2]) < 500 {
		t.Fatalf("the graphs with 0, 1 and more failed waits number %v, expected at least 500 each", victimCounts)
	}
}

// largeGraphs have count transactions, each with one hold and one wait.
var largeGraphs = []struct {
	name           string
	getLocks       func(index, count uint64) (held, requested uint64)
	getVictimCount func(count int) int
}{
	{"chain", func(index, _ uint64) (uint64, uint64) { return index, index + 1 }, func(int) int { return 0 }},
	{"cycle", func(index, count uint64) (uint64, uint64) { return index, (index + 1) % count }, func(int) int { return 1 }},
	{"pairs", func(index, _ uint64) (uint64, uint64) { return index, index ^ 1 }, func(count int) int { return count / 2 }},
	{"upgrades", func(_, _ uint64) (uint64, uint64) { return 0, 0 }, func(count int) int { return count - 1 }},
}

const largeWaiterCount = 240_000

func newLargeGraph(getLocks func(index, count uint64) (held, requested uint64)) (requests []*peerpb.LockRequest) {
	random := rand.New(rand.NewPCG(1, 0))
	for index := range uint64(largeWaiterCount) {
		held, requested := getLocks(index, largeWaiterCount)
		requests = append(requests, &peerpb.LockRequest{Transaction: index, Lock: held},
			&peerpb.LockRequest{Transaction: index, Operation: 1, Lock: requested, IsWaiting: true, TimeoutTime: random.Int64()})
	}
	return requests
}

func TestVictimsOfLargeGraphs(t *testing.T) {
	for _, graph := range largeGraphs {
		victims := selectVictims(selectCycles(newLargeGraph(graph.getLocks)))
		if expected := graph.getVictimCount(largeWaiterCount); len(victims) != expected {
			t.Errorf("%s: %d victims, expected %d", graph.name, len(victims), expected)
		}
	}
}

func BenchmarkLargeGraphs(b *testing.B) {
	for _, graph := range largeGraphs {
		b.Run(graph.name, func(b *testing.B) {
			requests := newLargeGraph(graph.getLocks)
			for b.Loop() {
				selectVictims(selectCycles(requests))
			}
		})
	}
}
