package token

import (
	"crypto/ed25519"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

var testKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func parseScopes(t testing.TB, texts ...string) (scopes Scopes) {
	for _, text := range texts {
		scope, err := ParseScope(text)
		testkit.RequireNoError(t, err)
		scopes = append(scopes, scope)
	}
	return scopes
}

func TestInvalidScopesAreNamed(t *testing.T) {
	for text, expected := range map[string]string{
		"write": `the action is "write"`, "send": "requires sender=NAME", "read:": "not of the form", "read:id=": "expected a value",
		"read:id=a*b": "prefix followed by *", "read:id=a,id=b": "twice", "read:id=a,key=b": "both id and key",
		"administer:id=a": `no field "id"`, "start:sender=a": `no field "sender"`, "read:id=a\nid=b": "not of the form",
	} {
		if _, err := ParseScope(text); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%q: error = %v, expected %q", text, err, expected)
		}
	}
	if actual, expected := parseScopes(t, `Read:Counter=A, "key=b,c"`)[0].String(), `read:counter=A,"key=b,c"`; actual != expected {
		t.Errorf("scope = %s, expected %s", actual, expected)
	}
}

func TestScopesAllowOnlyWhatMatchesEveryLimit(t *testing.T) {
	s := parseScopes(t, "start:program=settle,id=a/*", "send:sender=a,channel=proofs", "send:sender=a,topic=arrivals,key=a",
		"read:id=a/*", "read:counter=accounts,key=a", "cancel:id=a/1", "terminate:id=a/2")
	unknownField := Scopes{{Action: Read, Limits: map[string]string{"region": "*"}}}
	administer := parseScopes(t, "administer")
	for index, isAllowed := range []bool{
		s.AllowsStart("settle", "a/1"), s.AllowsSend("a", "proofs", nil), s.AllowsPublication("a", "arrivals", []string{"a", "v"}),
		s.AllowsLookup("a/"), s.AllowsCounterRead("accounts", "a"), s.AllowsCancellation("a/1"), s.AllowsTermination("a/2"),
		administer.AllowsAll(Metrics), administer.AllowsSend("", "proofs", nil), parseScopes(t, "send:sender=*").AllowsPublication("", "t", nil),
	} {
		if !isAllowed {
			t.Errorf("request %d is denied, expected it to be allowed", index)
		}
	}
	for index, isAllowed := range []bool{
		s.AllowsStart("deposit", "a/1"), s.AllowsStart("settle", "b/1"), s.AllowsSend("ab", "proofs", nil), s.AllowsSend("", "proofs", nil),
		s.AllowsSend("a", "arrivals", []string{"a"}), s.AllowsPublication("a", "proofs", nil), s.AllowsPublication("a", "arrivals", []string{"b", "a"}),
		s.AllowsLookup("a"), s.AllowsCounterRead("accounts", "a/1"), s.AllowsMapRead("accounts", "a"), s.AllowsCancellation("a/10"),
		s.AllowsTermination("a/1"), s.AllowsCancellation("a/2"),
		s.AllowsAll(Read), s.AllowsAll(Administer), unknownField.AllowsLookup("a"), parseScopes(t, "read").AllowsAll(Metrics),
	} {
		if isAllowed {
			t.Errorf("request %d is allowed, expected it to be denied", index)
		}
	}
	if count := testing.AllocsPerRun(10, func() { s.AllowsSend("a", "proofs", []string{"k"}) }); count != 0 {
		t.Errorf("a check makes %v allocations, expected 0", count)
	}
}

func TestVerifierRefusesAlteredForeignAndExpiredTokens(t *testing.T) {
	publicKey, now := testKey.Public().(ed25519.PublicKey), time.Now()
	verifier := NewVerifier(publicKey, "cluster")
	issue := func(clusterID, scope string) (string, *Claims) {
		text, claims, err := Issue(testKey, clusterID, Request{Subject: "s", Scopes: parseScopes(t, scope), Lifetime: time.Hour})
		testkit.RequireNoError(t, err)
		return text, claims
	}
	valid, _ := issue("cluster", "metrics")
	foreign, _ := issue("other", "metrics")
	wider, claims := issue("cluster", "administer")
	unsigned, _ := jwt.NewWithClaims(jwt.SigningMethodNone, claims).SignedString(jwt.UnsafeAllowNoneSignatureType)
	symmetric, _ := jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString([]byte(publicKey))
	_, err := verifier.Verify(valid, now)
	testkit.RequireNoError(t, err)
	for text, expected := range map[string]string{
		"": "malformed", foreign: "another cluster", unsigned: "not signed", symmetric: "not signed",
		wider[:strings.LastIndex(wider, ".")] + valid[strings.LastIndex(valid, "."):]: "not signed",
	} {
		if _, err := verifier.Verify(text, now); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%s: error = %v, expected %q", text, err, expected)
		}
	}
	if _, err := verifier.Verify(valid, now.Add(2*time.Hour)); !strings.Contains(fmt.Sprint(err), "expired") {
		t.Errorf("cached token: error = %v, expected its expiry", err)
	}
}

func BenchmarkTokenChecks(b *testing.B) {
	text, claims, err := Issue(testKey, "cluster", Request{Subject: "s", Scopes: parseScopes(b, "send:sender=a", "read:id=a/*"), Lifetime: time.Hour})
	testkit.RequireNoError(b, err)
	verifier, now := NewVerifier(testKey.Public().(ed25519.PublicKey), "cluster"), time.Now()
	for name, check := range map[string]func(){
		"signature": func() { _, _ = verifier.verifySignature(text) },
		"cached":    func() { _, _ = verifier.Verify(text, now) },
		"scope":     func() { claims.Scopes.AllowsSend("a", "proofs", nil) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				check()
			}
		})
	}
}
