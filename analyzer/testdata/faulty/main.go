// Each line with an expect comment has one finding that matches the comment's pattern.
package main

import (
	cryptorand "crypto/rand"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/analyzer/testdata/library"
)

var (
	accounts = reprise.NewCounter("accounts")
	events   = reprise.NewChannel[event]("events")

	callCount int
	sequence  atomic.Int64
	cache     = &library.Cache{}
	table     = map[string]int{}
	rate      int
	region    string
	getTime   = time.Now   // expect: time.Now.*main.useGlobals -> main.getTime
	startTime = time.Now() // expect: time.Now.*main.startTime
	handlers  = map[string]func(){"a": func() {
		callCount++ // expect: changes main.callCount.*main.handlers
	}}
)

func init() {
	region = os.Getenv("REGION") // expect: os.Getenv.*main.region -> main.init
}

type event struct{ Time timestamp }

func (event) Validate() error {
	_, err := os.Stat("") // expect: os.Stat.*event.Validate
	return err
}

type timestamp struct{}

func (*timestamp) UnmarshalJSON([]byte) error {
	time.Sleep(1) // expect: time.Sleep.*UnmarshalJSON
	return nil
}

func useSources(tx *reprise.Tx) {
	_ = rand.IntN(2)      // expect: rand.IntN is a random source
	_ = cryptorand.Text() // expect: rand.Text is a random source
	_, _ = http.Get("")   // expect: http.Get does I/O
	fmt.Println()         // expect: fmt.Println does I/O
	tx.Go(func() error {
		defer func() { _ = recover() }() // expect: recover.*useSources.func1.func1
		return nil
	})
}

func useConcurrency(_ *reprise.Tx, channel chan int) {
	go func() {}()      // expect: go statement
	channel <- 1        // expect: channel operation
	<-channel           // expect: channel operation
	for range channel { // expect: channel operation
	}
	select { // expect: select statement
	case <-channel:
	default:
	}
}

func useGlobals(*reprise.Tx) {
	callCount++        // expect: changes main.callCount
	sequence.Add(1)    // expect: changes main.sequence
	cache.Put("a", 1)  // expect: changes main.cache
	delete(table, "a") // expect: changes main.table
	alias := table
	alias["a"] = 1 // expect: changes main.table
	_ = rate       // expect: reads main.rate, which main.go:\d+ changes
	_, _, _ = getTime(), startTime, region
	handlers["a"]()
}

type wallClock struct{}

func (wallClock) GetTime() time.Time { return time.Now() } // expect: time.Now.*wallClock.GetTime

type dice struct{}

func (dice) draw() int { return rand.Int() } // expect: rand.Int.*main.drawFrom -> main.dice.draw

func drawFrom[T interface{ draw() int }](source T) int { return source.draw() }

func callLibrary(tx *reprise.Tx, m map[string]int) {
	library.GetAge(tx.Now())
	library.ListKeys(m)
	drawFrom(dice{})
}

type lane struct{ origin, destination string }

func compareOrigins(a, b lane) int { return len(a.origin) - len(b.origin) }

func iterateMaps(tx *reprise.Tx, amounts map[string]int64, rates map[lane]int64, lanes map[string]lane) {
	for key, amount := range amounts { // expect: the loop .* reprise.SortByKey
		_ = accounts.Add(tx, key, amount)
	}
	for key := range rates { // expect: the loop .* slices.SortedFunc
		events.Key(key.origin).Send(tx, event{})
	}
	for key := range maps.Keys(amounts) { // expect: maps.Keys has the random order
		accounts.Get(tx, key)
	}
	_ = slices.SortedFunc(maps.Keys(amounts), func(a, b string) int { return int(amounts[a] - amounts[b]) }) // expect: maps.Keys has the random order

	_ = maps.All(amounts)                                     // expect: maps.All has the random order
	_ = slices.SortedFunc(maps.Values(lanes), compareOrigins) // expect: maps.Values has the random order
	_ = maps.Keys[map[string]int64]                           // expect: maps.Keys has the random order
}

type service struct {
	clock        library.Clock
	getProcessID func() int
	requestCount int
}

func (s *service) serve(*reprise.Tx, int) (int, error) {
	s.requestCount++
	return s.clock.GetTime().Hour() + s.getProcessID(), nil
}

func main() {
	rate = 2
	capturedCount := 0
	host, _ := os.Hostname() // expect: os.Hostname.*variable host
	s := &service{clock: wallClock{}}
	s.getProcessID = os.Getpid // expect: os.Getpid.*service.serve -> field getProcessID
	reprise.Serve(
		reprise.NewProgram("method", s.serve), // expect: changes s,
		reprise.NewProgram("literal", func(*reprise.Tx, int) (string, error) {
			capturedCount++ // expect: changes capturedCount
			return host, nil
		}),
	)
}

type contact struct{ Name string }

type revision struct{ Number int }

type carrier struct {
	revision
	Contacts map[string][]*contact
	Parent   *carrier
	Since    time.Time
	reprise.UnknownFields
}

var (
	_ = reprise.NewMap[string, carrier]("carriers") // expect: suggestion: embed reprise.UnknownFields in main.contact, so
	_ = reprise.NewMap[string, []time.Time]("times")
)

type tariff struct{ Prices map[string]int }

var (
	lastEvent     reprise.Message[event]
	defaultTariff tariff
	lanes         []string
	headers       = http.Header{}
)

func changeGlobalsIndirectly(tx *reprise.Tx, lane string) ([]string, error) {
	tx.Select(events.Key(lane).Into(&lastEvent)) // expect: changes main.lastEvent
	copied := defaultTariff
	copied.Prices[lane]++                  // expect: changes main.defaultTariff
	headers.Add("Lane", lane)              // expect: changes main.headers
	return slices.Delete(lanes, 0, 1), nil // expect: changes main.lanes
}

var _ = reprise.NewProgram("indirect", changeGlobalsIndirectly)
