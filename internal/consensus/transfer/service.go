// Package transfer copies files between the nodes of a group over a lossy network. The downloading
// node requests each chunk, so it alone handles flow control and retransmission.
package transfer

import (
	"fmt"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/transferpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

const protocolVersion = 1

// Config holds the parameters of New.
type Config struct {
	Loop       platform.Loop
	Network    platform.Network
	Channel    platform.Channel
	FileSystem platform.FileSystem
	// Directory is the root of the files that peers may download. A file must not change while it is served.
	Directory string
}

// Service downloads and serves files. Its methods may be called only on the loop.
type Service struct {
	config    Config
	downloads map[uint64]*download
	// queuedReads holds the requests whose job has not completed, and queuedReadBytes their lengths.
	queuedReads     map[readKey]struct{}
	queuedReadBytes int64
	// readBuffer is used only by jobs.
	readBuffer []byte
}

// New returns a Service.
func New(config Config) *Service {
	return &Service{config: config, downloads: map[uint64]*download{}, queuedReads: map[readKey]struct{}{}}
}

// Receive handles a message on Config.Channel. It treats a malformed one as lost.
func (s *Service) Receive(from platform.NodeID, payload []byte) {
	var message transferpb.Message
	if message.UnmarshalVTUnsafe(payload) != nil {
		return
	}
	if request := message.GetRequest(); request != nil {
		s.serveRequest(from, &message)
		return
	}
	d := s.downloads[message.DownloadId]
	switch {
	case d == nil || d.from != from:
	case message.GetFailure() != nil:
		d.failWithError(&remoteError{message.GetFailure()})
	case message.Version != protocolVersion:
		d.failWithError(newVersionError(message.Version))
	case message.GetChunk() != nil:
		d.receiveChunk(message.GetChunk())
	}
}

func newVersionError(version uint32) error {
	return fmt.Errorf("transfer protocol version is %d, expected %d", version, protocolVersion)
}

func encodeMessage(message *transferpb.Message) []byte {
	message.Version = protocolVersion
	payload, err := message.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("transfer: encode message: %v", err))
	}
	return payload
}

func computeChecksum(chunk *transferpb.Chunk) uint64 {
	return xxh3.HashSeed(chunk.Data, uint64(chunk.Offset)^bits.Reverse64(uint64(chunk.FileSize)))
}
