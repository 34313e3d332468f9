package signing

import (
	"crypto/ed25519"
	"crypto/sha512"

	"filippo.io/edwards25519"

	"github.com/gendry-freight/reprise/internal/format/signing/fixedbase"
)

const (
	// pointBytes is the size of R, the first half of a signature.
	pointBytes = 32
	// maxChunkLength is the number of signatures that share an inversion. Their points fit on the stack.
	maxChunkLength = 32
)

// SignedMessage is a message with its claimed signature.
type SignedMessage struct {
	Message   []byte
	Signature []byte
}

// VerifyBatch returns what Verify returns for each item. It is several times faster for the signatures of the key
// that matched last. Its first use of a key computes a fixedbase.Table.
func (v *Verifier) VerifyBatch(items []SignedMessage) []bool {
	results := make([]bool, len(items))
	for start := 0; start < len(items); start += maxChunkLength {
		chunk := items[start:min(start+maxChunkLength, len(items))]
		v.keys[v.recentKeyIndex.Load()].verifyCofactorless(chunk, results[start:])
	}
	for index, item := range items {
		results[index] = results[index] || v.Verify(item.Message, item.Signature)
	}
	return results
}

// verifyCofactorless sets results[i] if the signature (R, s) of items[i] has a canonical s, and R is the canonical
// encoding of [s]B - [k]A. That implies the equation of verifyOptions, and holds for every signer that follows
// RFC 8032. Both points are fixed, and R is never decoded (journal/signature-verification.md).
func (k *PublicKey) verifyCofactorless(items []SignedMessage, results []bool) {
	var sums [maxChunkLength]fixedbase.Sum
	for index, item := range items {
		sums[index] = fixedbase.NewSum()
		if len(item.Signature) != ed25519.SignatureSize {
			continue
		}
		s, err := edwards25519.NewScalar().SetCanonicalBytes(item.Signature[pointBytes:])
		if err != nil {
			continue
		}
		challenge := HashToScalar(item.Signature[:pointBytes], k.encoded[:], item.Message)
		fixedbase.GetGeneratorTable().AddMultiple(&sums[index], s)
		k.getNegatedTable().AddMultiple(&sums[index], &challenge)
		results[index] = true
	}
	fixedbase.EncodeSums(sums[:len(items)], func(index int, encoding [pointBytes]byte) {
		results[index] = results[index] && encoding == [pointBytes]byte(items[index].Signature)
	})
}

// HashToScalar returns the SHA-512 digest of the concatenated parts, modulo the order of the group.
func HashToScalar(parts ...[]byte) (scalar edwards25519.Scalar) {
	hash := sha512.New()
	for _, part := range parts {
		hash.Write(part)
	}
	_, _ = scalar.SetUniformBytes(hash.Sum(make([]byte, 0, sha512.Size))) // It fails only for another length.
	return scalar
}
