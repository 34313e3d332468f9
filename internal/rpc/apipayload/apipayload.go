// Package apipayload converts between the payloads of package payload and their API messages.
package apipayload

import (
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/payload"
)

// New returns the message for data, which it aliases, or nil if data is empty.
func New(data []byte) *reprisev1.Payload {
	if len(data) == 0 {
		return nil
	}
	message := &reprisev1.Payload{}
	SetParts(message, payload.Split(data))
	return message
}

// SetParts stores parts in message.
func SetParts(message *reprisev1.Payload, parts payload.Parts) {
	message.Encoding, message.Cbor, message.Json = reprisev1.PayloadEncoding(parts.Encoding), parts.CBOR, parts.JSON
}

// GetParts returns the parts of message, which may be nil.
func GetParts(message *reprisev1.Payload) payload.Parts {
	return payload.Parts{
		Encoding: payload.Encoding(message.GetEncoding()), CBOR: message.GetCbor(), JSON: message.GetJson(),
	}
}

// GetBytes is the inverse of New.
func GetBytes(message *reprisev1.Payload) []byte { return GetParts(message).Join() }
