package request

import (
	"cmp"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/payload"
)

// WriteKind is the operation of a Write.
type WriteKind uint8

// The kinds of writes, in the order of the lists of the API's SubmitRequest.
const (
	Start WriteKind = iota
	Send
	Publication
	Cancellation
	Termination
)

// IsAbort reports whether k is Cancellation or Termination.
func (k WriteKind) IsAbort() bool { return k == Cancellation || k == Termination }

// Write is one start, send, publication, cancellation or termination. A batch is a []Write, and its results are a
// []WriteResult with the same indexes. proto/reprise/v1/api.proto documents the defaults that zero values select.
type Write struct {
	// ID identifies the transaction or the message. A cancellation or a termination has only ID, Sender and Kind.
	ID string
	// Name is the program, channel or topic.
	Name string
	// Payload is the input of a start or the payload of a message, as the client sent it. EncodePayload joins it.
	Payload payload.Parts
	// DurationMs is the deadline of a start or the TTL of a message, in milliseconds.
	DurationMs int64

	// Sender is that of a message, or the subject of a cancellation or a termination.
	Sender string
	// Attributes are those of a message, or the labels of a start.
	Attributes map[string]string

	// Key, Consumers and Recipient belong to messages.
	Recipient string
	Key       []string
	Consumers uint32

	Kind WriteKind
}

// GetMessageKey returns key, or for an empty one the key that recipient implies.
func GetMessageKey(key []string, recipient string) []string {
	if len(key) == 0 && recipient != "" {
		return []string{recipient}
	}
	return key
}

// IsMessage reports whether w is a send or a publication.
func (w *Write) IsMessage() bool { return w.Kind == Send || w.Kind == Publication }

// NewAddress returns the address of the channel key or topic key of a message.
func (w *Write) NewAddress() []byte {
	if w.Kind == Publication {
		return keyspace.NewAddress(keyspace.Topic, w.Name, w.Key...)
	}
	return keyspace.NewAddress(keyspace.Channel, w.Name, w.Key...)
}

// EncodePayload returns the bytes that a group logs for w.Payload.
func (w *Write) EncodePayload() []byte {
	parts := w.Payload
	parts.Encoding = cmp.Or(parts.Encoding, payload.EncodingCBOR)
	return parts.Join()
}

// WriteResult is the result of a Write. The zero value acknowledges a durable write.
type WriteResult struct {
	Error *Error
	// Duplicate means that the ID was already known or, for a cancellation, that the transaction had already ended.
	Duplicate bool
	// Expired means that the first use of a duplicate ID is past the retention period.
	Expired bool
	// WasCancelled, with Duplicate, means that a cancellation has ended the transaction.
	WasCancelled bool
}
