package execution

import (
	"crypto/sha256"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// A retry reuses the ID of a fetch that the service has not processed, because that first attempt may succeed after a
// restore. Another request must not take the ID, or the two would then exchange their keys. Bodies cannot tell every
// retry from another request, but request IDs can.

// repetitionKey is equal for a fetch and its retry.
type repetitionKey struct {
	endpoint, requestID string
	bodyHash            [sha256.Size]byte
}

type unprocessedFetch struct {
	// id is zero once a retry has taken it.
	id     uint64
	sender *branch
}

// listRepetitionKeys returns the keys of a request of the current branch, the most exact one first.
func (e *Execution) listRepetitionKeys(request *programpb.Operation, requestID string) []repetitionKey {
	endpoint := strings.Clone(request.Endpoint) // The copy keeps request on the stack of the program.
	if requestID != "" {
		return []repetitionKey{{endpoint: endpoint, requestID: requestID}}
	}
	keys := []repetitionKey{{endpoint: endpoint, bodyHash: sha256.Sum256(request.Body)}}
	return slices.Compact(append(keys, repetitionKey{endpoint: endpoint, bodyHash: sha256.Sum256(e.fetches.maskTimes(request.Body))}))
}

// getTimePattern matches a date with a time of day, or an integer.
var getTimePattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`\d{4}-\d\d-\d\d[T ]\d\d:\d\d:\d\d(\.\d+)?|\d+`)
})

// maskTimes returns body with a byte that JSON cannot contain instead of each result of NOW.
func (s *fetchSet) maskTimes(body []byte) []byte {
	if s.timeTexts == nil {
		s.timeTexts = map[string]bool{}
	}
	for _, microseconds := range s.newTimes {
		now := time.UnixMicro(microseconds).UTC()
		for _, layout := range []string{time.DateTime, time.DateOnly + "T" + time.TimeOnly} {
			s.timeTexts[now.Format(layout)], s.timeTexts[now.Format(layout+".999999")] = true, true
		}
		for _, number := range []int64{now.UnixNano(), now.UnixMicro(), now.UnixMilli(), now.Unix()} {
			s.timeTexts[strconv.FormatInt(number, 10)] = true
		}
	}
	s.newTimes = s.newTimes[:0]
	if len(s.timeTexts) == 0 {
		return body
	}
	// The copy keeps body on the stack of the program.
	return getTimePattern().ReplaceAllFunc([]byte(string(body)), func(text []byte) []byte {
		if s.timeTexts[string(text)] {
			return []byte{0}
		}
		return text
	})
}

func (e *Execution) addUnprocessedFetch(request *programpb.Operation, requestID string) {
	if e.fetches.unprocessed == nil {
		e.fetches.unprocessed = map[repetitionKey][]*unprocessedFetch{}
	}
	fetch := &unprocessedFetch{request.FetchId, e.current}
	for _, key := range e.listRepetitionKeys(request, requestID) {
		e.fetches.unprocessed[key] = append(e.fetches.unprocessed[key], fetch)
	}
}

// takeUnprocessedFetch returns the fetch that request repeats, or the zero value.
func (e *Execution) takeUnprocessedFetch(request *programpb.Operation, requestID string) (retried unprocessedFetch) {
	if e.fetches.unprocessed == nil {
		return retried
	}
	for _, key := range e.listRepetitionKeys(request, requestID) {
		fetches := slices.DeleteFunc(e.fetches.unprocessed[key], func(fetch *unprocessedFetch) bool { return fetch.id == 0 })
		if fetches != nil {
			e.fetches.unprocessed[key] = fetches
		}
		for _, fetch := range fetches {
			if requestID != "" || e.current.canRetryFor(fetch.sender) {
				retried = *fetch
				fetch.id = 0
				return retried
			}
		}
	}
	return retried
}

// canRetryFor reports whether b is sender, or follows a Wait for it. The equal request of a concurrent branch is no retry.
func (b *branch) canRetryFor(sender *branch) bool {
	if b == sender {
		return true
	}
	waitCounts := map[*branch]uint64{b: b.waitCount}
	for ; b.parent != nil; b = b.parent {
		waitCounts[b.parent] = b.parentWaitCount
	}
	for ; sender.parent != nil; sender = sender.parent {
		if waitCount, isCommonAncestor := waitCounts[sender.parent]; isCommonAncestor {
			return waitCount > sender.parentWaitCount
		}
	}
	return false
}
