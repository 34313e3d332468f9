package signing

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/httprequest"
)

// These values replace the hash of a body in the record of a request that the source cluster of a restore has sent.
const (
	// BodyHashReassigned states that a request with another key has got its reply.
	BodyHashReassigned = iota
	// BodyHashInBackup states that the backup has its answer.
	BodyHashInBackup
	minBodyHash
)

// FormatBody returns a request's body as a JSON value: null if it is empty, and a string unless it is JSON.
func FormatBody(body []byte) json.RawMessage {
	if len(body) == 0 {
		return json.RawMessage("null")
	}
	if !json.Valid(body) {
		body, _ = json.Marshal(string(body)) // Every string has an encoding.
	}
	return body
}

// HashBody is HashRequest for a request that package httprequest has encoded.
func HashBody(encodedRequest []byte) uint64 {
	request := httprequest.Decode(encodedRequest)
	return HashRequest(request.Method, request.Path, request.Body)
}

// HashRequest ignores the white space, the escapes and the order of members of body, which a service's export may change.
func HashRequest(method, path string, body []byte) uint64 {
	decoder := json.NewDecoder(bytes.NewReader(FormatBody(body)))
	decoder.UseNumber()
	var value any
	_ = decoder.Decode(&value)          // The input is valid JSON.
	canonical, _ := json.Marshal(value) // A decoded value has an encoding.
	hash := sha256.Sum256((&httprequest.Request{Method: strings.ToUpper(method), Path: path, Body: canonical}).Encode())
	return max(minBodyHash, binary.LittleEndian.Uint64(hash[:]))
}
