package execution

import (
	"crypto/sha256"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// A retry reuses the ID of a fetch that the service has not processed, because that first attempt may succeed after a
// restore. Another request must not take the ID, or the two would then exchange their keys.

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
	if e.current.lastTime == 0 {
		return keys
	}
	masked := maskTime(string(request.Body), time.UnixMicro(e.current.lastTime).UTC())
	return slices.Compact(append(keys, repetitionKey{endpoint: endpoint, bodyHash: sha256.Sum256([]byte(masked))}))
}

// maskTime replaces the common formats of now in body by a byte that JSON cannot contain.
func maskTime(body string, now time.Time) string {
	texts := []string{now.Format(time.RFC3339Nano), now.Format(time.RFC3339), now.String(), now.Format(time.DateTime)}
	for _, number := range []int64{now.UnixNano(), now.UnixMicro(), now.UnixMilli(), now.Unix()} {
		texts = append(texts, strconv.FormatInt(number, 10))
	}
	for _, text := range texts {
		body = strings.ReplaceAll(body, text, "\x00")
	}
	return body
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

// takeUnprocessedID returns the ID of the fetch that request repeats, or zero.
func (e *Execution) takeUnprocessedID(request *programpb.Operation, requestID string) (id uint64) {
	if e.fetches.unprocessed == nil {
		return 0
	}
	for _, key := range e.listRepetitionKeys(request, requestID) {
		fetches := slices.DeleteFunc(e.fetches.unprocessed[key], func(fetch *unprocessedFetch) bool { return fetch.id == 0 })
		if fetches != nil {
			e.fetches.unprocessed[key] = fetches
		}
		for _, fetch := range fetches {
			if requestID != "" || e.current.canRetryFor(fetch.sender) {
				id, fetch.id = fetch.id, 0
				return id
			}
		}
	}
	return 0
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
