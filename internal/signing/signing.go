// Package signing defines what an endpoint signs.
package signing

import "strconv"

// HTTP headers of a fetch.
const (
	IdempotencyKeyHeader = "Idempotency-Key"
	// SignatureHeader carries the Ed25519 signature of a 2xx reply in standard base64.
	SignatureHeader = "Reprise-Signature"
)

// AppendSignedMessage appends the bytes that the signature of a reply covers: a version line, the
// idempotency key and the decimal length of requestBody on a line each, then both bodies.
func AppendSignedMessage(buffer []byte, idempotencyKey string, requestBody, replyBody []byte) []byte {
	buffer = append(buffer, "reprise-fetch-v1\n"...)
	buffer = append(append(buffer, idempotencyKey...), '\n')
	buffer = append(strconv.AppendInt(buffer, int64(len(requestBody)), 10), '\n')
	return append(append(buffer, requestBody...), replyBody...)
}
