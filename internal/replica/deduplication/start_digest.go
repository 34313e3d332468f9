package deduplication

import (
	"bytes"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
)

// A start digest covers both forms that payload.Equal compares. Its low half is a hash of the exact value, with
// digestIsJSON as its lowest bit. Its high half is the XOR of that hash and the hash of the rounded value. That is
// usually zero, so the history stores four bytes.
const (
	digestIsJSON   = 1
	digestHalfBits = 32
	digestHashMask = math.MaxUint32 &^ digestIsJSON
)

// float32Head begins a 32-bit float in CBOR.
const float32Head = 0xfa

// HashStart returns the digest of a start, which is never zero. The history stores it forever, so it must never change.
func HashStart(program string, input []byte) uint64 {
	return hashBothForms(program, input, payload.ExactFloats)
}

func hashBothForms(program string, input []byte, floats payload.FloatRule) uint64 {
	parts, digest := payload.Split(input), hashInput(program, input, floats)
	if len(parts.JSON) > 0 || floats == payload.ExactFloats && bytes.IndexByte(parts.CBOR, float32Head) >= 0 {
		digest |= (digest ^ hashInput(program, parts.CBOR, floats)) << digestHalfBits
	}
	if parts.Encoding == payload.EncodingJSON {
		digest |= digestIsJSON
	}
	return digest
}

func hashInput(program string, input []byte, floats payload.FloatRule) uint64 {
	canonical, err := payload.Canonicalize(input, floats)
	if err != nil {
		canonical = input
	}
	return max(xxh3.HashSeed(canonical, xxh3.HashString(program))&digestHashMask, digestIsJSON+1)
}

// compareStartDigest is CompareStart for an original of which only the result of HashStart remains.
func compareStartDigest(start *enginepb.Start, originalDigest uint64) *request.Error {
	for _, floats := range []payload.FloatRule{payload.ExactFloats, payload.ShortestFloats} {
		digest := hashBothForms(start.Program, start.Input, floats)
		difference, areExact := digest^originalDigest, digest&originalDigest&digestIsJSON != 0
		if difference&digestHashMask == 0 || !areExact && difference&digestHashMask == difference>>digestHalfBits {
			return nil
		}
	}
	return newStartConflict(start, "program or input")
}
