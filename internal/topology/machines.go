package topology

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"regexp"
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

// NewNode returns the addresses of a node on machine, which is HOST or HOST@ZONE.
func NewNode(machine string, clientPort, peerPort int) Node {
	host, zone, _ := strings.Cut(machine, zoneSeparator)
	return Node{Zone: zone, Client: net.JoinHostPort(host, strconv.Itoa(clientPort)), Peer: net.JoinHostPort(host, strconv.Itoa(peerPort))}
}

// GetHost returns the host of a valid node's peer address, in the same form for all its spellings.
func (n Node) GetHost() string {
	address, _ := normalizeAddress(n.Peer)
	host, _, _ := net.SplitHostPort(address)
	return host
}

// AssignNodes places groupCount groups on hosts, which are machines as for NewNode. It takes them in turn, except to keep
// a group within maxNodesPerZone. The nodes of one machine get consecutive ports.
func AssignNodes(hosts []string, groupCount, firstClientPort, firstPeerPort int) ([]Group, error) {
	if len(hosts) == 0 || groupCount < 1 || groupCount > keyspace.ShardCount {
		return nil, fmt.Errorf("there are %d machines and %d groups, expected at least 1 machine and 1 to %d groups", len(hosts), groupCount, keyspace.ShardCount)
	}
	groups, nodeCounts := make([]Group, groupCount), map[string]int{}
	hasZones := getZone(hosts[0]) != ""
	if index := slices.IndexFunc(hosts, func(host string) bool { return hasZones != (getZone(host) != "") }); index >= 0 {
		return nil, fmt.Errorf("only one of the machines %q and %q has a zone, expected all or none", hosts[0], hosts[index])
	}
	for index := range groupCount * platform.GroupSize {
		host, group := hosts[index%len(hosts)], &groups[index/platform.GroupSize]
		if hasZones {
			host = selectMachine(hosts, nodeCounts, *group)
		}
		group.Nodes = append(group.Nodes, NewNode(host, firstClientPort+nodeCounts[host], firstPeerPort+nodeCounts[host]))
		nodeCounts[host]++
	}
	return groups, validateGroups(groups)
}

const (
	zoneSeparator = "@"
	// maxNodesPerZone leaves a majority after the loss of a zone.
	maxNodesPerZone = platform.GroupSize - platform.Majority
)

func getZone(machine string) string {
	_, zone, _ := strings.Cut(machine, zoneSeparator)
	return zone
}

func (g Group) countNodesInZone(zone string) (count int) {
	for _, node := range g.Nodes {
		if node.Zone == zone {
			count++
		}
	}
	return count
}

// selectMachine returns the machine for the next node of group. It takes from the zone with the most machines left, so
// that later groups find enough zones. CheckHosts refuses the result if no machine fits.
func selectMachine(machines []string, nodeCounts map[string]int, group Group) string {
	type pool struct {
		zone      string
		nodeCount int
	}
	poolSizes, ranks := map[pool]int{}, map[string][]int{}
	for _, machine := range machines {
		poolSizes[pool{getZone(machine), nodeCounts[machine]}]++
	}
	for _, machine := range machines {
		host, zone, _ := strings.Cut(machine, zoneSeparator)
		sharedIndex := slices.IndexFunc(group.Nodes, func(node Node) bool { return strings.HasPrefix(node.Peer, net.JoinHostPort(host, "")) })
		ranks[machine] = []int{group.countNodesInZone(zone) / maxNodesPerZone, min(sharedIndex, 0), nodeCounts[machine], -poolSizes[pool{zone, nodeCounts[machine]}]}
	}
	return slices.MinFunc(machines, func(a, b string) int { return slices.Compare(ranks[a], ranks[b]) })
}

// CheckHosts returns an error if two nodes of the group are on one host, or three in one zone. It resolves no names.
func (t *Topology) CheckHosts(group int) error {
	slotsByHost := map[string]int{}
	for slot, node := range t.Groups[group].Nodes {
		if otherSlot, isUsed := slotsByHost[node.GetHost()]; isUsed {
			return fmt.Errorf("nodes %d/%d and %d/%d are both on the host %s, so they would fail together", group, otherSlot, group, slot, node.GetHost())
		}
		if count := t.Groups[group].countNodesInZone(node.Zone); node.Zone != "" && count > maxNodesPerZone {
			return fmt.Errorf("group %d has %d nodes in the zone %q, expected at most %d, so it would fail with that zone", group, count, node.Zone, maxNodesPerZone)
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

// groupHeaderPattern matches the line that begins a group.
var groupHeaderPattern = regexp.MustCompile(`(?m)^[ \t]*\[\[[ \t]*groups[ \t]*\]\].*\n`)

// MarkRetired sets the key retired of a group in the file at path, in the same way as ReplaceAddresses.
func MarkRetired(path string, group int) error {
	file, err := Load(path)
	if err != nil {
		return err
	}
	if group >= len(file.Groups) {
		return fmt.Errorf("%s has %d groups, so it lacks group %d", path, len(file.Groups), group)
	}
	if file.Groups[group].IsRetired {
		return nil
	}
	editErr := fmt.Errorf("%s has no line [[groups]] for each group, or has the key already; set \"retired = true\" for group %d yourself", path, group)
	err = editFile(path, func(document string) string {
		headers := groupHeaderPattern.FindAllStringIndex(document, -1)
		if len(headers) != len(file.Groups) {
			return document
		}
		edited := document[:headers[group][1]] + "retired = true\n" + document[headers[group][1]:]
		if toml.Unmarshal([]byte(edited), new(Topology)) != nil {
			return document
		}
		editErr = nil
		return edited
	})
	return cmp.Or(err, editErr)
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
