package feed

import (
	"io"
	"math/rand/v2"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/freight/compact"
	"github.com/gendry-freight/reprise/internal/freight/jsonl"
	"github.com/gendry-freight/reprise/internal/freight/observation"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

// The range of prices.
const (
	MinPrice = 100
	MaxPrice = 200
)

const ledgerPartCount = 64

type signatureKind uint8

const (
	validSignature signatureKind = iota
	// forgedSignature is made with another key.
	forgedSignature
	// replayedSignature is valid for the same reply to another request.
	replayedSignature
)

// quote is the answer to one request. The zero value is a failure.
type quote struct {
	price     uint8
	signature signatureKind
}

// drawQuote returns a new answer.
func drawQuote(behavior *Behavior) quote {
	if 100*rand.Float64() < behavior.ErrorPercent {
		return quote{}
	}
	result := quote{price: uint8(MinPrice + rand.IntN(MaxPrice-MinPrice+1))}
	if draw := 100 * rand.Float64(); draw < behavior.ForgePercent {
		result.signature = forgedSignature
	} else if draw < behavior.ForgePercent+behavior.ReplayPercent {
		result.signature = replayedSignature
	}
	return result
}

// ledger holds the answer to each idempotency key and the log of all requests. A request costs about
// 55 bytes plus its key and contract ID. An answer is stored and logged at arrival, in one critical
// section, so concurrent repeats agree and a disconnected caller loses nothing.
type ledger struct {
	parts [ledgerPartCount]ledgerPart
}

type ledgerPart struct {
	mutex sync.Mutex
	// keys and quotes have the same indexes.
	keys   compact.StringTable
	quotes compact.Vector[quote]
	// requests and contracts have the same indexes.
	requests  compact.Vector[loggedRequest]
	contracts compact.StringList
}

type loggedRequest struct {
	at    trace.Time
	key   uint32
	quote quote
}

// recordRequest logs a request and returns its answer. It copies key and contract.
func (l *ledger) recordRequest(at trace.Time, key, contract string, behavior *Behavior) quote {
	part := &l.parts[xxh3.HashString(key)%ledgerPartCount]
	part.mutex.Lock()
	defer part.mutex.Unlock()
	keyIndex, isNew := part.keys.Insert(key)
	if isNew {
		part.quotes.Append(quote{})
	}
	stored := part.quotes.Get(keyIndex)
	if stored.price == 0 || behavior.DisableDeduplication {
		*stored = drawQuote(behavior)
	}
	part.requests.Append(loggedRequest{at, uint32(keyIndex), *stored})
	part.contracts.Append(contract)
	return *stored
}

// writeLog writes the selected requests as observation.FeedLine. It does not block new requests.
func (l *ledger) writeLog(writer io.Writer, query LogQuery) error {
	return jsonl.WriteConcurrently(writer, ledgerPartCount, func(partIndex int, encoder *jsonl.Encoder) {
		part := &l.parts[partIndex]
		part.mutex.Lock()
		keys, requests, contracts := part.keys.GetSnapshot(), part.requests, part.contracts
		part.mutex.Unlock()
		var line observation.FeedLine
		for index := range requests.Len() {
			request, contract := requests.Get(index), contracts.Get(index)
			if request.at >= query.Since && strings.HasPrefix(contract, query.Prefix) && query.Shard.OwnsKey(contract) {
				line = observation.FeedLine{
					At: request.at - query.Origin, Contract: contract, IdempotencyKey: keys.Get(int(request.key)),
					Price: int64(request.quote.price), HasInvalidSignature: request.quote.signature != validSignature,
				}
				encoder.Encode(&line)
			}
		}
	})
}
