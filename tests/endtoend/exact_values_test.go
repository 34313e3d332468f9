package endtoend

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

const valuesProgramPath = "./testdata/values"

func pickElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// generateQuoteReply returns a reply with members that the program ignores, and the result that it must cause.
func generateQuoteReply(random *rand.Rand) (reply http.HandlerFunc, expected string) {
	price, total, name := fmt.Sprint(int64(random.Uint64())), fmt.Sprintf("1%d%d", random.Uint64(), random.Uint64()), `"M\u00f6we"`
	expected = fmt.Sprint(price, " ", total, " Möwe")
	status, charset := pickElement(random, http.StatusOK, http.StatusAccepted), pickElement(random, "utf-8", "utf-8", "iso-8859-1")
	if fault := random.IntN(6); fault < 3 {
		*[]*string{&price, &total, &name}[fault] = []string{"null", "null", `"\ud83d"`}[fault]
		status, expected = http.StatusOK, "undecodable_reply"
	}
	members := []string{`"price":` + price, `"total":` + total, `"name":` + name}
	for range 1 + random.IntN(3) {
		members = append(members, pickElement(random, `"other"`, `"\udc00"`)+":"+pickElement(random,
			"null", "1e999", `{"a":1,"a":2}`, `"\ud83d"`, "\"\xf6\"", `"ö"`, strings.Repeat("9", 2000), strings.Repeat("[", 40)+strings.Repeat("]", 40)))
	}
	random.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
	return newReply(status, "{"+strings.Join(members, ",")+"}", "Content-Type", "application/json; charset="+charset), expected
}

// generateJSON returns a value whose text a payload keeps.
func generateJSON(random *rand.Rand, depth int) any {
	switch kind := random.IntN(4 + 2*min(depth, 1)); kind {
	case 0:
		return pickElement[any](random, nil, true, false, "", "null", "é\"\n😀", "\ufffd")
	case 1:
		return json.Number(pickElement(random, "", "-") + fmt.Sprint(1+random.Uint32N(1<<31)) + fmt.Sprint(random.Uint64()>>random.IntN(64)))
	case 2, 3:
		return json.Number(fmt.Sprintf("%d.%02d%s", int64(random.Uint64())>>random.IntN(64), random.IntN(100), pickElement(random, "", "", "0", "e-7", "E+21")))
	case 4:
		return []any{generateJSON(random, depth-1), generateJSON(random, depth-1)}
	}
	return map[string]any{pickElement(random, "a", "B"): generateJSON(random, depth-1), "b": generateJSON(random, depth-1)}
}

func (c *programCluster) postJSON(method, body string) (status int, response string) {
	c.Helper()
	url := "http://" + c.nodes.GetClientAddresses()[0] + "/reprise.v1.RepriseService/" + method
	reply, err := c.nodes.GetHTTPClient().Post(url, "application/json", strings.NewReader(body))
	testkit.RequireNoError(c, err)
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	testkit.RequireNoError(c, err)
	return reply.StatusCode, string(text)
}

// callJSON repeats a request of the JSON API until a node has decided about it.
func (c *programCluster) callJSON(method, body string) (status int, response string) {
	c.Helper()
	c.waitForCondition(method+" has an answer", func() bool {
		status, response = c.postJSON(method, body)
		return (status == http.StatusOK || status == http.StatusBadRequest) && !strings.Contains(response, `"status":"open"`)
	})
	return status, response
}

func TestValuesArriveExactlyOrAreRefused(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	scripts, expectedResults := map[string][]http.HandlerFunc{}, map[string]string{}
	for index := range 200 {
		id := fmt.Sprint("quote-", index)
		reply, expected := generateQuoteReply(random)
		scripts[id], expectedResults[id] = []http.HandlerFunc{reply}, expected
	}
	quotes := httptest.NewServer(newScriptedService(scripts))
	t.Cleanup(quotes.Close)
	notifications := httptest.NewUnstartedServer(newReply(http.StatusNoContent, "", "Content-Length", "7"))
	notifications.Config.Protocols = &http.Protocols{}
	notifications.Config.Protocols.SetUnencryptedHTTP2(true)
	notifications.Start()
	t.Cleanup(notifications.Close)
	const timeout = topology.Duration(time.Minute)
	c := startProgramCluster(t, valuesProgramPath, localcluster.Config{Endpoints: map[string]topology.Endpoint{
		"quotes":        {URL: quotes.URL, Timeout: timeout},
		"notifications": {URL: notifications.URL, Timeout: timeout, HTTP2: true, PublicHeaders: map[string]string{"Keep-Alive": "timeout=5"}},
	}})

	starts := []client.StartRequest{{ID: "no-content", Program: "notify"}}
	for _, id := range slices.Sorted(maps.Keys(scripts)) {
		starts = append(starts, client.StartRequest{ID: id, Program: "quote"})
	}
	c.startAll(starts...)
	for _, start := range starts {
		c.checkFetchResult(start.ID, expectedResults[start.ID])
	}

	for _, test := range []struct {
		method, members string
		expectedStatus  int
	}{
		{"Send", `"name":"amounts","key":"k","payload":null`, http.StatusBadRequest},
		{"Start", `"program":"echo-integer","input":null`, http.StatusBadRequest},
		{"Start", `"program":"echo-quote","input":{"total":null}`, http.StatusBadRequest},
		{"Start", `"program":"echo-quote","input":null`, http.StatusOK},
		{"Start", `"program":"echo-pointer","input":null`, http.StatusOK},
	} {
		status, response := c.callJSON(test.method, fmt.Sprintf(`{"id":"%d",%s}`, random.Uint64(), test.members))
		if status != test.expectedStatus || status != http.StatusOK && !strings.Contains(response, "expected a number") {
			t.Errorf("%s with %s gives %d %s, expected the status %d", test.method, test.members, status, response, test.expectedStatus)
		}
	}

	for index := range 10 {
		var values []any
		for range 30 {
			values = append(values, generateJSON(random, 4))
		}
		input, err := json.Marshal(values)
		testkit.RequireNoError(t, err)
		c.callJSON("Start", fmt.Sprintf(`{"id":"json-%d","program":"echo","input":%s}`, index, input))
		if _, response := c.callJSON("Wait", fmt.Sprintf(`{"id":"json-%d"}`, index)); !strings.Contains(response, string(input)) {
			t.Errorf("the JSON API returns %s, expected the result %s", response, input)
		}
		var result json.RawMessage
		testkit.RequireNoError(t, c.runTransaction(fmt.Sprint("go-", index), "echo", values, "").Result.Decode(&result))
		if string(result) != string(input) {
			t.Errorf("the Go client returns %s, expected %s", result, input)
		}
	}
}
