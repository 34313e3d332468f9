package feed

import (
	"math/rand/v2"
	"sync"

	"github.com/zeebo/xxh3"
)

// The range of prices.
const (
	MinPrice = 100
	MaxPrice = 200
)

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

// ledger holds the answer to each idempotency key, under 56 bits of its hash: 10 to 20 bytes per key. Two keys that
// collide get the same price, as do one in a hundred others. It is safe for concurrent use.
type ledger struct {
	parts [256]struct {
		mutex  sync.Mutex
		quotes map[[6]byte]quote
	}
}

// ensureQuote returns the stored answer to key, or draws one. It does not store a failure.
func (l *ledger) ensureQuote(key []byte, behavior *Behavior) quote {
	if behavior.DisableDeduplication {
		return drawQuote(behavior)
	}
	hash := xxh3.Hash128(key).Bytes()
	part, fingerprint := &l.parts[hash[0]], [6]byte(hash[1:])
	part.mutex.Lock()
	defer part.mutex.Unlock()
	if stored, isStored := part.quotes[fingerprint]; isStored {
		return stored
	}
	answer := drawQuote(behavior)
	if answer.price != 0 {
		if part.quotes == nil {
			part.quotes = map[[6]byte]quote{}
		}
		part.quotes[fingerprint] = answer
	}
	return answer
}
