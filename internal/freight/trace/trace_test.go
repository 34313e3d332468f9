package trace

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

const everyOperation = `{"op":"account","account":"s","balance":9223372036854775807}
{"at_ms":0,"op":"feed","latency_ms":5,"error_percent":0}
{"at_ms":3,"op":"contract","id":"c\"é\n","shipper":"s","carrier":"k","lane":"A-B","base":0,"fuel_litres":3,"escrow":700,"deadline_ms":7200000,"voyage":"v"}
{"at_ms":900.25,"op":"proof","id":"p","contract":"c","carrier":"k"}
{"at_ms":950,"op":"arrival","id":"a","carrier":"k","voyage":"v"}
{"at_ms":960,"op":"cancel","contract":"c"}
{"at_ms":999,"op":"read","accounts":["k","s"]}
{"at_ms":5000,"op":"fault","action":"kill","group":0,"leader":true,"followers":1,"erase":false}
{"at_ms":6000,"op":"fault","action":"pause","group":1,"leader":false,"followers":2}
{"at_ms":7000,"op":"fault","action":"partition","group":0,"sizes":[2,3]}
{"at_ms":9000,"op":"fault","action":"recover"}
`

func newTextSource(text string) Source {
	return func(consume func(*Event) error) error { return Scan(strings.NewReader(text), consume) }
}

func formatContract(at int, id, carrier, extra string) string {
	return fmt.Sprintf(`{"at_ms":%d,"op":"contract","id":%q,"shipper":"s","carrier":%q,"lane":"l","base":1,"fuel_litres":1,"escrow":300,"deadline_ms":500%s}`+"\n", at, id, carrier, extra)
}

func TestWriteReproducesScannedTrace(t *testing.T) {
	var output strings.Builder
	if err := Write(&output, newTextSource(everyOperation)); err != nil || output.String() != everyOperation {
		t.Errorf("got error %v and:\n%s", err, output.String())
	}
}

func TestBuildIndexRefusesMalformedLines(t *testing.T) {
	const prefix = `{"op":"account","account":"s","balance":1}` + "\n\n" + `{"at_ms":5,"op":"cancel","contract":"c"}` + "\n"
	contract := formatContract(5, "c", "k", "")
	for line, expected := range map[string]string{
		`{"at_ms":5,"op":"cancel"`:                                "invalid JSON at byte 25",
		`{"at_ms":5,"op":"cancel","contract":"c"} x`:              "invalid JSON",
		`{"at_ms":5,"op":"cancel","contract":"` + "\xff" + `"}`:   "invalid UTF-8",
		`{"at_ms":5,"op":"cancel","contract":"a","contract":"b"}`: "duplicate",
		`[1]`:                            "expected a JSON object",
		`{"at_ms":5,"op":"settle"}`:      `field "op" is "settle"`,
		`{"op":"cancel","contract":"c"}`: `field "at_ms" is missing`,
		`{"at_ms":"5","op":"cancel","contract":"c"}`:                            `field "at_ms": "5" is not a number`,
		`{"at_ms":1e30,"op":"cancel","contract":"c"}`:                           "the limit is",
		`{"at_ms":4,"op":"cancel","contract":"c"}`:                              "events must be sorted",
		`{"at_ms":5,"op":"cancel","contract":7}`:                                `field "contract" has the wrong JSON type`,
		`{"at_ms":5,"op":"cancel","contract":"c","escrow":0}`:                   `field "escrow" does not apply`,
		`{"op":"account","account":"t","balance":1}`:                            "accounts must come first",
		`{"at_ms":5,"op":"read","accounts":[]}`:                                 `field "accounts" has 0 names`,
		`{"at_ms":5,"op":"feed","error_percent":101}`:                           "expected 0 to 100",
		`{"at_ms":5,"op":"fault","action":"melt"}`:                              `field "action" is "melt"`,
		`{"at_ms":5,"op":"fault","action":"kill","leader":true}`:                `field "group" is missing`,
		`{"at_ms":5,"op":"fault","action":"kill","group":9}`:                    "no such group",
		`{"at_ms":5,"op":"fault","action":"partition","group":0}`:               `field "sizes"`,
		`{"at_ms":5,"op":"fault","action":"partition","group":0,"sizes":[0,5]}`: `field "sizes"`,
		formatContract(5, "c", "k", `,"voyge":"v"`):                             `unknown field "voyge"`,
		formatContract(5, strings.Repeat("é", 129), "k", ""):                    `field "id" has 258 bytes; the limit is 256`,
		strings.Replace(contract, "300", "-1", 1):                               `field "escrow" is -1`,
		strings.Replace(contract, "300", "null", 1):                             `field "escrow" is missing`,
		strings.Replace(contract, "300", "1.5", 1):                              `field "escrow" is 1.5`,
		strings.Replace(contract, "300", "9223372036854775808", 1):              `field "escrow" is 9223372036854775808`,
	} {
		options := IndexOptions{ValidateFault: func(*Fault, []Event) error { return errors.New("no such group") }}
		_, err := BuildIndex(t.Context(), newTextSource(prefix+line), options)
		if err == nil || !strings.HasPrefix(err.Error(), "line 4: ") || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: the error is %v; expected line 4 and %q", line, err, expected)
		}
	}
}

func TestBuildIndexRefusesEmptyTrace(t *testing.T) {
	if _, err := BuildIndex(t.Context(), newTextSource("\n"), IndexOptions{}); err == nil {
		t.Error("an empty trace was accepted")
	}
}

func TestBuildIndexMatchesEventsToContracts(t *testing.T) {
	text := `{"at_ms":1,"op":"proof","id":"p","contract":"early","carrier":"other"}
{"at_ms":2,"op":"proof","id":"p","contract":"early","carrier":"k"}
{"at_ms":3,"op":"arrival","id":"a","voyage":"v","carrier":"k"}
{"at_ms":4,"op":"cancel","contract":"late"}
` + formatContract(10, "early", "k", "") + formatContract(10, "arrived", "k", `,"voyage":"v"`) +
		formatContract(10, "foreign", "other", `,"voyage":"v"`) + formatContract(10, "late", "k", `,"voyage":null`) +
		formatContract(11, "foreign", "k", "") + `{"at_ms":12,"op":"proof","id":"p","contract":"foreign","carrier":"k"}
{"at_ms":13,"op":"Cancel","contract":"arrived"}`
	index, err := BuildIndex(t.Context(), newTextSource(text), IndexOptions{})
	if err != nil {
		t.Fatal(err)
	}
	for position, expected := range []string{
		"early 2 ms never false false false", "arrived 3 ms 13 ms true true false",
		"foreign never never false false true", "late never 4 ms false false false",
	} {
		c := index.Contracts.Get(position)
		actual := fmt.Sprintln(index.ContractIDs.Get(position), c.TriggerAt, c.CancelAt, c.IsTriggeredByArrival, c.IsCancelled, c.IsRepeated)
		if actual != expected+"\n" {
			t.Errorf("got %q; expected %q", actual, expected)
		}
	}
	if index.Contracts.Len() != 4 || len(index.Balances) != 3 || index.EndAt != 13*Millisecond {
		t.Errorf("got %d contracts, %d accounts and the end %v", index.Contracts.Len(), len(index.Balances), index.EndAt)
	}
}

func TestGetPayoutDetectsOverflow(t *testing.T) {
	for _, contract := range []Contract{{FuelLitres: 1 << 62}, {FuelLitres: 1, Base: math.MaxInt64 - 99}} {
		contract.Escrow = math.MaxInt64
		if _, isCovered := contract.GetPayout(100); isCovered {
			t.Errorf("%+v is covered", contract)
		}
	}
}

func TestOpenFileScansPipeTwice(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pipe")
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	go os.WriteFile(path, []byte(everyOperation), 0o600)
	file, err := OpenFile(t.Context(), path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	for range 2 {
		var output strings.Builder
		if err := Write(&output, file.Scan); err != nil || output.String() != everyOperation {
			t.Fatalf("got error %v and:\n%s", err, output.String())
		}
	}
}

func FuzzParseLine(f *testing.F) {
	for line := range strings.Lines(everyOperation) {
		f.Add(line)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := BuildIndex(context.Background(), newTextSource(text), IndexOptions{}); err == nil {
			if err := Write(io.Discard, newTextSource(text)); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func BenchmarkParseContract(b *testing.B) {
	line := []byte(formatContract(123456, "c-1234567", "carrier-123", ""))
	for b.Loop() {
		if err := ParseLine(line, &Event{}); err != nil {
			b.Fatal(err)
		}
	}
}
