package workload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

const (
	shipperCount  = 8
	carrierCount  = 8
	sequenceCount = 32
	// poorShipper runs out of funds during a run. The other shippers never do.
	poorShipper = "shipper-poor"
)

func formatName(prefix string, index int) string { return fmt.Sprintf("%s-%d", prefix, index) }

// runRandomOperation runs one operation of the mix.
func (w *Workload) runRandomOperation() {
	switch percentile := rand.IntN(100); {
	case percentile < 15:
		w.settlePlainContract()
	case percentile < 40:
		w.settleContendedContract()
	case percentile < 50:
		w.depositAndRead()
	case percentile < 54:
		w.incrementSequences()
	case percentile < 56:
		w.competeForMessages()
	case percentile < 58:
		w.reserveFreedFunds()
	case percentile < 62:
		start := w.newStart(schema.ExpireProgram, schema.Input{ExpectedCode: "deadline"})
		start.DeadlineMillis = 500 + rand.Int64N(4000)
		w.submitWithRetries(start)
	case percentile < 65:
		w.repeatOldStart()
	case percentile < 75:
		_, _ = w.lookUpTransactions(w.chooseRoute(), record.Query, w.chooseIDs()...) // A failed query claims nothing.
	default:
		w.readRandomKeys()
	}
}

func newContract() schema.Input {
	return schema.Input{
		Payer: formatName("shipper", rand.IntN(shipperCount)), Payee: formatName("carrier", rand.IntN(1+rand.IntN(carrierCount))),
		Amount: 20_000, Litres: 1 + rand.Int64N(100), Endpoint: schema.IdempotentFeed,
	}
}

// settlePlainContract sends one proof for a suspended contract. Latency is measured on these contracts.
func (w *Workload) settlePlainContract() {
	start := w.newStart(schema.SettleProgram, newContract())
	w.submitWrite(w.getClientRoute(), start)
	time.Sleep(200 * time.Millisecond)
	sleepUpTo(2 * time.Second)
	w.submitWrite(w.getClientRoute(), w.newMessage(schema.ProofsChannel, start.ID, start.Input.Payee))
}

func isChosen(percent int) bool { return rand.IntN(100) < percent }

// newContendedContract returns a contract with a random selection of hazards.
func (w *Workload) newContendedContract() record.Write {
	input := newContract()
	if isChosen(40) {
		input.Endpoint = schema.AtMostOnceFeed
	}
	input.Behavior = chooseElement([]schema.Behavior{
		"", "", "", "", "", "", schema.Slow, schema.Slow, schema.Slow, schema.Slow, schema.Unavailable, schema.Disconnected,
		schema.Forged, schema.Replayed, schema.Altered, schema.Unsigned,
	})
	if input.Behavior.HasInvalidSignature() && w.hasOnlyValidSignatures.Load() {
		input.Behavior = ""
	}
	if w.isUpgraded.Load() {
		addFetchHazards(&input)
		// Any other request can stay unresolved until resolveRequests answers it, which raises an alarm.
		isAlwaysAnswered := input.Endpoint == schema.IdempotentFeed && (input.Behavior == "" || input.Behavior == schema.Slow)
		input.ForbidsAbort = (isAlwaysAnswered || !w.hasOnlyValidSignatures.Load()) && isChosen(50)
	}
	if isChosen(10) {
		input.Payer = poorShipper
	}
	if isChosen(10) {
		input.Litres = 133 // The payout exceeds the escrow at about half of the prices.
	}
	if isChosen(25) {
		input.Voyage = w.newID("voyage")
	}
	if isChosen(40) {
		input.TimeoutMillis = 1 + rand.Int64N(2500)
	}
	if isChosen(30) {
		input.SleepMillis = 1 + rand.Int64N(1500)
	}
	input.DisablesCancellation = isChosen(20)
	start := w.newStart(schema.SettleProgram, input)
	// Without a timeout, a fetch whose reply has an invalid signature waits for resolveRequests, which the deadline races.
	if isChosen(25) || input.Behavior.HasInvalidSignature() && input.FetchTimeoutMillis == 0 {
		start.DeadlineMillis = 1 + rand.Int64N(4000)
	}
	return start
}

// addFetchHazards gives some contracts a 4xx status, or a timeout for the quote.
func addFetchHazards(input *schema.Input) {
	if input.Behavior == "" && isChosen(40) {
		input.Behavior = chooseElement([]schema.Behavior{
			schema.Throttled, schema.Unauthorized, schema.Rejected, schema.RetryRejected,
		})
	}
	if isChosen(10) || input.Behavior.HasInvalidSignature() && isChosen(80) {
		input.FetchTimeoutMillis = 1 + rand.Int64N(1500)
	}
}

// settleContendedContract lets proofs, an arrival, a timeout, a cancellation and a deadline race.
func (w *Workload) settleContendedContract() {
	start := w.newContendedContract()
	carrier := start.Input.Payee
	if isChosen(5) {
		expiring := w.newMessage(schema.ProofsChannel, start.ID, carrier)
		expiring.TTLMillis = 200
		w.submitWrite(w.chooseRoute(), expiring)
		time.Sleep(time.Second)
	}
	if isChosen(10) {
		w.submitWithRetries(w.newMessage(schema.ProofsChannel, start.ID, carrier))
	}
	w.submitWithRetries(start)

	var rivals []record.Write
	for range rand.IntN(3) {
		rivals = append(rivals, w.newMessage(schema.ProofsChannel, start.ID, carrier))
	}
	if start.Input.Voyage != "" {
		rivals = append(rivals, w.newMessage(schema.ArrivalsTopic, start.Input.Voyage, carrier))
	}
	if isChosen(20) {
		rivals = append(rivals, record.Write{Kind: record.Cancel, ID: start.ID})
	}
	if isChosen(10) {
		w.submitWrite(w.chooseRoute(), w.newMessage(schema.ProofsChannel, start.ID, "another-carrier"))
	}
	if isChosen(5) {
		malformed := w.newMessage(schema.ProofsChannel, start.ID, carrier)
		malformed.Malformed = true
		w.submitWrite(w.chooseRoute(), malformed)
	}
	if start.Input.TimeoutMillis > 0 && isChosen(50) {
		time.Sleep(time.Duration(start.Input.TimeoutMillis) * time.Millisecond)
	} else {
		sleepUpTo(2 * time.Second)
	}
	var group sync.WaitGroup
	for _, rival := range rivals {
		group.Go(func() { w.submitWithRetries(rival) })
	}
	_, _ = w.lookUpTransactions(w.chooseRoute(), record.Query, start.ID) // A failed query claims nothing.
	group.Wait()
	w.waitForOutcome(chooseElement(w.nodeRoutes), start.ID)
}

// depositAndRead reads a commit's keys, through another route, as soon as the commit is reported.
func (w *Workload) depositAndRead() {
	start := w.newStart(schema.DepositProgram, schema.Input{Payee: newContract().Payee, Amount: 1 + rand.Int64N(1000)})
	if w.submitWithRetries(start).IsAcknowledged() {
		w.waitForOutcome(w.chooseRoute(), start.ID)
		w.readKeys(w.chooseRoute(), []schema.Key{
			{Object: schema.AccountsCounter, Name: start.Input.Payee}, {Object: schema.MarksCounter, Name: start.ID},
		}[:1+rand.IntN(2)], false)
	}
}

func (w *Workload) incrementSequences() {
	input := schema.Input{PadsValues: w.isUpgraded.Load()}
	for _, index := range rand.Perm(sequenceCount)[:1+rand.IntN(3)] {
		input.Keys = append(input.Keys, formatName("sequence", index))
	}
	slices.Sort(input.Keys)
	if isChosen(30) {
		input.SleepMillis = 1 + rand.Int64N(50)
	}
	if isChosen(20) {
		input.ExpectedCode = schema.CodeRequested
	}
	w.submitWithRetries(w.newStart(schema.IncrementProgram, input))
}

// competeForMessages starts four receivers, of which the first aborts, for two messages.
func (w *Workload) competeForMessages() {
	queue := w.newID("queue")
	w.submitWithRetries(w.newStart(schema.ConsumeProgram,
		schema.Input{Keys: []string{queue}, SleepMillis: 300, ExpectedCode: schema.CodeRequested}))
	w.startReceivers(queue, 3)
	for range 2 {
		message := w.newMessage(schema.QueuesChannel, queue, "")
		w.operations.Go(func() { w.submitWithRetries(message) })
		w.submitWithRetries(message)
	}
}

// runTransaction starts a transaction through the Go client and waits for its outcome.
func (w *Workload) runTransaction(program string, input schema.Input) client.Transaction {
	start := w.newStart(program, input)
	if !w.submitWrite(w.getClientRoute(), start).IsAcknowledged() {
		return client.Transaction{}
	}
	return w.waitForOutcome(w.getClientRoute(), start.ID)
}

// reserveFreedFunds reserves a new account's whole balance as soon as the previous holder has aborted.
func (w *Workload) reserveFreedFunds() {
	account := w.newID("private")
	w.addKey(schema.Key{Object: schema.AccountsCounter, Name: account})
	if w.runTransaction(schema.DepositProgram, schema.Input{Payee: account, Amount: 100}).Status == client.StatusCommitted {
		w.probeBalance(account, 100)
	}
}

// probeBalance starts transactions that show whether exactly balance can be reserved from account.
func (w *Workload) probeBalance(account string, balance int64) {
	for _, input := range []schema.Input{
		{Payer: account, Amount: balance + 1, ExpectedCode: "insufficient_funds"},
		{Payer: account, Amount: balance, ExpectedCode: schema.CodeRequested},
		{Payer: account, Amount: balance, ExpectedCode: schema.CodeRequested},
	} {
		if outcome := w.runTransaction(schema.ReserveProgram, input); outcome.Status != client.StatusAborted || outcome.ReleasePending {
			return
		}
	}
}

// chooseIDs returns the IDs of some recent transactions, and one of any age.
func (w *Workload) chooseIDs() []string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	ids := []string{chooseElement(w.ids)}
	for range rand.IntN(4) {
		ids = append(ids, chooseElement(w.ids[max(0, len(w.ids)-300):]))
	}
	return ids
}

// repeatOldStart reuses, with other terms, the ID of a finished transaction of any age.
func (w *Workload) repeatOldStart() {
	w.mutex.Lock()
	id := chooseElement(w.finishedIDs)
	w.mutex.Unlock()
	w.submitWrite(w.chooseRoute(), record.Write{
		Kind: record.Start, ID: id, Program: schema.DepositProgram, DeadlineMillis: schema.LifetimeMillis,
		Input: schema.Input{Payee: formatName("carrier", 0), Amount: 1},
	})
}

// readRandomKeys reads all shared keys or a few of them. A single key can be served by a single node.
func (w *Workload) readRandomKeys() {
	keys := slices.Clone(w.sharedKeys)
	rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	keys = keys[:chooseElement([]int{1, 1, 1, 2, 4, 8, len(keys)})]
	if isChosen(40) {
		for _, id := range w.chooseIDs() {
			keys = append(keys, schema.Key{Object: schema.MarksCounter, Name: id})
		}
	}
	w.readKeys(w.chooseRoute(), keys, false)
}

// readRandomMark reads the mark of one transaction of any age. Unlike a shared key, a mark is rarely prepared by a
// transaction of another group, so the read succeeds during that group's outage.
func (w *Workload) readRandomMark() {
	w.readKeys(w.getClientRoute(), []schema.Key{{Object: schema.MarksCounter, Name: w.chooseIDs()[0]}}, false)
}

// RunMisbehavingPrograms runs one transaction for each way in which a program can fail, and waits for them.
func (w *Workload) RunMisbehavingPrograms() {
	var group sync.WaitGroup
	for _, code := range []string{"panic", "cpu_limit", "stack_overflow", "memory_limit", "worker_crash", "program_error", "overflow", "limit_exceeded"} {
		group.Go(func() {
			w.runTransaction(schema.MisbehaveProgram, schema.Input{Payer: formatName("shipper", 0), Amount: 7, ExpectedCode: code})
		})
	}
	group.Wait()
}

// RunDivergingPrograms runs transactions that execute differently on each single node, on each pair
// of nodes, on three nodes and on all nodes, and waits for them.
func (w *Workload) RunDivergingPrograms() {
	slotSets := [][]int{nil, {0, 1, 2}, {2, 3, 4}, {0, 1, 2, 3, 4}}
	for first := range record.GroupSize {
		slotSets = append(slotSets, []int{first})
		for second := range first {
			slotSets = append(slotSets, []int{second, first})
		}
	}
	// A node that is the only mismatching replica three times in a row is excluded, which changes the decision.
	repeatedSlot := []int{rand.IntN(record.GroupSize)}
	slotSets = append(slices.Repeat(slotSets, 3), slices.Repeat([][]int{repeatedSlot}, 30)...)
	for _, slots := range slotSets {
		w.runTransaction(schema.DivergeProgram, schema.Input{DivergingSlots: slots})
	}
}
