package fetch

import (
	"encoding/base64"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestEncodedSecretsAndPathSegmentsAreFiltered(t *testing.T) {
	const pathSecret = "T0123456789abcdefgh"
	settings := topology.Endpoint{
		URL: "http://127.0.0.1:1/services/" + pathSecret, Headers: map[string]string{"X-Api-Key": "abcd+efgh/ijkl&mn=="},
	}
	endpoint, err := newRequestTemplate(resolvedSettings{Endpoint: settings, headers: settings.Headers})
	testkit.RequireNoError(t, err)
	for text, expected := range map[string]struct{ isMasked, isDiscarded bool }{
		`abcd+efgh\/ijkl&mn==`:               {true, true},
		`abcd+efgh/ijkl\u0026mn\u003d\u003d`: {true, true},
		`abcd\u002Befgh/ijkl\u0026mn==`:      {true, true},
		`abcd%2Befgh%2fijkl%26mn%3D%3D`:      {true, true},
		pathSecret:                           {true, false},
		`ABCD+EFGH/IJKL&MN==`:                {},
		"services":                           {},
	} {
		body := `{"error":"` + text + `"}`
		expectedBody := body
		if expected.isMasked {
			expectedBody = strings.Replace(body, text, strings.Repeat("*", len(text)), 1)
		}
		result := endpoint.secrets.filterReply(platform.FetchResult{HTTPStatus: 404, Body: []byte(body)})
		if string(result.Body) != expectedBody {
			t.Errorf("the body of a 404 is %s, expected %s", result.Body, expectedBody)
		}
		result = endpoint.secrets.filterReply(platform.FetchResult{HTTPStatus: 200, Body: []byte(body)})
		if (result.Status == platform.FetchReplyHasSecret) != expected.isDiscarded {
			t.Errorf("a 200 with %s gives %+v, expected isDiscarded=%t", body, result, expected.isDiscarded)
		}
	}
}

func BenchmarkSecretSearch(b *testing.B) {
	content := make([]byte, 45_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	body, secret := base64.StdEncoding.AppendEncode(nil, content), newSecretValue("Bearer 0123456789abcdef0123456789abcdef")
	for b.Loop() {
		if secret.occursIn(body) {
			b.Fatal("the body contains the secret")
		}
	}
}
