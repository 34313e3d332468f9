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

// The keys are fixed, so that a topology file can be written before the feed starts. They protect nothing.
var (
	signingKey = deriveKey("promise check feed")
	forgedKey  = deriveKey("another signer")
)

func deriveKey(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

// GetPublicKey returns the feed's key in the format of a topology file.
func GetPublicKey() string {
	return base64.StdEncoding.EncodeToString(signingKey.Public().(ed25519.PublicKey))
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
}

// New returns a feed that appends its requests to writer.
func New(writer *record.Writer) *Feed { return &Feed{writer: writer, seenKeys: map[string]bool{}} }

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
	quote, answer := schema.Quote{Price: 100 + rand.Int64N(101), Serial: f.serial}, f.lastReply
	f.mutex.Unlock()

	if !isFirst || behavior != schema.Unavailable && behavior != schema.Disconnected {
		fetch.Quote = &quote
	}
	f.writer.Append(record.Event{Fetch: fetch})
	if fetch.Quote == nil {
		if behavior == schema.Disconnected {
			panic(http.ErrAbortHandler)
		}
		response.WriteHeader(http.StatusServiceUnavailable)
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

func encodeQuote(quote schema.Quote) []byte {
	return fmt.Appendf(nil, `{"price":%d,"serial":%d}`, quote.Price, quote.Serial)
}

func signQuote(key ed25519.PrivateKey, idempotencyKey string, requestBody []byte, quote schema.Quote) reply {
	body := encodeQuote(quote)
	message := fmt.Appendf(nil, "reprise-fetch-v1\n%s\n%d\n%s%s", idempotencyKey, len(requestBody), requestBody, body)
	return reply{body, base64.StdEncoding.EncodeToString(ed25519.Sign(key, message))}
}
