package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/gendry-freight/reprise/internal/platform"
)

// The protocol. Integers are big-endian. The dialing node sends a hello, the accepting node answers
// with its own, and then both send frames.
//
//	hello: magic "RPRS" (4) | version (2) | fields of helloFields (10) | cluster ID | in version 2, generation (8)
//	frame: payload length (4) | channel (1) | CRC32C of length, channel and payload (4) | payload
const (
	protocolMagic   = "RPRS"
	protocolVersion = 1
	// generationVersion is sent only by a node with a generation, so other nodes can still talk to earlier releases.
	generationVersion = 2

	checksumOffset   = 5
	frameHeaderBytes = 9
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// errProtocol is matched by errors that indicate a misconfiguration or damaged data, not an outage.
var errProtocol = errors.New("protocol error")

func newProtocolError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", errProtocol, fmt.Sprintf(format, arguments...))
}

// hello describes a connection from the point of view of the node that sends it.
type hello struct {
	clusterID  string
	groupCount int
	from, to   platform.NodeID
	isBulk     bool
	// generation is that of the sender's addresses.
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
}

func writeHello(writer io.Writer, h hello) error {
	version, suffix := uint16(protocolVersion), []byte(h.clusterID)
	if h.generation != 0 {
		version, suffix = generationVersion, binary.BigEndian.AppendUint64(suffix, uint64(h.generation))
	}
	buffer, err := binary.Append(nil, binary.BigEndian, struct {
		Prefix helloPrefix
		Fields helloFields
	}{
		helloPrefix{Magic: [4]byte([]byte(protocolMagic)), Version: version},
		helloFields{
			GroupCount: uint16(h.groupCount), FromGroup: uint16(h.from.Group), ToGroup: uint16(h.to.Group),
			FromSlot: uint8(h.from.Slot), ToSlot: uint8(h.to.Slot), IsBulk: h.isBulk, ClusterIDBytes: uint8(len(h.clusterID)),
		},
	})
	if err == nil {
		_, err = writer.Write(append(buffer, suffix...))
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
	if prefix.Version != protocolVersion && prefix.Version != generationVersion {
		return hello{}, newProtocolError("peer uses protocol version %d, expected %d or %d", prefix.Version, protocolVersion, generationVersion)
	}
	var fields helloFields
	if err := binary.Read(reader, binary.BigEndian, &fields); err != nil {
		return hello{}, err
	}
	clusterID := make([]byte, fields.ClusterIDBytes)
	_, err := io.ReadFull(reader, clusterID)
	var generation int64
	if err == nil && prefix.Version == generationVersion {
		err = binary.Read(reader, binary.BigEndian, &generation)
	}
	return hello{
		generation: generation,
		clusterID:  string(clusterID),
		groupCount: int(fields.GroupCount),
		from:       platform.NodeID{Group: int(fields.FromGroup), Slot: int(fields.FromSlot)},
		to:         platform.NodeID{Group: int(fields.ToGroup), Slot: int(fields.ToSlot)},
		isBulk:     fields.IsBulk,
	}, err
}

// checkCounterpart returns an error unless remote describes the other end of the connection of h.
func (h hello) checkCounterpart(remote hello) error {
	switch {
	case remote.clusterID != h.clusterID:
		return newProtocolError("peer has cluster ID %q, expected %q", remote.clusterID, h.clusterID)
	case remote.groupCount != h.groupCount:
		return newProtocolError("peer has %d groups, expected %d", remote.groupCount, h.groupCount)
	case remote.from != h.to:
		return newProtocolError("peer is node %v, expected %v", remote.from, h.to)
	case remote.to != h.from:
		return newProtocolError("peer addresses node %v, but this is node %v", remote.to, h.from)
	case remote.from == h.from || remote.from.Group >= h.groupCount || remote.from.Slot >= platform.GroupSize:
		return newProtocolError("peer is node %v, expected another node of the topology", remote.from)
	case remote.isBulk != h.isBulk:
		return newProtocolError("peer has bulk flag %t, expected %t", remote.isBulk, h.isBulk)
	}
	return nil
}

type message struct {
	channel platform.Channel
	payload []byte
}

func appendFrameHeader(buffer []byte, m message) []byte {
	start := len(buffer)
	buffer = append(binary.BigEndian.AppendUint32(buffer, uint32(len(m.payload))), byte(m.channel))
	return binary.BigEndian.AppendUint32(buffer, computeChecksum(buffer[start:], m.payload))
}

func computeChecksum(header, payload []byte) uint32 {
	return crc32.Update(crc32.Checksum(header[:checksumOffset], castagnoliTable), castagnoliTable, payload)
}

// readFrame uses header as scratch space of frameHeaderBytes. The payload is newly allocated.
func readFrame(reader io.Reader, header []byte) (message, error) {
	if _, err := io.ReadFull(reader, header); err != nil {
		return message{}, err
	}
	payloadBytes, channel := binary.BigEndian.Uint32(header), platform.Channel(header[checksumOffset-1])
	if payloadBytes > platform.MaxMessageBytes {
		return message{}, newProtocolError("frame has %d bytes, limit is %d", payloadBytes, platform.MaxMessageBytes)
	}
	if channel >= platform.ChannelCount {
		return message{}, newProtocolError("frame has channel %d, expected less than %d", channel, platform.ChannelCount)
	}
	payload := make([]byte, payloadBytes)
	if _, err := io.ReadFull(reader, payload); err != nil {
		return message{}, err
	}
	if actual, expected := computeChecksum(header, payload), binary.BigEndian.Uint32(header[checksumOffset:]); actual != expected {
		return message{}, newProtocolError("frame has checksum %08x, expected %08x", actual, expected)
	}
	return message{channel: channel, payload: payload}, nil
}
