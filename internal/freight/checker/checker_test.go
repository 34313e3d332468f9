package checker

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/freight/observation"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

const traceFile = "trace.jsonl"

func formatContract(at int, id string, escrow, deadline int, extra string) string {
	return fmt.Sprintf(`{"at_ms":%d,"op":"contract","id":%q,"shipper":"s","carrier":"k","lane":"l","base":100,"fuel_litres":2,"escrow":%d,"deadline_ms":%d%s}`+"\n",
		at, id, escrow, deadline, extra)
}

// validRun maps file names to the contents of a correct run with every outcome.
var validRun = map[string]string{
	traceFile: `{"op":"account","account":"s","balance":4000}` + "\n" +
		formatContract(0, "proved", 500, 9000, "") + formatContract(0, "arrived", 500, 9000, `,"voyage":"v"`) +
		formatContract(0, "waiting", 500, 9000, "") + formatContract(0, "expired", 500, 300, "") +
		formatContract(0, "cancelled", 500, 9000, "") + formatContract(0, "exceeded", 310, 9000, `,"voyage":"v"`) +
		`{"at_ms":100,"op":"proof","id":"p1","contract":"proved","carrier":"k"}
{"at_ms":100,"op":"proof","id":"p2","contract":"waiting","carrier":"other"}
{"at_ms":110,"op":"read","accounts":["s","k"]}
{"at_ms":150,"op":"cancel","contract":"cancelled"}
{"at_ms":200,"op":"read","accounts":["s","k"]}
{"at_ms":400,"op":"arrival","id":"a","voyage":"v","carrier":"k"}
{"at_ms":406,"op":"read","accounts":["k"]}
{"at_ms":410,"op":"read","accounts":["k"]}
` + formatContract(1000, "unfunded", 2800, 9000, ""),
	observation.OutcomesFile: `{"id":"proved","group":0,"outcome":"committed","started_ms":5,"finished_ms":120,"payout":400,"timestamp":11}
{"id":"arrived","group":1,"outcome":"committed","started_ms":5,"finished_ms":420,"payout":340,"timestamp":22}
{"id":"waiting","group":0,"outcome":"suspended","started_ms":5}
{"id":"expired","group":0,"outcome":"aborted:deadline","started_ms":5,"finished_ms":310}
{"id":"cancelled","group":0,"outcome":"aborted:cancelled","started_ms":5,"finished_ms":160,"cancel_acknowledged_ms":155}
{"id":"exceeded","group":0,"outcome":"aborted:escrow_exceeded","started_ms":5,"finished_ms":421}
{"id":"unfunded","group":0,"outcome":"aborted:insufficient_funds","started_ms":1005,"finished_ms":1010}
`,
	observation.FeedFile: `{"at_ms":103,"contract":"proved","idempotency_key":"k1"}
{"at_ms":105,"contract":"proved","idempotency_key":"k1","price":150}
{"at_ms":405,"contract":"arrived","idempotency_key":"k2","price":120}
{"at_ms":405,"contract":"exceeded","idempotency_key":"k3","price":106}
`,
	observation.ReadsFile: `{"index":0,"sent_ms":110,"received_ms":115,"balances":{"s":4000,"k":0},"timestamp":10}
{"index":1,"sent_ms":200,"received_ms":205,"balances":{"s":3600,"k":400},"timestamp":15}
{"index":2,"sent_ms":406,"received_ms":409,"balances":{"k":740},"timestamp":23}
{"index":3,"sent_ms":410,"received_ms":415,"balances":{"k":740},"timestamp":24}
`,
	observation.BalancesFile: `{"account":"s","group":0,"balance":3260}
{"account":"k","group":1,"balance":740}
`,
}

// checkEditedRun applies pairs of old and new text to validRun. Each old text must occur exactly once.
func checkEditedRun(t *testing.T, options Options, hasTimestamps bool, edits ...string) Decision {
	t.Helper()
	files := maps.Clone(validRun)
	for index := 0; index < len(edits); index += 2 {
		count := 0
		for name, text := range files {
			count += strings.Count(text, edits[index])
			files[name] = strings.Replace(text, edits[index], edits[index+1], 1)
		}
		if count != 1 {
			t.Fatalf("%q occurs %d times", edits[index], count)
		}
	}
	directory := t.TempDir()
	for name, text := range files {
		if !hasTimestamps {
			text = regexp.MustCompile(`,"timestamp":\d+`).ReplaceAllString(text, "")
			files[name] = text
		}
		if err := os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	source := func(consume func(*trace.Event) error) error {
		return trace.Scan(strings.NewReader(files[traceFile]), consume)
	}
	index, err := trace.BuildIndex(t.Context(), source, trace.IndexOptions{})
	if err != nil {
		t.Fatal(err)
	}
	result, err := Check(t.Context(), index, []string{directory}, options)
	if err != nil {
		t.Fatal(err)
	}
	requireEqualJointDecisions(t, files, options, result.Decision)
	return result.Decision
}

func assertViolation(t *testing.T, decision Decision, rule Rule, text string) {
	t.Helper()
	for _, example := range decision.Examples {
		if !decision.Passed && strings.HasPrefix(example, string(rule)+": ") && strings.Contains(example, text) {
			return
		}
	}
	t.Errorf("expected a violation of %q with %q; got %q", rule, text, decision.Examples)
}

const (
	lastFeedLine  = `"idempotency_key":"k3","price":106}`
	waitingLine   = `"outcome":"suspended","started_ms":5}`
	lastReadEvent = `{"at_ms":410,"op":"read","accounts":["k"]}`
)

// appendFeedLine returns an edit.
func appendFeedLine(line string) []string { return []string{lastFeedLine, lastFeedLine + "\n" + line} }

func TestCheckAcceptsLegitimateRuns(t *testing.T) {
	for name, edits := range map[string][]string{
		"unchanged":                   nil,
		"repeat after a failover":     appendFeedLine(`{"at_ms":900,"contract":"proved","idempotency_key":"k1","price":150}`),
		"read sees concurrent commit": {`{"s":4000,"k":0},"timestamp":10`, `{"s":3600,"k":400},"timestamp":11`},
		"cancel loses against proof": {
			`{"at_ms":110,"op":"read"`, `{"at_ms":101,"op":"cancel","contract":"proved"}` + "\n" + `{"at_ms":110,"op":"read"`,
			`"payout":400`, `"payout":400,"cancel_acknowledged_ms":119`,
		},
		"cancel wins after the fetch": append(appendFeedLine(`{"at_ms":153,"contract":"cancelled","idempotency_key":"k4","price":100}`),
			`{"at_ms":150,"op":"cancel"`, `{"at_ms":149,"op":"proof","id":"p3","contract":"cancelled","carrier":"k"}`+"\n"+`{"at_ms":150,"op":"cancel"`),
		"deadline wins against proof": {`{"at_ms":400,`, `{"at_ms":299,"op":"proof","id":"p3","contract":"expired","carrier":"k"}` + "\n" + `{"at_ms":400,`},
		"funds held by pending release": {
			`"escrow":2800`, `"escrow":2300`, `"finished_ms":310}`, `"finished_ms":310,"release_pending":true}`,
		},
		"forged quote": {`"aborted:escrow_exceeded"`, `"aborted:quote_failed"`, `"price":106`, `"price":106,"invalid_signature":true`},
	} {
		for _, hasTimestamps := range []bool{true, false} {
			if decision := checkEditedRun(t, Options{}, hasTimestamps, edits...); !decision.Passed {
				t.Errorf("%s: %q", name, decision.Examples)
			}
		}
	}
}

func TestCheckRejectsWrongAnswers(t *testing.T) {
	for _, test := range []struct {
		name  string
		rule  Rule
		text  string
		edits []string
	}{
		{"double payout", RuleBalance, "ends with 1140", []string{`"balance":740`, `"balance":1140`, `"balance":3260`, `"balance":2860`}},
		{"lost credit", RuleBalance, "ends with 400", []string{`"balance":740`, `"balance":400`}},
		{"wrong payout", RuleCommit, "paid 400", []string{`"price":150`, `"price":151`}},
		{"payout above escrow", RuleCommit, "the escrow is 310", []string{`"aborted:escrow_exceeded"`, `"committed","payout":312`}},
		{"commit without quote", RuleCommit, "has no price", []string{`,"price":150`, ""}},
		{"commit with forged quote", RuleCommit, "invalid signature", []string{`"price":150`, `"price":150,"invalid_signature":true`}},
		{"commit on wrong carrier's proof", RuleCommit, "no matching proof", []string{`"proved","carrier":"k"`, `"proved","carrier":"other"`}},
		{"commit before quote", RuleCommit, "finished at 104 ms", []string{`"finished_ms":120`, `"finished_ms":104`}},
		{"commit after cancel", RuleCommit, "after its cancel", []string{`"payout":340`, `"payout":340,"cancel_acknowledged_ms":300`}},
		{"commit after deadline", RuleCommit, "after its deadline", []string{`"escrow":500,"deadline_ms":9000,"voyage"`, `"escrow":500,"deadline_ms":50,"voyage"`}},
		{"second fetch", RuleFetch, "second idempotency key", appendFeedLine(`{"at_ms":106,"contract":"proved","idempotency_key":"k9","price":150}`)},
		{"second price", RuleFetch, "two prices", appendFeedLine(`{"at_ms":106,"contract":"proved","idempotency_key":"k1","price":151}`)},
		{"shared key", RuleFetch, "has the idempotency key of", []string{`"k3"`, `"k2"`}},
		{"fetch before proof", RuleFetch, "was fetched at 99 ms", []string{`"at_ms":103`, `"at_ms":99`}},
		{"fetch without proof", RuleFetch, `"waiting"`, appendFeedLine(`{"at_ms":106,"contract":"waiting","idempotency_key":"k9"}`)},
		{"fetch for unknown contract", RuleRecord, "not in the trace", appendFeedLine(`{"at_ms":106,"contract":"x","idempotency_key":"k9"}`)},
		{"early deadline", RuleAbort, "before its deadline", []string{`"finished_ms":310`, `"finished_ms":299`}},
		{"cancel without request", RuleAbort, "first cancel is at never", []string{`"aborted:deadline"`, `"aborted:cancelled"`}},
		{"escrow not exceeded", RuleAbort, "has payout 310", []string{`"price":106`, `"price":105`}},
		{"funds were free", RuleAbort, "at least 2760 free", []string{`"escrow":2800`, `"escrow":2760`}},
		{"valid quote failed", RuleAbort, "no invalid quote", []string{`"aborted:escrow_exceeded"`, `"aborted:quote_failed"`}},
		{"unexpected abort", RuleAbort, "aborted:panic", []string{`"aborted:deadline"`, `"aborted:panic"`}},
		{"escrow above balance", RuleBalance, "reserved 4001", []string{`"escrow":500,"deadline_ms":9000,"voyage"`, `"escrow":4001,"deadline_ms":9000,"voyage"`}},
		{"funds reserved twice", RuleUnfinished, "hold 3300", []string{`"aborted:insufficient_funds","started_ms":1005,"finished_ms":1010`, `"suspended","started_ms":1005`}},
		{"missed deadline", RuleUnfinished, "is due", []string{`"aborted:deadline","started_ms":5,"finished_ms":310`, `"suspended","started_ms":5`}},
		{"lost contract", RuleAgreement, "was lost", []string{`"suspended"`, `"not_found"`}},
		{"two answers", RuleAgreement, "more than one answer", []string{waitingLine, waitingLine + "\n" + `{"id":"proved","outcome":"suspended"}`}},
		{"missing outcome", RuleRecord, "has no line", []string{`{"id":"waiting","group":0,` + waitingLine, ""}},
		{"missing read", RuleRecord, "read 4 has no line", []string{lastReadEvent, lastReadEvent + "\n" + lastReadEvent}},
		{"missing balance", RuleRecord, `"k" has no line`, []string{`{"account":"k","group":1,"balance":740}`, ""}},
		{"stale read", RuleRead, "read 1", []string{`{"s":3600,"k":400},"timestamp":15`, `{"s":4000,"k":0},"timestamp":10`}},
		{"read of the future", RuleRead, "read 1", []string{`{"s":3600,"k":400},"timestamp":15`, `{"s":3260,"k":740},"timestamp":22`}},
		{"read of a reservation", RuleRead, "read 0", []string{`{"s":4000,`, `{"s":3500,`}},
	} {
		t.Run(test.name, func(t *testing.T) {
			for _, hasTimestamps := range []bool{true, false} {
				assertViolation(t, checkEditedRun(t, Options{}, hasTimestamps, test.edits...), test.rule, test.text)
			}
		})
	}
}

func TestTimestampsExposeReadsWithinBounds(t *testing.T) {
	for expected, edits := range map[string][]string{
		"up to its timestamp 10 give 0":        {`{"s":4000,"k":0}`, `{"s":4000,"k":400}`},               // A torn read.
		"a commit that a client knew at 409":   {`{"k":740},"timestamp":24`, `{"k":400},"timestamp":21`}, // A read that goes back.
		"a commit that a client knew at 120":   {`{"s":3600,"k":400},"timestamp":15`, `{"s":4000,"k":0},"timestamp":10`},
		"a commit that was impossible before ": {`{"s":3600,"k":400},"timestamp":15`, `{"s":3260,"k":740},"timestamp":22`},
	} {
		assertViolation(t, checkEditedRun(t, Options{}, true, edits...), RuleRead, expected)
	}
}

func TestNonIdempotentFeedAllowsOneRequest(t *testing.T) {
	options := Options{IsFeedNonIdempotent: true}
	assertViolation(t, checkEditedRun(t, options, true), RuleFetch, "more than once")
	decision := checkEditedRun(t, options, true,
		`{"at_ms":103,"contract":"proved","idempotency_key":"k1"}`, "", `"aborted:escrow_exceeded"`, `"aborted:quote_failed"`)
	if !decision.Passed {
		t.Errorf("%q", decision.Examples)
	}
}

func TestUnfinishedContractIsNoWrongAnswer(t *testing.T) {
	decision := checkEditedRun(t, Options{}, true, `"committed","started_ms":5,"finished_ms":420,"payout":340,"timestamp":22`, `"suspended","started_ms":5`)
	if decision.Passed || decision.HasWrongAnswer() {
		t.Errorf("the decision is %+v", decision)
	}
}

func TestTotalExceedsInt64(t *testing.T) {
	large := newTotal(1 << 62)
	sum := large.addTotal(large).addTotal(large).addTotal(large)
	if sum.compareTo(1<<63-1) <= 0 || sum.String() != "18446744073709551616" || newTotal(1).subtractTotal(sum).addTotal(sum).compareTo(1) != 0 {
		t.Errorf("the sum is %v", sum)
	}
}
