package groupview

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// newRandomHistory has outcomes of group 0 between overlapping transfers of the histories of groups 1 and 2, whose clocks are
// ahead. It also returns the end time of each ID.
func newRandomHistory(random *rand.Rand) (blocks []*historypb.Block, endTimes map[string]int64) {
	const blockInterval, clockLead = 100_000, 500_000
	var origins [2][]*historypb.Outcome
	var transfers [][]*historypb.Outcome
	endTimes = map[string]int64{}
	for sequence := range uint64(random.IntN(150)) {
		block := &historypb.Block{Sequence: sequence + 1, Time: int64(1+sequence) * blockInterval}
		for range random.IntN(3) {
			block.Outcomes = append(block.Outcomes, &historypb.Outcome{Id: fmt.Sprint(random.Uint64())})
			endTimes[block.Outcomes[len(block.Outcomes)-1].Id] = block.Time
		}
		origin := random.IntN(len(origins))
		for range random.IntN(4) {
			origins[origin] = append(origins[origin], &historypb.Outcome{Id: fmt.Sprint(random.Uint64()), OriginGroup: uint32(1 + origin), OriginTime: block.Time + clockLead})
		}
		if random.IntN(8) == 0 {
			transfers = append(transfers, origins[origin][random.IntN(1+len(origins[origin])):])
		}
		for index, transfer := range transfers {
			count := min(len(transfer), random.IntN(12))
			block.Copies, transfers[index] = append(block.Copies, transfer[:count]...), transfer[count:]
		}
		for _, copied := range block.Copies {
			endTimes[copied.Id] = copied.OriginTime
		}
		blocks = append(blocks, block)
	}
	return blocks, endTimes
}

func TestScanListsEachCopyOnceAndLatestFirst(t *testing.T) {
	shardMap, err := keyspace.DecodeShardMap(&enginepb.ShardMap{Epoch: 2, GroupCount: 3, Groups: make([]byte, 2*keyspace.ShardCount), RemovedGroups: []uint32{1, 2}})
	testkit.RequireNoError(t, err)
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		blocks, endTimes := newRandomHistory(random)
		readBlocks := func(lastSequence uint64, _ func(*historypb.Block) bool) ([]*historypb.Block, error) {
			end := int(min(lastSequence, uint64(len(blocks))))
			window := slices.Clone(blocks[max(0, end-1-random.IntN(20)):end])
			slices.Reverse(window)
			return window, nil
		}
		var listed []*reprisev1.TransactionSummary
		for position := (&reprisev1.ScanPosition{}); !position.Complete; {
			scan, refusal := NewScan(0, shardMap, &reprisev1.ScanTransactionsRequest{Finished: true, Position: position, MaxCount: 1 + random.Uint32N(10)})
			if refusal != nil {
				t.Fatalf("seed %d: the position {%v} is refused with %v", seed, position, refusal)
			}
			testkit.RequireNoError(t, scan.AddFinished(readBlocks))
			response := scan.Finish()
			count := random.IntN(len(response.Positions)) // A page may take only a part of the response.
			listed, position = append(listed, response.Transactions[:count]...), response.Positions[count]
		}
		if !slices.IsSortedFunc(listed, func(a, b *reprisev1.TransactionSummary) int { return cmp.Compare(b.EndTimeMicros, a.EndTimeMicros) }) {
			t.Fatalf("seed %d: the transactions are not listed latest first", seed)
		}
		for _, summary := range listed {
			if endTimes[summary.Id] != summary.EndTimeMicros {
				t.Fatalf("seed %d: %s is listed twice, or with the time %d, expected %d", seed, summary.Id, summary.EndTimeMicros, endTimes[summary.Id])
			}
			delete(endTimes, summary.Id)
		}
		if len(endTimes) > 0 {
			t.Fatalf("seed %d: the list omits %v", seed, endTimes)
		}
	}
}
