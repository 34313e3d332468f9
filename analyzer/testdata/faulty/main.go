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
	"strings"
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

func readBalance(tx *reprise.Tx, key string) int64 { return accounts.Get(tx, key) }

func iterateMaps(tx *reprise.Tx, m map[string]int64, weights map[string]float64) (string, error) {
	for key, amount := range m { // expect: calls reprise.Counter.Reserve
		_, _ = accounts.Reserve(tx, key, amount)
	}
	for key := range m { // expect: calls main.readBalance
		readBalance(tx, key)
	}
	var text, best string
	var builder strings.Builder
	var sum float64
	var bestAmount, index int64
	for key := range m { // expect: updates text
		text += key
	}
	for key := range maps.Keys(m) { // expect: calls strings.Builder.WriteString
		builder.WriteString(key)
	}
	for _, weight := range weights { // expect: updates sum
		sum += weight
	}
	for key, amount := range m { // expect: overwrites best
		if amount > bestAmount {
			best, bestAmount = key, amount
		}
	}
	for key := range m { // expect: intermediate value of index
		m[key] = index
		index++
	}
	for key := range m { // expect: ends it after some
		delete(m, key)
		_ = accounts.Add(tx, key, 1)
		break
	}
	for _, amount := range m { // expect: on one key
		events.Key("a").Send(tx, event{}, reprise.WithConsumers(int(amount)))
	}
	for key := range m { // expect: returns a value
		return key, nil
	}
	return slices.Collect(maps.Keys(m))[0] + best, nil // expect: maps.Keys has the random order
}

type queue struct{ items []string }

func (q *queue) push(item string) { q.items = append(q.items, item) }

func iterateThroughHelpers(tx *reprise.Tx, m map[string]int64) {
	var q queue
	for key := range m { // expect: calls main.queue.push, which appends to q
		q.push(key)
	}
	read := func(key string) { accounts.Get(tx, key) }
	for key := range m { // expect: calls reprise.Counter.Get
		read(key)
	}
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

func visitEntries[V any](m map[string]V, visit func(string)) {
	for key := range m {
		visit(key)
	}
}

func forwardCallback(m map[string]int64, visit func(string)) { visitEntries(m, visit) }

func iterateKeys(m map[string]int64) func(func(string) bool) {
	return func(yield func(string) bool) {
		for key := range m {
			if !yield(key) {
				return
			}
		}
	}
}

type balanceReader struct{ tx *reprise.Tx }

func (r balanceReader) readBalance(key string) { accounts.Get(r.tx, key) }

func iterateThroughCallbacks(tx *reprise.Tx, m map[string]int64) (keys []string) {
	visitEntries(m, func(key string) { accounts.Get(tx, key) })    // expect: calls reprise.Counter.Get
	forwardCallback(m, func(key string) { accounts.Get(tx, key) }) // expect: calls reprise.Counter.Get
	read := func(key string) { accounts.Get(tx, key) }
	visitEntries(m, read)                          // expect: calls reprise.Counter.Get
	visitEntries(m, balanceReader{tx}.readBalance) // expect: calls main.balanceReader.readBalance
	for key := range iterateKeys(m) {              // expect: calls reprise.Counter.Get
		accounts.Get(tx, key)
	}
	visitEntries(m, func(key string) { keys = append(keys, key) }) // expect: appends to keys
	return keys
}

func payInMapOrder(tx *reprise.Tx, reservation *reprise.Reservation, shares map[string]int64, receivers map[string]string) {
	for payee, amount := range shares { // expect: calls reprise.Reservation.GetRemaining
		_ = reservation.Transfer(payee, min(amount, reservation.GetRemaining()))
	}
	for key, receiver := range receivers { // expect: several entries can have
		events.Key(receiver).Send(tx, event{}, reprise.WithConsumers(len(key)))
	}
}

func visitRoles(partiesByRole map[string]string, visit func(role, party string)) {
	for role, party := range partiesByRole {
		visit(role, party)
	}
}

func forwardRoles(partiesByRole map[string]string, visit func(role, party string)) {
	visitRoles(partiesByRole, visit)
}

func iteratePartiesAndRoles(partiesByRole map[string]string) func(func(party, role string) bool) {
	return func(yield func(party, role string) bool) {
		for role, party := range partiesByRole {
			if !yield(party, role) {
				return
			}
		}
	}
}

func invertMap(tx *reprise.Tx, partiesByRole map[string]string) map[string]string {
	rolesByParty := map[string]string{}
	visitRoles(partiesByRole, func(role, party string) { rolesByParty[party] = role })   // expect: overwrites rolesByParty
	forwardRoles(partiesByRole, func(role, party string) { rolesByParty[party] = role }) // expect: overwrites rolesByParty
	for party, role := range iteratePartiesAndRoles(partiesByRole) {                     // expect: overwrites rolesByParty
		rolesByParty[party] = role
	}
	return rolesByParty
}

var roleNotices = reprise.NewChannel[string]("role_notices")

func sendRoles(tx *reprise.Tx, partiesByRole map[string]string) {
	for role, party := range partiesByRole { // expect: several entries can have
		message := "settled as " + role
		roleNotices.Key(party).Send(tx, message)
	}
	for role, party := range partiesByRole { // expect: several entries can have
		message := "paid"
		if role == "payer" {
			message = "charged"
		}
		roleNotices.Key(party).Send(tx, message)
	}
	visitRoles(partiesByRole, func(role, party string) { roleNotices.Key(party).Send(tx, role) }) // expect: several entries can have
}

var errHigh, errLow = reprise.Errorf("high", "high"), reprise.Errorf("low", "low")

func sendToLedger(tx *reprise.Tx, name string) { roleNotices.Key(tx.ID()).Send(tx, name) }

func forwardToLedger(tx *reprise.Tx, name string) { sendToLedger(tx, "paid "+name) }

func dependOnFirstOrLastEntry(tx *reprise.Tx, amounts map[string]int64) (status string, err error) {
	for name := range amounts { // expect: sends name to one key
		forwardToLedger(tx, name)
	}
	for name, amount := range amounts { // expect: returns a value of the first matching entry
		if amount > 0 {
			err := reprise.Errorf("above_limit", "%s", name)
			return "", err
		}
	}
	for _, amount := range amounts { // expect: overwrites status
		if amount > 3 {
			status = "high"
		} else {
			status = "low"
		}
	}
	for _, amount := range amounts { // expect: returns another result than an earlier line
		if amount > 5 {
			return "", errHigh
		} else if amount < 3 {
			return "", errLow
		}
	}
	var maximum int64
	for name, amount := range amounts { // expect: depends on the intermediate value of maximum
		if amount > maximum {
			maximum = amount
			_ = accounts.Add(tx, name, 1)
		}
	}
	return status, nil
}

func selectConstantsByOrder(_ *reprise.Tx, amounts map[string]int64) (status string, err error) {
	isStrict, fees := len(amounts) > 2, map[int64]int64{}
	for _, amount := range amounts { // expect: returns another result than an earlier line
		if isStrict {
			if amount < 0 {
				return "refused", nil
			}
		}
		return "review", nil
	}
	for _, amount := range amounts { // expect: overwrites status
		if amount < 0 {
			status = "refused"
			break
		}
		if amount > 1000 {
			status = "review"
			break
		}
	}
	hasCredit := false
	for _, amount := range amounts { // expect: returns another result than an earlier line
		if amount < 0 {
			if hasCredit {
				return "covered", nil
			}
			return "uncovered", nil
		}
		hasCredit = true
	}
	for _, amount := range amounts { // expect: overwrites fees
		fees[amount/100] = amount
	}
	for _, amount := range amounts { // expect: overwrites fees
		fees[amount] = amount + int64(len(fees))
	}
	return status, nil
}

func returnAfterDelete(tx *reprise.Tx, amounts map[string]int64) (string, error) {
	missing := map[string]bool{"deposit": true}
	for name, amount := range amounts { // expect: returns another result than an earlier line
		delete(missing, name)
		if amount < 0 {
			if len(missing) == 0 {
				return "covered", nil
			}
			return "uncovered", nil
		}
	}
	return "", nil
}

func assignBeforeContinue(tx *reprise.Tx, amounts map[string]int64) (status string, err error) {
	for _, amount := range amounts { // expect: overwrites status
		if amount < 0 {
			status = "refused"
			if amount > -100 {
				continue
			}
			break
		}
		status = "accepted"
	}
	return status, nil
}

func breakInnerLoop(tx *reprise.Tx, amounts map[string]int64) (status string, err error) {
	for _, amount := range amounts { // expect: overwrites status
		status = "accepted"
	limits:
		for _, limit := range []int64{0, 100} {
			if amount > limit {
				status = "review"
				break limits
			}
		}
	}
	return status, nil
}

func assignAfterFinalAssignment(tx *reprise.Tx, amounts map[string]int64) (status string, err error) {
	for _, amount := range amounts { // expect: overwrites status
		if amount != 0 {
			status = "credit"
			if amount < 0 {
				status = "debit"
			}
			break
		}
	}
	return status, nil
}

func returnOrBreak(tx *reprise.Tx, amounts map[string]int64) (status string, err error) {
	for _, amount := range amounts { // expect: overwrites status
		if amount < 0 {
			status = "refused"
			return status, nil
		}
		if amount > 0 {
			status = "review"
			break
		}
	}
	return status, nil
}

type floatSum struct{ value float64 }

func (t *floatSum) addValue(value float64) { t.value += value }

func sumThroughMethod(tx *reprise.Tx, amounts map[string]float64) (sum floatSum) {
	for _, amount := range amounts { // expect: calls main.floatSum.addValue, which accumulates in sum
		sum.addValue(amount)
	}
	return sum
}

func sumThroughPointer(tx *reprise.Tx, amounts map[string]float64) (sum floatSum) {
	for _, amount := range amounts { // expect: accumulates in pointer.value
		pointer := &sum
		pointer.value += amount
	}
	return sum
}

func addToSum(sum *floatSum, value float64) { sum.addValue(value) }

func sumByOrigin(tx *reprise.Tx, rates map[struct{ origin, destination string }]float64, sums map[string]float64) (sum floatSum) {
	for lane, rate := range rates { // expect: accumulates in sums
		sums[lane.origin] += rate
	}
	for _, rate := range rates { // expect: calls main.addToSum, which accumulates in &sum
		addToSum(&sum, rate)
	}
	return sum
}

func assignError(tx *reprise.Tx, legs map[string]string) (string, error) {
	var err error
	for _, state := range legs { // expect: overwrites err
		if state == "late" {
			err = reprise.Errorf("late", "a leg is late")
		} else if state == "damaged" {
			err = reprise.Errorf("damaged", "a leg is damaged")
		}
	}
	return "", err
}

func keepFirstReason(tx *reprise.Tx, legs map[string]string) (string, error) {
	reason := ""
	for _, state := range legs { // expect: overwrites reason
		switch state {
		case "late":
			reason = "delay"
		case "damaged":
			reason = "damage"
		}
		if reason != "" {
			break
		}
	}
	return reason, nil
}

func breakBeforeReturn(tx *reprise.Tx, legs map[string]string) (string, error) {
	for _, state := range legs { // expect: ends it before an entry that returns
		if state == "late" {
			return "refund", nil
		}
		if state == "damaged" {
			break
		}
	}
	return "pay", nil
}
