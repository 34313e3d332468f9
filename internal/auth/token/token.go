// Package token issues and verifies the tokens of clients: JSON Web Tokens that are signed with Ed25519.
package token

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/golang-jwt/jwt/v5"
	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	formatVersion = 1
	// MaxBytes keeps a token within the header limits of nodes and proxies.
	MaxBytes        = 8 << 10
	maxSubjectBytes = 128
	// DefaultLifetime and MaxLifetime concern the time from a token's creation to its expiry.
	DefaultLifetime = 90 * 24 * time.Hour
	MaxLifetime     = 10 * 365 * 24 * time.Hour
	maxCachedTokens = 16384
)

// Claims is the content of a token. It is immutable. The audience is the cluster's ID.
type Claims struct {
	jwt.RegisteredClaims
	Version         int    `json:"version"`
	IssueTimeMicros int64  `json:"issue_time_micros"`
	Scopes          Scopes `json:"scopes"`
	// Generation is that of Request.
	Generation int64 `json:"generation,omitempty"`
}

// Request describes a new token.
type Request struct {
	// Subject names the holder.
	Subject  string
	Scopes   Scopes
	Lifetime time.Duration
	// Generation identifies the latest revocation of Subject, and is zero without one. The next one revokes the token.
	Generation int64
}

// Issue returns a token for the cluster clusterID.
func Issue(key ed25519.PrivateKey, clusterID string, request Request) (string, *Claims, error) {
	if err := checkSubject(request.Subject); err != nil {
		return "", nil, err
	}
	if request.Lifetime < time.Second || request.Lifetime > MaxLifetime {
		return "", nil, fmt.Errorf("the lifetime is %v, expected 1s to %v", request.Lifetime, MaxLifetime)
	}
	if len(request.Scopes) == 0 {
		return "", nil, errors.New("a token requires at least one scope")
	}
	now := time.Now()
	claims := &Claims{
		RegisteredClaims: jwt.RegisteredClaims{
			ID: rand.Text(), Subject: request.Subject, Audience: []string{clusterID},
			IssuedAt: jwt.NewNumericDate(now), ExpiresAt: jwt.NewNumericDate(now.Add(request.Lifetime)),
		},
		Version: formatVersion, IssueTimeMicros: now.UnixMicro(), Scopes: request.Scopes, Generation: request.Generation,
	}
	text, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(key)
	if len(text) > MaxBytes {
		return "", nil, fmt.Errorf("the token has %d bytes, the limit is %d; use fewer scopes", len(text), MaxBytes)
	}
	return text, claims, err
}

func checkSubject(subject string) error {
	if subject == "" || len(subject) > maxSubjectBytes || !utf8.ValidString(subject) {
		return fmt.Errorf("the subject has %d bytes, expected 1 to %d bytes of UTF-8", len(subject), maxSubjectBytes)
	}
	return nil
}

// Decode returns the claims of a token without verifying its signature.
func Decode(text string) (*Claims, error) {
	claims := new(Claims)
	if _, _, err := jwt.NewParser().ParseUnverified(text, claims); err != nil {
		return nil, jwt.ErrTokenMalformed
	}
	if claims.Version != formatVersion {
		return nil, fmt.Errorf("the token has format version %d, expected %d", claims.Version, formatVersion)
	}
	if claims.ExpiresAt == nil || claims.ID == "" || len(claims.Audience) != 1 {
		return nil, errors.New("the token lacks an expiry, an ID or a cluster")
	}
	return claims, nil
}

// Verifier checks the tokens of one cluster. It is safe for concurrent use.
type Verifier struct {
	key        ed25519.PublicKey
	clusterIDs []string
	// verified holds only tokens with a valid signature, so other callers cannot evict them.
	verified *lru.Cache[string, *Claims]
}

// NewVerifier returns a Verifier for the tokens that key signed for one of clusterIDs.
func NewVerifier(key ed25519.PublicKey, clusterIDs ...string) *Verifier {
	verified, _ := lru.New[string, *Claims](maxCachedTokens) // It fails only for a size below one.
	return &Verifier{key: key, clusterIDs: clusterIDs, verified: verified}
}

// Verify returns the claims of a token that is authentic and has not expired at now. It checks the
// signature only once per token. Its errors do not quote the token.
func (v *Verifier) Verify(text string, now time.Time) (*Claims, error) {
	claims, isCached := v.verified.Get(text)
	if !isCached {
		var err error
		claims, err = v.verifySignature(text)
		if err != nil {
			return nil, err
		}
		v.verified.Add(text, claims)
	}
	if !now.Before(claims.ExpiresAt.Time) {
		return nil, claims.NewExpiryError()
	}
	return claims, nil
}

func (v *Verifier) verifySignature(text string) (*Claims, error) {
	claims, err := Decode(text)
	if err != nil {
		return nil, err
	}
	if !slices.Contains(v.clusterIDs, claims.Audience[0]) {
		return nil, errors.New("the token belongs to another cluster")
	}
	_, err = jwt.Parse(text, func(*jwt.Token) (any, error) { return v.key, nil },
		jwt.WithValidMethods([]string{jwt.SigningMethodEdDSA.Alg()}), jwt.WithStrictDecoding(), jwt.WithoutClaimsValidation())
	if err != nil {
		return nil, errors.New("the token is not signed with this cluster's key")
	}
	return claims, nil
}

// NewExpiryError describes the token after its expiry.
func (c *Claims) NewExpiryError() error {
	return fmt.Errorf("token %s of %q expired at %s", c.ID, c.Subject, c.ExpiresAt.UTC().Format(time.RFC3339))
}
