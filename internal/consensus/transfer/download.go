package transfer

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/transferpb"
	"github.com/gendry-freight/reprise/internal/platform"
)

const (
	// stallTimeout is the time for which a download waits for any of its outstanding chunks.
	stallTimeout = 5 * time.Second
	tickInterval = 20 * time.Millisecond
	unknownSize  = -1
	// maxBytesPerSecond bounds the load on the serving leader, and on the disk that also has the log.
	maxBytesPerSecond = 320 << 20
)

// ErrStalled is matched by the error of a download whose peer has stopped answering.
var ErrStalled = errors.New("no progress")

// download is the receiving side of one transfer. It holds that
// writtenBytes <= chunks[0].offset <= requestedBytes, and that chunks cover the range between the last two.
type download struct {
	service    *Service
	id         uint64
	from       platform.NodeID
	remotePath string
	output     *outputFile
	// done is nil once it has been called or the download has been canceled.
	done func(error)

	window         window
	fileSize       int64
	requestedBytes int64
	writtenBytes   int64
	chunks         []pendingChunk
	// progressTime is when a chunk last arrived, or when the download began to wait for one.
	progressTime time.Duration
	// answeredTime is the latest request time of any chunk that arrived.
	answeredTime time.Duration
	// pacedTime is when the requests so far would have been sent at maxBytesPerSecond.
	pacedTime time.Duration
}

// pendingChunk is a requested range that has not been passed to the output file.
type pendingChunk struct {
	offset, length int64
	requestTime    time.Duration
	isReceived     bool
	data           []byte
}

// Download copies the file at remotePath, relative to the Directory of node from, to localPath, whose
// parent directories it creates. The file appears there, complete and durable, before done(nil); until
// then it has the name localPath + disk.TemporarySuffix.
//
// done is called once, on the loop and after Download has returned, unless cancel is called first.
// Its error matches fs.ErrNotExist if the peer lacks the file, and ErrStalled if the peer does not
// answer. A failed or canceled download removes its temporary file, but one that was about to finish
// may leave the complete file.
func (s *Service) Download(from platform.NodeID, remotePath, localPath string, done func(error)) (cancel func()) {
	loop := s.config.Loop
	d := &download{
		service:    s,
		id:         loop.Random().Uint64(),
		from:       from,
		remotePath: remotePath,
		output:     &outputFile{fileSystem: s.config.FileSystem, path: filepath.Clean(localPath)},
		done:       done,
		window:     newWindow(),
		fileSize:   unknownSize,
	}
	if s.isDownloadingTo(d.output.path) {
		loop.After(0, func() { d.reportResult(fmt.Errorf("another download is writing localPath %s", localPath)) })
	} else {
		s.downloads[d.id] = d
		d.requestChunks()
		loop.After(tickInterval, d.handleTick)
	}
	return func() {
		d.done = nil
		d.failWithError(nil)
	}
}

func (s *Service) isDownloadingTo(localPath string) bool {
	for _, d := range s.downloads {
		if d.output.path == localPath {
			return true
		}
	}
	return false
}

func (d *download) isActive() bool { return d.service.downloads[d.id] == d }

// requestChunks fills the window. The first chunk is requested alone, because it tells the file size.
func (d *download) requestChunks() {
	now := d.service.config.Loop.Now()
	if len(d.chunks) == 0 {
		d.progressTime = now
	}
	if d.fileSize == unknownSize {
		d.requestNextChunk(d.window.bytes / 2)
		return
	}
	for d.requestedBytes < d.fileSize && d.requestedBytes-d.writtenBytes < d.window.bytes && d.pacedTime < now+tickInterval {
		length := d.window.getChunkBytes()
		d.pacedTime = max(d.pacedTime, now) + time.Duration(length)*time.Second/maxBytesPerSecond
		d.requestNextChunk(length)
	}
}

func (d *download) requestNextChunk(length int64) {
	d.chunks = append(d.chunks, pendingChunk{offset: d.requestedBytes, length: length})
	d.requestedBytes += length
	d.sendRequest(&d.chunks[len(d.chunks)-1])
}

func (d *download) sendRequest(chunk *pendingChunk) {
	chunk.requestTime = d.service.config.Loop.Now()
	request := &transferpb.ChunkRequest{Path: d.remotePath, Offset: chunk.offset, Length: chunk.length, RequestTime: int64(chunk.requestTime)}
	message := &transferpb.Message{DownloadId: d.id, Body: &transferpb.Message_Request{Request: request}}
	d.service.config.Network.Send(d.from, d.service.config.Channel, encodeMessage(message))
}

func (d *download) receiveChunk(reply *transferpb.Chunk) {
	index := slices.IndexFunc(d.chunks, func(chunk pendingChunk) bool { return chunk.offset == reply.Offset })
	if index < 0 || d.chunks[index].isReceived || reply.FileSize < 0 || reply.Checksum != computeChecksum(reply) {
		return
	}
	if d.fileSize != unknownSize && reply.FileSize != d.fileSize {
		d.failWithError(fmt.Errorf("file size changed from %d to %d bytes", d.fileSize, reply.FileSize))
		return
	}
	chunk := &d.chunks[index]
	if expected := computeChunkLength(chunk.offset, chunk.length, reply.FileSize); int64(len(reply.Data)) != expected {
		d.failWithError(fmt.Errorf("chunk at offset %d has %d bytes, expected %d", chunk.offset, len(reply.Data), expected))
		return
	}
	chunk.isReceived, chunk.data = true, reply.Data
	d.fileSize = reply.FileSize
	d.progressTime = d.service.config.Loop.Now()
	d.answeredTime = max(d.answeredTime, time.Duration(reply.RequestTime))
	d.window.recordReply(chunk.length, d.progressTime-time.Duration(reply.RequestTime))
	for len(d.chunks) > 0 && d.chunks[0].isReceived {
		d.writeChunk(d.chunks[0].data)
		d.chunks = slices.Delete(d.chunks, 0, 1)
	}
	if len(d.chunks) == 0 && d.requestedBytes >= d.fileSize {
		d.finishWithJob(d.output.commitFile)
	} else {
		d.requestChunks()
	}
}

func (d *download) writeChunk(data []byte) {
	d.service.config.Loop.Submit(platform.QueueTransfer, func() func() {
		err := d.output.writeData(data)
		return func() {
			d.writtenBytes += int64(len(data))
			if err != nil {
				d.failWithError(err)
			} else if d.isActive() {
				d.requestChunks()
			}
		}
	})
}

// handleTick retransmits requests. While chunks keep arriving, an old request may only be waiting on a
// slow link, so it counts as lost only if a later request has been answered.
func (d *download) handleTick() {
	if !d.isActive() {
		return
	}
	loop := d.service.config.Loop
	now, timeout := loop.Now(), d.window.retransmissionTimeout
	if len(d.chunks) > 0 && now-d.progressTime > stallTimeout {
		d.failWithError(fmt.Errorf("%w for %v at offset %d", ErrStalled, stallTimeout, d.chunks[0].offset))
		return
	}
	var retransmittedBytes int64
	for i := range d.chunks {
		chunk := &d.chunks[i]
		isLost := now-chunk.requestTime > timeout && (chunk.requestTime < d.answeredTime || now-d.progressTime > timeout)
		if !chunk.isReceived && isLost && retransmittedBytes < d.window.bytes {
			d.sendRequest(chunk)
			retransmittedBytes += chunk.length
		}
	}
	if retransmittedBytes > 0 {
		d.window.recordTimeout()
	}
	if d.fileSize != unknownSize {
		d.requestChunks()
	}
	loop.After(tickInterval, d.handleTick)
}

func (d *download) failWithError(err error) {
	d.finishWithJob(func() error {
		d.output.discardFile()
		return err
	})
}

// finishWithJob ends an active download with a last job. A later download to the same path is queued after it.
func (d *download) finishWithJob(job func() error) {
	if !d.isActive() {
		return
	}
	delete(d.service.downloads, d.id)
	d.chunks = nil
	d.service.config.Loop.Submit(platform.QueueTransfer, func() func() {
		err := job()
		return func() { d.reportResult(err) }
	})
}

func (d *download) reportResult(err error) {
	if err != nil {
		err = fmt.Errorf("download %s from node %v: %w", d.remotePath, d.from, err)
	}
	if done := d.done; done != nil {
		d.done = nil
		done(err)
	}
}
