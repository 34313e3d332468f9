package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/platform"
)

// Message is one call of Network.Send.
type Message struct {
	From, To platform.NodeID
	Channel  platform.Channel
	Payload  []byte
}

// NetworkConditions describes all links. A link keeps the order of its bulk messages and the order of
// its other messages, except for those that it duplicates or reorders.
type NetworkConditions struct {
	// MinDelay and MaxDelay bound the one-way latency.
	MinDelay, MaxDelay   time.Duration
	LossProbability      float64
	DuplicateProbability float64
	ReorderProbability   float64
	// MaxReorderDelay bounds the additional delay of a duplicate or a reordered message.
	MaxReorderDelay time.Duration
	// BytesPerSecond limits each link, separately for bulk and other messages. Zero means no limit.
	BytesPerSecond int64
}

// DefaultNetworkConditions is the fault-free network of a new World.
var DefaultNetworkConditions = NetworkConditions{
	MinDelay:        100 * time.Microsecond,
	MaxDelay:        time.Millisecond,
	MaxReorderDelay: 20 * time.Millisecond,
}

// link is one direction between two machines.
type link struct {
	isBlocked     bool
	delay         time.Duration
	bulk, regular stream
}

type stream struct {
	busyUntil   time.Duration
	lastArrival time.Duration
}

// SetNetworkConditions applies to messages that are sent from now on.
func (w *World) SetNetworkConditions(conditions NetworkConditions) { w.conditions = conditions }

// SetLinkBlocked blocks or unblocks one direction. A blocked link also drops the messages in flight.
func (w *World) SetLinkBlocked(from, to platform.NodeID, isBlocked bool) {
	w.GetMachine(from).getLink(w.GetMachine(to)).isBlocked = isBlocked
}

// SetLinkDelay adds delay to the latency of one direction.
func (w *World) SetLinkDelay(from, to platform.NodeID, delay time.Duration) {
	w.GetMachine(from).getLink(w.GetMachine(to)).delay = delay
}

// Partition blocks both directions between each node of left and each other node of right.
func (w *World) Partition(left, right []platform.NodeID) {
	for _, a := range left {
		for _, b := range right {
			w.SetLinkBlocked(a, b, true)
			w.SetLinkBlocked(b, a, true)
		}
	}
}

// Isolate partitions the given nodes from all other existing machines.
func (w *World) Isolate(ids ...platform.NodeID) {
	var others []platform.NodeID
	for _, m := range w.machines {
		if !slices.Contains(ids, m.id) {
			others = append(others, m.id)
		}
	}
	w.Partition(ids, others)
}

// Heal unblocks all links.
func (w *World) Heal() {
	for _, m := range w.machines {
		for i := range m.links {
			m.links[i].isBlocked = false
		}
	}
}

// SetMessageFilter installs a function that sees each message as it is sent, and drops it by returning
// false. The filter may inject faults and keep the message for Deliver, but must not modify the
// payload. Nil removes the filter.
func (w *World) SetMessageFilter(filter func(Message) bool) { w.filter = filter }

// Deliver makes message arrive as the next event, regardless of the filter, conditions and partitions.
func (w *World) Deliver(message Message) {
	w.After(0, func() { w.GetMachine(message.To).receiveMessage(message) })
}

func (w *World) sendMessage(source *Machine, message Message) {
	if message.To == message.From || len(message.Payload) > platform.MaxMessageBytes {
		panic(fmt.Sprintf("simulation: invalid message of %d bytes (limit %d) from node %v to node %v",
			len(message.Payload), platform.MaxMessageBytes, message.From, message.To))
	}
	destination := w.GetMachine(message.To)
	checksum := xxh3.Hash(message.Payload)
	w.digest.addValue(uint64(source.index)<<32 | uint64(destination.index)<<8 | uint64(message.Channel))
	w.digest.addValue(checksum)
	if w.filter != nil && !w.filter(message) {
		return
	}
	link := source.getLink(destination)
	if link.isBlocked || w.drawChance(w.conditions.LossProbability) {
		return
	}
	arrive := func() {
		if xxh3.Hash(message.Payload) != checksum {
			panic(fmt.Sprintf("simulation: node %v modified a payload on channel %d after Send", message.From, message.Channel))
		}
		if !source.getLink(destination).isBlocked {
			destination.receiveMessage(message)
		}
	}
	arrival := w.drawArrivalTime(link, message)
	if w.drawChance(w.conditions.DuplicateProbability) {
		w.events.pushEvent(arrival+w.drawDelay(w.conditions.MaxReorderDelay), nil, arrive)
	}
	if w.drawChance(w.conditions.ReorderProbability) {
		arrival += w.drawDelay(w.conditions.MaxReorderDelay)
	}
	w.events.pushEvent(arrival, nil, arrive)
}

func (w *World) drawArrivalTime(link *link, message Message) time.Duration {
	stream := &link.regular
	if message.Channel.IsBulk() {
		stream = &link.bulk
	}
	departure := w.now
	if rate := w.conditions.BytesPerSecond; rate > 0 {
		departure = max(departure, stream.busyUntil) + time.Duration(int64(len(message.Payload))*int64(time.Second)/rate)
		stream.busyUntil = departure
	}
	latency := link.delay + w.conditions.MinDelay + w.drawDelay(w.conditions.MaxDelay-w.conditions.MinDelay)
	stream.lastArrival = max(stream.lastArrival, departure+latency)
	return stream.lastArrival
}

// getLink returns a pointer that is valid until the next call.
func (m *Machine) getLink(destination *Machine) *link {
	for len(m.links) <= destination.index {
		m.links = append(m.links, link{})
	}
	return &m.links[destination.index]
}

// RecordDisconnect tells two machines of different groups that their connection has ended. A message filter must drop
// its messages.
func (w *World) RecordDisconnect(first, second platform.NodeID) {
	w.Deliver(Message{From: first, To: second, Channel: platform.ChannelDisconnect})
	w.Deliver(Message{From: second, To: first, Channel: platform.ChannelDisconnect})
}

// ConnectionObserver is an optional interface of a Process.
type ConnectionObserver interface {
	// ReportUnreachable is called on the log stage when a peer of the own group refuses a connection.
	ReportUnreachable(peer platform.NodeID, isRefused bool)
}

// ReportUnreachable makes a node refuse one connection of each peer in its group, behind its messages in flight. A crash
// does that too. A blocked link drops the refusal.
func (w *World) ReportUnreachable(id platform.NodeID) {
	source := w.GetMachine(id)
	for _, peer := range w.machines {
		observer, isObserver := peer.GetProcess().(ConnectionObserver)
		if !isObserver || peer == source || peer.id.Group != id.Group || source.getLink(peer).isBlocked {
			continue
		}
		p := peer.process
		p.scheduleCallback(w.drawArrivalTime(source.getLink(peer), Message{})-w.now, func() {
			p.stages[platform.StageLog].deliverEvent(func() { observer.ReportUnreachable(id, true) })
		})
	}
}

func (m *Machine) receiveMessage(message Message) {
	if p := m.process; p != nil {
		p.dispatchCallback(func() {
			p.stages[message.Channel.GetStage()].deliverEvent(func() {
				p.handler.Receive(message.From, message.Channel, bytes.Clone(message.Payload))
			})
		})
	}
}
