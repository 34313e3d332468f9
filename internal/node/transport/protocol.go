package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

// The protocol. Integers are big-endian. The dialing node sends a hello, the accepting node answers
// with its own, and then both send frames.
//
//	frame: payload length (4) | channel (1) | CRC32C of length, channel and payload (4) | payload
const (
	checksumOffset   = 5
	frameHeaderBytes = 9
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// errProtocol is matched by errors that indicate a misconfiguration or damaged data, not an outage.
var errProtocol = errors.New("protocol error")

func newProtocolError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", errProtocol, fmt.Sprintf(format, arguments...))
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

// readFrame uses header as scratch space of frameHeaderBytes. The payload is newly allocated. reportProgress is called
// each progressInterval while the parts of a payload arrive.
func readFrame(reader io.Reader, header []byte, reportProgress func(platform.Channel)) (message, error) {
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
	if err := readPayload(reader, payload, func() { reportProgress(channel) }); err != nil {
		return message{}, err
	}
	if actual, expected := computeChecksum(header, payload), binary.BigEndian.Uint32(header[checksumOffset:]); actual != expected {
		return message{}, newProtocolError("frame has checksum %08x, expected %08x", actual, expected)
	}
	return message{channel: channel, payload: payload}, nil
}

// progressInterval equals the interval of the heartbeats, which wait behind the payload.
const progressInterval = 100 * time.Millisecond

func readPayload(reader io.Reader, payload []byte, reportProgress func()) error {
	var lastReportTime time.Time
	for len(payload) > 0 {
		byteCount, err := reader.Read(payload)
		payload = payload[byteCount:]
		switch {
		case len(payload) == 0:
		case err != nil:
			return err
		case lastReportTime.IsZero():
			lastReportTime = time.Now()
		case time.Since(lastReportTime) >= progressInterval:
			lastReportTime = time.Now()
			reportProgress()
		}
	}
	return nil
}
