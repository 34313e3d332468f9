package topology

import (
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/platform/textfile"
)

// ParseNodeID returns the node that name denotes as GROUP/SLOT.
func (t *Topology) ParseNodeID(name string) (platform.NodeID, error) {
	ids := t.ListNodeIDs()
	index := slices.IndexFunc(ids, func(id platform.NodeID) bool { return id.String() == name })
	if index < 0 {
		return platform.NodeID{}, fmt.Errorf("the node is %q, expected GROUP/SLOT from %v to %v", name, ids[0], ids[len(ids)-1])
	}
	return ids[index], nil
}

// NewNode returns the addresses of a node on host.
func NewNode(host string, clientPort, peerPort int) Node {
	return Node{Client: net.JoinHostPort(host, strconv.Itoa(clientPort)), Peer: net.JoinHostPort(host, strconv.Itoa(peerPort))}
}

// GetHost returns the host of a valid node's peer address, in the same form for all its spellings.
func (n Node) GetHost() string {
	address, _ := normalizeAddress(n.Peer)
	host, _, _ := net.SplitHostPort(address)
	return host
}

// AssignNodes places groupCount groups on hosts in turn. The nodes of one host get consecutive ports.
func AssignNodes(hosts []string, groupCount, firstClientPort, firstPeerPort int) ([]Group, error) {
	if len(hosts) == 0 || groupCount < 1 || groupCount > keyspace.ShardCount {
		return nil, fmt.Errorf("there are %d machines and %d groups, expected at least 1 machine and 1 to %d groups", len(hosts), groupCount, keyspace.ShardCount)
	}
	groups, nodeCounts := make([]Group, groupCount), map[string]int{}
	for index := range groupCount * platform.GroupSize {
		host, group := hosts[index%len(hosts)], &groups[index/platform.GroupSize]
		group.Nodes = append(group.Nodes, NewNode(host, firstClientPort+nodeCounts[host], firstPeerPort+nodeCounts[host]))
		nodeCounts[host]++
	}
	return groups, validateGroups(groups)
}

// CheckHosts returns an error if two nodes of the group are on one host. It resolves no names.
func (t *Topology) CheckHosts(group int) error {
	slotsByHost := map[string]int{}
	for slot, node := range t.Groups[group].Nodes {
		if otherSlot, isUsed := slotsByHost[node.GetHost()]; isUsed {
			return fmt.Errorf("nodes %d/%d and %d/%d are both on the host %s, so they would fail together", group, otherSlot, group, slot, node.GetHost())
		}
		slotsByHost[node.GetHost()] = slot
	}
	return nil
}

// ReplaceAddresses changes one node's addresses in the file at path atomically, and keeps its comments and its mode.
func ReplaceAddresses(path string, previous, next Node) error {
	var replacements []string
	for _, quote := range []string{`"`, `'`} {
		replacements = append(replacements, quote+previous.Client+quote, quote+next.Client+quote, quote+previous.Peer+quote, quote+next.Peer+quote)
	}
	return editFile(path, strings.NewReplacer(replacements...).Replace)
}

// AppendGroups adds groups to the end of the file at path, in the same way as ReplaceAddresses.
func AppendGroups(path string, groups []Group) error {
	appended, err := toml.Marshal(map[string][]Group{"groups": groups})
	if err != nil {
		return err
	}
	return editFile(path, func(document string) string { return document + "\n" + string(appended) })
}

func editFile(path string, editDocument func(string) string) error {
	document, err := textfile.Read(path)
	if err != nil {
		return err
	}
	information, err := os.Stat(path)
	if err != nil {
		return err
	}
	if err := disk.WriteFileAtomically(disk.OS{}, path, []byte(editDocument(string(document)))); err != nil {
		return err
	}
	return os.Chmod(path, information.Mode())
}
