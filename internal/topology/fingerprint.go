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

// Fingerprint identifies what a node adds to the declaration of an endpoint: its ca_file, and what ListSecretNames
// names. Of a client certificate it covers only the subject and the issuer, so a renewal does not change it.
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

// ComputeFingerprint takes the secrets of the endpoint name. It returns zero only if a node can add nothing to the
// declaration.
func (e Endpoint) ComputeFingerprint(name string, secrets Secrets) (Fingerprint, error) {
	if len(e.ListSecretNames()) == 0 && !UsesTLS(e.URL) {
		return 0, nil
	}
	lines := formatHeaders(secrets.Headers)
	for block, rest := pem.Decode(secrets.Authorities); block != nil; block, rest = pem.Decode(rest) {
		lines = append(lines, string(block.Bytes))
	}
	if secrets.Certificate != nil {
		certificate, err := secrets.ParseCertificate()
		if err != nil {
			return 0, err
		}
		lines = append(lines, fmt.Sprintf("%s %x %x", CertificateSecretName, certificate.Leaf.RawSubject, certificate.Leaf.RawIssuer))
	}
	if grant := e.OAuth2; grant != nil {
		lines = append(lines, fmt.Sprintf("%s %x %x %x %x %x", OAuth2SecretName, grant.TokenURL, grant.ClientID, secrets.ClientSecret, grant.Scopes, grant.Parameters))
	}
	if e.ProxyURL != "" {
		lines = append(lines, ProxySecretName+" "+e.ProxyURL)
	}
	slices.Sort(lines)
	_, query := e.splitURL()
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
