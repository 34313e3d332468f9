// Package protocol defines the exchange between a node and its worker subprocesses.
//
// The node starts the executable with the arguments Argument and a JSON Settings, and with two pipes
// on RequestDescriptor and ResponseDescriptor. Standard output and error carry only the program's
// own prints. Both pipes carry frames:
//
//	+---------------------------+-------------+----------+------+
//	| body size (uint32 LE)     | version (1) | kind (1) | body |
//	+---------------------------+-------------+----------+------+
//
// The worker first writes KindManifest. The node then writes one batch at a time, and the worker
// answers with KindResults frames until every task has its result, or with KindFailure.
// The header and the arguments are the same in every version, so either side can report a mismatch.
package protocol

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"
)

// Version is that of the messages in package programpb, as Manifest.ProtocolVersion reports it.
const Version = 2

// frameVersion is the version of the frame header, which all versions of the messages share.
const frameVersion = 1

// The start of a worker.
const (
	Argument           = "reprise-worker"
	RequestDescriptor  = 3
	ResponseDescriptor = 4
)

// Kind is the type of a frame's body.
type Kind byte

// The kinds of frames.
const (
	// KindManifest holds a programpb.Manifest.
	KindManifest Kind = iota + 1
	// KindBatch holds a programpb.TaskBatch.
	KindBatch
	// KindUnbufferedBatch is like KindBatch, but each result is written before the next task starts,
	// so that the node knows which task a crash interrupted.
	KindUnbufferedBatch
	// KindResults holds a programpb.ResultBatch with the next results. An empty one is a heartbeat.
	KindResults
	// KindFailure holds a programpb.TaskResult with a failure code. The first task without a result
	// has exceeded the Settings, and the worker exits.
	KindFailure
	// KindLookAhead has no body. The first task without a result goes on to the first step of a next stage.
	KindLookAhead
)

const (
	// HeaderBytes is the size of a frame's header.
	HeaderBytes = 6
	// MaxBodyBytes is the largest body of a frame.
	MaxBodyBytes = 128 << 20
	// PipeBytes is the default capacity of a pipe, and so the most that one read returns.
	PipeBytes = 64 << 10
	// HeartbeatInterval is how often a worker writes a frame while it executes a batch.
	HeartbeatInterval = 100 * time.Millisecond
)

// BeginFrame reuses buffer for a frame. The caller appends the body and then calls FinishFrame.
func BeginFrame(buffer []byte, kind Kind) []byte {
	return append(buffer[:0], 0, 0, 0, 0, frameVersion, byte(kind))
}

// FinishFrame stores the size of the body in the header and returns frame.
func FinishFrame(frame []byte) []byte {
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-HeaderBytes))
	return frame
}

// ReadFrame reads one frame, reusing buffer for the body if it is large enough. It returns io.EOF or
// io.ErrUnexpectedEOF if the peer has closed the pipe.
func ReadFrame(reader io.Reader, buffer []byte) (Kind, []byte, error) {
	var header [HeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return 0, nil, err
	}
	size, version, kind := binary.LittleEndian.Uint32(header[:]), header[4], Kind(header[5])
	if version != frameVersion {
		return 0, nil, fmt.Errorf("the peer uses frames of worker protocol version %d, but this release supports version %d",
			version, frameVersion)
	}
	if size > MaxBodyBytes {
		return 0, nil, fmt.Errorf("a frame of %d bytes exceeds the limit of %d", size, MaxBodyBytes)
	}
	body := slices.Grow(buffer[:0], int(size))[:size]
	_, err := io.ReadFull(reader, body)
	return kind, body, err
}
