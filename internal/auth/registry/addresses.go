package registry

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

const (
	// AddressPrefix starts the name of each entry that overrides or extends the groups of the topology file.
	AddressPrefix        = "address/"
	groupPrefix          = AddressPrefix + "group/"
	retirementPrefix     = AddressPrefix + "retired/"
	addressFormatVersion = 1
)

type addressValue struct {
	Version int    `json:"version"`
	Client  string `json:"client"`
	Peer    string `json:"peer"`
	Zone    string `json:"zone,omitempty"`
}

func newAddressValue(node topology.Node) addressValue {
	return addressValue{addressFormatVersion, node.Client, node.Peer, node.Zone}
}

func (v addressValue) getNode(generation int64) topology.Node {
	return topology.Node{Client: v.Client, Peer: v.Peer, Zone: v.Zone, Generation: generation}
}

// NewAddressEntry returns the entry that gives the node id the addresses and the generation of node.
func NewAddressEntry(id platform.NodeID, node topology.Node) *reprisev1.RegistryEntry {
	value, _ := json.Marshal(newAddressValue(node)) // It cannot fail.
	return &reprisev1.RegistryEntry{Name: AddressPrefix + id.String(), Revision: node.Generation, Value: string(value)}
}

// NewGroupEntry returns the entry that announces the added group with the given index.
func NewGroupEntry(index int, group topology.Group) *reprisev1.RegistryEntry {
	var nodes []addressValue
	for _, node := range group.Nodes {
		nodes = append(nodes, newAddressValue(node))
	}
	value, _ := json.Marshal(nodes) // It cannot fail.
	return &reprisev1.RegistryEntry{Name: groupPrefix + strconv.Itoa(index), Value: string(value)}
}

// IsAnnounced reports whether entries have the result of NewGroupEntry for index.
func IsAnnounced(entries []*reprisev1.RegistryEntry, index int) bool {
	return slices.ContainsFunc(entries, func(entry *reprisev1.RegistryEntry) bool { return entry.Name == groupPrefix+strconv.Itoa(index) })
}

// CheckAnnouncement returns an error if entries announce the group with the given index under other addresses. Running nodes
// adopt only the first announcement, and the replacements of its machines.
func CheckAnnouncement(entries []*reprisev1.RegistryEntry, planned *topology.Topology, index int) error {
	announced := planned.Clone()
	announced.Groups = announced.Groups[:index]
	announced = ApplyAddresses(announced, entries)
	if len(announced.Groups) == index {
		return nil
	}
	for slot, node := range announced.Groups[index].Nodes {
		if !node.HasSameAddresses(planned.Groups[index].Nodes[slot]) {
			return fmt.Errorf("an earlier resize has announced node %d/%d as %s; list it so in the topology file, and then change it with 'reprise cluster replace'",
				index, slot, node.Client)
		}
	}
	return nil
}

// NewRetirementEntry returns the entry after which the nodes of a removed group answer no request.
func NewRetirementEntry(group int) *reprisev1.RegistryEntry {
	return &reprisev1.RegistryEntry{Name: retirementPrefix + strconv.Itoa(group)}
}

// FindRetirementEntry returns the stored result of NewRetirementEntry, or nil.
func (s *Store) FindRetirementEntry(group int) *reprisev1.RegistryEntry {
	return s.FindEntry(retirementPrefix + strconv.Itoa(group))
}

// ApplyAddresses returns a copy of base with the groups and addresses in entries. It ignores entries that it cannot decode.
func ApplyAddresses(base *topology.Topology, entries []*reprisev1.RegistryEntry) *topology.Topology {
	entriesByName := map[string]*reprisev1.RegistryEntry{}
	for _, entry := range entries {
		entriesByName[entry.Name] = entry
	}
	applied := base.Clone()
	for {
		var nodes []addressValue
		entry := entriesByName[groupPrefix+strconv.Itoa(len(applied.Groups))]
		if json.Unmarshal([]byte(entry.GetValue()), &nodes) != nil || len(nodes) != platform.GroupSize {
			break
		}
		added := topology.Group{IsAdded: true}
		for _, value := range nodes {
			added.Nodes = append(added.Nodes, value.getNode(0))
		}
		applied.Groups = append(applied.Groups, added)
	}
	for _, id := range applied.ListNodeIDs() {
		var value addressValue
		entry := entriesByName[AddressPrefix+id.String()]
		if entry != nil && json.Unmarshal([]byte(entry.Value), &value) == nil && value.Version == addressFormatVersion {
			value.Zone = cmp.Or(value.Zone, applied.GetNode(id).Zone)
			applied.Groups[id.Group].Nodes[id.Slot] = value.getNode(entry.Revision)
		}
		if entriesByName[retirementPrefix+strconv.Itoa(id.Group)] != nil {
			applied.Groups[id.Group].IsRetired = true
		}
	}
	return applied
}
