package memory

import (
	"math/rand/v2"
	"testing"
)

func TestTimelineMatchesSet(t *testing.T) {
	for _, timeCount := range []uint64{1, 100, 1 << 40} {
		random := rand.New(rand.NewPCG(timeCount, 2))
		var timeline Timeline
		var set Set
		var events []Event
		for operation := uint64(0); operation < 100_000 || len(events) > 0; operation++ {
			if len(events) == 0 || (operation < 100_000 && random.IntN(3) > 0) {
				added := Event{random.Uint64N(timeCount), operation}
				events = append(events, added)
				timeline.Insert(added)
				set.Insert(Item{Key: added.Time, Value: added.Subject})
			} else {
				index, last := random.IntN(len(events)), len(events)-1
				timeline.Delete(events[index])
				set.Delete(Item{Key: events[index].Time, Value: events[index].Subject})
				events[index], events = events[last], events[:last]
			}
			if random.IntN(200) == 0 || len(events) < 3 {
				compareTimeline(t, &timeline, &set, Event{random.Uint64N(timeCount), random.Uint64N(100_000)})
				compareTimeline(t, &timeline, &set, Event{})
			}
		}
		if timeline.GetHash() != 0 || len(timeline.buckets) != 1 {
			t.Errorf("an empty timeline has the hash %x and %d buckets", timeline.GetHash(), len(timeline.buckets))
		}
	}
}

func compareTimeline(t *testing.T, timeline *Timeline, set *Set, pivot Event) {
	expected, expectedExists := set.Seek(Item{Key: pivot.Time, Value: pivot.Subject})
	if found, exists := timeline.Seek(pivot); exists != expectedExists ||
		found != (Event{expected.Key, expected.Value}) {
		t.Fatalf("Seek(%v) returned %v (%t), expected %v (%t)", pivot, found, exists, expected, expectedExists)
	}
	if last, expected := timeline.GetLast(), set.GetLast(); last != (Event{expected.Key, expected.Value}) {
		t.Fatalf("GetLast returned %v, expected %v", last, expected)
	}
	for _, bucket := range timeline.buckets {
		if bucket.count > maxBucketEvents || len(bucket.changes) >= maxBucketChanges {
			t.Fatalf("a bucket has %d events and %d changes", bucket.count, len(bucket.changes))
		}
	}
}

func TestTimelineDetectsDamagedEvent(t *testing.T) {
	var timeline Timeline
	timeline.Insert(Event{1, 1})
	timeline.GetLast()
	timeline.buckets[0].events[0].Time++
	timeline.Insert(Event{5, 2})
	requireDamagePanic(t, func() { timeline.GetLast() })
}
