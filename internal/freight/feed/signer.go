package feed

import (
	"crypto/ed25519"
	"crypto/sha512"

	"filippo.io/edwards25519"

	"github.com/gendry-freight/reprise/internal/freight/feed/fixedbase"
	"github.com/gendry-freight/reprise/internal/platform/socketloop"
)

// signingKey is an expanded Ed25519 private key. Its signatures equal those of crypto/ed25519, but the time that they
// take depends on the nonce. That is acceptable only for a mock.
type signingKey struct {
	scalar            edwards25519.Scalar
	prefix, publicKey []byte
}

func newSigningKey(seed []byte) *signingKey {
	digest := sha512.Sum512(seed)
	key := &signingKey{prefix: digest[32:], publicKey: ed25519.NewKeyFromSeed(seed).Public().(ed25519.PublicKey)}
	_, _ = key.scalar.SetBytesWithClamping(digest[:32]) // It fails only for another length.
	return key
}

// signingJob asks for the signature of message. Its task, unless nil, is suspended until signature is set.
type signingJob struct {
	task      *socketloop.Task
	key       *signingKey
	message   []byte
	nonce     edwards25519.Scalar
	signature [ed25519.SignatureSize]byte
}

// signMessages follows RFC 8032, section 5.1.6. The points R of all jobs share the inversion that encodes them.
func signMessages(jobs []*signingJob) {
	const typicalJobCount = 16 // Their points fit on the stack.
	points := make([]fixedbase.Sum, 0, typicalJobCount)
	for index, job := range jobs {
		job.nonce, points = hashToScalar(job.key.prefix, job.message), append(points, fixedbase.NewSum())
		fixedbase.GetGeneratorTable().AddMultiple(&points[index], &job.nonce)
	}
	fixedbase.EncodeSums(points, func(index int, encodedR [32]byte) {
		job := jobs[index]
		s := hashToScalar(encodedR[:], job.key.publicKey, job.message)
		copy(job.signature[:], encodedR[:])
		copy(job.signature[len(encodedR):], s.MultiplyAdd(&s, &job.key.scalar, &job.nonce).Bytes())
	})
}

func signAndResume(jobs []*signingJob) {
	signMessages(jobs)
	for _, job := range jobs {
		job.task.Resume()
	}
}

// hashToScalar returns the SHA-512 digest of the concatenated parts, modulo the order of the group.
func hashToScalar(parts ...[]byte) (scalar edwards25519.Scalar) {
	hash := sha512.New()
	for _, part := range parts {
		hash.Write(part)
	}
	_, _ = scalar.SetUniformBytes(hash.Sum(make([]byte, 0, sha512.Size))) // It fails only for another length.
	return scalar
}
