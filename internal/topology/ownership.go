package topology

import (
	"fmt"
	"strings"

	"github.com/gendry-freight/reprise/internal/platform"
)

// A process of a node states its client address and the generation of that address in each handshake with a peer and in
// each call to another node. The receiver checks them with CheckSender. So a node accepts one address for each slot, whatever
// the sender has in its topology file and on its disk. journal/address-check-at-the-receiver.md has the argument.

// CheckSender returns an error if n, the receiver's record of the node id, excludes the process sender. A sender with a
// higher generation has an entry of the registry that the receiver still lacks.
func (n Node) CheckSender(id platform.NodeID, sender Node) error {
	if sender.Generation > n.Generation || strings.EqualFold(sender.Client, n.Client) {
		return nil
	}
	return fmt.Errorf("the sender %s", DescribeForeignAddress(id, sender.Client, n.Client))
}

// DescribeForeignAddress returns the predicate of a sentence about a process that listens on actualAddress.
func DescribeForeignAddress(id platform.NodeID, actualAddress, expectedAddress string) string {
	return fmt.Sprintf("listens on %s, %s %v at %s; if its machine was replaced, stop it; "+
		"if it is the replacement, run 'reprise cluster replace', and start it with the topology file that this updates",
		actualAddress, foreignAddressText, id, expectedAddress)
}

const foreignAddressText = "but the cluster has node"

// IsForeignAddressError reports whether err has the message of CheckSender, also if another node has sent it.
func IsForeignAddressError(err error) bool {
	return err != nil && strings.Contains(err.Error(), foreignAddressText)
}
