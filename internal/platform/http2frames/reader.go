// Package http2frames lets a client or a server read and write the frames of many HTTP/2 streams with one system call.
// It adds the connection's flow control and acknowledgments to the framer of golang.org/x/net.
package http2frames

import (
	"bufio"
	"io"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// The initial values of RFC 9113, section 6.5.2.
const (
	initialTableBytes  = 4096
	initialWindowBytes = 65535
	maxFrameBytes      = 16384
)

const (
	frameHeaderBytes = 9
	readBufferBytes  = 64 << 10
)

// Reader returns each block of headers as one *http2.MetaHeadersFrame. A frame is valid until the next is read.
type Reader struct {
	input  *bufio.Reader
	framer *http2.Framer
}

// NewReader takes the input after the client's preface.
func NewReader(source io.Reader, maxHeaderBytes uint32) *Reader {
	input := bufio.NewReaderSize(source, readBufferBytes)
	framer := http2.NewFramer(nil, input)
	framer.ReadMetaHeaders, framer.MaxHeaderListSize = hpack.NewDecoder(initialTableBytes, nil), maxHeaderBytes
	framer.SetMaxReadFrameSize(maxFrameBytes)
	framer.SetReuseFrames()
	return &Reader{input, framer}
}

// ReadFrame returns an http2.StreamError if only one stream is affected.
func (r *Reader) ReadFrame() (http2.Frame, error) { return r.framer.ReadFrame() }

// HasFrame returns true only if ReadFrame would not block.
func (r *Reader) HasFrame() bool {
	if r.input.Buffered() < frameHeaderBytes {
		return false
	}
	header, _ := r.input.Peek(frameHeaderBytes) // They are buffered.
	length := int(header[0])<<16 | int(header[1])<<8 | int(header[2])
	isContinued := http2.FrameType(header[3]) == http2.FrameHeaders && !http2.Flags(header[4]).Has(http2.FlagHeadersEndHeaders)
	return r.input.Buffered() >= frameHeaderBytes+length && !isContinued
}
