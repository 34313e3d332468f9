package signing

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func newPrivateKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

func newVerifier(t testing.TB, publicKeys ...[]byte) *Verifier {
	var texts []string
	for _, key := range publicKeys {
		texts = append(texts, base64.StdEncoding.EncodeToString(key))
	}
	verifier, err := NewVerifier(texts)
	testkit.RequireNoError(t, err)
	return verifier
}

func getPublicKey(key ed25519.PrivateKey) []byte { return key.Public().(ed25519.PublicKey) }

func signMessages(key ed25519.PrivateKey, count int) []SignedMessage {
	items := make([]SignedMessage, count)
	for index := range items {
		message := AppendSignedMessage(nil, fmt.Sprint("key-", index), []byte(`{"contract":"c-1","lane":"CNSHA-NLRTM"}`), []byte(`{"price":150}`))
		items[index] = SignedMessage{Message: message, Signature: ed25519.Sign(key, message)}
	}
	return items
}

func encodePoint(point *curve.EdwardsPoint) []byte {
	var encoded curve.CompressedEdwardsY
	return encoded.SetEdwardsPoint(point)[:]
}

// newPoint returns [multiple]B plus a point of small order.
func newPoint(multiple uint64, torsionIndex int) []byte {
	var point curve.EdwardsPoint
	point.Mul(curve.ED25519_BASEPOINT_POINT, scalar.NewFromUint64(multiple))
	return encodePoint(point.Add(&point, curve.EIGHT_TORSION[torsionIndex]))
}

// signWithNonce computes s = nonce + SHA-512(encodedR, publicKey, message) * secret.
func signWithNonce(secret uint64, publicKey []byte, nonce uint64, encodedR []byte) SignedMessage {
	message := fmt.Append(nil, "message ", nonce)
	digest := sha512.Sum512(slices.Concat(encodedR, publicKey, message))
	s, _ := scalar.NewFromBytesModOrderWide(digest[:])
	encodedS, _ := s.Add(s.Mul(s, scalar.NewFromUint64(secret)), scalar.NewFromUint64(nonce)).MarshalBinary()
	return SignedMessage{Message: message, Signature: slices.Concat(encodedR, encodedS)}
}

// addToS adds a little-endian integer to the second half of a signature, without reduction.
func addToS(item SignedMessage, addend []byte) SignedMessage {
	item.Signature = slices.Clone(item.Signature)
	carry := 0
	for index, digit := range addend {
		carry += int(item.Signature[32+index]) + int(digit)
		item.Signature[32+index], carry = byte(carry), carry>>8
	}
	return item
}

func TestSingleAndBatchVerificationAgreeOnEdgeCases(t *testing.T) {
	const secret = 0x1234567890abcdef
	groupOrder, _ := scalar.BASEPOINT_ORDER.MarshalBinary()
	// The identity has y = 1. These encode it as y = p + 1, and with the sign bit of x = 0 set.
	unreducedIdentity := slices.Concat([]byte{0xee}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f})
	negativeIdentity := slices.Concat([]byte{1}, make([]byte, 30), []byte{0x80})
	offCurve := slices.Concat([]byte{2}, make([]byte, 31))

	for keyTorsion := range curve.EIGHT_TORSION {
		publicKey := newPoint(secret, keyTorsion)
		verifier := newVerifier(t, publicKey)
		sign := func(nonce uint64, encodedR []byte) SignedMessage {
			return signWithNonce(secret, publicKey, nonce, encodedR)
		}
		ordinary := sign(7, newPoint(7, 0))
		check := func(name string, item SignedMessage, expected bool) {
			if actual := verifier.Verify(item.Message, item.Signature); actual != expected {
				t.Errorf("key torsion %d, %s: Verify = %t, expected %t", keyTorsion, name, actual, expected)
			}
			// The library changes its multiplication algorithm at 190 terms.
			for _, batchSize := range []int{2, 200} {
				if actual := verifier.keys[0].verifyAll(append(slices.Repeat([]SignedMessage{ordinary}, batchSize-1), item)); actual != expected {
					t.Errorf("key torsion %d, %s: batch of %d = %t, expected %t", keyTorsion, name, batchSize, actual, expected)
				}
			}
		}
		for torsion := range curve.EIGHT_TORSION {
			check(fmt.Sprint("R of mixed order ", torsion), sign(9, newPoint(9, torsion)), true)
			check(fmt.Sprint("R of small order ", torsion), sign(0, newPoint(0, torsion)), true)
		}
		check("unreduced R", sign(0, unreducedIdentity), false)
		check("negative zero in R", sign(0, negativeIdentity), false)
		check("R off the curve", sign(0, offCurve), false)
		check("unreduced s", addToS(ordinary, groupOrder), false)
		check("wrong nonce", sign(8, newPoint(7, 0)), false)
		check("other message", SignedMessage{[]byte("other"), ordinary.Signature}, false)
		check("no signature", SignedMessage{ordinary.Message, nil}, false)
		check("long signature", SignedMessage{ordinary.Message, append(slices.Clone(ordinary.Signature), 0)}, false)

		// The errors in s are +1 and -1, and would cancel if the coefficients were equal.
		if verifier.keys[0].verifyAll([]SignedMessage{sign(8, newPoint(7, 0)), sign(6, newPoint(7, 0))}) {
			t.Errorf("key torsion %d: two invalid signatures passed together", keyTorsion)
		}
	}
}

func TestBatchRejectsEverySingleBitError(t *testing.T) {
	key := newPrivateKey(1)
	verifier := newVerifier(t, getPublicKey(key))
	items := signMessages(key, 2)
	for bit := range 8 * ed25519.SignatureSize {
		items[1].Signature[bit/8] ^= 1 << (bit % 8)
		if results := verifier.VerifyBatch(items); !slices.Equal(results, []bool{true, false}) {
			t.Fatalf("bit %d: results = %v", bit, results)
		}
		items[1].Signature[bit/8] ^= 1 << (bit % 8)
	}
}

func TestBatchAcceptsEachConfiguredKeyAndNoOther(t *testing.T) {
	oldKey, newKey, unknownKey := newPrivateKey(1), newPrivateKey(2), newPrivateKey(3)
	verifier := newVerifier(t, getPublicKey(oldKey), getPublicKey(newKey))
	items := slices.Concat(signMessages(oldKey, 2), signMessages(unknownKey, 1), signMessages(newKey, 2))
	if results := verifier.VerifyBatch(items); !slices.Equal(results, []bool{true, true, false, true, true}) {
		t.Fatalf("results = %v", results)
	}
	if !verifier.keys[verifier.recentKeyIndex.Load()].verifyAll(signMessages(newKey, 20)) {
		t.Fatal("batches do not use the key that matched last")
	}
}

func TestParsePublicKeyRefusesUnusableKeys(t *testing.T) {
	encode := base64.StdEncoding.EncodeToString
	for text, expected := range map[string]string{
		"not base64!":                                  "not standard base64",
		encode(newPrivateKey(1)):                       "has 64 bytes, expected 32",
		encode(newPoint(0, 1)):                         "small order",
		encode(append([]byte{2}, make([]byte, 31)...)): "not the canonical encoding",
		encode(bytes.Repeat([]byte{0xff}, 32)):         "not the canonical encoding",
	} {
		if _, err := ParsePublicKey(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ParsePublicKey(%q) = %v, expected %q", text, err, expected)
		}
	}
}

func BenchmarkVerify(b *testing.B) {
	key := newPrivateKey(1)
	verifier := newVerifier(b, getPublicKey(key))
	run := func(name string, batchSize int, verify func([]SignedMessage) bool) {
		items := signMessages(key, batchSize)
		b.Run(fmt.Sprintf("%s/%d", name, batchSize), func(b *testing.B) {
			startCPUTime := testkit.GetCPUTime()
			for b.Loop() {
				if !verify(items) {
					b.Fatal("a valid signature was refused")
				}
			}
			testkit.ReportCPUTime(b, startCPUTime, b.N*batchSize)
		})
	}
	run("standard-library", 1, func(items []SignedMessage) bool {
		return ed25519.Verify(getPublicKey(key), items[0].Message, items[0].Signature)
	})
	for _, batchSize := range []int{1, 2, 8, 32, 128} {
		run("merged-key", batchSize, func(items []SignedMessage) bool { return !slices.Contains(verifier.VerifyBatch(items), false) })
		run("library-batch", batchSize, func(items []SignedMessage) bool {
			batch := voi.NewBatchVerifierWithCapacity(len(items))
			for _, item := range items {
				batch.AddExpandedWithOptions(verifier.keys[0].expanded, item.Message, item.Signature, verifyOptions)
			}
			return batch.VerifyBatchOnly(nil)
		})
	}
}

func FuzzBatchEqualsSingleVerification(f *testing.F) {
	const secret = 7
	publicKey := newPoint(secret, 1)
	verifier := newVerifier(f, publicKey)
	valid := signWithNonce(secret, publicKey, 1, newPoint(1, 0))
	for torsionIndex := range curve.EIGHT_TORSION {
		f.Add(newPoint(0, torsionIndex), uint64(0), []byte{})
	}
	f.Add(newPoint(5, 3), uint64(5), []byte{1})
	f.Fuzz(func(t *testing.T, encodedR []byte, nonce uint64, addend []byte) {
		item := signWithNonce(secret, publicKey, nonce, encodedR)
		if len(item.Signature) == ed25519.SignatureSize && len(addend) <= scalar.ScalarSize {
			item = addToS(item, addend)
		}
		if isBatchValid, isValid := verifier.keys[0].verifyAll([]SignedMessage{valid, item}), verifier.Verify(item.Message, item.Signature); isBatchValid != isValid {
			t.Fatalf("signature %x: batch = %t, single = %t", item.Signature, isBatchValid, isValid)
		}
	})
}
