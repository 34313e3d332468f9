package generator

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/freight/trace"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func assertPercent(t *testing.T, description string, count, totalCount int, minimum, maximum float64) {
	t.Helper()
	if percent := 100 * float64(count) / float64(totalCount); !(percent >= minimum && percent <= maximum) {
		t.Errorf("%s: %d of %d, or %.2f%%; expected %v%% to %v%%",
			description, count, totalCount, percent, minimum, maximum)
	}
}

func TestDefaultTraceHasStandardProfile(t *testing.T) {
	options := NewOptions()
	if options.Suspended != 3_000_000 {
		t.Errorf("Suspended is %d; expected 3000000", options.Suspended)
	}
	const loadedCount, steadyCount = 50_000, 50_000
	options.Rate, options.Duration, options.Suspended = steadyCount/10, 10*time.Second, loadedCount
	idPattern := regexp.MustCompile(`^[a-z]-[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$`)
	type contractLine struct {
		index   int
		at      trace.Time
		carrier string
	}
	contracts, hasProof, counts := map[string]contractLine{}, map[string]bool{}, map[string]int{}
	var resumedCountByDecile [10]int
	var previousID string
	err := NewSource(options)(func(event *trace.Event) error {
		for _, id := range []string{event.Contract, event.MessageID} {
			if id != "" && !idPattern.MatchString(id) {
				t.Fatalf("ID %q does not match %v", id, idPattern)
			}
		}
		contract, isKnown := contracts[event.Contract]
		switch {
		case event.Operation == trace.OperationAccount:
			counts[strings.TrimRight(event.Account, "0123456789")]++
		case event.Operation == trace.OperationContract && !isKnown:
			contracts[event.Contract] = contractLine{len(contracts), event.At, event.Carrier}
			counts[event.Shipper]++
			counts[event.Carrier]++
			if event.Contract > previousID {
				counts["ascending"]++
			}
			previousID = event.Contract
		case event.Operation == trace.OperationProof:
			counts["proof"]++
			if contract.carrier != event.Carrier || hasProof[event.Contract] {
				break
			}
			hasProof[event.Contract] = true
			if event.At-contract.at > trace.NewTime(options.ProofDelay)+raceWindow {
				counts["old"]++
			}
			if contract.index < loadedCount {
				resumedCountByDecile[10*contract.index/loadedCount]++
			}
		}
		return nil
	})
	testkit.RequireNoError(t, err)
	if counts["shipper-"] != 900_000 || counts["carrier-"] != 100_000 {
		t.Errorf("%d shippers and %d carriers; expected 900000 and 100000", counts["shipper-"], counts["carrier-"])
	}
	assertPercent(t, "contracts of the top carrier", counts["carrier-1"], len(contracts), 19.5, 20.5)
	assertPercent(t, "contracts of the top shipper", counts["shipper-1"], len(contracts), 18.5, 20.5)
	assertPercent(t, "IDs above their predecessor", counts["ascending"], len(contracts), 49, 51)
	assertPercent(t, "proofs that resume an older contract", counts["old"], counts["proof"], 90, 100)
	// After 0.916 uniform draws per suspended contract, a share of 1 - exp(-0.916) of the loaded ones was drawn.
	for _, resumedCount := range resumedCountByDecile {
		assertPercent(t, "resumed contracts in a decile of the load", resumedCount, loadedCount/10, 57, 63)
	}
}

func TestSequenceInheritsSuspendedContractsAndBalances(t *testing.T) {
	const suspendedCount = 3000
	options := NewOptions()
	options.Duration, options.Suspended, options.Shippers, options.Carriers = 2*time.Second, suspendedCount, 50, 20
	var sequence Sequence
	suspended, isUsed := map[string]trace.Contract{}, map[string]bool{}
	for traceIndex, rate := range []int{1000, 2000, 500, 500} {
		options.Rate = rate
		index, err := trace.BuildIndex(t.Context(), sequence.NewSource(options), trace.IndexOptions{})
		testkit.RequireNoError(t, err)
		if index.InheritedCount != len(suspended) || index.IsContinuation != (traceIndex > 0) {
			t.Fatalf("trace %d inherits %d contracts; expected %d", traceIndex, index.InheritedCount, len(suspended))
		}
		inherited := suspended
		suspended = map[string]trace.Contract{}
		for contractIndex := range index.Contracts.Len() {
			id, contract := index.ContractIDs.Get(contractIndex), index.Contracts.Get(contractIndex)
			terms := trace.Contract{
				Shipper: contract.Shipper, Carrier: contract.Carrier,
				Base: contract.Base, FuelLitres: contract.FuelLitres, Escrow: contract.Escrow,
			}
			isInherited := contractIndex < index.InheritedCount
			if isUsed[id] != isInherited || isInherited && inherited[id] != terms {
				t.Fatalf("contract %q (inherited: %v) has %+v; earlier it had %+v",
					id, isInherited, terms, inherited[id])
			}
			isUsed[id] = true
			if !contract.IsDue(index.EndAt + trace.Second) {
				suspended[id] = terms
			}
		}
		if len(suspended) != suspendedCount {
			t.Errorf("trace %d leaves %d suspended contracts; expected %d", traceIndex, len(suspended), suspendedCount)
		}
		options.Suspended = 0
	}
}

func TestTracesOfASequenceWakeDifferentVoyages(t *testing.T) {
	options := NewOptions()
	options.Duration, options.Suspended, options.Shippers, options.Carriers, options.WakeCount = time.Second, 0, 50, 20, 10
	var sequence Sequence
	traceIndexes := map[string]int{}
	for traceIndex := range 2 {
		testkit.RequireNoError(t, sequence.NewSource(options)(func(event *trace.Event) error {
			if earlier, exists := traceIndexes[event.Voyage]; exists && earlier != traceIndex {
				t.Fatalf("traces %d and %d both use voyage %q, whose arrival the cluster retains", earlier, traceIndex, event.Voyage)
			}
			if event.Operation == trace.OperationArrival {
				traceIndexes[event.Voyage] = traceIndex
			}
			return nil
		}))
	}
}

// BenchmarkSteadyContract includes the accounts and the load, so it needs a large -benchtime such as 10000000x.
func BenchmarkSteadyContract(b *testing.B) {
	options := NewOptions()
	options.Rate, options.Duration = 100_000, time.Duration(b.N)*10*time.Microsecond
	b.ReportAllocs()
	testkit.RequireNoError(b, NewSource(options)(func(*trace.Event) error { return nil }))
}
