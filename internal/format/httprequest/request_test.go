package httprequest

import (
	"reflect"
	"strings"
	"testing"
)

func TestEncodingNeverChanges(t *testing.T) {
	for _, test := range []struct {
		request         Request
		encoded, signed string
	}{
		{Request{Body: []byte(`"GET"`)}, `"GET"`, `"GET"`},
		{Request{Method: "GET", Path: "/a?b=c", Body: []byte{}}, "GET /a?b=c\n\n", "GET /a?b=c\n"},
		{Request{Method: "PUT", Body: []byte("{\n\n}")}, "PUT \n\n{\n\n}", "PUT \n{\n\n}"},
		{Request{Method: "POST", Body: []byte("1"), Headers: Headers{"a: b: c", "x: "}}, "POST \na: b: c\nx: \n\n1", "1"},
		{
			Request{Method: "POST", Body: []byte("1"), ReadsResponse: true, SelectedHeaders: []string{"etag", "location"}},
			"POST \nreprise-response: etag location\n\n1", "1",
		},
	} {
		encoded := test.request.Encode()
		if string(encoded) != test.encoded || string(GetSignedBytes(encoded)) != test.signed {
			t.Errorf("the encoding is %q with the signed part %q, expected %q and %q", encoded, GetSignedBytes(encoded), test.encoded, test.signed)
		}
		if decoded := Decode(encoded); !reflect.DeepEqual(decoded, test.request) || decoded.Validate() != nil {
			t.Errorf("%q decodes to %+v with the error %v, expected %+v", encoded, decoded, decoded.Validate(), test.request)
		}
	}
}

func TestValidateConfinesARequestFromAWorker(t *testing.T) {
	for _, head := range []string{
		"CONNECT /", "GET a", "GET @other.invalid/", "GET //other.invalid", "GET /a//b", "GET /..", "GET /%2e%2E/a", "GET /a%2F..%2F..",
		"GET /..%5Ca", "GET /..%3Ba", "GET /%zz", "GET /a b", "GET /a#b", "GET /?a=\r", "GET /\nhost: other.invalid", "GET /\nx: a\rb",
		"GET /\na b: c", "GET /\nauthorization: a", "GET /\nreprise-response: set-cookie", "GET /" + strings.Repeat("a", MaxHeadBytes),
	} {
		if request := Decode([]byte(head + "\n\n")); request.Validate() == nil {
			t.Errorf("%.40q is valid, expected an error", head)
		}
	}
}
