package topology

import (
	"crypto/pbkdf2"
	"crypto/sha256"
	"encoding/binary"
	"encoding/pem"
	"fmt"
	"slices"
	"strconv"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

// Fingerprints are in the log and in backups, so their derivation must not change. It is slow to hinder guessing.
const (
	fingerprintIterationCount = 50_000
	fingerprintSalt           = "reprise secret fingerprint of "
)

// Fingerprint identifies what a node adds to the declaration of an endpoint: its query, secret headers and ca_file.
type Fingerprint uint32

func (f Fingerprint) String() string { return fmt.Sprintf("%08x", uint32(f)) }

// MarshalText implements encoding.TextMarshaler.
func (f Fingerprint) MarshalText() ([]byte, error) { return []byte(f.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. Its error does not quote text, which may be the secret itself.
func (f *Fingerprint) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 32)
	if err != nil || len(text) != len(f.String()) {
		return fmt.Errorf("a fingerprint has %d hexadecimal digits", len(f.String()))
	}
	*f = Fingerprint(value)
	return nil
}

// ComputeFingerprint takes the results of ResolveHeaders and ReadAuthorities for the endpoint name. It returns zero only
// if a node can add nothing to the declaration.
func (e Endpoint) ComputeFingerprint(name string, headers map[string]string, authorities []byte) (Fingerprint, error) {
	_, query := e.splitURL()
	if len(query)+len(headers) == 0 && !UsesTLS(e.URL) {
		return 0, nil
	}
	lines := formatHeaders(headers)
	for block, rest := pem.Decode(authorities); block != nil; block, rest = pem.Decode(rest) {
		lines = append(lines, string(block.Bytes))
	}
	slices.Sort(lines)
	key, err := pbkdf2.Key(sha256.New, fmt.Sprintf("%x %x", query, lines), []byte(fingerprintSalt+name), fingerprintIterationCount, sha256.Size)
	if err != nil {
		return 0, err
	}
	return Fingerprint(max(1, binary.BigEndian.Uint32(key))), nil
}

// IsAcceptedBy reports whether a node with the secrets f may send to declared. Only a declaration without secrets, or from
// an earlier release, lists no fingerprint.
func (f Fingerprint) IsAcceptedBy(declared *enginepb.EndpointDeclaration) bool {
	return len(declared.SecretFingerprints) == 0 || slices.Contains(declared.SecretFingerprints, uint32(f))
}
