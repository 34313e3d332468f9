package fetch

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestEncodedSecretsAndPathSegmentsAreFiltered(t *testing.T) {
	const pathSecret = "T0123456789abcdefgh"
	settings := topology.Endpoint{
		URL: "http://127.0.0.1:1/services/" + pathSecret, Headers: map[string]string{"X-Api-Key": "abcd+efgh/ijkl&mn=="},
	}
	endpoint, err := newRequestTemplate(resolvedSettings{Endpoint: settings, secrets: topology.Secrets{Headers: settings.Headers}})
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

func TestReplyIsDiscardedUnlessTheQuotedHeaderIsPublic(t *testing.T) {
	t.Setenv("ACCESS", "a-secret-under-an-unlisted-name")
	settings := topology.Endpoint{
		Headers: map[string]string{"Authorization": "short-secret"}, HeaderVariables: map[string]string{"X-Access": "ACCESS"},
		PublicHeaders: map[string]string{"X-Merchant": "merchant-1234"},
	}
	for value, expected := range map[string]platform.FetchStatus{
		"short-secret": platform.FetchReplyHasSecret, "a-secret-under-an-unlisted-name": platform.FetchReplyHasSecret,
		"merchant-1234": platform.FetchReplied,
	} {
		for _, body := range []string{`"` + value + `"`, "\"\xf6" + value + `"`} {
			if result := fetchReply(t, settings, true, formatReply(200, "", body, body)); result.Status != expected {
				t.Errorf("the reply %q gives %+v, expected the status %d", body, result, expected)
			}
		}
	}
}

func TestAmbiguousOrShortSecretIsRefused(t *testing.T) {
	for header, value := range map[string]string{"X-Merchant": "merchant-1234", "Authorization": "1234567"} {
		settings := topology.Endpoint{URL: "http://127.0.0.1:1/", Headers: map[string]string{header: value}}
		endpoints := map[string]topology.Endpoint{endpointName: settings}
		err := cmp.Or(topology.ValidateEndpoints(endpoints), topology.CheckSecrets(endpoints))
		if message := fmt.Sprint(err); !strings.Contains(message, "public_headers") || strings.Contains(message, value) {
			t.Errorf("the error for %s is %v, expected one that names public_headers and no value", header, err)
		}
	}
}

func TestOnlyAcceptedSecretsAreSentWithTheDeclaredPublicHeaders(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprint(writer, request.Header.Get("X-Version"))
	}))
	defer server.Close()
	client := newClient(t, Config{}, topology.Endpoint{URL: server.URL, Headers: map[string]string{"Authorization": "Bearer token"}})
	own := uint32(client.GetFingerprints()[endpointName])
	for accepted, expected := range map[uint32]platform.FetchStatus{own: platform.FetchReplied, own + 1: platform.FetchNotSent} {
		declareEndpoint(client, &enginepb.EndpointDeclaration{
			Url: server.URL, SecretNames: []string{"Authorization"}, SecretFingerprints: []uint32{accepted}, PublicHeaders: []string{"X-Version: 2"},
		})
		if result := expectStatus(t, startFetch(client, "key"), expected); expected == platform.FetchReplied && string(result.Body) != "2" {
			t.Errorf("the service has got the version %q, expected 2", result.Body)
		}
	}
}
