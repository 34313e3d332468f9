package simulator

import (
	"fmt"
	"time"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/testing/simulator/checker"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// The keys are few, so that transactions meet on them.
var (
	accounts  = []string{"hot", "hot", "hot", "north", "south", "east", "west"}
	tallyKeys = []string{"apples", "pears"}
	mapKeys   = []string{"red", "green", "blue"}
	jobKeys   = []string{"small", "medium", "large"}
	newsKeys  = []string{"local", "world"}
	senders   = []string{"alice", "bob"}
	labels    = []string{"x", "y"}
)

const initialBalance = 100_000

// workload starts random actions of clients. Every transaction that it starts ends without further help: by a
// message that is certain to be sent, by a timeout, or by a short deadline.
type workload struct {
	*Cluster
	idCount int
	// startedIDs lists transactions that any later action may look up, cancel or start again.
	startedIDs []string
	// kinds is this schedule's subset of the script instructions.
	kinds                                       []script.Kind
	hasVoyage, hasDeployment, hasLargeBroadcast bool
	deploymentChangeCount                       int
}

var workloadActions = []weighted[func(*workload)]{
	{(*workload).startContract, 8}, {(*workload).startScript, 12}, {(*workload).startVoyage, 1}, {(*workload).startFundsChain, 1},
	{(*workload).sendJob, 4}, {(*workload).publishNews, 2}, {(*workload).readKeys, 6}, {(*workload).lookUpTransaction, 3},
	{(*workload).cancelTransaction, 2}, {(*workload).repeatStart, 2}, {(*workload).submitInvalidWrite, 1}, {(*workload).deploySecondVersion, 1},
	{(*workload).changeDeployment, 1}, {(*workload).createBackup, 1},
	{(*workload).raceMessagesWithTimeout, 3}, {(*workload).raceLockWithTimeout, 1}, {(*workload).broadcastMessages, 1},
	{(*workload).startLockCycle, 1}, {(*workload).contendForTransactionID, 1}, {(*workload).contendForMessageID, 1},
	{(*workload).raceCommitsWithDeadlines, 1},
}

// startWorkload schedules actionCount actions within duration, in bursts.
func startWorkload(c *Cluster, duration time.Duration, actionCount int) {
	w := &workload{Cluster: c, kinds: drawSubset(c.random, 0.6, instructionKinds)}
	for _, account := range accounts[2:] {
		w.startDeposit(account, initialBalance)
	}
	w.scheduleReconciliations(duration)
	actions := drawSubset(c.random, 0.75, workloadActions)
	if isStageSeed(c.options.Seed) {
		for range 1 + len(actions)/len(stageActions)/2 {
			actions = append(actions, stageActions...)
		}
	}
	maxBurstSize := drawElement(c.random, 1, 4, 12)
	for actionCount > 0 {
		burstTime := c.drawDuration(0, duration)
		for range 1 + c.random.IntN(maxBurstSize) {
			action := drawElement(c.random, actions...)
			c.Schedule(burstTime+c.drawDuration(0, 20*time.Millisecond), func() { action(w) })
			actionCount--
		}
	}
}

func (w *workload) newID(prefix string) string {
	w.idCount++
	return fmt.Sprintf("%s-%d", prefix, w.idCount)
}

// drawDelay returns a time on the scale of a log round, of a fetch, or of an election.
func (w *workload) drawDelay() time.Duration {
	if w.options.Seed >= FirstMoveSeed && w.drawChance(0.4) {
		return w.drawDuration(300*time.Millisecond, 2*time.Second) // The wait outlasts some moves.
	}
	return time.Millisecond + w.drawDuration(0, drawElement(w.random, 10*time.Millisecond, 100*time.Millisecond, time.Second))
}

// submitRepeatedly performs a write, and sometimes does so again from another client.
func (w *workload) submitRepeatedly(submit func() *Write) {
	submit()
	if w.drawChance(0.2) {
		w.Schedule(w.drawDelay()-time.Millisecond, func() { submit() })
	}
}

func (w *workload) startTransaction(id, program string, input any, deadline time.Duration) {
	w.submitRepeatedly(func() *Write { return w.Start(id, program, input, deadline) })
	w.startedIDs = append(w.startedIDs, id)
	if w.drawChance(0.5) {
		w.OnOutcome(id, w.readChanges)
	}
}

func (w *workload) startDeposit(account string, amount int64) string {
	id := w.newID("deposit")
	w.Start(id, settlement.DepositProgram, settlement.Deposit{Account: account, Amount: amount}, 0)
	return id
}

func (w *workload) drawContract() settlement.Contract {
	return settlement.Contract{
		Shipper: drawElement(w.random, accounts...), Carrier: drawElement(w.random, accounts...), Lane: "lane",
		Base: w.random.Int64N(500), FuelLitres: 1,
		// The small escrow is too small for some prices, and the large one for most balances.
		Escrow: drawElement[int64](w.random, 2*MaxPrice, 2*MaxPrice, 2*MaxPrice, MaxPrice, initialBalance*3/4),
	}
}

func (w *workload) sendProof(contractID, sender string) {
	proof := &reprisev1.MessageRequest{Id: w.newID("proof"), Name: settlement.ProofsChannel, Key: []string{contractID}, Sender: sender}
	w.submitRepeatedly(func() *Write { return w.Send(proof) })
}

func (w *workload) startContract() {
	id, contract := w.newID("contract"), w.drawContract()
	var deadline time.Duration
	if w.drawChance(0.25) {
		deadline = w.drawDelay()
	}
	// Either of the start and the proof may come first.
	w.Schedule(w.drawDelay()/4, func() { w.startTransaction(id, settlement.SettleProgram, contract, deadline) })
	if deadline == 0 || w.drawChance(0.7) {
		w.Schedule(w.drawDelay(), func() { w.sendProof(id, contract.Carrier) })
	}
	if w.drawChance(0.15) {
		w.Schedule(w.drawDelay(), func() { w.sendProof(id, drawElement(w.random, "impostor", contract.Carrier)) })
	}
	if w.drawChance(0.1) {
		w.Schedule(w.drawDelay(), func() { w.Cancel(id) })
	}
	if w.drawChance(0.1) {
		otherTerms := contract
		otherTerms.Base++
		w.Schedule(w.drawDelay(), func() { w.Start(id, settlement.SettleProgram, otherTerms, deadline) })
	}
}

// startVoyage lets one arrival wake a few contracts or, once per schedule, many in one group.
func (w *workload) startVoyage() {
	voyage, carrier, contractCount := w.newID("voyage"), drawElement(w.random, accounts...), 3
	if !w.hasVoyage && w.drawChance(0.15) {
		// A wake-up visits 32 waiters in one turn, and 544 in its first entry.
		w.hasVoyage, contractCount = true, drawElement(w.random, 40, 40, 40, 40, 40, 70, 70, 640)
	}
	home := drawElement(w.random, w.listOwners()...)
	for i := range contractCount {
		id, contract := w.newID("contract"), w.drawContract()
		if i >= 3 {
			id, contract.Escrow = w.FindTransactionID(id, home), 50
			contract.Base, contract.FuelLitres = contract.Base/10, 0
		}
		contract.Carrier, contract.Voyage = carrier, voyage
		w.Start(id, settlement.SettleProgram, contract, 0)
		if i < 3 && w.drawChance(0.5) {
			w.startedIDs = append(w.startedIDs, id)
			w.Schedule(w.drawDelay(), func() { w.sendProof(id, carrier) })
		}
	}
	for _, sender := range []string{"impostor", carrier} {
		arrival := &reprisev1.MessageRequest{Id: "arrival", Name: settlement.ArrivalsTopic, Key: []string{carrier, voyage}, Sender: sender}
		w.Schedule(w.drawDelay()+time.Duration(contractCount)*time.Millisecond, func() {
			w.submitRepeatedly(func() *Write { return w.Publish(arrival) })
		})
	}
}

// startFundsChain passes money along private accounts. Each link starts when the outcome of the previous one is
// reported, so its reservation must succeed.
func (w *workload) startFundsChain() {
	const amount = 10
	var continueAfter func(id, account, nextAccount string, remainingCount int)
	continueAfter = func(id, account, nextAccount string, remainingCount int) {
		w.OnOutcome(id, func(outcome *reprisev1.Transaction) {
			if outcome.ErrorCode == abortcode.InsufficientFunds {
				checker.Fail(checker.CheckMoney, "transaction %q cannot reserve funds that were reported as free", id)
			}
			if outcome.ErrorCode == "" {
				account = nextAccount
			}
			if account == "" || outcome.ReleasePending || remainingCount == 0 {
				return
			}
			nextID, destination := w.newID("link"), w.newID("private")
			instructions := []script.Instruction{{Kind: script.KindTransfer, Key: account, Destination: destination, Amount: amount}}
			if w.drawChance(0.4) {
				instructions = append(instructions, script.Instruction{Kind: script.KindFail})
			}
			w.Start(nextID, script.ProgramName, script.Script{Instructions: instructions}, 0)
			continueAfter(nextID, account, destination, remainingCount-1)
		})
	}
	account := w.newID("private")
	continueAfter(w.startDeposit(account, amount), "", account, 3)
}

func (w *workload) startScript() {
	input, deadline := w.drawScript(0)
	id := w.newID("script")
	if w.drawChance(0.25) {
		// Only an operator ends the hold that may follow a request.
		input.ForbidsAbort = true
		w.Start(id, script.ProgramName, input, deadline).OnResult = func(*reprisev1.WriteResult) {
			w.Schedule(4*w.drawDelay(), func() { w.Terminate(id) })
		}
	} else if w.drawChance(0.25) {
		input.FollowUp = &script.Script{Instructions: w.drawInstructions(maxScriptDepth, false)}
	}
	w.startTransaction(id, script.ProgramName, input, deadline)
}

func (w *workload) drawMessage(name string, source script.Source) *reprisev1.MessageRequest {
	message := &reprisev1.MessageRequest{
		Id: w.newID("message"), Name: name, Key: []string{source.Key}, Sender: source.Sender, Payload: NewPayload(w.newID("payload")),
		Attributes: map[string]string{script.LabelAttribute: source.Label},
	}
	if source.Key != checker.OrderedTopic.Key && w.drawChance(0.2) {
		message.TtlMs = w.drawDelay().Milliseconds()
	}
	return message
}

func (w *workload) sendJob() {
	message := w.drawMessage(script.JobsChannel, w.drawDestination(false))
	message.Consumers = drawElement[uint32](w.random, 0, 1, 2, 3)
	w.submitRepeatedly(func() *Write { return w.Send(message) })
}

func (w *workload) publishNews() {
	message := w.drawMessage(script.NewsTopic, w.drawDestination(true))
	w.submitRepeatedly(func() *Write { return w.Publish(message) })
}

// readKeys starts a short series of reads, which overlaps the commits of its burst.
func (w *workload) readKeys() {
	var keys []*reprisev1.ReadKey
	for range 1 + w.random.IntN(6) {
		keys = append(keys, drawElement(w.random,
			&reprisev1.ReadKey{Counter: settlement.AccountsCounter, Key: drawElement(w.random, accounts...)},
			&reprisev1.ReadKey{Counter: settlement.AccountsCounter, Key: drawElement(w.random, accounts...)},
			&reprisev1.ReadKey{Counter: script.TallyCounter, Key: drawElement(w.random, tallyKeys...)},
			&reprisev1.ReadKey{Map: script.WritersMap, Key: drawElement(w.random, mapKeys...)}))
	}
	for range 1 + w.random.IntN(3) {
		w.Schedule(w.drawDuration(0, 60*time.Millisecond), func() { w.readOnce(keys) })
	}
}

// readOnce prefers a leader as the coordinator, because a deposed one believes in itself.
func (w *workload) readOnce(keys []*reprisev1.ReadKey) {
	group := w.random.IntN(len(w.groups))
	node := w.drawTarget(group)
	if node == nil || w.drawChance(0.5) {
		node = drawElement(w.random, w.groups[group]...)
	}
	w.ReadAt(node, keys, func(*reprisev1.ReadResponse, *reprisev1.Error) {})
}

// readChanges reads each counter that a transaction has just changed. Its group may not have the decision yet.
func (w *workload) readChanges(outcome *reprisev1.Transaction) {
	for _, change := range outcome.Audit.GetCounterChanges() {
		w.readOnce([]*reprisev1.ReadKey{{Counter: change.Counter, Key: change.Key}})
	}
}

// withStartedID calls action with a recent transaction, if there is any.
func (w *workload) withStartedID(action func(id string)) {
	if len(w.startedIDs) > 0 {
		action(drawElement(w.random, w.startedIDs[max(0, len(w.startedIDs)-10):]...))
	}
}

func (w *workload) lookUpTransaction() {
	w.withStartedID(w.lookUpAtHome)
}

func (w *workload) cancelTransaction() { w.withStartedID(func(id string) { w.Cancel(id) }) }

// repeatStart reuses an ID, which may be finished, for another program.
func (w *workload) repeatStart() {
	w.withStartedID(func(id string) {
		w.Start(id, settlement.DepositProgram, settlement.Deposit{Account: "hot", Amount: 1}, 0)
	})
}

func (w *workload) submitInvalidWrite() {
	id := w.newID("invalid")
	var write *Write
	switch w.random.IntN(3) {
	case 0:
		write = w.Start(id, "unknown", nil, 0)
	case 1:
		write = w.Start(id, settlement.DepositProgram, settlement.Deposit{Account: "hot", Amount: -1}, 0)
	default:
		write = w.Send(&reprisev1.MessageRequest{Id: id, Name: script.JobsChannel, Key: jobKeys[:1], Payload: NewPayload([]int{1})})
	}
	write.OnResult = func(result *reprisev1.WriteResult) {
		if result.Error.GetCode() != reprisev1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT {
			checker.Fail(checker.CheckReply, "the invalid write %q has the result {%v}", id, result)
		}
	}
}

func (w *workload) deploySecondVersion() {
	if !w.hasDeployment {
		w.hasDeployment = true
		w.Deploy(2)
	}
}
