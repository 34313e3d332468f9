package feed

import (
	"crypto/ed25519"
	"crypto/sha512"

	"filippo.io/edwards25519"

	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/format/signing/fixedbase"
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

// signingJob asks for the signature of message. Its task is suspended until signature is set.
type signingJob struct {
	task      *socketloop.Task
	key       *signingKey
	message   []byte
	nonce     edwards25519.Scalar
	signature [ed25519.SignatureSize]byte
}

type signingBatcher = socketloop.Batcher[*signingJob]

// newSigningBatcher follows RFC 8032, section 5.1.6. The points R of a batch share the inversion that encodes them.
func newSigningBatcher(loop *socketloop.Loop) *signingBatcher {
	table := fixedbase.GetGeneratorTable()
	var points []fixedbase.Sum
	return socketloop.NewBatcher(loop, func(jobs []*signingJob) {
		points = points[:0]
		for index, job := range jobs {
			job.nonce, points = signing.HashToScalar(job.key.prefix, job.message), append(points, fixedbase.NewSum())
			table.AddMultiple(&points[index], &job.nonce)
		}
		fixedbase.EncodeSums(points, func(index int, encodedR [32]byte) {
			job := jobs[index]
			s := signing.HashToScalar(encodedR[:], job.key.publicKey, job.message)
			copy(job.signature[:], encodedR[:])
			copy(job.signature[len(encodedR):], s.MultiplyAdd(&s, &job.key.scalar, &job.nonce).Bytes())
			job.task.Resume()
		})
	})
}
