package generator

import (
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/freight/trace"
)

func generateText(t *testing.T, options Options) string {
	t.Helper()
	var text strings.Builder
	if err := options.Validate(); err != nil {
		t.Fatal(err)
	}
	if err := trace.Write(&text, NewSource(options)); err != nil {
		t.Fatal(err)
	}
	return text.String()
}

// generateIndex also proves that the written trace is valid.
func generateIndex(t *testing.T, options Options) *trace.Index {
	t.Helper()
	text := generateText(t, options)
	source := func(consume func(*trace.Event) error) error { return trace.Scan(strings.NewReader(text), consume) }
	index, err := trace.BuildIndex(t.Context(), source, trace.IndexOptions{})
	if err != nil {
		t.Fatal(err)
	}
	return index
}

func countContracts(index *trace.Index, isSelected func(*trace.Contract) bool) (count int) {
	for contractIndex := range index.Contracts.Len() {
		if isSelected(index.Contracts.Get(contractIndex)) {
			count++
		}
	}
	return count
}

func TestSeedDeterminesTrace(t *testing.T) {
	options := NewOptions()
	options.Duration, options.Suspended, options.Shippers, options.Carriers = time.Second, 100, 10, 10
	first := generateText(t, options)
	if generateText(t, options) != first {
		t.Error("equal options gave different traces")
	}
	options.Seed++
	if generateText(t, options) == first {
		t.Error("different seeds gave equal traces")
	}
}

func TestDefaultTraceHasExpectedShares(t *testing.T) {
	options := NewOptions()
	options.Rate, options.Duration, options.Suspended = 5000, 4*time.Second, 2000
	options.Shippers = 1000
	index := generateIndex(t, options)
	topCarrier, _ := index.AccountNames.Find("carrier-1")
	for _, test := range []struct {
		name             string
		minimum, maximum int
		isSelected       func(*trace.Contract) bool
	}{
		{"all", 22_000, 22_000, func(*trace.Contract) bool { return true }},
		{"suspended", 2000, 2000, func(c *trace.Contract) bool { return !c.IsDue(index.EndAt + trace.Second) }},
		{"top carrier", 4100, 4700, func(c *trace.Contract) bool { return int(c.Carrier) == topCarrier }},
		{"early proof", 300, 550, func(c *trace.Contract) bool { return c.TriggerAt <= c.At && !c.IsTriggeredByArrival }},
		{"arrival", 850, 1150, func(c *trace.Contract) bool { return c.IsTriggeredByArrival }},
		{"early arrival", 1, 100, func(c *trace.Contract) bool { return c.TriggerAt < c.At && c.IsTriggeredByArrival }},
		{"cancelled", 60, 140, func(c *trace.Contract) bool { return c.IsCancelled }},
		{"short deadline", 60, 140, func(c *trace.Contract) bool { return c.Deadline <= trace.Second }},
		{"repeated", 60, 140, func(c *trace.Contract) bool { return c.IsRepeated }},
		{"low escrow", 20, 70, func(c *trace.Contract) bool { return c.Escrow < c.Base+200*c.FuelLitres }},
		{"low balance", 20, 70, func(c *trace.Contract) bool { return index.Balances[c.Shipper] == lowBalance }},
	} {
		if count := countContracts(index, test.isSelected); count < test.minimum || count > test.maximum {
			t.Errorf("%s: %d contracts; expected %d to %d", test.name, count, test.minimum, test.maximum)
		}
	}
}

func TestBurstsAndEventsCountFromSteadyPhase(t *testing.T) {
	options := NewOptions()
	options.Duration, options.LoadRate, options.WakeCount, options.ExpiryCount = 2*time.Second, 1000, 300, 200
	options.Percents, options.Suspended, options.Shippers, options.Carriers = Percents{}, 0, 10, 10
	for _, text := range []string{"1s,Kill,group=1-2,leader,followers=1", "1500ms,partition,group=0,sizes=2+3", "2s,feed,latency_ms=50"} {
		events, err := ParseEvents(text)
		if err != nil {
			t.Fatal(err)
		}
		options.Events = append(options.Events, events...)
	}
	const burstAt = 2500 * trace.Millisecond // 500 ms of loading, the pause, and half of the duration.
	index := generateIndex(t, options)
	wakeCount := countContracts(index, func(c *trace.Contract) bool { return c.IsTriggeredByArrival && c.TriggerAt == burstAt })
	expiryCount := countContracts(index, func(c *trace.Contract) bool { return c.At+c.Deadline == burstAt })
	if wakeCount != 300 || expiryCount != 200 {
		t.Errorf("%d contracts wake and %d expire at %v", wakeCount, expiryCount, burstAt)
	}
	if len(index.Faults) != 3 || len(index.FeedChanges) != 2 {
		t.Fatalf("got %d faults and %d feed events", len(index.Faults), len(index.FeedChanges))
	}
	if kill := index.Faults[1]; kill.At != burstAt || kill.Fault.Group != 2 || !kill.Fault.Leader || kill.Fault.Followers != 1 {
		t.Errorf("the second kill is %+v at %v", kill.Fault, kill.At)
	}
}

func TestInvalidInputIsRefused(t *testing.T) {
	for _, text := range []string{"kill", "1s,melt", "1s,kill", "1s,kill,group=2-1", "1s,kill,group=0,leader=yes", "1s,recover,group=0"} {
		if _, err := ParseEvents(text); err == nil {
			t.Errorf("event %q was accepted", text)
		}
	}
	options := NewOptions()
	options.Rate, options.Percents.Cancel = 0, 99
	if err := options.Validate(); err == nil || !strings.Contains(err.Error(), "--rate is 0") || !strings.Contains(err.Error(), "sum to") {
		t.Errorf("the error is %v", err)
	}
}

func TestSuspendedContractsGetProofsAtSettleTime(t *testing.T) {
	options := NewOptions()
	options.Duration, options.Suspended, options.LoadRate, options.SettlesSuspended = 0, 100, 100, true
	options.Shippers, options.Carriers = 10, 10
	index, offset := generateIndex(t, options), trace.NewTime(options.GetLoadDuration())
	if count := countContracts(index, func(contract *trace.Contract) bool { return contract.TriggerAt == contract.At+offset }); count != 100 {
		t.Errorf("%d contracts have their proof %v after their start; expected 100", count, offset)
	}
}
