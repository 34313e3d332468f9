// This program has no finding.
package main

import (
	"errors"
	"fmt"
	"log"
	"maps"
	"math/big"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/analyzer/testdata/library"
)

type tariff struct{ Rate int64 }

func (t tariff) double() tariff { t.Rate *= 2; return t }

var (
	accounts     = reprise.NewCounter("accounts")
	notices      = reprise.NewChannel[int64]("notices")
	errInvalid   = errors.New("invalid")
	namePattern  = regexp.MustCompile("^[a-z]+$")
	hundred      = big.NewInt(100)
	defaultRates = []int64{3, 1, 2}
	baseTariff   = tariff{Rate: 1}
	tariffs      = map[string]tariff{}
	cache        = &library.Cache{}
	launchCount  int
	traceCount   int //reprise:ignore It never affects a result.
)

func registerTariff(name string, rate int64) { tariffs[name] = tariff{rate} }

func init() { registerTariff("reefer", 2) }

type launchError struct{}

func (launchError) Error() string { return time.Now().String() }

func repeat(tx *reprise.Tx, attempt func(*reprise.Tx) error) error { return attempt(tx) }

type queue struct{ items []string }

func (q *queue) push(item string) { q.items = append(q.items, item) }

func iterateThroughHelpers(_ *reprise.Tx, amounts map[string]int64, private *library.Cache) []string {
	var q queue
	copied := map[string]int64{}
	store := func(key string, amount int64) { copied[key] = amount }
	for key, amount := range amounts {
		q.push(key)
		store(key, amount)
		private.Put(key, 1)
	}
	slices.Sort(q.items)
	return q.items
}

func settle(tx *reprise.Tx, amounts map[string]int64) (string, error) {
	var keys, values []string
	var total, largest int64
	hasZero, doubled, isSeen := false, map[string]int64{}, map[int64]bool{}
	for key, amount := range amounts {
		keys = append(keys, key)
		total += amount
		doubled[key], isSeen[amount] = 2*amount, true
		if amount > largest {
			largest = amount
		}
		if !namePattern.MatchString(key) {
			return "", errInvalid
		}
		if err := accounts.Add(tx, key, amount); err != nil {
			return "", err
		}
		notices.Key(key).Send(tx, amount)
	}
	sort.Strings(keys)
	for _, amount := range amounts {
		if amount == 0 {
			hasZero = true
			break
		}
	}
	for _, key := range slices.Sorted(maps.Keys(amounts)) {
		values = append(values, fmt.Sprint(accounts.Get(tx, key)))
	}
	collected := slices.Collect(maps.Keys(amounts))
	slices.Sort(collected)

	rates := slices.Clone(defaultRates)
	slices.Sort(rates)
	copied := baseTariff
	copied.Rate = tariffs["reefer"].double().Rate + baseTariff.double().Rate + int64(cache.Get("a"))
	attemptCount := 0
	if err := repeat(tx, func(*reprise.Tx) error { attemptCount++; return nil }); err != nil {
		return "", fmt.Errorf("repeat: %w", err)
	}
	tx.Sleep(time.Duration(tx.Random().IntN(5))*time.Hour + tx.Now().Add(time.Minute).Sub(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)))
	seeded := rand.New(rand.NewPCG(1, 2)).Int64()

	traceCount++
	log.Print(total) //reprise:ignore Debugging.
	//reprise:ignore The age is only logged.
	log.Print(library.GetAge(tx.Now()))
	var builder strings.Builder
	fmt.Fprint(&builder, amounts, new(big.Int).Mul(hundred, big.NewInt(seeded)), hasZero, values)
	return builder.String(), nil
}

func main() {
	launchCount++
	go log.Println(time.Now(), os.Args, library.ReadUnused(), launchError{})
	const prefix = "result: "
	suffix := "."
	reprise.Serve(reprise.NewProgram("settle", func(tx *reprise.Tx, amounts map[string]int64) (string, error) {
		text, err := settle(tx, amounts)
		return prefix + text + suffix, err
	}))
}

func visitPrefixedKeys(m map[string]int64, visit func(string, int64)) {
	for key, value := range m {
		prefixed := "account-" + key
		visit(prefixed, value)
	}
}

func useDerivedKeys(tx *reprise.Tx, m map[string]int64, partiesByRole map[string]string) map[string]int64 {
	result := map[string]int64{}
	visitPrefixedKeys(m, func(key string, value int64) { result[key] = value })
	for role, party := range partiesByRole {
		if role != "payer" {
			message := "paid"
			settlementNotices.Key(party).Send(tx, message)
		}
	}
	return result
}

func sendToParty(tx *reprise.Tx, party, text string) { settlementNotices.Key(party).Send(tx, text) }

func creditAndSendToLedger(tx *reprise.Tx, name, text string) {
	_ = accounts.Add(tx, name, 1)
	settlementNotices.Key("ledger").Send(tx, text)
}

func ignoreOrderOfEntries(tx *reprise.Tx, amounts map[string]int64) (status string, err error) {
	for name, amount := range amounts {
		sendToParty(tx, name, "paid "+name)
		creditAndSendToLedger(tx, name, "paid")
		if amount > 3 {
			status = "high"
		} else if status != "high" {
			status = "low"
		}
	}
	for _, amount := range amounts {
		if amount == 0 {
			err := reprise.Errorf("zero", "an amount is zero")
			return "", err
		}
	}
	for _, amount := range amounts {
		if amount > 5 {
			return "invalid", nil
		} else if amount < 3 {
			return "invalid", nil
		}
	}
	return status, nil
}

func selectConstantsInAnyOrder(_ *reprise.Tx, amounts map[string]int64) (status string, err error) {
	isStrict := len(amounts) > 2
	for _, amount := range amounts {
		if amount < 0 {
			if isStrict {
				return "refused", nil
			}
			return "review", nil
		}
	}
	for _, amount := range amounts {
		if amount == 0 {
			if isStrict {
				status = "refused"
			} else {
				status = "review"
			}
		}
	}
	for _, amount := range amounts {
		if amount == 1 {
			status = "refused"
			break
		}
		if amount > 1000 {
			status = "review"
		}
	}
	return status, nil
}

func visitAmounts(amounts map[string]int64, visit func(string, int64)) {
	for name, amount := range amounts {
		visit(name, amount)
	}
}

func deriveElementsFromIndexes(_ *reprise.Tx, amounts map[string]int64) (map[int64]int64, error) {
	fees := map[int64]int64{}
	visitAmounts(amounts, func(_ string, amount int64) { fees[amount] = amount / 100 })
	for _, amount := range amounts {
		fees[amount] = max(1, amount/100)
	}
	return fees, nil
}

func assignBeforeReturn(_ *reprise.Tx, amounts map[string]int64) (status string, err error) {
	for _, amount := range amounts {
		switch {
		case amount < 0:
			status = "refused"
			return status, nil
		case amount > 1000:
			status = "review"
		}
	}
	return status, nil
}

func stopAtHighestStatus(_ *reprise.Tx, amounts map[string]int64) (status string, err error) {
	for _, amount := range amounts {
		if amount < 0 {
			status = "refused"
		} else if amount > 1000 {
			status = "review"
		}
		if status == "refused" {
			break
		}
	}
	return status, nil
}
