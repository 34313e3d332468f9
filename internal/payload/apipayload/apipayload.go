// Package apipayload converts between the payloads of package payload and their API messages.
package apipayload

import (
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/payload"
)

// New returns the message for data, which it aliases, or nil if data is empty.
func New(data []byte) *reprisev1.Payload {
	if len(data) == 0 {
		return nil
	}
	return &reprisev1.Payload{Cbor: data}
}

// GetBytes is the inverse of New.
func GetBytes(message *reprisev1.Payload) []byte { return message.GetCbor() }

// GetLogBytes returns the payload that a group with formatVersion logs for the message of a client.
func GetLogBytes(message *reprisev1.Payload, formatVersion uint32) []byte { return message.GetCbor() }

// Validate checks the message of a client, except the size of its CBOR.
func Validate(message *reprisev1.Payload) error { return payload.Validate(message.GetCbor()) }
