package generator

import (
	"math"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/freight/trace"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestShardsFormOnePopulation(t *testing.T) {
	const playerCount = 5
	options := NewOptions()
	options.Rate, options.Duration, options.Suspended, options.WakeCount, options.HotReadRate = 10_001, 2*time.Second, 10_002, 303, 11
	options.Shippers, options.Percents.Read = 1000, 0
	ids, wakeTimes := map[string]bool{}, map[trace.Time]int{}
	var topCarrierCount, readCount, untriggeredCount int
	for shardIndex := range playerCount {
		options.Shard = trace.Shard{Index: shardIndex, Count: playerCount}
		source := NewSource(options)
		index, err := trace.BuildIndex(t.Context(), source, trace.IndexOptions{Shard: options.Shard, IsPart: true})
		testkit.RequireNoError(t, err)
		testkit.RequireNoError(t, source(func(event *trace.Event) error {
			isWakeUp := event.Voyage == "v-wake-0"
			if event.Contract != "" && !options.Shard.OwnsKey(event.Contract) || event.Operation == trace.OperationArrival && !isWakeUp && !options.Shard.OwnsKey(event.Voyage) {
				t.Fatalf("player %d generates an event of another player: %+v", shardIndex, event)
			}
			if isWakeUp && event.Operation == trace.OperationContract {
				position, _ := index.ContractIDs.Find(event.Contract)
				wakeTimes[index.Contracts.Get(position).TriggerAt]++
			}
			return nil
		}))
		readCount += index.Reads.Len()
		for position := range index.Contracts.Len() {
			terms := index.Contracts.Get(position)
			ids[index.ContractIDs.Get(position)] = true
			if index.AccountNames.Get(int(terms.Carrier)) == "carrier-1" {
				topCarrierCount++
			}
			if !terms.IsDue(index.EndAt + trace.Second) {
				untriggeredCount++
			}
		}
	}
	if len(ids) != 20_002+10_002+303 || untriggeredCount != options.Suspended || readCount != 22 {
		t.Errorf("the players have %d contracts, %d suspended ones and %d reads, expected 30307, %d and 22", len(ids), untriggeredCount, readCount, options.Suspended)
	}
	if expectedTime := trace.NewTime(options.GetLoadDuration() + time.Second); wakeTimes[expectedTime] != options.WakeCount {
		t.Errorf("the contracts wake at %v, expected %d at %v", wakeTimes, options.WakeCount, expectedTime)
	}
	if share := float64(topCarrierCount) / float64(len(ids)); math.Abs(share-0.21) > 0.015 {
		t.Errorf("the top carrier has the share %.3f, expected about 0.21", share)
	}
}
