package topology

import (
	"strings"
	"testing"
)

func TestHeaderLineInPlaceOfANameIsNotQuoted(t *testing.T) {
	headers := map[string]string{"Authorization: Bearer private": ""}
	err := ValidateEndpoints(map[string]Endpoint{"bank": {URL: "https://bank.example/pay", Headers: headers}})
	if err == nil || strings.Contains(err.Error(), "private") {
		t.Fatalf("the error is %v, expected one without the secret", err)
	}
}
