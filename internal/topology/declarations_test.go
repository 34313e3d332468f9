package topology

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestDeclarationHoldsNoSecret(t *testing.T) {
	declaration := DeclareEndpoints(map[string]Endpoint{"bank": {
		URL:     "https://bank.example/pay?key=private#private",
		Headers: map[string]string{"x-key": "private"}, HeaderFiles: map[string]string{"authorization": "/private"},
		HeaderVariables: map[string]string{"X-Tenant": "private"},
	}})[0]
	expectedNames := []string{"?", "Authorization", "X-Key", "X-Tenant"}
	if strings.Contains(declaration.String(), "private") || !slices.Equal(declaration.SecretNames, expectedNames) {
		t.Fatalf("the declaration is %v, expected only the secret names %q", declaration, expectedNames)
	}
}

func TestKeyRetentionIsValidated(t *testing.T) {
	for expected, endpoint := range map[string]Endpoint{
		"requires idempotent":     {KeyRetention: Duration(time.Hour)},
		"twice the timeout of 10": {KeyRetention: Duration(19 * time.Second), Idempotent: true},
		"key_retention: is -1s":   {KeyRetention: Duration(-time.Second), Idempotent: true},
	} {
		endpoint.URL = "https://bank.example/pay"
		err := ValidateEndpoints(map[string]Endpoint{"bank": endpoint})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}
