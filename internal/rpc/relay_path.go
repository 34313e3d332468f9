package rpc

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/gendry-freight/reprise/internal/platform"
)

// A node passes a request whose path begins with one of these prefixes and GROUP/SLOT to that node, without the prefix.
const (
	// NodePathPrefix lets it select the route.
	NodePathPrefix = "/nodes/"
	// HopPathPrefix makes it use the direct link. Each hop shortens the path, so no request can loop.
	HopPathPrefix = "/hops/"
)

// relayedPathPattern allows one prefix of the first kind, or platform.MaxRelayCount of the second.
var relayedPathPattern = regexp.MustCompile(`^(/nodes/\d{1,6}/\d|(/hops/\d{1,6}/\d){1,2})(/reprise\.v1\.\w+/\w+|` + UploadPath + `)$`)

// IsRelayedPath reports whether path has one of the prefixes.
func IsRelayedPath(path string) bool {
	return strings.HasPrefix(path, NodePathPrefix) || strings.HasPrefix(path, HopPathPrefix)
}

// RelayedPath is a parsed path.
type RelayedPath struct {
	Next platform.NodeID
	// IsHop is set for HopPathPrefix.
	IsHop bool
	// Remainder is the path for Next, and Procedure the one for the last node.
	Remainder, Procedure string
}

// ParseRelayedPath reports whether path is valid. It does not check that Next exists.
func ParseRelayedPath(path string) (parsed RelayedPath, isValid bool) {
	if !IsRelayedPath(path) {
		return parsed, false
	}
	match := relayedPathPattern.FindStringSubmatch(path)
	if match == nil {
		return parsed, false
	}
	parts := strings.SplitN(path, "/", 5)
	parsed.Next.Group, _ = strconv.Atoi(parts[2]) // The pattern has matched the digits.
	parsed.Next.Slot, _ = strconv.Atoi(parts[3])
	parsed.IsHop, parsed.Remainder, parsed.Procedure = strings.HasPrefix(path, HopPathPrefix), "/"+parts[4], match[3]
	return parsed, true
}

// GetProcedure returns path without its prefixes.
func GetProcedure(path string) string {
	if parsed, isValid := ParseRelayedPath(path); isValid {
		return parsed.Procedure
	}
	return path
}
