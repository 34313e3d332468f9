package registry

import (
	"encoding/json"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	// AddressPrefix starts the name of each entry that overrides a node's addresses in the topology file.
	AddressPrefix        = "address/"
	addressFormatVersion = 1
)

type addressValue struct {
	Version int    `json:"version"`
	Client  string `json:"client"`
	Peer    string `json:"peer"`
}

// NewAddressEntry returns the entry that gives the node id the addresses and the generation of node.
func NewAddressEntry(id platform.NodeID, node topology.Node) *reprisev1.RegistryEntry {
	value, _ := json.Marshal(addressValue{addressFormatVersion, node.Client, node.Peer}) // It cannot fail.
	return &reprisev1.RegistryEntry{Name: AddressPrefix + id.String(), Revision: node.Generation, Value: string(value)}
}

// ApplyAddresses returns a copy of base with the addresses in entries. It ignores entries that it cannot decode.
func ApplyAddresses(base *topology.Topology, entries []*reprisev1.RegistryEntry) *topology.Topology {
	entriesByName := map[string]*reprisev1.RegistryEntry{}
	for _, entry := range entries {
		entriesByName[entry.Name] = entry
	}
	applied := base.Clone()
	for _, id := range base.ListNodeIDs() {
		var value addressValue
		entry := entriesByName[AddressPrefix+id.String()]
		if entry != nil && json.Unmarshal([]byte(entry.Value), &value) == nil && value.Version == addressFormatVersion {
			applied.Groups[id.Group].Nodes[id.Slot] = topology.Node{Client: value.Client, Peer: value.Peer, Generation: entry.Revision}
		}
	}
	return applied
}
