package topology

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/internal/format/clusterid"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// MaxClusterIDBytes limits Topology.ClusterID, without the suffix that a restore adds.
	MaxClusterIDBytes = 128
	// maxRestoredIDBytes includes that suffix. The handshake of peers has one byte for the length.
	maxRestoredIDBytes = 255

	minDuration = 10 * time.Microsecond
)

var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]*$`)

// fieldError is an invalid value at a path such as "groups[0].nodes[2].peer".
type fieldError struct {
	field   string
	message string
}

func (e *fieldError) Error() string { return e.field + ": " + e.message }

func newFieldError(field, format string, arguments ...any) error {
	return &fieldError{field: field, message: fmt.Sprintf(format, arguments...)}
}

// Validate returns an error that names the first invalid field. It quotes no URL or header value.
func (t *Topology) Validate() error {
	if size := len(t.ClusterID); size > maxRestoredIDBytes {
		return newFieldError("cluster_id", "has %d bytes; the limit is %d, or %d after a restore", size, MaxClusterIDBytes, maxRestoredIDBytes)
	}
	if size := len(clusterid.GetOrigin(t.ClusterID)); t.ClusterID == "" || size > MaxClusterIDBytes {
		return newFieldError("cluster_id", "has %d bytes, expected 1 to %d", size, MaxClusterIDBytes)
	}
	if err := validateGroups(t.Groups); err != nil {
		return err
	}
	if t.LeaderZone != "" && !slices.ContainsFunc(t.ListNodeIDs(), func(id platform.NodeID) bool { return t.GetNode(id).Zone == t.LeaderZone }) {
		return newFieldError("leader_zone", "is %q, expected the zone of a node", t.LeaderZone)
	}
	if err := ValidateEndpoints(t.Endpoints); err != nil {
		return err
	}
	if err := t.Archive.validateFields(); err != nil {
		return err
	}
	return t.Settings.validateFields()
}

func validateGroups(groups []Group) error {
	if len(groups) == 0 || len(groups) > keyspace.ShardCount {
		return newFieldError("groups", "has %d groups, expected 1 to %d", len(groups), keyspace.ShardCount)
	}
	fieldsByAddress := map[string]string{}
	for groupIndex, group := range groups {
		if group.IsAdded && groupIndex == 0 || !group.IsAdded && groupIndex > 0 && groups[groupIndex-1].IsAdded {
			return newFieldError(fmt.Sprintf("groups[%d].added", groupIndex), "is %t, but the added groups must follow the initial ones", group.IsAdded)
		}
		if group.IsRetired && groupIndex == 0 {
			return newFieldError("groups[0].retired", "is true, but group 0 cannot be removed")
		}
		nodesField := fmt.Sprintf("groups[%d].nodes", groupIndex)
		if len(group.Nodes) != platform.GroupSize {
			return newFieldError(nodesField, "has %d nodes, expected %d", len(group.Nodes), platform.GroupSize)
		}
		for slot, node := range group.Nodes {
			for _, entry := range []struct{ name, address string }{{"peer", node.Peer}, {"client", node.Client}} {
				field := fmt.Sprintf("%s[%d].%s", nodesField, slot, entry.name)
				address, err := normalizeAddress(entry.address)
				if err != nil {
					return newFieldError(field, "%v", err)
				}
				if group.IsRetired {
					continue
				}
				if otherField, isUsed := fieldsByAddress[address]; isUsed {
					return newFieldError(field, "address %q is also used by %s", entry.address, otherField)
				}
				fieldsByAddress[address] = field
			}
		}
	}
	return nil
}

// normalizeAddress returns the same string for different spellings of one host:port address.
func normalizeAddress(address string) (string, error) {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return "", fmt.Errorf("address %q is not of the form HOST:PORT", address)
	}
	port, err := parsePort(portText)
	if err != nil {
		return "", err
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		if ip.IsUnspecified() {
			return "", fmt.Errorf("host %q is a wildcard, expected an address that other machines can connect to", host)
		}
		host = ip.Unmap().String()
	} else if !IsHostName(host) {
		return "", fmt.Errorf("host %q is neither an IP address nor a host name", host)
	}
	return net.JoinHostPort(strings.ToLower(host), strconv.Itoa(port)), nil
}

// IsHostName reports whether text has the form of a host name.
func IsHostName(text string) bool { return hostNamePattern.MatchString(text) }

func parsePort(text string) (int, error) {
	port, err := strconv.ParseUint(text, 10, 16)
	if err != nil || port == 0 {
		return 0, fmt.Errorf("port %q is not a number from 1 to 65535", text)
	}
	return int(port), nil
}

// validateRange has a lower limit because the decoder reads an integer without a unit as nanoseconds.
func (d Duration) validateRange(field string) error {
	if duration := time.Duration(d); d != 0 && (duration < minDuration || duration > limits.MaxDuration) {
		return newFieldError(field, `is %v, expected %v to %v, written with a unit as in "250ms"`, duration, minDuration, limits.MaxDuration)
	}
	return nil
}
