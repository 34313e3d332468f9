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

func settle(tx *reprise.Tx, amounts map[string]int64) (string, error) {
	var values []string
	var total int64
	for key, amount := range reprise.SortByKey(amounts) {
		total += amount
		if !namePattern.MatchString(key) {
			return "", errInvalid
		}
		if err := accounts.Add(tx, key, amount); err != nil {
			return "", err
		}
		notices.Key(key).Send(tx, amount)
	}
	for _, key := range slices.Sorted(maps.Keys(amounts)) {
		values = append(values, fmt.Sprint(accounts.Get(tx, key)))
	}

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
	fmt.Fprint(&builder, amounts, new(big.Int).Mul(hundred, big.NewInt(seeded)), values)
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

func sortWithoutIterator(_ *reprise.Tx, amounts map[time.Time]int64) (keys []time.Time, values []int64, count int) {
	for range amounts {
		count++
	}
	return slices.SortedFunc(maps.Keys(amounts), time.Time.Compare), slices.Sorted(maps.Values(amounts)), count
}

type priceList struct {
	Discount int
	Prices   map[string]int
}

var defaultPrices priceList

func changeCopy(_ *reprise.Tx, lane string) (priceList, error) {
	copied := defaultPrices
	copied.Discount++
	copied.Prices = maps.Clone(copied.Prices)
	copied.Prices[lane]++
	return copied, nil
}

var _ = reprise.NewProgram("copy", changeCopy)
