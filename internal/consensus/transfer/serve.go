package transfer

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/gendry-freight/reprise/internal/format/pb/transferpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

// Requests beyond these limits are dropped, and their senders retransmit them with a smaller window.
const (
	maxQueuedReads     = 1024
	maxQueuedReadBytes = 64 << 20
)

// readKey identifies a request and its retransmissions.
type readKey struct {
	from       platform.NodeID
	downloadID uint64
	offset     int64
}

func (s *Service) serveRequest(from platform.NodeID, message *transferpb.Message) {
	request, downloadID := message.GetRequest(), message.DownloadId
	if err := validateRequest(message.Version, request); err != nil {
		s.config.Network.Send(from, s.config.Channel, encodeFailure(downloadID, err))
		return
	}
	key := readKey{from: from, downloadID: downloadID, offset: request.Offset}
	if _, isQueued := s.queuedReads[key]; isQueued || len(s.queuedReads) >= maxQueuedReads || s.queuedReadBytes+request.Length > maxQueuedReadBytes {
		return
	}
	s.queuedReads[key] = struct{}{}
	s.queuedReadBytes += request.Length
	s.config.Loop.Submit(platform.QueueTransfer, func() func() {
		var reply []byte
		if chunk, err := s.readChunk(request); err != nil {
			reply = encodeFailure(downloadID, err)
		} else {
			reply = encodeMessage(&transferpb.Message{DownloadId: downloadID, Body: &transferpb.Message_Chunk{Chunk: chunk}})
		}
		return func() {
			delete(s.queuedReads, key)
			s.queuedReadBytes -= request.Length
			s.config.Network.Send(from, s.config.Channel, reply)
		}
	})
}

func validateRequest(version uint32, request *transferpb.ChunkRequest) error {
	switch {
	case version != protocolVersion:
		return newVersionError(version)
	case !filepath.IsLocal(request.Path):
		return fmt.Errorf("path %.256q is not a relative path inside the served directory", request.Path)
	case request.Offset < 0:
		return fmt.Errorf("offset is %d, expected at least 0", request.Offset)
	case request.Length < 1 || request.Length > maxChunkBytes:
		return fmt.Errorf("length is %d, expected 1 to %d", request.Length, maxChunkBytes)
	}
	return nil
}

// readChunk runs on the queue. The chunk's data is valid until the next call.
func (s *Service) readChunk(request *transferpb.ChunkRequest) (*transferpb.Chunk, error) {
	file, err := s.config.FileSystem.OpenReadOnly(filepath.Join(s.config.Directory, request.Path))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	length := int(computeChunkLength(request.Offset, request.Length, size))
	s.readBuffer = slices.Grow(s.readBuffer[:0], length)[:length]
	if byteCount, err := file.ReadAt(s.readBuffer, request.Offset); byteCount < length || err != nil && err != io.EOF {
		return nil, fmt.Errorf("read %d bytes at offset %d: %w", length, request.Offset, err)
	}
	chunk := &transferpb.Chunk{Offset: request.Offset, FileSize: size, RequestTime: request.RequestTime, Data: s.readBuffer}
	chunk.Checksum = computeChecksum(chunk)
	return chunk, nil
}

// computeChunkLength returns how many of the requested bytes the file has.
func computeChunkLength(offset, requestedLength, fileSize int64) int64 {
	return max(min(requestedLength, fileSize-offset), 0)
}

func encodeFailure(downloadID uint64, err error) []byte {
	failure := &transferpb.Failure{Message: err.Error(), IsNotFound: errors.Is(err, fs.ErrNotExist)}
	return encodeMessage(&transferpb.Message{DownloadId: downloadID, Body: &transferpb.Message_Failure{Failure: failure}})
}

// remoteError is a failure that the serving node reported.
type remoteError struct{ failure *transferpb.Failure }

func (e *remoteError) Error() string { return "peer: " + e.failure.Message }

func (e *remoteError) Is(target error) bool { return target == fs.ErrNotExist && e.failure.IsNotFound }
