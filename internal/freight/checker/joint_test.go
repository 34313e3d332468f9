package checker

import (
	"maps"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/gendry-freight/reprise/internal/freight/exchange"
	"github.com/gendry-freight/reprise/internal/freight/exchange/exchangetest"
	"github.com/gendry-freight/reprise/internal/freight/observation"
	"github.com/gendry-freight/reprise/internal/freight/trace"
)

func addOwnLines[Line any](t *testing.T, text string, isOwn func(*Line) bool, addLine func(*Line)) {
	for encoded := range strings.Lines(text) {
		var line Line
		if strings.TrimSpace(encoded) == "" {
			continue
		}
		if err := json.Unmarshal([]byte(encoded), &line); err != nil {
			t.Error(err)
		}
		if isOwn(&line) {
			addLine(&line)
		}
	}
}

// checkAsPlayers gives each of playerCount players only its own lines of files, and returns the sum of their decisions.
func checkAsPlayers(t *testing.T, files map[string]string, options Options, playerCount int) Decision {
	decisions := make([]Decision, playerCount)
	exchangetest.RunPlayers(playerCount, func(peers *exchange.Peers) {
		shard, options := peers.GetShard(), options
		options.Peers = peers
		index, err := trace.BuildIndex(t.Context(), func(consume func(*trace.Event) error) error {
			return trace.Scan(strings.NewReader(files[traceFile]), consume)
		}, trace.IndexOptions{Shard: shard})
		if err != nil {
			t.Error(err)
			return
		}
		c := New(index, options)
		addOwnLines(t, files[observation.OutcomesFile], func(line *observation.OutcomeLine) bool { return shard.OwnsKey(line.ID) }, c.AddOutcome)
		addOwnLines(t, files[observation.FeedFile], func(line *observation.FeedLine) bool { return shard.OwnsKey(line.Contract) }, c.AddFeedRequest)
		addOwnLines(t, files[observation.ReadsFile], func(line *observation.ReadLine) bool { return shard.OwnsIndex(line.Index) }, c.AddRead)
		addOwnLines(t, files[observation.BalancesFile], func(line *observation.BalanceLine) bool {
			account, _ := index.AccountNames.Find(line.Account)
			return shard.OwnsIndex(account)
		}, c.AddBalance)
		result, err := c.CheckObservations(t.Context())
		if err != nil {
			t.Error(err)
		}
		decisions[shard.Index] = result.Decision
	})
	sum := Decision{Passed: true, ViolationCounts: map[Rule]int{}}
	for _, decision := range decisions {
		sum.AddDecision(decision)
	}
	return sum
}

// requireEqualJointDecisions makes each run of the other tests a test of the joint check.
func requireEqualJointDecisions(t *testing.T, files map[string]string, options Options, expected Decision) {
	t.Helper()
	for _, playerCount := range []int{2, 5} {
		joint := checkAsPlayers(t, files, options, playerCount)
		if joint.Passed != expected.Passed || joint.IsPartial || !maps.Equal(joint.ViolationCounts, expected.ViolationCounts) {
			t.Errorf("%d players find %q, expected the violations of one player: %q", playerCount, joint.Examples, expected.Examples)
		}
	}
}

func TestJointViolationsNameTheirSubjects(t *testing.T) {
	for expected, edit := range map[string][3]string{
		`balance: account "k" ends with 741`:                      {observation.BalancesFile, `"balance":740`, `"balance":741`},
		`read: read 1 of player 1 (sent at 200 ms`:                {observation.ReadsFile, `"k":400`, `"k":0`},
		`abort: contract "unfunded" aborted with insufficient`:    {traceFile, `"escrow":2800`, `"escrow":2760`},
		`has the idempotency key of a`:                            {observation.FeedFile, `"k3"`, `"k2"`},
		`balance: contract "arrived" reserved 4001, but account `: {traceFile, `"escrow":500,"deadline_ms":9000,"voyage"`, `"escrow":4001,"deadline_ms":9000,"voyage"`},
	} {
		files := maps.Clone(validRun)
		files[edit[0]] = strings.Replace(files[edit[0]], edit[1], edit[2], 1)
		if decision := checkAsPlayers(t, files, Options{}, 16); decision.Passed || !strings.Contains(strings.Join(decision.Examples, "\n"), expected) {
			t.Errorf("the violations are %q, expected one with %q", decision.Examples, expected)
		}
	}
}
