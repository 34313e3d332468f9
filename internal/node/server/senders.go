package server

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/auth/registry"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/topology"
)

// senderTable applies topology.Node.CheckSender to the calls of other nodes. It is safe for concurrent use.
type senderTable struct {
	// recordsByName is indexed by GROUP/SLOT.
	recordsByName atomic.Pointer[map[string]senderRecord]
	// store may be nil.
	store *registry.Store
}

type senderRecord struct {
	id        platform.NodeID
	addresses topology.Node
}

func (s *senderTable) setAddresses(cluster *topology.Topology) {
	records := map[string]senderRecord{}
	for _, id := range cluster.ListNodeIDs() {
		records[id.String()] = senderRecord{id, cluster.GetNode(id)}
	}
	s.recordsByName.Store(&records)
}

// formatSenderHeader returns the value of rpc.SenderHeader.
func formatSenderHeader(id platform.NodeID, addresses topology.Node) string {
	return fmt.Sprintf("%v %d %s", id, addresses.Generation, addresses.Client)
}

// checkRequest accepts a request without rpc.SenderHeader, and one from a group that is not announced yet, which can displace no node.
func (s *senderTable) checkRequest(request *http.Request) error {
	name, remainder, _ := strings.Cut(request.Header.Get(rpc.SenderHeader), " ")
	record, isKnown := (*s.recordsByName.Load())[name]
	if !isKnown {
		return nil
	}
	generationText, address, _ := strings.Cut(remainder, " ")
	generation, _ := strconv.ParseInt(generationText, 10, 64) // Text that is no number counts as 0.
	err := record.addresses.CheckSender(record.id, topology.Node{Client: address, Generation: generation})
	if err == nil {
		return nil
	}
	refusal := rpc.EncodeError(reprisev1.NewError(rpc.Unavailable, "%v", err))
	if s.store != nil {
		registry.AttachEntry(refusal, s.store.FindEntry(registry.AddressPrefix+name))
	}
	return refusal
}
