package transport

import (
	"slices"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

// A machine that takes over a slot has a higher generation than its predecessor. Once a node has seen a generation,
// here or in a hello, it exchanges no further message with a process that has a lower one.

// SetAddresses replaces the addresses and generations of all nodes, this one included. addresses must have at
// least the groups of the previous call, and must not be modified.
func (t *Transport) SetAddresses(addresses *topology.Topology) {
	t.linksMutex.Lock()
	defer t.linksMutex.Unlock()
	if t.ctx.Err() != nil {
		return
	}
	links := slices.Clone(*t.links.Load())
	for _, peer := range addresses.ListNodeIDs()[len(links)/2:] {
		links = append(links, &link{transport: t, peer: peer}, &link{transport: t, peer: peer, isBulk: true})
	}
	t.links.Store(&links)
	t.addresses.Store(addresses)
	for _, id := range addresses.ListNodeIDs() {
		_ = t.admitGeneration(id, addresses.GetNode(id).Generation) // A hello may have brought a higher one.
	}
}

func (t *Transport) getNode(id platform.NodeID) topology.Node { return t.addresses.Load().GetNode(id) }

// admitSender returns an error unless the sender of remote is the process that owns its slot.
func (t *Transport) admitSender(remote hello) error {
	if err := t.getNode(remote.from).CheckSender(remote.from, topology.Node{Client: remote.address, Generation: remote.generation}); err != nil {
		return newProtocolError("%v", err)
	}
	return t.admitGeneration(remote.from, remote.generation)
}

// admitGeneration returns an error if peer has had a higher generation, and closes its connections with a lower one.
func (t *Transport) admitGeneration(peer platform.NodeID, generation int64) error {
	if highest := max(t.getLink(peer, false).raiseGeneration(generation), t.getLink(peer, true).raiseGeneration(generation)); highest > generation {
		return newProtocolError("node %v has generation %d, expected %d: its machine was replaced", peer, generation, highest)
	}
	return nil
}

func (l *link) raiseGeneration(generation int64) (highest int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.minGeneration = max(l.minGeneration, generation)
	for _, open := range []*connection{l.dialed, l.accepted} {
		if open != nil && open.generation < l.minGeneration {
			open.closeSocket()
		}
	}
	return l.minGeneration
}
