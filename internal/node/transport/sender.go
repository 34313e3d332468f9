package transport

import (
	"fmt"

	"github.com/gendry-freight/reprise/internal/platform"
)

// Sender implements platform.Network for one loop. It collects messages, so that each peer gets one write per batch.
type Sender struct {
	transport *Transport
	// unflushedMessages is indexed like Transport.links, and unflushedIndexes lists its elements that are not empty.
	unflushedMessages [][]message
	unflushedIndexes  []int
}

var _ platform.Network = (*Sender)(nil)

// NewSender returns a Sender, which is not safe for concurrent use. Different ones may be used concurrently.
func (t *Transport) NewSender() *Sender {
	return &Sender{transport: t}
}

// Send implements platform.Network. The message leaves at the next Flush. It is dropped if the peer is
// unreachable, if 32 MiB are already waiting for it, or if it exceeds platform.MaxMessageBytes.
func (s *Sender) Send(to platform.NodeID, channel platform.Channel, payload []byte) {
	if channel >= platform.ChannelCount {
		panic(fmt.Sprintf("message to %v has channel %d, expected at most %d", to, channel, platform.ChannelCount-1))
	}
	// Sizes depend on clients' requests, so a missing limit must not end the process. The simulated network panics.
	if len(payload) > platform.MaxMessageBytes {
		s.transport.logWarning("dropped a message that exceeds the size limit",
			"peer", to, "channel", channel, "bytes", len(payload), "max_bytes", platform.MaxMessageBytes)
		return
	}
	if s.transport.isBlocked(to) {
		return
	}
	index := getLinkIndex(to, channel.IsBulk())
	if index >= len(s.unflushedMessages) {
		if index >= len(*s.transport.links.Load()) {
			return // The shard map can precede the addresses of an added group.
		}
		s.unflushedMessages = append(s.unflushedMessages, make([][]message, index+1-len(s.unflushedMessages))...)
	}
	if len(s.unflushedMessages[index]) == 0 {
		s.unflushedIndexes = append(s.unflushedIndexes, index)
	}
	s.unflushedMessages[index] = append(s.unflushedMessages[index], message{channel: channel, payload: payload})
}

// Flush passes the messages since the last call to the network, with one write per peer. It never blocks.
func (s *Sender) Flush() {
	mayWriteDirectly := len(s.unflushedIndexes) <= maxDirectWriteCount
	for _, index := range s.unflushedIndexes {
		messages := s.unflushedMessages[index]
		(*s.transport.links.Load())[index].flushMessages(messages, mayWriteDirectly)
		clear(messages)
		s.unflushedMessages[index] = messages[:0]
	}
	s.unflushedIndexes = s.unflushedIndexes[:0]
}
