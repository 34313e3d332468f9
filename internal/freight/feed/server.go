// Package feed is a mock fuel-price service that signs its quotes and logs every request, and the
// client with which players control it.
package feed

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/valyala/fasthttp"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

const (
	// QuotePath is the path that Reprise's endpoint is configured with.
	QuotePath = "/quote"
	// SeedBytes is the size of the seed of a signing key.
	SeedBytes   = ed25519.SeedSize
	maxKeyBytes = 1024
	// maxConnections allows 100,000 requests per second at a latency of several seconds.
	maxConnections = 1 << 20
	// PipelineDepth is the number of pipelined quote requests that fit into connectionBufferBytes.
	PipelineDepth         = 64
	connectionBufferBytes = 20 << 10
)

// Behavior decides how the feed answers.
type Behavior struct {
	Latency trace.Time `json:"latency_ms"`
	// ErrorPercent applies to requests whose key has no stored reply.
	ErrorPercent float64 `json:"error_percent"`
	// DisableDeduplication draws a new answer for every request.
	DisableDeduplication bool `json:"disable_deduplication"`
	// ForgePercent of the replies are signed with another key.
	ForgePercent float64 `json:"forge_percent"`
	// ReplayPercent of the replies carry the signature of another request.
	ReplayPercent float64 `json:"replay_percent"`
}

// Validate checks the ranges of the fields.
func (b *Behavior) Validate() error {
	if b.Latency < 0 || b.Latency > trace.NewTime(limits.MaxDuration) {
		return fmt.Errorf("the feed's latency is %v; expected 0 to %v", b.Latency, limits.MaxDuration)
	}
	for _, percent := range []float64{b.ErrorPercent, b.ForgePercent, b.ReplayPercent} {
		if !(percent >= 0 && percent <= 100) {
			return fmt.Errorf("the feed's error, forge and replay percents are %v, %v and %v; expected 0 to 100", b.ErrorPercent, b.ForgePercent, b.ReplayPercent)
		}
	}
	return nil
}

// Server is one feed.
type Server struct {
	privateKey, forgeryKey ed25519.PrivateKey
	// startTime is time 0 of the feed's clock.
	startTime time.Time
	ledger    ledger
	barriers  barriers
	// behaviorMutex serializes changes of behavior.
	behaviorMutex sync.Mutex
	behavior      atomic.Pointer[Behavior]
}

// NewServer returns a feed that signs with the Ed25519 key of seed.
func NewServer(seed []byte, behavior Behavior) (*Server, error) {
	if len(seed) != SeedBytes {
		return nil, fmt.Errorf("the key seed has %d bytes; expected %d", len(seed), SeedBytes)
	}
	_, forgeryKey, err := ed25519.GenerateKey(nil)
	err = errors.Join(err, behavior.Validate())
	if err != nil {
		return nil, err
	}
	server := &Server{privateKey: ed25519.NewKeyFromSeed(seed), forgeryKey: forgeryKey, startTime: time.Now()}
	server.behavior.Store(&behavior)
	return server, nil
}

// GetPublicKey returns the verification key in standard base64.
func (s *Server) GetPublicKey() string {
	return base64.StdEncoding.EncodeToString(s.privateKey.Public().(ed25519.PublicKey))
}

// Serve accepts connections until ctx ends, and then closes listener.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	server := fasthttp.Server{
		Handler: s.handleRequest, Concurrency: maxConnections, MaxRequestBodySize: limits.MaxPayloadBytes,
		ReadBufferSize: connectionBufferBytes, WriteBufferSize: connectionBufferBytes,
		NoDefaultServerHeader: true, NoDefaultDate: true, Logger: discardLogger{},
	}
	if err := server.Serve(delayingListener{listener}); ctx.Err() == nil {
		return err
	}
	return nil
}

// discardLogger drops fasthttp's reports of broken connections, which every killed node causes.
type discardLogger struct{}

func (discardLogger) Printf(string, ...any) {}

func (s *Server) getTime() trace.Time { return trace.NewTime(time.Since(s.startTime)) }

func (s *Server) handleRequest(request *fasthttp.RequestCtx) {
	var err error
	if string(request.Path()) == QuotePath {
		err = s.handleQuote(request)
	} else {
		err = s.handleControl(request)
	}
	if err != nil {
		request.Error(err.Error(), fasthttp.StatusBadRequest)
	}
}

func (s *Server) handleQuote(request *fasthttp.RequestCtx) error {
	arrivalAt, behavior := s.getTime(), s.behavior.Load()
	key, body := string(request.Request.Header.Peek(signing.IdempotencyKeyHeader)), request.PostBody()
	if key == "" || len(key) > maxKeyBytes {
		return fmt.Errorf("header %s has %d bytes; expected 1 to %d", signing.IdempotencyKeyHeader, len(key), maxKeyBytes)
	}
	var fields struct {
		Contract string `json:"contract"`
	}
	if err := json.Unmarshal(body, &fields); err != nil {
		return fmt.Errorf("request body: %w", err)
	}
	if fields.Contract == "" || len(fields.Contract) > limits.MaxIDBytes {
		return fmt.Errorf(`field "contract" has %d bytes; expected 1 to %d`, len(fields.Contract), limits.MaxIDBytes)
	}
	if answer := s.ledger.recordRequest(arrivalAt, key, fields.Contract, behavior); answer.price == 0 {
		request.Error("injected error", fasthttp.StatusServiceUnavailable)
	} else {
		s.setReply(&request.Response, key, body, answer)
	}
	request.Conn().(*delayingConnection).delayWritesUntil(s.startTime.Add((arrivalAt + behavior.Latency).ToDuration()))
	return nil
}

func (s *Server) setReply(response *fasthttp.Response, key string, requestBody []byte, answer quote) {
	buffer := make([]byte, 0, 256)
	reply := append(strconv.AppendInt(append(buffer, `{"price":`...), int64(answer.price), 10), '}')
	privateKey := s.privateKey
	switch answer.signature {
	case forgedSignature:
		privateKey = s.forgeryKey
	case replayedSignature:
		key += "-earlier"
	}
	signature := ed25519.Sign(privateKey, signing.AppendSignedMessage(reply[len(reply):], key, requestBody, reply))
	response.Header.SetContentType("application/json")
	response.Header.SetBytesV(signing.SignatureHeader, base64.StdEncoding.AppendEncode(reply[len(reply):], signature))
	response.SetBody(reply)
}
