package feed

import (
	"encoding/base64"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/platform/http2frames"
)

const (
	protocolHTTP2 = "h2"
	// maxConcurrentStreams is the default of nginx.
	maxConcurrentStreams = 128
	// maxBatchSize bounds the time for which the signatures of a batch delay its replies.
	maxBatchSize = 64
)

// http2Connection serves only quotes. It answers the requests of one read with one write, so that it takes less of a
// benchmark's cores than net/http (journal/multiplexed-fetches.md).
type http2Connection struct {
	server *Server
	stream net.Conn
	// mutex guards writer and output, and serializes the writes to stream.
	mutex  sync.Mutex
	writer *http2frames.Writer
	output []byte
}

// http2Exchange is a request and its reply.
type http2Exchange struct {
	streamID  uint32
	path      string
	key, body []byte
	reply     quoteReply
}

// serveHTTP2 returns once stream has failed or ended.
func (s *Server) serveHTTP2(stream net.Conn) {
	defer stream.Close()
	if _, err := io.ReadFull(stream, make([]byte, len(http2.ClientPreface))); err != nil {
		return
	}
	c := &http2Connection{
		server: s, stream: stream,
		writer: http2frames.NewWriter("", http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxConcurrentStreams}),
	}
	reader, incomplete := http2frames.NewReader(stream, connectionBufferBytes), map[uint32]*http2Exchange{}
	var batch []*http2Exchange
	for err := error(nil); err == nil && len(incomplete) <= maxConcurrentStreams; {
		if len(batch) == maxBatchSize || len(batch) > 0 && !reader.HasFrame() {
			go c.sendReplies(batch)
			batch = nil
		}
		var frame http2.Frame
		frame, err = reader.ReadFrame()
		if err != nil {
			return
		}
		c.writeFrames(func() { err = c.writer.HandleFrame(frame) })
		if exchange := collectRequest(incomplete, frame); exchange != nil {
			c.prepareReply(exchange)
			batch = append(batch, exchange)
		}
	}
}

// collectRequest returns the exchange whose request frame completes, or nil.
func collectRequest(incomplete map[uint32]*http2Exchange, frame http2.Frame) *http2Exchange {
	id := frame.Header().StreamID
	exchange, hasEnded := incomplete[id], false
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		exchange, hasEnded = &http2Exchange{streamID: id, path: frame.PseudoValue("path")}, frame.StreamEnded()
		incomplete[id] = exchange
		for _, field := range frame.Fields {
			if strings.EqualFold(field.Name, signing.IdempotencyKeyHeader) {
				exchange.key = []byte(field.Value)
			}
		}
	case *http2.DataFrame:
		hasEnded = frame.StreamEnded()
		if exchange != nil && len(exchange.body) <= limits.MaxPayloadBytes {
			exchange.body = append(exchange.body, frame.Data()...)
		}
	case *http2.RSTStreamFrame:
		exchange, hasEnded = nil, true
	}
	if !hasEnded {
		return nil
	}
	delete(incomplete, id)
	return exchange
}

func (c *http2Connection) prepareReply(exchange *http2Exchange) {
	reply := &exchange.reply
	if path, _, _ := strings.Cut(exchange.path, "?"); path != QuotePath {
		reply.status, reply.body = http.StatusNotFound, []byte("the control API needs HTTP/1.1")
	} else if err := c.server.prepareReply(reply, exchange.key, exchange.body); err != nil {
		reply.status, reply.body = http.StatusBadRequest, []byte(err.Error())
	}
}

func (c *http2Connection) sendReplies(batch []*http2Exchange) {
	jobs, sendTime := make([]*signingJob, 0, len(batch)), time.Now()
	for _, exchange := range batch {
		if exchange.reply.status == http.StatusOK {
			jobs = append(jobs, &exchange.reply.job)
		}
		if exchange.reply.sendTime.After(sendTime) {
			sendTime = exchange.reply.sendTime
		}
	}
	signMessages(jobs)
	time.Sleep(time.Until(sendTime))
	c.writeFrames(func() {
		for _, exchange := range batch {
			reply := &exchange.reply
			c.writer.AddField(":status", strconv.Itoa(reply.status))
			c.writer.AddField("content-length", strconv.Itoa(len(reply.body)))
			if reply.status == http.StatusOK {
				c.writer.AddField("content-type", "application/json")
				c.writer.AddUniqueField("reprise-signature", base64.StdEncoding.EncodeToString(reply.job.signature[:]))
			}
			c.writer.WriteMessage(exchange.streamID, reply.body)
		}
	})
}

// writeFrames sends what addFrames adds to c.writer.
func (c *http2Connection) writeFrames(addFrames func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	addFrames()
	if c.writer.GetOutputBytes() > 0 {
		c.output = c.writer.TakeOutput(c.output)
		_, _ = c.stream.Write(c.output) // The next read fails too.
	}
}
