package signing

import (
	"encoding/base64"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// verifyOptions define which signatures are valid: the cofactored equation of RFC 8032, with canonical
// encodings of A, R and S. Only the cofactored equation gives the same answer singly and in a batch.
// crypto/ed25519 uses the other one, so recorded signatures must not be checked with that package.
var verifyOptions = &ed25519.Options{Verify: &ed25519.VerifyOptions{AllowSmallOrderR: true}}

// PublicKey is an Ed25519 public key that is canonically encoded and not of small order.
type PublicKey struct {
	encoded  curve.CompressedEdwardsY
	point    curve.EdwardsPoint
	expanded *ed25519.ExpandedPublicKey
}

// ParsePublicKey decodes a key in standard base64. Errors do not quote text, which may be a private
// key that was pasted by mistake.
func ParsePublicKey(text string) (*PublicKey, error) {
	decoded, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return nil, fmt.Errorf("key is not standard base64: %w", err)
	}
	if len(decoded) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("key has %d bytes, expected %d", len(decoded), ed25519.PublicKeySize)
	}
	key := &PublicKey{encoded: curve.CompressedEdwardsY(decoded)}
	if _, err := key.point.SetCompressedY(&key.encoded); err != nil || !key.encoded.IsCanonicalVartime() {
		return nil, errors.New("key is not the canonical encoding of an Ed25519 point")
	}
	if key.point.IsSmallOrder() {
		return nil, errors.New("key has small order, so anyone could sign for it")
	}
	key.expanded, err = ed25519.NewExpandedPublicKey(decoded)
	return key, err
}

// Verifier accepts the signatures that were made with any of its keys. It is safe for concurrent use.
type Verifier struct {
	keys []*PublicKey
	// recentKeyIndex is the key that matched last. It is tried first, and affects only speed.
	recentKeyIndex atomic.Int64
}

// NewVerifier returns a Verifier for one or more keys in standard base64.
func NewVerifier(publicKeys []string) (*Verifier, error) {
	if len(publicKeys) == 0 {
		return nil, errors.New("public_keys is empty, expected at least one key")
	}
	verifier := &Verifier{}
	for index, text := range publicKeys {
		key, err := ParsePublicKey(text)
		if err != nil {
			return nil, fmt.Errorf("public_keys[%d]: %w", index, err)
		}
		verifier.keys = append(verifier.keys, key)
	}
	return verifier, nil
}

// Verify reports whether signature is valid for message, which AppendSignedMessage builds.
func (v *Verifier) Verify(message, signature []byte) bool {
	firstIndex := int(v.recentKeyIndex.Load())
	for offset := range v.keys {
		index := (firstIndex + offset) % len(v.keys)
		if ed25519.VerifyExpandedWithOptions(v.keys[index].expanded, message, signature, verifyOptions) {
			v.recentKeyIndex.Store(int64(index))
			return true
		}
	}
	return false
}
