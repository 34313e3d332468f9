package transport

import (
	"encoding/binary"
	"io"

	"github.com/gendry-freight/reprise/internal/platform"
)

// A hello is: magic "RPRS" (4) | version (2) | fields of helloFields (20) | cluster ID | address
const (
	protocolMagic = "RPRS"
	// protocolVersion is lower in the releases of earlier format versions, which cannot share a cluster with this one.
	protocolVersion = 6
)

// hello describes a connection from the point of view of the node that sends it.
type hello struct {
	clusterID string
	// groupCount is the number with which the cluster was created.
	groupCount int
	from, to   platform.NodeID
	isBulk     bool
	// address is the sender's client address, and generation is that of its addresses.
	address    string
	generation int64
}

// helloPrefix is the part of a hello that is the same in every version.
type helloPrefix struct {
	Magic   [4]byte
	Version uint16
}

type helloFields struct {
	GroupCount, FromGroup, ToGroup uint16
	FromSlot, ToSlot               uint8
	IsBulk                         bool
	ClusterIDBytes                 uint8
	AddressBytes                   uint16
	Generation                     int64
}

func writeHello(writer io.Writer, h hello) error {
	buffer, err := binary.Append(nil, binary.BigEndian, struct {
		Prefix helloPrefix
		Fields helloFields
	}{
		helloPrefix{Magic: [4]byte([]byte(protocolMagic)), Version: protocolVersion},
		helloFields{
			GroupCount: uint16(h.groupCount), FromGroup: uint16(h.from.Group), ToGroup: uint16(h.to.Group),
			FromSlot: uint8(h.from.Slot), ToSlot: uint8(h.to.Slot), IsBulk: h.isBulk,
			ClusterIDBytes: uint8(len(h.clusterID)), AddressBytes: uint16(len(h.address)), Generation: h.generation,
		},
	})
	if err == nil {
		_, err = writer.Write(append(buffer, h.clusterID+h.address...))
	}
	return err
}

func readHello(reader io.Reader) (hello, error) {
	var prefix helloPrefix
	if err := binary.Read(reader, binary.BigEndian, &prefix); err != nil {
		return hello{}, err
	}
	if string(prefix.Magic[:2]) == "\x16\x03" { // The record type and major version of a TLS handshake.
		return hello{}, newProtocolError("the peer uses TLS, but this node has no credentials; pass --credentials")
	}
	if string(prefix.Magic[:]) != protocolMagic {
		return hello{}, newProtocolError("connection starts with %q, expected %q", prefix.Magic[:], protocolMagic)
	}
	if prefix.Version < protocolVersion {
		return hello{}, newProtocolError("peer uses protocol version %d, expected %d: it has an earlier format version; see docs/upgrade.md",
			prefix.Version, protocolVersion)
	}
	if prefix.Version != protocolVersion {
		return hello{}, newProtocolError("peer uses protocol version %d, expected %d", prefix.Version, protocolVersion)
	}
	var fields helloFields
	if err := binary.Read(reader, binary.BigEndian, &fields); err != nil {
		return hello{}, err
	}
	text := make([]byte, int(fields.ClusterIDBytes)+int(fields.AddressBytes))
	_, err := io.ReadFull(reader, text)
	return hello{
		generation: fields.Generation,
		clusterID:  string(text[:fields.ClusterIDBytes]),
		address:    string(text[fields.ClusterIDBytes:]),
		groupCount: int(fields.GroupCount),
		from:       platform.NodeID{Group: int(fields.FromGroup), Slot: int(fields.FromSlot)},
		to:         platform.NodeID{Group: int(fields.ToGroup), Slot: int(fields.ToSlot)},
		isBulk:     fields.IsBulk,
	}, err
}

// checkCounterpart returns an error unless remote describes the other end of the connection of h.
func (h hello) checkCounterpart(remote hello, knownGroupCount int) error {
	switch {
	case remote.clusterID != h.clusterID:
		return newProtocolError("peer has cluster ID %q, expected %q", remote.clusterID, h.clusterID)
	case remote.groupCount != h.groupCount:
		return newProtocolError("peer has %d groups, expected %d", remote.groupCount, h.groupCount)
	case remote.from != h.to:
		return newProtocolError("peer is node %v, expected %v", remote.from, h.to)
	case remote.to != h.from:
		return newProtocolError("peer addresses node %v, but this is node %v", remote.to, h.from)
	case remote.from == h.from || remote.from.Group >= knownGroupCount || remote.from.Slot >= platform.GroupSize:
		return newProtocolError("peer is node %v, expected another node of the topology", remote.from)
	case remote.isBulk != h.isBulk:
		return newProtocolError("peer has bulk flag %t, expected %t", remote.isBulk, h.isBulk)
	}
	return nil
}
