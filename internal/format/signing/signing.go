// Package signing defines what an endpoint signs.
package signing

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"strconv"

	"github.com/gendry-freight/reprise/internal/format/httprequest"
)

// HTTP headers of a fetch.
const (
	IdempotencyKeyHeader = "Idempotency-Key"
	// SignatureHeader carries the Ed25519 signature of a 2xx reply in standard base64.
	SignatureHeader = "Reprise-Signature"
)

// NewIdempotencyKey returns the key of a transaction's fetch operation. It is the same on every leader, and
// differs between clusters that share an endpoint. It depends on operation only if fetchID is zero.
func NewIdempotencyKey(clusterID, transactionID string, operation uint32, fetchID uint64) string {
	number := uint64(operation)
	if fetchID != 0 {
		number = fetchID | 1<<63 // No operation has this number.
	}
	var storage [256]byte
	buffer := append(binary.AppendUvarint(storage[:0], uint64(len(clusterID))), clusterID...)
	hash := sha256.Sum256(append(binary.AppendUvarint(buffer, number), transactionID...))
	var key [32]byte
	hex.Encode(key[:], hash[:len(key)/2])
	return string(key[:])
}

// AppendSignedMessage appends the bytes that the signature of a reply covers: a version line, the
// idempotency key and the decimal length of the request's signed part on a line each, then that part and replyBody.
func AppendSignedMessage(buffer []byte, idempotencyKey string, encodedRequest, replyBody []byte) []byte {
	requestBody := httprequest.GetSignedBytes(encodedRequest)
	buffer = append(buffer, "reprise-fetch-v1\n"...)
	buffer = append(append(buffer, idempotencyKey...), '\n')
	buffer = append(strconv.AppendInt(buffer, int64(len(requestBody)), 10), '\n')
	return append(append(buffer, requestBody...), replyBody...)
}
