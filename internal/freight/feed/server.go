// Package feed is a mock fuel-price service that signs its quotes and logs every request, and the
// client with which players control it.
package feed

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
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
)

// Behavior decides how the feed answers.
type Behavior struct {
	Latency trace.Time `json:"latency_ms"`
	// ErrorPercent applies to requests whose key has no stored reply.
	ErrorPercent float64 `json:"error_percent"`
	// ErrorStatus is the HTTP status of an injected error. Zero selects 503.
	ErrorStatus int `json:"error_status,omitzero"`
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
	if b.ErrorStatus != 0 && (b.ErrorStatus < 400 || b.ErrorStatus > 599) {
		return fmt.Errorf("the feed's error status is %d; expected 400 to 599", b.ErrorStatus)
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
	privateKey, forgeryKey *signingKey
	// startTime is time 0 of the feed's clock.
	startTime  time.Time
	ledger     ledger
	log        requestLog
	barriers   barriers
	mailbox    mailbox
	heartbeats heartbeats
	https      atomic.Pointer[HTTPSService]
	// behaviorMutex serializes changes of behavior.
	behaviorMutex sync.Mutex
	behavior      atomic.Pointer[Behavior]
}

// NewServer returns a feed that signs with the Ed25519 key of seed.
func NewServer(seed []byte, behavior Behavior) (*Server, error) {
	if len(seed) != SeedBytes {
		return nil, fmt.Errorf("the key seed has %d bytes; expected %d", len(seed), SeedBytes)
	}
	if err := behavior.Validate(); err != nil {
		return nil, err
	}
	forgerySeed := make([]byte, SeedBytes)
	rand.Read(forgerySeed)
	server := &Server{privateKey: newSigningKey(seed), forgeryKey: newSigningKey(forgerySeed), startTime: time.Now()}
	server.behavior.Store(&behavior)
	return server, nil
}

// GetPublicKey returns the verification key in standard base64.
func (s *Server) GetPublicKey() string {
	return base64.StdEncoding.EncodeToString(s.privateKey.publicKey)
}

func (s *Server) getTime() trace.Time { return trace.NewTime(time.Since(s.startTime)) }

func (s *Server) handleRequest(request *fasthttp.RequestCtx) {
	var err error
	caller := request.Conn().(*connection)
	if string(request.Path()) == QuotePath {
		err = s.handleQuote(caller, request)
	} else {
		caller.task.RunBlocking(func() { err = s.handleControl(request) })
	}
	if err != nil {
		request.Error(err.Error(), fasthttp.StatusBadRequest)
	}
}

func (s *Server) handleQuote(caller *connection, request *fasthttp.RequestCtx) error {
	reply, response := &caller.reply, &request.Response
	if err := s.prepareReply(reply, request.Request.Header.Peek(signing.IdempotencyKeyHeader), request.PostBody()); err != nil {
		return err
	}
	response.SetStatusCode(reply.status)
	response.SetBodyRaw(reply.body)
	if reply.status == fasthttp.StatusOK {
		reply.job.task = caller.task
		caller.signatures.AddItem(caller.task, &reply.job)
		caller.task.Suspend()
		var buffer [128]byte
		response.Header.SetContentType("application/json")
		response.Header.SetBytesV(signing.SignatureHeader, base64.StdEncoding.AppendEncode(buffer[:0], reply.job.signature[:]))
	}
	caller.task.SleepUntil(reply.sendTime)
	return nil
}

// quoteReply is the reply to one request, for either version of HTTP.
type quoteReply struct {
	status   int
	body     []byte
	sendTime time.Time
	// job is yet to be signed if status is 200.
	job signingJob
}

// prepareReply overwrites reply, and reuses its buffers.
func (s *Server) prepareReply(reply *quoteReply, key, body []byte) error {
	arrivalAt, behavior := s.getTime(), s.behavior.Load()
	if len(key) == 0 || len(key) > maxKeyBytes {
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
	// The answer is stored and logged at arrival, so concurrent repeats agree and a disconnected caller loses nothing.
	answer := s.ledger.ensureQuote(key, behavior)
	s.log.appendRequest(arrivalAt, key, fields.Contract, answer)
	reply.sendTime = s.startTime.Add((arrivalAt + behavior.Latency).ToDuration())
	if answer.price == 0 {
		reply.status, reply.body = cmp.Or(behavior.ErrorStatus, fasthttp.StatusServiceUnavailable), append(reply.body[:0], "injected error"...)
		return nil
	}
	reply.status = fasthttp.StatusOK
	reply.body = append(strconv.AppendInt(append(reply.body[:0], `{"price":`...), int64(answer.price), 10), '}')
	signedKey := string(key)
	reply.job.key = s.privateKey
	switch answer.signature {
	case forgedSignature:
		reply.job.key = s.forgeryKey
	case replayedSignature:
		signedKey += "-earlier"
	}
	reply.job.message = signing.AppendSignedMessage(reply.job.message[:0], signedKey, body, reply.body)
	return nil
}
