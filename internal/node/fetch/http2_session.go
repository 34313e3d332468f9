package fetch

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"slices"
	"time"

	"golang.org/x/net/http2"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/http2frames"
)

const (
	// maxStreamCount applies if the server's limit is higher.
	maxStreamCount = 1024

	errNoHTTP2 publicError = "the service does not speak HTTP/2, or permits no stream"
	// errRefusedStream means that the server has not processed the request (RFC 9113, section 8.7).
	errRefusedStream publicError = "the server has refused the HTTP/2 stream"
	errHTTP2Protocol publicError = "HTTP/2 protocol error"
	errCrossedGoAway publicError = "the request has crossed the server's HTTP/2 GOAWAY"
)

// sessionEvents is what an http2Session reports to its transport.
type sessionEvents struct {
	// finishedCalls have their results. unprocessedCalls are unwritten or read-only, and need another connection.
	finishedCalls, unprocessedCalls []*inFlightRequest
	maxStreamCount                  int
	needsReplacement                bool
}

// http2Session is the client's state of one HTTP/2 connection (RFC 9113). It does no I/O.
type http2Session struct {
	endpoint     *endpoint
	writer       *http2frames.Writer
	streams      map[uint32]*http2Stream
	nextStreamID uint32
	quota        *streamQuota
	// isGoingAway is set once the server takes no further streams. failure is nil until the connection is unusable.
	isGoingAway bool
	failure     error
	events      sessionEvents
}

func newHTTP2Session(e *endpoint, quota *streamQuota) *http2Session {
	return &http2Session{
		endpoint: e, quota: quota, streams: map[uint32]*http2Stream{}, nextStreamID: 1, events: sessionEvents{maxStreamCount: maxStreamCount},
		writer: http2frames.NewWriter(http2.ClientPreface, http2.Setting{ID: http2.SettingEnablePush}),
	}
}

func (s *http2Session) takeEvents() sessionEvents {
	events := s.events
	s.events.finishedCalls, s.events.unprocessedCalls = nil, nil
	return events
}

func (s *http2Session) openStreams(calls []*inFlightRequest, now time.Time) {
	for _, call := range calls {
		switch {
		case !now.Before(call.deadline):
			s.finishCall(call, platform.FetchResult{Status: platform.FetchNotSent, Detail: "connecting failed: timeout"})
		case s.isGoingAway, s.hasUsedQuota(), len(s.streams) >= s.events.maxStreamCount:
			s.events.unprocessedCalls = append(s.events.unprocessedCalls, call)
		case s.failure != nil:
			s.finishCall(call, platform.FetchResult{Status: platform.FetchNotSent, Detail: "connecting failed: " + describeError(s.failure)})
		case !call.maySend():
			s.finishCall(call, platform.FetchResult{Status: platform.FetchRevoked})
		default:
			s.streams[s.nextStreamID] = &http2Stream{call: call}
			s.endpoint.target.addHTTP2Fields(s.writer, call)
			s.writer.WriteMessage(s.nextStreamID, call.chosen.Body)
			s.nextStreamID += 2 // maxConnectionAge precedes an overflow.
		}
	}
	s.events.needsReplacement = s.events.needsReplacement || s.hasUsedQuota()
}

func (s *http2Session) hasUsedQuota() bool {
	return !s.endpoint.ReadOnly && s.quota.isReached(s.countOpenedStreams())
}

func (s *http2Session) countOpenedStreams() uint32 { return s.nextStreamID / 2 }

// handleClientClose follows the last call of a retired connection.
func (s *http2Session) handleClientClose() {
	if !s.isGoingAway && s.failure == nil {
		s.quota.recordClientClose(s.countOpenedStreams())
	}
}

func (s *http2Session) finishCall(call *inFlightRequest, result platform.FetchResult) {
	call.result = result
	s.events.finishedCalls = append(s.events.finishedCalls, call)
	s.events.needsReplacement = s.events.needsReplacement || !keepsHTTP2Connection(&result)
}

// endStream takes the error of the exchange, or nil if the reply has ended or is too large.
func (s *http2Session) endStream(id uint32, err error, needsReset bool) {
	stream := s.streams[id]
	if stream == nil {
		return
	}
	delete(s.streams, id)
	s.writer.CloseStream(id, needsReset)
	if err != nil {
		s.finishCall(stream.call, s.endpoint.classifyExchangeError(err))
	} else {
		s.finishCall(stream.call, stream.classifyReply(s.endpoint))
	}
}

func (s *http2Session) expireStreams(now time.Time) {
	for id, stream := range s.streams {
		if !now.Before(stream.call.deadline) {
			s.endStream(id, os.ErrDeadlineExceeded, true)
		}
	}
}

func (s *http2Session) failSession(err error) {
	s.failure, s.events.needsReplacement = err, true
	for id := range s.streams {
		s.endStream(id, err, false)
	}
}

// handlePreface takes the result of the first read.
func (s *http2Session) handlePreface(frame http2.Frame, err error) error {
	_, isSettings := frame.(*http2.SettingsFrame)
	if err != nil && !errors.Is(err, http2.ErrFrameTooLarge) { // The text of HTTP/1.1 looks like a large frame.
		return err
	}
	s.handleFrame(frame, err)
	if !isSettings || s.events.maxStreamCount == 0 {
		return errNoHTTP2
	}
	return s.failure
}

// handleFrame takes the result of a read.
func (s *http2Session) handleFrame(frame http2.Frame, err error) {
	if invalid, isStreamError := errors.AsType[http2.StreamError](err); isStreamError {
		s.endStream(invalid.StreamID, errHTTP2Protocol, true)
		return
	}
	if err == nil {
		err = s.writer.HandleFrame(frame)
	}
	if err != nil {
		s.failSession(err)
		return
	}
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		if stream := s.streams[frame.StreamID]; stream != nil {
			s.continueStream(frame.StreamID, stream.addHeaders(frame), frame.StreamEnded())
		}
	case *http2.DataFrame:
		if stream := s.streams[frame.StreamID]; stream != nil {
			s.continueStream(frame.StreamID, stream.addData(frame.Data()), frame.StreamEnded())
		}
	case *http2.RSTStreamFrame:
		cause := publicError(fmt.Sprint("HTTP/2 error code ", uint32(frame.ErrCode)))
		if stream := s.streams[frame.StreamID]; stream != nil && stream.status == 0 && frame.ErrCode == http2.ErrCodeRefusedStream {
			cause = errRefusedStream
		}
		s.endStream(frame.StreamID, cause, false)
	case *http2.SettingsFrame:
		if limit, hasLimit := frame.Value(http2.SettingMaxConcurrentStreams); hasLimit {
			s.events.maxStreamCount = int(min(limit, maxStreamCount))
		}
	case *http2.GoAwayFrame:
		s.handleGoAway(frame.LastStreamID)
	}
}

func (s *http2Session) continueStream(id uint32, err error, hasEnded bool) {
	switch {
	case err == errBodyTooLarge, err == errHeadersTooLarge:
		s.endStream(id, nil, !hasEnded)
	case err != nil || hasEnded:
		s.endStream(id, err, !hasEnded)
	}
}

// handleGoAway does not trust lastStreamID for a request with effects, because Node.js 20 passes later streams to its
// handler. Such a request may have been processed, unless its own stream is refused. If no retry can replace it, it
// waits for that refusal or a reply until the connection ends.
//
// Read-only requests move to another connection. That could repeat forever if the server has accepted none at all, so
// they then fail.
func (s *http2Session) handleGoAway(lastStreamID uint32) {
	s.isGoingAway, s.events.needsReplacement = lastStreamID > 0 && s.nextStreamID > 1, true
	s.quota.recordGoAway((lastStreamID + 1) / 2)
	for _, id := range slices.Sorted(maps.Keys(s.streams)) {
		switch stream := s.streams[id]; {
		case id <= lastStreamID || stream.status != 0 || !s.endpoint.Idempotent:
		case !s.endpoint.ReadOnly:
			s.endStream(id, errCrossedGoAway, false)
		case !s.isGoingAway:
			s.endStream(id, errRefusedStream, false)
		default:
			s.events.unprocessedCalls = append(s.events.unprocessedCalls, stream.call)
			s.writer.CloseStream(id, false)
			delete(s.streams, id)
		}
	}
	if !s.isGoingAway {
		s.failSession(net.ErrClosed)
	}
}
