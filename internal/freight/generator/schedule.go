package generator

import "github.com/gendry-freight/reprise/internal/freight/trace"

// schedule sorts events by whole milliseconds. Events of one millisecond keep the order of addition.
type schedule struct {
	consume func(*trace.Event) error
	// now is the earliest millisecond that has not been emitted.
	now     trace.Time
	buckets map[trace.Time][]trace.Event
	// spareBuckets holds the emptied buckets for reuse.
	spareBuckets [][]trace.Event
}

// addEvent schedules event at the given time, or now if that has passed.
func (s *schedule) addEvent(at trace.Time, event trace.Event) {
	event.At = max(at-at%trace.Millisecond, s.now)
	bucket, found := s.buckets[event.At]
	if last := len(s.spareBuckets) - 1; !found && last >= 0 {
		bucket, s.spareBuckets = s.spareBuckets[last], s.spareBuckets[:last]
	}
	s.buckets[event.At] = append(bucket, event)
}

// advanceTo emits the events before the millisecond that contains at.
func (s *schedule) advanceTo(at trace.Time) error {
	for ; s.now+trace.Millisecond <= at; s.now += trace.Millisecond {
		bucket := s.buckets[s.now]
		for index := range bucket {
			if err := s.consume(&bucket[index]); err != nil {
				return err
			}
		}
		if bucket != nil {
			delete(s.buckets, s.now)
			s.spareBuckets = append(s.spareBuckets, bucket[:0])
		}
	}
	return nil
}

// emitRemaining emits every scheduled event.
func (s *schedule) emitRemaining() error {
	last := s.now
	for at := range s.buckets {
		last = max(last, at)
	}
	return s.advanceTo(last + trace.Millisecond)
}
