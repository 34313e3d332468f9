package feed

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/freight/observation"
	"github.com/gendry-freight/reprise/internal/freight/trace"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

type testFeed struct {
	*Client
	t         testing.TB
	publicKey ed25519.PublicKey
	quotes    *fasthttp.HostClient
}

func startTestFeed(t testing.TB, behavior Behavior) *testFeed {
	server, err := NewServer(make([]byte, SeedBytes), behavior)
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go server.Serve(t.Context(), listener)
	publicKey, _ := base64.StdEncoding.DecodeString(server.GetPublicKey())
	address := listener.Addr().String()
	return &testFeed{NewClient(address), t, publicKey, &fasthttp.HostClient{Addr: address, MaxConns: 4096}}
}

type testReply struct {
	statusCode        int
	price             int64
	hasValidSignature bool
}

func (f *testFeed) postQuote(key, contract string, response *fasthttp.Response) (body []byte) {
	request := fasthttp.AcquireRequest()
	defer fasthttp.ReleaseRequest(request)
	body = fmt.Appendf(nil, `{"contract":%q,"lane":"A-B"}`, contract)
	request.SetRequestURI(f.GetQuoteURL())
	request.Header.SetMethod(fasthttp.MethodPost)
	request.Header.Set(signing.IdempotencyKeyHeader, key)
	request.SetBody(body)
	if err := f.quotes.Do(request, response); err != nil {
		f.t.Error(err)
	}
	return body
}

func (f *testFeed) fetchQuote(key, contract string) testReply {
	var response fasthttp.Response
	body := f.postQuote(key, contract, &response)
	var quote struct{ Price int64 }
	_ = json.Unmarshal(response.Body(), &quote) // An error reply leaves the price at zero.
	signature, _ := base64.StdEncoding.DecodeString(string(response.Header.Peek(signing.SignatureHeader)))
	isValid := ed25519.Verify(f.publicKey, signing.AppendSignedMessage(nil, key, body, response.Body()), signature)
	return testReply{response.StatusCode(), quote.Price, isValid}
}

// readLog returns the lines in the order of their times, and without them.
func (f *testFeed) readLog(query LogQuery) (lines []observation.FeedLine) {
	var mutex sync.Mutex
	err := f.ReadLog(f.t.Context(), query, func(block []observation.FeedLine) error {
		mutex.Lock()
		defer mutex.Unlock()
		lines = append(lines, block...)
		return nil
	})
	testkit.RequireNoError(f.t, err)
	slices.SortFunc(lines, func(a, b observation.FeedLine) int { return cmp.Compare(a.At, b.At) })
	for index := range lines {
		lines[index].At = 0
	}
	return lines
}

func TestConcurrentRepeatsGetOneSignedPrice(t *testing.T) {
	feed := startTestFeed(t, Behavior{Latency: 10 * trace.Millisecond})
	replies := make([]testReply, 20)
	startTime := time.Now()
	var requests sync.WaitGroup
	for index := range replies {
		requests.Go(func() { replies[index] = feed.fetchQuote("key", "c-1") })
	}
	requests.Wait()
	if elapsed := time.Since(startTime); elapsed < 9*time.Millisecond {
		t.Errorf("the replies took %v; the latency is 10ms", elapsed)
	}
	lines := feed.readLog(LogQuery{})
	if len(lines) != len(replies) {
		t.Fatalf("the log has %d lines; expected %d", len(lines), len(replies))
	}
	price := replies[0].price
	for index, reply := range replies {
		if reply != (testReply{200, price, true}) || price < MinPrice || price > MaxPrice {
			t.Errorf("reply %d is %+v; the first price is %d", index, reply, price)
		}
		if lines[index] != (observation.FeedLine{Contract: "c-1", IdempotencyKey: "key", Price: price}) {
			t.Errorf("line %d is %+v", index, lines[index])
		}
	}
}

func TestErrorsAreLoggedButNotStored(t *testing.T) {
	feed := startTestFeed(t, Behavior{})
	for index, step := range []struct {
		errorPercent float64
		statusCode   int
	}{{100, 503}, {0, 200}, {100, 200}} {
		if err := feed.ChangeBehavior(t.Context(), trace.FeedChange{ErrorPercent: &step.errorPercent}); err != nil {
			t.Fatal(err)
		}
		reply := feed.fetchQuote("key", "c-1")
		if lines := feed.readLog(LogQuery{}); reply.statusCode != step.statusCode || len(lines) != index+1 || lines[index].Price != reply.price {
			t.Errorf("step %d: the reply is %+v and the log is %+v", index, reply, lines)
		}
	}
	if err := feed.ChangeBehavior(t.Context(), trace.FeedChange{ErrorPercent: new(101.0)}); err == nil {
		t.Error("an error rate of 101% was accepted")
	}
	if reply := feed.fetchQuote("", "c-1"); reply.statusCode != 400 {
		t.Errorf("a request without a key got %+v", reply)
	}
}

func TestPricesVaryWithoutDeduplication(t *testing.T) {
	feed := startTestFeed(t, Behavior{DisableDeduplication: true})
	prices := map[int64]bool{}
	for range 20 {
		prices[feed.fetchQuote("key", "c-1").price] = true
	}
	if len(prices) < 2 {
		t.Errorf("20 requests got the prices %v", prices)
	}
}

func TestInvalidSignaturesAreLogged(t *testing.T) {
	for _, behavior := range []Behavior{{ForgePercent: 100}, {ReplayPercent: 100}} {
		feed := startTestFeed(t, behavior)
		if reply := feed.fetchQuote("key", "c-1"); reply.statusCode != 200 || reply.hasValidSignature || !feed.readLog(LogQuery{})[0].HasInvalidSignature {
			t.Errorf("%+v: the reply is %+v", behavior, reply)
		}
	}
}

func TestLogQuerySelectsTimeAndShard(t *testing.T) {
	feed := startTestFeed(t, Behavior{Latency: 10})
	feed.fetchQuote("old", "old")
	status, err := feed.GetStatus(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for number := range 40 {
		feed.fetchQuote(strconv.Itoa(number), strconv.Itoa(number))
	}
	first := feed.readLog(LogQuery{Since: status.Now, Shard: trace.Shard{Index: 0, Count: 2}})
	second := feed.readLog(LogQuery{Since: status.Now, Shard: trace.Shard{Index: 1, Count: 2}})
	if len(first) == 0 || len(second) == 0 || len(first)+len(second) != 40 {
		t.Errorf("the shards have %d and %d lines; expected 40 together", len(first), len(second))
	}
}

func TestSignaturesEqualThoseOfTheStandardLibrary(t *testing.T) {
	feed, privateKey := startTestFeed(t, Behavior{}), ed25519.NewKeyFromSeed(make([]byte, SeedBytes))
	var requests sync.WaitGroup
	for index := range 500 {
		requests.Go(func() {
			var response fasthttp.Response
			key := strconv.Itoa(index)
			body := feed.postQuote(key, "c-1", &response)
			signature := ed25519.Sign(privateKey, signing.AppendSignedMessage(nil, key, body, response.Body()))
			expected := base64.StdEncoding.EncodeToString(signature)
			if actual := response.Header.Peek(signing.SignatureHeader); string(actual) != expected {
				t.Errorf("key %s has the signature %s; expected %s", key, actual, expected)
			}
		})
	}
	requests.Wait()
}

func TestLogKeepsRandomIDsInFiftyBytesPerRequest(t *testing.T) {
	var log requestLog
	var expected, actual []observation.FeedLine
	for index := range 20_000 {
		var id, key [16]byte
		rand.Read(id[:])
		rand.Read(key[:])
		line := observation.FeedLine{
			At: trace.Time(10 * index), Price: int64(MinPrice + index%100), IdempotencyKey: fmt.Sprintf("%x", key),
			Contract: fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:]),
		}
		log.appendRequest(line.At, []byte(line.IdempotencyKey), line.Contract, quote{price: uint8(line.Price)})
		expected = append(expected, line)
	}
	byteCount := 0
	for index := range log.findBlocks(0).End {
		block, err := log.getBlock(index)
		testkit.RequireNoError(t, err)
		testkit.RequireNoError(t, decodeBlock(block, func(line observation.FeedLine, _ []byte) { actual = append(actual, line) }))
		byteCount += len(block)
	}
	if !slices.Equal(actual, expected) || byteCount > 50*len(expected) {
		t.Errorf("the log has %d lines in %d bytes; expected %d", len(actual), byteCount, len(expected))
	}
}

func TestBarrierOpensForRecentPollsOfAllShards(t *testing.T) {
	var b barriers
	const second = trace.Second
	for index, step := range []struct {
		shard         int
		waitID        string
		now, expected trace.Time
	}{
		{0, "exited", 0, trace.Never},
		{1, "b", 10 * second, trace.Never},
		{0, "a", 11 * second, 11 * second},
		{1, "b", 12 * second, 11 * second},
		{1, "next run", 12 * second, trace.Never},
	} {
		poll := barrierPoll{"start", trace.Shard{Index: step.shard, Count: 2}, step.waitID}
		if openedAt := b.recordPoll(poll, step.now); openedAt != step.expected {
			t.Errorf("step %d: the barrier opened at %v; expected %v", index, openedAt, step.expected)
		}
	}
}

// BenchmarkQuotes includes the cost of the HTTP client.
func BenchmarkQuotes(b *testing.B) {
	feed := startTestFeed(b, Behavior{Latency: trace.DefaultFeedLatency})
	var serial atomic.Int64
	b.SetParallelism(64)
	b.RunParallel(func(iterations *testing.PB) {
		var response fasthttp.Response
		for iterations.Next() {
			id := strconv.FormatInt(serial.Add(1), 10)
			feed.postQuote(id, id, &response)
		}
	})
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "requests/s")
}

// BenchmarkLedger reports the memory per key. Run it with -benchtime=60000000x.
func BenchmarkLedger(b *testing.B) {
	var quotes ledger
	var key []byte
	for index := int64(0); b.Loop(); index++ {
		key = strconv.AppendInt(key[:0], index, 10)
		quotes.ensureQuote(key, &Behavior{})
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	runtime.KeepAlive(&quotes)
	b.ReportMetric(float64(memory.HeapAlloc)/float64(b.N), "bytes/key")
}
