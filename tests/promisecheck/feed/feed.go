// Package feed is a price feed that signs its replies, misbehaves on request and records every request.
package feed

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

// The feed signs with FirstKey until SwitchKey is called.
const (
	FirstKey = iota
	SecondKey
)

// The keys are fixed, so that a topology file can be written before the feed starts. They protect nothing.
var (
	signingKeys = [...]ed25519.PrivateKey{FirstKey: deriveKey("promise check feed"), SecondKey: deriveKey("rotated key")}
	forgedKey   = deriveKey("another signer")
)

func deriveKey(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

// GetPublicKey returns FirstKey or SecondKey in the format of a topology file.
func GetPublicKey(keyIndex int) string { return formatPublicKey(signingKeys[keyIndex]) }

// GetForgedPublicKey returns a key that signs no correct reply.
func GetForgedPublicKey() string { return formatPublicKey(forgedKey) }

func formatPublicKey(key ed25519.PrivateKey) string {
	return base64.StdEncoding.EncodeToString(key.Public().(ed25519.PublicKey))
}

// reply is a response body with its Reprise-Signature header.
type reply struct {
	body      []byte
	signature string
}

// Feed is an http.Handler. The request's path is the endpoint's name. It draws a new quote for every
// request, also for a repeated idempotency key, so a program that sees two replies is noticed.
type Feed struct {
	writer *record.Writer

	mutex    sync.Mutex
	serial   int64
	seenKeys map[string]bool
	// lastReply is the latest correct reply, which the feed replays for another request.
	lastReply reply
	keyIndex  int
	// retirement is zero until RetireFirstKey is called.
	retirement record.Time
}

// New returns a feed that appends its requests to writer.
func New(writer *record.Writer) *Feed { return &Feed{writer: writer, seenKeys: map[string]bool{}} }

// SwitchKey makes the feed sign with SecondKey.
func (f *Feed) SwitchKey() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.keyIndex = SecondKey
}

// RetireFirstKey declares that no node has FirstKey any more. For contracts that resume a second later or
// afterwards, which excludes the requests in flight, the feed signs half of its forged replies with that key.
func (f *Feed) RetireFirstKey() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.retirement = record.GetTime().Add(time.Second)
}

// ServeHTTP implements http.Handler.
func (f *Feed) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	fetch := &record.Fetch{Endpoint: strings.TrimPrefix(request.URL.Path, "/"), IdempotencyKey: request.Header.Get("Idempotency-Key")}
	body, err := io.ReadAll(request.Body)
	if err == nil {
		err = json.Unmarshal(body, &fetch.Request)
	}
	if err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
		return
	}
	fetch.Received = record.GetTime()
	behavior := fetch.Request.Behavior

	f.mutex.Lock()
	isFirst := !f.seenKeys[fetch.IdempotencyKey]
	f.seenKeys[fetch.IdempotencyKey] = true
	f.serial++
	quote, answer := schema.Quote{Price: schema.MaxPrice - rand.Int64N(schema.MaxPrice/2+1), Serial: f.serial}, f.lastReply
	signingKey := signingKeys[f.keyIndex]
	fetch.HasRetiredKey = behavior == schema.Forged && f.retirement != 0 && record.Time(fetch.Request.NowMicros) > f.retirement && f.serial%2 == 0
	f.mutex.Unlock()

	fetch.Status = selectStatus(behavior, isFirst)
	if fetch.Status == http.StatusOK {
		fetch.Quote = &quote
	}
	authorization := request.Header.Get("Authorization")
	fetch.QuotesSecret = fetch.Quote == nil && fetch.Status != 0 && authorization == schema.FeedSecret
	f.writer.Append(record.Event{Fetch: fetch})
	if fetch.Quote == nil {
		if fetch.Status == 0 {
			panic(http.ErrAbortHandler)
		}
		http.Error(response, "no quote for "+authorization, fetch.Status)
		return
	}

	latency := 5 * time.Millisecond
	if behavior != schema.Replayed {
		answer = signQuote(signingKey, fetch.IdempotencyKey, body, quote)
	}
	switch behavior {
	case schema.Slow:
		latency = 400 * time.Millisecond
	case schema.Forged:
		answer = signQuote(forgedKey, fetch.IdempotencyKey, body, quote)
		if fetch.HasRetiredKey {
			answer = signQuote(signingKeys[FirstKey], fetch.IdempotencyKey, body, quote)
		}
	case schema.Altered:
		answer.body = encodeQuote(schema.Quote{Price: 1, Serial: quote.Serial})
	case schema.Unsigned:
		answer.signature = ""
	case "":
		f.mutex.Lock()
		f.lastReply = answer
		f.mutex.Unlock()
	}
	time.Sleep(latency)
	if answer.signature != "" {
		response.Header().Set("Reprise-Signature", answer.signature)
	}
	_, _ = response.Write(answer.body) // The node may have crashed.
}

// selectStatus returns the HTTP status of a reply, or 0 to close the connection without one.
func selectStatus(behavior schema.Behavior, isFirstRequest bool) int {
	if isFirstRequest {
		switch behavior {
		case schema.Disconnected, schema.RetryRejected:
			return 0
		case schema.Unavailable:
			return http.StatusServiceUnavailable
		case schema.Throttled:
			return http.StatusTooManyRequests
		case schema.Unauthorized:
			return http.StatusUnauthorized
		}
	}
	if behavior == schema.Rejected || behavior == schema.RetryRejected {
		return http.StatusUnprocessableEntity
	}
	return http.StatusOK
}

func encodeQuote(quote schema.Quote) []byte {
	return fmt.Appendf(nil, `{"price":%d,"serial":%d}`, quote.Price, quote.Serial)
}

func signQuote(key ed25519.PrivateKey, idempotencyKey string, requestBody []byte, quote schema.Quote) reply {
	body := encodeQuote(quote)
	message := fmt.Appendf(nil, "reprise-fetch-v1\n%s\n%d\n%s%s", idempotencyKey, len(requestBody), requestBody, body)
	return reply{body, base64.StdEncoding.EncodeToString(ed25519.Sign(key, message))}
}
