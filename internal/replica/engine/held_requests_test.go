package engine

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/signing"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// mockBank maps each processed idempotency key to its payee, which is the first letter of the body.
type mockBank map[string]byte

func (b mockBank) checkPayments() error {
	payees := slices.Sorted(maps.Values(b))
	if len(slices.Compact(slices.Clone(payees))) != len(payees) {
		return fmt.Errorf("the bank has paid %q", payees)
	}
	return nil
}

// bankCluster sends the requests of the transaction "t" to a mockBank by the rules of a leader.
type bankCluster struct {
	*paymentCluster
	bank mockBank
	// fault is the last of the events "refuse", "disconnect" and "recover".
	fault string
	// heldIDs lists the operations that wait for a decision.
	heldIDs []uint32
}

func newBankCluster(t *testing.T, version uint32, run body, bank mockBank) *bankCluster {
	c := &bankCluster{paymentCluster: newPaymentCluster(t, version, run), bank: bank}
	c.checksInvariants = false // runEvents checks them less often.
	c.applyEntry = func(state *State, encoded []byte) *Result {
		var entry enginepb.Entry
		decodeMessage(encoded, &entry)
		if state.GetConfiguration() == nil {
			entry.Configuration = &enginepb.Configuration{Endpoints: []*enginepb.EndpointDeclaration{{Name: "bank", Idempotent: true}}}
		}
		result := state.Apply(&entry)
		result.Fetches = nil
		return result
	}
	return c
}

// runEvents adds faults of the bank and decisions to the events of paymentCluster.runEvents.
func (c *bankCluster) runEvents(script string) *bankCluster {
	policies := map[string]enginepb.UncertainKeyPolicy{"send": policySend, "unknown": policyUnknown, "hold": policyHold}
	for event := range strings.FieldsSeq(script) {
		resumption := &enginepb.Resumption{HoldsTimers: c.states[0].GetRestoration().GetHoldsTimers()}
		switch event {
		case "refuse", "disconnect", "recover":
			c.fault = event
		case "send", "unknown":
			resumption.UncertainKeyPolicy, c.next[0].Resumption = policies[event], resumption
		case "bank=send", "bank=unknown", "bank=hold":
			resumption.EndpointPolicies = []*enginepb.EndpointPolicy{{Endpoint: "bank", Policy: policies[strings.TrimPrefix(event, "bank=")]}}
			c.next[0].Resumption = resumption
		default:
			c.paymentCluster.runEvents(event)
		}
		for _, id := range c.heldIDs {
			if c.outcomes["t"] != "" || c.findTransaction().FindPending(id) == nil {
				c.Fatalf("the held operation %d has ended at the event %q of %q", id, event, script)
			}
		}
		for c.runUntilIdle(); c.proposeFetchCommands(); {
			c.runUntilIdle()
		}
	}
	if c.states[0].GetRestoration() != nil {
		testkit.RequireNoError(c, c.states[0].CheckInvariants())
	}
	return c
}

// proposeFetchCommands reports whether it has added a command to the next entry.
func (c *bankCluster) proposeFetchCommands() bool {
	state, entry := c.states[0], c.next[0]
	c.heldIDs = nil
	number, isOpen := state.FindTransactionNumber("t")
	if !isOpen {
		return false
	}
	t := state.FindTransaction(number)
	for _, pending := range t.Pending {
		choice := &programpb.Choice{Operation: pending.Id, Number: http.StatusOK}
		key := signing.NewIdempotencyKey("cluster", "t", pending.Id, pending.FetchId)
		switch isHeld, policy := state.IsRequestHeld(t, pending), GetRequestPolicy(state.GetRestoration(), "bank"); {
		case !IsFetch(pending):
			continue
		case isHeld && policy == policySend:
			entry.FetchClaims = append(entry.FetchClaims, &enginepb.FetchClaim{Transaction: number, Operation: pending.Id})
			continue
		case isHeld && policy == policyUnknown:
			choice.Status, choice.Number = programpb.ChoiceStatus_CHOICE_STATUS_OUTCOME_UNKNOWN, 0
		case isHeld:
			c.heldIDs = append(c.heldIDs, pending.Id)
			continue
		case c.fault == "disconnect":
			if pending.Fetch.FirstSendTime != 0 {
				entry.FetchUpdates = append(entry.FetchUpdates, &enginepb.FetchUpdate{Transaction: number, Operation: pending.Id, ReleasesClaim: true})
			}
			continue
		case c.bank[key] != 0:
		case c.fault == "refuse":
			choice.Status, choice.Number = programpb.ChoiceStatus_CHOICE_STATUS_FETCH_FAILED, http.StatusPaymentRequired
		default:
			c.bank[key] = pending.Body[1]
		}
		entry.FetchReplies = append(entry.FetchReplies, &enginepb.FetchReply{Transaction: number, Choice: choice})
	}
	return entry.SizeVT() > 0
}

// payWithRetries sends another body after each attempt that was not processed.
func payWithRetries(tx *reprise.Tx, payee, requestID string) {
	for attempt := 0; ; attempt++ {
		_, err := restoredBank.WithRequestID(requestID).WithTimeout(time.Second).Fetch(tx, fmt.Sprint(payee, attempt))
		if !errors.Is(err, reprise.ErrFetchFailed) {
			return
		}
		tx.Sleep(time.Second)
	}
}

func payFirstSender(tx *reprise.Tx) { payWithRetries(tx, receiveSender(tx), "") }

// modelPrograms pay each of the senders a, b and c at most once.
var modelPrograms = map[string]func(tx *reprise.Tx, pay func(payee string)){
	"one request": func(tx *reprise.Tx, pay func(string)) { pay(receiveSender(tx)) },
	"loop": func(tx *reprise.Tx, pay func(string)) {
		for range 3 {
			pay(receiveSender(tx))
		}
	},
	"sequence": func(tx *reprise.Tx, pay func(string)) { receiveSender(tx); pay("a"); pay("b") },
	"grace period": func(tx *reprise.Tx, pay func(string)) {
		if isMessageLate(tx) {
			receiveSender(tx)
		}
		pay("a")
	},
	"reading": func(tx *reprise.Tx, pay func(string)) {
		receiveSender(tx)
		if tx.Now().After(time.UnixMicro(initialTime).Add(time.Minute)) {
			_, _, _ = restoredEntries.Get(tx, "penalty")
		}
		pay("a")
	},
	"waiting branches": func(tx *reprise.Tx, pay func(string)) {
		for _, payee := range []string{"a", "b", "c"} {
			tx.Go(func() error { tx.Select(restoredChannel.Key("t").From(payee)); pay(payee); return nil })
		}
		_ = tx.Wait()
	},
	"branch per message": func(tx *reprise.Tx, pay func(string)) {
		for range 3 {
			payee := receiveSender(tx)
			tx.Go(func() error { pay(payee); return nil })
		}
		_ = tx.Wait()
	},
}

// newRandomScript returns senders in a random order, among timeouts and faults. The bank works at its end.
func newRandomScript(random *rand.Rand, senders []string) string {
	events := slices.Clone(senders)
	for range random.IntN(5) {
		events = append(events, []string{"timeout", "timeout", "refuse", "disconnect", "recover"}[random.IntN(5)])
	}
	random.Shuffle(len(events), func(i, j int) { events[i], events[j] = events[j], events[i] })
	return " " + strings.Join(events, " ") + " recover "
}

// Each check is a procedure that docs/backup.md calls safe.
func TestRandomRestoresPayNothingTwice(t *testing.T) {
	for name, program := range modelPrograms {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(45) {
				checkRandomRestore(t, seed, program, name == "reading")
			}
		})
	}
}

func checkRandomRestore(t *testing.T, seed uint64, program func(*reprise.Tx, func(string)), dependsOnTime bool) {
	random := rand.New(rand.NewPCG(seed, 0))
	version, isNamed := []uint32{3, 4, 4}[seed%3], seed%3 == 2
	run := func(tx *reprise.Tx) {
		program(tx, func(payee string) { payWithRetries(tx, payee, map[bool]string{true: payee}[isNamed]) })
	}
	senders, cut := []string{"a", "b", "c"}, random.IntN(3)
	beforeBackup, repeatedStart := "start"+newRandomScript(random, senders[:cut]), ""
	if random.IntN(4) == 0 {
		beforeBackup, repeatedStart, cut = "", "start", 0
	}
	checkHistories := func(source, decision, restored string) *bankCluster {
		// The source cluster can stop after any event.
		events := strings.Fields(source + " timeout timeout")
		source = beforeBackup + repeatedStart + " " + strings.Join(events[:1+random.IntN(len(events))], " ")
		restored = beforeBackup + decision + " " + repeatedStart + restored
		bank := mockBank{}
		newBankCluster(t, version, run, bank).runEvents(source)
		c := newBankCluster(t, version, run, mockBank{}).runEvents(beforeBackup)
		c.bank = bank
		c.paymentCluster.runEvents("restore")
		c.runEvents(strings.TrimPrefix(restored, beforeBackup))
		if err := bank.checkPayments(); err != nil {
			t.Fatalf("seed %d, version %d, named %t, backup after %q, source %q, restored %q: %v",
				seed, version, isNamed, beforeBackup, source, restored, err)
		}
		return c
	}
	const end = " resume timeout timeout "
	source, restored := newRandomScript(random, senders[cut:]), newRandomScript(random, senders[cut:])+end
	checkHistories(source, "bank=hold", restored+"bank=unknown timeout").requireOutcome("t", "committed")
	// TestKnownIssueRetryInTheSourceIsPaidAgain shows the effect of these faults in the source.
	faultFilter := strings.NewReplacer("refuse", "", "disconnect", "")
	if isNamed {
		faultFilter = strings.NewReplacer("refuse", "")
	}
	if isNamed && !strings.Contains(beforeBackup, "refuse") { // A retry after a refusal has a new key, and can be held.
		checkHistories(faultFilter.Replace(source), "", faultFilter.Replace(restored)).requireOutcome("t", "committed")
	}
	checkHistories(faultFilter.Replace(source), "", restored+"unknown timeout").requireOutcome("t", "committed")
	inOrder := " " + strings.Join(senders[cut:], " ")
	if version == 4 || !dependsOnTime { // A key of version 3 counts all operations.
		checkHistories(inOrder, "send", inOrder+end).requireOutcome("t", "committed")
	}
	if version == 4 { // A hold changes the order of the operations of concurrent branches.
		checkHistories(inOrder, "", inOrder+end+"send timeout").requireOutcome("t", "committed")
		checkHistories(inOrder, "bank=hold", inOrder+end+"bank=send timeout").requireOutcome("t", "committed")
	}
	if isNamed && !strings.Contains(beforeBackup, "refuse") {
		// A retry after a timeout keeps its key. Random scripts rarely have such a retry.
		withRetries := " disconnect" + inOrder + " timeout timeout recover timeout timeout"
		checkHistories(withRetries, "", inOrder+end).requireOutcome("t", "committed")
	}
}

// The backup is the same if the source has done nothing after it, and the request must then be sent.
func TestKnownIssueRetryInTheSourceIsPaidAgain(t *testing.T) {
	for name, test := range map[string]struct{ requestID, source string }{
		"unnamed after a refusal": {"", "start refuse a recover timeout"},
		"named after a refusal":   {"payout", "start refuse a recover timeout"},
		"unnamed after a timeout": {"", "start disconnect a timeout recover timeout"},
	} {
		t.Run(name, func(t *testing.T) {
			bank, run := mockBank{}, func(tx *reprise.Tx) { payWithRetries(tx, receiveSender(tx), test.requestID) }
			newBankCluster(t, 4, run, bank).runEvents(test.source)
			newBankCluster(t, 4, run, bank).runEvents("start restore a")
			testkit.ExpectFailure(t, bank.checkPayments())
		})
	}
}

func TestKeyOfVersion3IsUncertainAfterAnyNewAnswer(t *testing.T) {
	bank := mockBank{}
	newBankCluster(t, 3, payAfterReading, bank).runEvents("start a")
	for _, beforeBackup := range []string{"start", "start raise"} {
		c := newBankCluster(t, 3, payAfterReading, bank).runEvents(beforeBackup + " restore")
		if !c.states[0].GetRestoration().HasUncertainKeys {
			t.Errorf("after %q the restore requires no decision about uncertain keys", beforeBackup)
		}
		c.runEvents("resume a").requireOutcome("t", "")
		testkit.RequireNoError(t, bank.checkPayments())
	}
}

func TestTimeoutOfAHeldRequestStartsAtTheDecision(t *testing.T) {
	run := func(tx *reprise.Tx) {
		_, err := restoredBank.WithTimeout(3*time.Hour).Fetch(tx, receiveSender(tx))
		if !errors.Is(err, reprise.ErrOutcomeUnknown) {
			panic(err)
		}
	}
	for _, version := range []uint32{3, 4} {
		for _, script := range []string{
			"restore bank=hold a resume timeout", "restore bank=hold a resume timeout timeout",
			"a restore bank=hold resume timeout timeout", "restore bank=hold a resume timeout timeout restore resume timeout",
		} {
			c := newBankCluster(t, version, run, mockBank{}).runEvents("disconnect start " + script)
			c.runEvents("bank=send timeout").requireOutcome("t", "")
			c.runEvents("timeout").requireOutcome("t", "committed")
		}
	}
}

// The service may have processed the request of the source cluster.
func TestRestoredRequestNeverCertainlyFailsAtItsTimeout(t *testing.T) {
	for _, version := range []uint32{3, 4} {
		c := newBankCluster(t, version, payFirstSender, mockBank{}).runEvents("disconnect start a restore")
		c.next[0].Resumption = &enginepb.Resumption{RepeatsRequests: true}
		c.runUntilIdle()
		c.requireOutcome("t", "committed") // ErrFetchFailed would cause a retry.
	}
}

func TestMigrationAfterARestoreCausesNoUnknownOutcome(t *testing.T) {
	run := func(tx *reprise.Tx) { payee := receiveSender(tx); tx.Sleep(time.Minute); payPayee(tx, payee) }
	for _, script := range []string{"resume unknown deploy migrate a timeout", "a resume unknown deploy migrate timeout send"} {
		bank := mockBank{}
		newBankCluster(t, 4, run, bank).runEvents("start restore "+script).requireOutcome("t", "committed")
		if len(bank) != 1 {
			t.Errorf("after %q the bank has %d payments, expected 1", script, len(bank))
		}
	}
}
