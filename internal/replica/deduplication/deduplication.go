// Package deduplication tells a retry from a different request under a known ID.
//
// Deadlines and TTLs are not compared. They are relative, so a client that computes one from a fixed time sends
// another value in each attempt.
//
// A digest is seeded with its payload.FloatRule. The history keeps those of the earlier rule, so a repeated write is
// compared under both, and the seed prevents a match between digests of different rules.
package deduplication

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/request"
)

const conflictCode = request.Conflict

// Original is the start that has taken or reserved a transaction ID.
type Original struct {
	Program string
	Input   []byte
	// Digest is the result of HashStart if Program and Input have expired or belong to a later stage, and otherwise zero.
	Digest uint64
}

// CompareStart returns the conflict between start and original, or nil. The error repeats nothing of original,
// which the caller may have no right to read.
func CompareStart(start *enginepb.Start, original Original) *request.Error {
	switch {
	case original.Digest != 0:
		return compareStartDigest(start, original.Digest)
	case start.Program != original.Program:
		return newStartConflict(start, "program")
	case !payload.Equal(start.Input, original.Input):
		return newStartConflict(start, "input")
	}
	return nil
}

// ScreenStart returns the conflict that program and digest prove, without the original's input. nil leaves the result
// open. digest is from GetScreeningDigest, or zero.
func ScreenStart(start *enginepb.Start, program string, digest uint64) *request.Error {
	switch {
	case start.Program != program:
		return newStartConflict(start, "program")
	case GetScreeningDigest(start.Input, digest) != 0 && compareStartDigest(start, digest) != nil:
		return newStartConflict(start, "input")
	}
	return nil
}

// GetScreeningDigest returns digest, or zero if payload.Equal has a rule for input that a digest does not cover.
func GetScreeningDigest(input []byte, digest uint64) uint64 {
	if len(input) > 0 && payload.Split(input).Encoding == payload.EncodingProtocol1 {
		return 0
	}
	return digest
}

func newStartConflict(start *enginepb.Start, field string) *request.Error {
	return request.NewError(conflictCode, "id: %q belongs to a transaction with another %s", start.Id, field)
}

// NewExpiredError returns the conflict of a program's start whose original has expired without a digest. A client is
// told that with the duplicate, but a parent would commit without knowing whether its child's work was done.
func NewExpiredError(id string) *request.Error {
	return request.NewError(conflictCode,
		"id: %q belongs to a transaction whose program and input are past the retention period", id)
}

// NewFailedCheck returns the StartCheck that aborts the parent of the start with the given id because of cause.
func NewFailedCheck(sequence uint64, id string, cause *request.Error) *enginepb.StartCheck {
	code := abortcode.InvalidArgument
	if cause.Code == conflictCode {
		code = abortcode.StartConflict
	}
	message := fmt.Sprintf("the start of %q is refused: %s", id, cause.Message)
	return &enginepb.StartCheck{Sequence: sequence, FailureCode: code, FailureMessage: message}
}

// HashMessage returns the content digest of a message whose attributes are sorted. It is never zero. The history
// stores it, so it must never change. It need not be cryptographic: a sender can collide only with itself.
func HashMessage(message *enginepb.Message) uint64 {
	return hashContent(message, message.Content.Payload, payload.ExactFloats)
}

// hashContent returns the digest of message with data as its payload.
func hashContent(message *enginepb.Message, data []byte, floats payload.FloatRule) uint64 {
	var storage [256]byte
	buffer := binary.AppendUvarint(storage[:0], uint64(max(message.Consumers, 1)))
	buffer = binary.AppendUvarint(buffer, uint64(len(message.Content.Attributes)))
	for _, attribute := range message.Content.Attributes {
		buffer = append(binary.AppendUvarint(buffer, uint64(len(attribute.Name))), attribute.Name...)
		buffer = append(binary.AppendUvarint(buffer, uint64(len(attribute.Value))), attribute.Value...)
	}
	if len(data) > 0 {
		canonical, err := payload.Canonicalize(data, floats)
		if err != nil {
			canonical = data // Admission rejects a payload that does not decode.
		}
		buffer = append(buffer, canonical...)
	}
	return max(xxh3.HashSeed(buffer, uint64(floats)), 1)
}

// HashMessageID is cryptographic, so that no sender can make another's message look like a duplicate.
func HashMessageID(content *enginepb.MessageContent) [16]byte {
	var storage [256]byte
	buffer := append(binary.AppendUvarint(storage[:0], uint64(len(content.Address))), content.Address...)
	buffer = append(binary.AppendUvarint(buffer, uint64(len(content.Sender))), content.Sender...)
	hash := sha256.Sum256(append(buffer, content.Id...))
	return [16]byte(hash[:])
}

// CompareMessage returns the conflict between message, which has digest, and the original under its ID, or nil. originalDigest is
// zero if the original was accepted under format version 2.
func CompareMessage(message *enginepb.Message, digest, originalDigest uint64) *request.Error {
	data := message.Content.Payload
	if originalDigest == 0 {
		return NewAlreadyUsedError(message.Content.Id)
	}
	if digest == originalDigest || hashContent(message, data, payload.ShortestFloats) == originalDigest ||
		hashContent(message, payload.PinToProtocol1(data), payload.ExactFloats) == originalDigest {
		return nil
	}
	return request.NewError(conflictCode,
		"id: %q belongs to a message with another payload, attributes or consumers", message.Content.Id)
}

// NewAlreadyUsedError returns the refusal of a write whose original has no digest.
func NewAlreadyUsedError(id string) *request.Error {
	return request.NewError(request.AlreadyUsed, "id: %q was used under an earlier release, which kept no digest to compare this request with", id)
}

// NewEndedRecipientError returns the refusal of a new message to a transaction that can receive no more.
func NewEndedRecipientError(recipient string) *request.Error {
	return request.NewError(request.FailedPrecondition, "recipient: transaction %q has ended", recipient)
}
