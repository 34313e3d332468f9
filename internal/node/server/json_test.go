package server_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/node/server/servertest"
)

// postJSON calls a method as curl does. headers alternates names and values.
func postJSON(t *testing.T, node *servertest.Node, method, body string, headers ...string) (status int, responseBody string) {
	t.Helper()
	if !strings.Contains(method, "/") {
		method = "RepriseService/" + method
	}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+node.Address+"/reprise.v1."+method, strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Accept-Encoding", "gzip")
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	request.Host = request.Header.Get("Host")
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return response.StatusCode, strings.TrimSpace(string(text))
}

func requireJSONError(t *testing.T, body, expectedCode, expectedMessage string) {
	t.Helper()
	var actual struct{ Code, Message string }
	if json.Unmarshal([]byte(body), &actual) != nil || actual.Code != expectedCode || !strings.Contains(actual.Message, expectedMessage) {
		t.Errorf("got %.300s; expected %s: %s", body, expectedCode, expectedMessage)
	}
}

func TestJSONCalls(t *testing.T) {
	cluster := servertest.NewCluster(t, servertest.Config{GroupCount: 1})
	group := cluster.Groups[0]
	requireResponse := func(method, body, expected string, headers ...string) {
		t.Helper()
		if status, actual := postJSON(t, group.Nodes[3], method, body, headers...); status != http.StatusOK || actual != expected {
			t.Errorf("%s %s: got %d %s; expected %s", method, body, status, actual, expected)
		}
	}
	const start = `{"id":"c-1","program":"settle","input":{"escrow":9223372036854775807},"deadline_ms":60000}`
	requireResponse("Start", start, `{"duplicate":false}`)
	requireResponse("Start", "\ufeff"+start+"\r\n", `{"duplicate":true}`, "Content-Type", "application/json; charset=UTF-8")
	if deadline := group.GetStart("c-1").DeadlineMs; deadline != 60000 {
		t.Errorf("got deadline_ms %d", deadline)
	}
	requireResponse("Send", `{"id":"p-1","name":"proofs","key":"c-1","sender":null,"attributes":{"a":"b"},"ttlMs":"5"}`, `{"duplicate":false}`)
	if message := group.GetMessage("p-1"); len(message.Key) != 1 || message.Attributes["a"] != "b" || message.TtlMs != 5 || message.Consumers != 0 {
		t.Errorf("got %v", message)
	}
	requireResponse("Publish", `{"id":"a-1","name":"arrivals","key":["x","y"],"payload":[1]}`, `{"duplicate":false}`)
	requireResponse("Wait", `{"id":"c-1","timeout_ms":1}`, `{"id":"c-1","status":"open","group":0,"timestamp":0,"release_pending":false}`)
	group.Commit("c-1")
	const committed = `{"id":"c-1","status":"committed","group":0,"result":{"escrow":9223372036854775807},"timestamp":0,"release_pending":false}`
	requireResponse("Wait", `{"id":"c-1"}`, committed)
	requireResponse("Cancel", `{"id":"c-1"}`, `{"duplicate":true}`)
	requireResponse("Lookup", `{"ids":["c-1"]}`, `{"transactions":[`+committed+`]}`)
	requireResponse("Lookup", `{"ids":["x"],"include_audit":true}`, `{"transactions":[{"id":"x","status":"not_found","group":0,"timestamp":0,`+
		`"release_pending":false,"audit":{"program":"settle","record":"AQ==","attesters":[0,2],"counter_changes":[],"start_time_micros":0,"map_changes":[]}}]}`)
	requireResponse("Read", `{"keys":[{"counter":"accounts","key":""}]}`, `{"values":[{"amount":0,"group":0}],"timestamp":4611686018427387905}`)
	requireResponse("Submit", `{"starts":[{"id":""},{"id":"c-2","program":"settle"}],"cancellations":[{"id":"c-1"}]}`,
		`{"starts":[{"duplicate":false,"error":{"code":"invalid_argument","message":"id: must not be empty"}},{"duplicate":false}],`+
			`"sends":[],"publications":[],"cancellations":[{"duplicate":true}],"terminations":[]}`)
	requireResponse("AdminService/Deploy", `{"executable":"YQ=="}`,
		`{"id":"ca978112ca1bbdcafac231b39a23dc4da786eff8147c4e72b9807785afee48bb","programs":["settle"]}`)
	if _, body := postJSON(t, group.Nodes[0], "GetTopology", ""); !strings.HasPrefix(body, `{"cluster_id":"test cluster","groups":[{"addresses":["`+group.Nodes[0].Address) {
		t.Errorf("got %s", body)
	}
}

func TestBadJSONRequestsNameTheCauseAndChangeNothing(t *testing.T) {
	cluster := servertest.NewCluster(t, servertest.Config{GroupCount: 1})
	group := cluster.Groups[0]
	const start, message = `{"id":"x","program":"settle",`, `{"id":"x","name":"n",`
	quoteBytes := func(count int) string { return `"` + strings.Repeat("a", count) + `"` }
	repeatItem := func(item string, count int) string { return "[" + strings.Repeat(item+",", count-1) + item + "]" }
	var attributes []string
	for index := range limits.MaxAttributes + 1 {
		attributes = append(attributes, fmt.Sprintf(`"%d":""`, index))
	}
	for _, test := range []struct{ method, body, expected string }{
		{"Start", `{"id":"x",}`, "malformed JSON at byte 9"},
		{"Start", start + `"input":{"a":`, `field "input.a": malformed JSON at byte 42`},
		{"Start", start + `"input":1} 2`, "unexpected data after the value"},
		{"Start", `[]`, "expected an object, got an array"},
		{"Start", start + `"deadline":1}`, `field "deadline": unknown field; the fields are [id, program, input, deadline_ms, labels]`},
		{"Start", start + `"id":"y"}`, `duplicate key "id"`},
		{"Start", start + `"deadline_ms":1,"deadlineMs":2}`, `field "deadlineMs": occurs more than once`},
		{"Start", `{"id":7}`, `field "id": expected a string, got 7`},
		{"Start", "{\"id\":\"\xff\"}", `field "id": malformed JSON at byte 7: invalid UTF-8`},
		{"Start", start + `"deadline_ms":1.5}`, `field "deadline_ms": expected an integer from`},
		{"Start", start + `"deadline_ms":-1}`, "deadline_ms: -1 is outside the range 0 to 315360000000"},
		{"Start", start + `"deadline_ms":9223372036854775807}`, "deadline_ms: 9223372036854775807 is outside the range"},
		{"Start", `{"id":` + quoteBytes(257) + `}`, "id: 257 bytes exceed the limit of 256"},
		{"Start", `{"id":"x"}`, "program: must not be empty"},
		{"Start", `{"id":"x","program":"other"}`, `program: "other" is not deployed`},
		{"Start", start + `"input":` + quoteBytes(65534) + `}`, "input: 65537 bytes exceed the limit of 65536"},
		{"Start", start + `"input":` + strings.Repeat("[", 100000), "nesting exceeds the limit of 32 levels"},
		{"Send", `{"id":"x","name":` + quoteBytes(129) + `}`, "name: 129 bytes exceed the limit of 128"},
		{"Send", message + `"key":["a",` + quoteBytes(257) + `]}`, "key[1]: 257 bytes exceed the limit of 256"},
		{"Send", message + `"key":["a",1]}`, `field "key[1]": expected a string, got 1`},
		{"Send", message + `"key":` + repeatItem(`"a"`, 9) + `}`, "key: 9 parts exceed the limit of 8"},
		{"Send", message + `"sender":` + quoteBytes(257) + `}`, "sender: 257 bytes"},
		{"Send", message + `"attributes":{"a":` + quoteBytes(257) + `}}`, `attributes["a"]: 257 bytes`},
		{"Send", message + `"attributes":{"":""}}`, `attributes[""] name: must not be empty`},
		{"Send", message + `"attributes":{` + strings.Join(attributes, ",") + `}}`, "attributes: 17 entries exceed the limit of 16"},
		{"Send", message + `"ttl_ms":-5}`, "ttl_ms: -5 is outside"},
		{"Send", message + `"consumers":1048577}`, "consumers: 1048577 exceeds the limit of 1048576"},
		{"Send", message + `"consumers":4294967296}`, `field "consumers": expected an integer from 0 to 4294967295`},
		{"Publish", message + `"consumers":2}`, "consumers: must be 0 for a publication"},
		{"Cancel", `{}`, "id: must not be empty"},
		{"Submit", `{"starts":` + repeatItem(`{"id":"x","program":"settle"}`, 10001) + `}`, "10001 items exceed the limit of 10000"},
		{"Submit", `{"starts":` + repeatItem(`{}`, 100000) + `}`, `field "starts": more than 20000 items; the limit is 10000`},
		{"Wait", `{"id":"x","timeout_ms":600001}`, "timeout_ms: 600001 is outside the range 0 to 600000"},
		{"Lookup", `{"ids":["a",""]}`, "ids[1]: must not be empty"},
		{"Lookup", `{"ids":` + repeatItem(`"a"`, 10001) + `}`, "ids: 10001 items exceed the limit of 10000"},
		{"Read", `{}`, "keys: must not be empty"},
		{"Read", `{"keys":[{"counter":"a"}]}`, `field "keys[0].key": is required`},
		{"Read", `{"keys":[{"counter":"a","map":"b","key":"k"}]}`, "keys[0]: exactly one of counter and map must be set"},
		{"Read", `{"keys":[{"map":"b","key":` + quoteBytes(257) + `}]}`, "keys[0].key: 257 bytes"},
		{"AdminService/Deploy", `{}`, "executable: must not be empty"},
		{"AdminService/Deploy", `{"executable":"!"}`, `field "executable": illegal base64`},
		{"AdminService/StageDeployment", `{"group":1,"executable":"YQ=="}`, "group: 1 is outside the range 0 to 0"},
		{"AdminService/ChangeDeployment", `{"id":"a","action":"stop"}`, `expected one of [roll_back, pause, resume, remove], got "stop"`},
		{"AdminService/ChangeDeployment", `{"id":"a"}`, `action: expected roll_back`},
		{"AdminService/ChangeDeployment", `{"id":"a","action":"Pause","group":0}`, `id: "a" is not 64`},
		{"AdminService/ActivateDeployment", `{"id":"latest"}`, `id: "latest" is not 64 lowercase hexadecimal digits`},
	} {
		_, body := postJSON(t, group.Nodes[0], test.method, test.body)
		requireJSONError(t, body, "invalid_argument", test.expected)
	}
	if group.GetStart("x") != nil || group.GetMessage("x") != nil || group.GetActiveDeployment() != "" {
		t.Error("a refused request had an effect")
	}
	_, body := postJSON(t, group.Nodes[1], "Wait", `{"id":"x"}`)
	requireJSONError(t, body, "not_found", `no transaction has the ID "x"`)
}

func TestJSONThatGrowsAsProtobufIsForwardedInParts(t *testing.T) {
	group := servertest.NewCluster(t, servertest.Config{GroupCount: 1}).Groups[0]
	starts := make([]string, 140) // Each input has 28 KB as JSON and 63 KB as CBOR.
	for index := range starts {
		starts[index] = fmt.Sprintf(`{"id":"c-%d","program":"settle","input":[%s0]}`, index, strings.Repeat("0.1,", 7000))
	}
	_, body := postJSON(t, group.Nodes[1], "Submit", `{"starts":[`+strings.Join(starts, ",")+`]}`)
	if strings.Count(body, `{"duplicate":false}`) != len(starts) {
		t.Errorf("got %.300s", body)
	}
}

func TestRequestsFromBrowsersAndOtherClustersAreRefused(t *testing.T) {
	group := servertest.NewCluster(t, servertest.Config{GroupCount: 1}).Groups[0]
	node := group.Nodes[0]
	const start = `{"id":"x","program":"settle"}`
	for _, test := range []struct{ header, value, code, message string }{
		{"Origin", "http://site.example", "permission_denied", "cross-origin"},
		{"Origin", "null", "permission_denied", "cross-origin"},
		{"Sec-Fetch-Site", "same-site", "permission_denied", "cross-origin"},
		{"Host", "site.example:80", "permission_denied", `header Host: "site.example:80" is neither loopback nor in the topology`},
		{"Host", "127.0.0.1.site.example", "permission_denied", "header Host"},
		{"Reprise-Cluster-Id", "other", "unavailable", `not "other"`},
		{"Content-Type", "application/x-www-form-urlencoded", "invalid_argument", "header Content-Type: expected application/json"},
	} {
		_, body := postJSON(t, node, "Start", start, test.header, test.value)
		requireJSONError(t, body, test.code, test.message)
	}
	if group.GetStart("x") != nil {
		t.Error("a refused request had an effect")
	}
	for _, header := range [][]string{{"Host", "LocalHost:1"}, {"Host", "[::1]:1"}, {"Origin", "http://" + node.Address}} {
		if status, body := postJSON(t, node, "Start", start, header...); status != http.StatusOK {
			t.Errorf("%s: got %s", header, body)
		}
	}
}
