// Package apipayload converts between the payloads of package payload and their API messages.
package apipayload

import (
	"cmp"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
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

// GetLogBytes returns the payload that a group with formatVersion logs for the message of a client.
func GetLogBytes(message *reprisev1.Payload, formatVersion uint32) []byte {
	parts := GetParts(message)
	if formatVersion < formatversion.WorkerProtocol2 {
		// The group may have nodes that would pass a header on to their workers.
		return parts.CBOR
	}
	parts.Encoding = cmp.Or(parts.Encoding, payload.EncodingCBOR)
	return parts.Join()
}
