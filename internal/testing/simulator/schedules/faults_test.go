package schedules

import (
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
)

// stopNodes crashes nodes and keeps them down until restartNodes or the end of the schedule.
func stopNodes(nodes ...*simulator.Node) {
	for _, node := range nodes {
		node.HoldDown(time.Hour)
		node.Crash()
	}
}

func restartNodes(nodes ...*simulator.Node) {
	for _, node := range nodes {
		node.HoldDown(0)
	}
}

func listIDs(nodes ...*simulator.Node) (ids []platform.NodeID) {
	for _, node := range nodes {
		ids = append(ids, node.ID)
	}
	return ids
}

// listPeers returns the other nodes of a node's group.
func (s *scenario) listPeers(node *simulator.Node) []*simulator.Node {
	return slices.DeleteFunc(slices.Clone(s.GetGroup(node.ID.Group)), func(peer *simulator.Node) bool { return peer == node })
}

func (s *scenario) waitForSuccessor(previous *simulator.Node) (successor *simulator.Node) {
	s.WaitUntil("another node leads", func() bool {
		successor = s.FindLeader(previous.ID.Group)
		return successor != nil && successor != previous
	})
	return successor
}

// waitUntilCurrent runs until the nodes are voters with the whole history and log.
func (s *scenario) waitUntilCurrent(nodes ...*simulator.Node) {
	s.WaitUntil("the nodes are current voters", func() bool {
		return !slices.ContainsFunc(nodes, func(node *simulator.Node) bool {
			status := node.GetStatus()
			return (status.Role != "follower" && status.Role != "leader") || status.Reason != "" || !status.HistoryComplete ||
				status.AppliedIndex < s.Checker.GetLastIndex(node.ID.Group)
		})
	})
}

func hasAlarm(node *simulator.Node, text string) bool {
	return strings.Contains(strings.Join(node.GetStatus().Alarms, "\n"), text)
}

// entryHook is Hooks.OnProposal or Hooks.OnCommit.
type entryHook = func(*simulator.Node, *enginepb.Entry)

// injectAtEntry runs until hook sees an entry of group that matches, and calls inject at that moment.
func (s *scenario) injectAtEntry(hook *entryHook, group int, matches func(*enginepb.Entry) bool, inject func(*simulator.Node)) {
	s.t.Helper()
	*hook = func(node *simulator.Node, entry *enginepb.Entry) {
		if node.ID.Group == group && matches(entry) {
			*hook = nil
			inject(node)
		}
	}
	s.runUntil("the entry appears", func() bool { return *hook == nil })
}

// hasGroupMessage matches an entry that delivers a message of the given kind from another group.
func hasGroupMessage(kind enginepb.GroupMessageKind) func(*enginepb.Entry) bool {
	return func(entry *enginepb.Entry) bool {
		return slices.ContainsFunc(entry.Chunks, func(chunk *enginepb.Chunk) bool {
			var content enginepb.ChunkContent
			return content.UnmarshalVT(chunk.Content) == nil &&
				slices.ContainsFunc(content.Messages, func(message *enginepb.GroupMessage) bool { return message.Kind == kind })
		})
	}
}

func hasDecision(entry *enginepb.Entry) bool { return len(entry.Decisions) > 0 }

// decodeFrame returns an empty frame for the messages of other channels.
func decodeFrame(message simulation.Message) *peerpb.Frame {
	frame := &peerpb.Frame{}
	if message.Channel == platform.ChannelReplica || message.Channel == platform.ChannelScheduling {
		if err := frame.UnmarshalVT(message.Payload); err != nil {
			panic(err)
		}
	}
	return frame
}

// dropChunks drops the stream from one group to another, until the next call of SetMessageFilter.
func (s *scenario) dropChunks(from, to int) {
	s.World.SetMessageFilter(func(message simulation.Message) bool {
		return message.From.Group != from || message.To.Group != to || len(decodeFrame(message).Chunks) == 0
	})
}

// delayAttestations makes nodes slow to replay, but not to replicate.
func (s *scenario) delayAttestations(delay time.Duration, nodes ...*simulator.Node) {
	s.World.SetMessageFilter(func(message simulation.Message) bool {
		if !slices.Contains(listIDs(nodes...), message.From) || len(decodeFrame(message).Attestations) == 0 {
			return true
		}
		s.World.After(delay, func() { s.World.Deliver(message) })
		return false
	})
}

// dropRaftMessages drops the Raft messages of the given types, until the next call of SetMessageFilter.
func (s *scenario) dropRaftMessages(types ...raftpb.MessageType) {
	s.World.SetMessageFilter(func(message simulation.Message) bool { return !isRaftMessage(message, types...) })
}

func isRaftMessage(message simulation.Message, types ...raftpb.MessageType) bool {
	var envelope consensuspb.Envelope
	return message.Channel == platform.ChannelConsensus && envelope.UnmarshalVT(message.Payload) == nil &&
		slices.Contains(types, raftpb.MessageType(envelope.RaftMessage.GetType()))
}
