package signing

import (
	"crypto/rand"
	"crypto/sha512"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// coefficientBytes is the size of the random coefficients. A batch with an invalid signature passes
// with probability 2^-128 at most.
const coefficientBytes = 16

// SignedMessage is a message with its claimed signature.
type SignedMessage struct {
	Message   []byte
	Signature []byte
}

// VerifyBatch returns what Verify returns for each item. It is several times faster than Verify if one
// key has signed all items, and somewhat slower otherwise.
func (v *Verifier) VerifyBatch(items []SignedMessage) []bool {
	isBatchValid := len(items) > 1 && v.keys[v.recentKeyIndex.Load()].verifyAll(items)
	results := make([]bool, len(items))
	for index, item := range items {
		results[index] = isBatchValid || v.Verify(item.Message, item.Signature)
	}
	return results
}

// verifyAll checks the cofactored batch equation for signatures (R_i, s_i) by the one key A:
//
//	[8]( sum([z_i]R_i) + [sum(z_i * k_i)]A - [sum(z_i * s_i)]B ) = 0
//
// where z_i is random and k_i = SHA-512(R_i, A, message_i). The library's BatchVerifier has one term
// [z_i * k_i]A per signature. Merging them leaves one 128-bit multiplication per signature
// (journal/signature-verification.md). The encoding checks are those of verifyOptions.
func (k *PublicKey) verifyAll(items []SignedMessage) bool {
	var keyCoefficient, baseCoefficient scalar.Scalar
	coefficients := append(make([]*scalar.Scalar, 0, len(items)+2), &keyCoefficient, &baseCoefficient)
	points := append(make([]*curve.EdwardsPoint, 0, len(items)+2), &k.point, curve.ED25519_BASEPOINT_POINT)
	terms := make([]struct {
		z scalar.Scalar
		r curve.EdwardsPoint
	}, len(items))
	randomBytes := make([]byte, coefficientBytes*len(items))
	rand.Read(randomBytes)
	hash := sha512.New()
	digest := make([]byte, 0, sha512.Size)

	for index, item := range items {
		if len(item.Signature) != ed25519.SignatureSize {
			return false
		}
		term := &terms[index]
		var s, challenge scalar.Scalar
		encodedR := (*curve.CompressedEdwardsY)(item.Signature)
		if _, err := term.r.SetCompressedY(encodedR); err != nil || !encodedR.IsCanonicalVartime() {
			return false
		}
		if _, err := s.SetCanonicalBytes(item.Signature[len(encodedR):]); err != nil {
			return false
		}
		hash.Reset()
		hash.Write(encodedR[:])
		hash.Write(k.encoded[:])
		hash.Write(item.Message)
		if _, err := challenge.SetBytesModOrderWide(hash.Sum(digest)); err != nil {
			return false
		}
		var encodedZ [scalar.ScalarSize]byte
		copy(encodedZ[:coefficientBytes], randomBytes[index*coefficientBytes:])
		if _, err := term.z.SetBits(encodedZ[:]); err != nil {
			return false
		}
		keyCoefficient.Add(&keyCoefficient, challenge.Mul(&challenge, &term.z))
		baseCoefficient.Sub(&baseCoefficient, s.Mul(&s, &term.z))
		coefficients, points = append(coefficients, &term.z), append(points, &term.r)
	}
	var sum curve.EdwardsPoint
	return sum.MultiscalarMulVartime(coefficients, points).IsSmallOrder()
}
