// Package exchange carries the messages between roles, within a group and across groups.
//
// Invariants:
//   - Messages from one group to another arrive exactly once and in order.
//   - The outbox has exactly the chunks after a stream's last acknowledgment.
//   - A chunk fits a log entry, whatever the size of a message.
//   - A message within a group is delivered at the end of its command, never during a call into a role.
//   - The answer to a barrier follows everything that its group has sent before.
//   - A chunk's clock is below the timestamp of every COMMIT and DIRECT_COMMIT that follows it in its stream.
package exchange

import (
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
	"github.com/gendry-freight/reprise/internal/replica/memory"
)

// State is this role's part of the state of a group.
type State struct {
	*core.Shared
	timers *timers.State
	tasks  *tasks.Queue

	// outbox maps a chunkKey to the content of a chunk that is not yet acknowledged.
	outbox memory.Table
	// fragments maps the chunkKey of an accepted chunk to its part of a message that is still incomplete.
	fragments      memory.Table
	inbox          inbox
	barrierWaiters tables.Set[barrierWaiter]
	// diversion.go describes these. divertedContents is keyed by sequence.
	listed           tables.Set[core.Reference]
	diverted         tables.Set[divertedMessage]
	divertedContents tables.NumberMap

	// The remaining fields are empty between entries. No record may point to any of them.
	outgoing []outgoingChunk
	batch    creditBatch
	// hasFullChunk is set if an element of outgoing has reached chunkTargetBytes during the batch.
	hasFullChunk  bool
	localAnswers  []LocalAnswer
	localMessages []*Message
	messages      tables.Arena[Message]
	requests      tables.Arena[progress.Request]
	effects       []progress.Effect
	messageBatch  [tables.PrefetchBatchSize]*Message
}

// barrierWaiter is a timer that fires once a group has answered a barrier above a clock.
type barrierWaiter struct{ groupAndClock, kindAndOperation, subject uint64 }

// Config has what the role uses.
type Config struct {
	Shared *core.Shared
	Timers *timers.State
	Tasks  *tasks.Queue
}

// NewState returns the initial state, and adds its tables to registry.
func NewState(config Config, registry *tables.Registry) *State {
	s := &State{Shared: config.Shared, timers: config.Timers, tasks: config.Tasks}
	s.outgoing = make([]outgoingChunk, s.GroupCount)
	registry.AddStored("exchange.outbox", &s.outbox)
	registry.AddStored("exchange.fragments", &s.fragments)
	registry.AddStored("exchange.inboxContents", &s.inbox.contents)
	registry.AddStored("exchange.inboxChunks", &s.inbox.chunks)
	registry.AddStored("exchange.inboxTurns", &s.inbox.turns)
	registry.AddStored("exchange.barrierWaiters", &s.barrierWaiters)
	registry.AddStored("exchange.listed", &s.listed)
	registry.AddStored("exchange.diverted", &s.diverted)
	registry.AddStored("exchange.divertedContents", &s.divertedContents)
	return s
}

// UpdateStreams follows a change of the shard map. It discards the chunks for removed groups.
func (s *State) UpdateStreams() {
	s.outgoing = append(s.outgoing, make([]outgoingChunk, max(0, s.GroupCount-len(s.outgoing)))...)
	for _, group := range s.ShardMap.ListRemovedGroups() {
		s.TrimOutbox(&enginepb.Acknowledgment{Group: group, Sequence: s.Root.Streams[group].LastSent})
	}
}

// CheckInvariants requires that the outbox has exactly the unacknowledged chunks.
func (s *State) CheckInvariants(c *core.Checker) {
	var expected memory.Table
	for group, stream := range s.Root.Streams {
		var byteCount uint64
		for sequence := stream.LastAcknowledged + 1; sequence <= stream.LastSent; sequence++ {
			var key chunkKey
			content := s.GetChunk(group, sequence)
			expected.Put(key.encodeKey(group, sequence), content)
			byteCount += uint64(len(content))
		}
		c.Require(byteCount == stream.UnacknowledgedBytes,
			"the stream to group %d counts %d unacknowledged bytes, expected %d", group, stream.UnacknowledgedBytes, byteCount)
	}
	c.RequireEqual("exchange.outbox", &s.outbox, &expected)
}
