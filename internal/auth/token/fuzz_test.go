package token

import (
	"crypto/ed25519"
	"reflect"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

var fuzzKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// FuzzParseScope requires that a scope is unchanged in its printed form and in a token.
func FuzzParseScope(f *testing.F) {
	for _, text := range []string{"administer", "Send:sender=carrier-7, topic=a*", `read:counter=accounts,"key=a,b"`, `cancel:"id=a "`, "cancel:id=\xff*"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		scope, err := ParseScope(text)
		if err != nil {
			return
		}
		if printed, err := ParseScope(scope.String()); err != nil || !reflect.DeepEqual(printed, scope) {
			t.Fatalf("scope %#v is printed as %q, which is parsed as %#v, %v", scope, scope, printed, err)
		}
		issued, _, err := Issue(fuzzKey, "c", Request{Subject: "s", Scopes: Scopes{scope}, Lifetime: time.Hour})
		if err != nil {
			return // The token is too large.
		}
		if claims, err := Decode(issued); err != nil || !reflect.DeepEqual(claims.Scopes, Scopes{scope}) {
			t.Fatalf("scope %#v is decoded as %#v, %v", scope, claims, err)
		}
	})
}

// FuzzVerify requires that no text is accepted with other claims than those that were signed.
func FuzzVerify(f *testing.F) {
	issued, _, err := Issue(fuzzKey, "c", Request{Subject: "s", Scopes: Scopes{{Action: Metrics}}, Lifetime: MaxLifetime})
	testkit.RequireNoError(f, err)
	f.Add(issued)
	f.Add("eyJhbGciOiJub25lIn0.bnVsbA.") // The algorithm is "none" and the claims are null.
	verifier := NewVerifier(fuzzKey.Public().(ed25519.PublicKey), "c")
	f.Fuzz(func(t *testing.T, text string) {
		if claims, err := verifier.Verify(text, time.Now()); err == nil && (claims.Subject != "s" || !reflect.DeepEqual(claims.Scopes, Scopes{{Action: Metrics}})) {
			t.Fatalf("the claims %+v were accepted", claims)
		}
	})
}
