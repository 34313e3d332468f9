package client

import (
	"container/heap"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gendry-freight/reprise/internal/format/request"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
)

// batcherTable starts the batchers of a group at its first write.
type batcherTable struct {
	settings config
	order    cancellationOrder
	// byGroup is replaced under mutex, which also orders the start of a batcher with Client.Close.
	byGroup atomic.Pointer[[]groupBatchers]
	mutex   sync.Mutex
}

// selectBatcher returns nil if c is closed.
func (c *Client) selectBatcher(write *pendingWrite) *batcher {
	table, group := &c.batchers, routing.GetGroup(&write.Write, c.router.GetShardMap())
	if byGroup := *table.byGroup.Load(); group < len(byGroup) {
		return byGroup[group].selectBatcher(write)
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if c.lifetime.Err() != nil {
		return nil
	}
	byGroup := slices.Clone(*table.byGroup.Load())
	for len(byGroup) <= group {
		byGroup = append(byGroup, startGroupBatchers(c, len(byGroup), table.settings))
	}
	table.byGroup.Store(&byGroup)
	return byGroup[group].selectBatcher(write)
}

// redirectedKey identifies the queue of the writes whose shards are moving or have moved. They stay in their batcher, so
// they count towards its limits, but they delay no other write.
var redirectedKey = scopeKey{scope: request.ScopeClass, name: "redirected"}

// submitRedirected makes one attempt of each write at its present group.
func (c *Client) submitRedirected(writes []request.Write) []request.WriteResult {
	shardMap, indexesByGroup := c.router.GetShardMap(), map[int][]int{}
	for index := range writes {
		group := routing.GetGroup(&writes[index], shardMap)
		indexesByGroup[group] = append(indexesByGroup[group], index)
	}
	results := make([]request.WriteResult, len(writes))
	var attempts sync.WaitGroup
	for group, indexes := range indexesByGroup {
		attempts.Go(func() {
			selected := make([]request.Write, len(indexes))
			for position, index := range indexes {
				selected[position] = writes[index]
			}
			for position, result := range c.router.SubmitOnce(c.lifetime, group, selected) {
				results[indexes[position]] = result
			}
		})
	}
	attempts.Wait()
	return results
}

// requeueRedirectedLocked reports whether write belongs in the queue of redirectedKey, and then adds it.
func (b *batcher) requeueRedirectedLocked(write *pendingWrite, err *request.Error, now time.Time) bool {
	if err.ShardMapEpoch == 0 && routing.GetGroup(&write.Write, b.client.router.GetShardMap()) == b.group {
		return false
	}
	b.lastSequence++
	write.sequence, write.state, write.retryTime = b.lastSequence, writeQueued, now.Add(max(err.RetryAfter, routing.RedirectRetryDelay/2))
	heap.Push(&b.ensureQueueLocked(redirectedKey).writes, write)
	return true
}
