package simulator

import (
	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/testing/simulator/checker"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// FirstStageSeed is the first of the seeds whose transactions have stages, patches and messages with a recipient. Those from
// FirstMoveSeed+FirstStageSeed on also move shards.
const FirstStageSeed = FirstMoveSeed / 2

func isStageSeed(seed uint64) bool { return seed%FirstMoveSeed >= FirstStageSeed }

var stageActions = []func(*workload){(*workload).startRandomStages, (*workload).startRandomStages, (*workload).startInstallments}

// startRandomStages continues a random script with up to three others.
func (w *workload) startRandomStages() {
	input, deadline := w.drawScript(0)
	input.DisablesCancellation = false
	for range 1 + w.random.IntN(3) {
		next := input
		input = script.Script{Instructions: w.drawInstructions(1, deadline != 0), Next: &next}
		if w.drawChance(0.3) {
			input.Instructions = append(input.Instructions, script.Instruction{Kind: script.KindIsPatched, Key: "patch"})
		}
		if w.drawChance(0.2) {
			input.FollowUp = &script.Script{Instructions: w.drawInstructions(maxScriptDepth, false)}
		}
	}
	id := w.newID("stages")
	w.startTransaction(id, script.ProgramName, input, deadline)
	w.scheduleAbort(id)
}

func (w *workload) scheduleAbort(id string) {
	if w.drawChance(0.3) {
		abort := drawElement(w.random, w.Cancel, w.Terminate)
		w.Schedule(2*w.drawDelay(), func() { abort(id) })
	}
}

// startInstallments reserves a private account in the first stage, and pays from that reservation in each later one, after a
// message that names the transaction as its recipient. Other transactions try to take the account meanwhile.
func (w *workload) startInstallments() {
	const installmentCount = 3
	id, account := w.newID("installments"), w.newID("private")
	newPayment := func() script.Instruction {
		return script.Instruction{Kind: script.KindTransfer, Key: account, Destination: drawElement(w.random, accounts...), Amount: 1}
	}
	var next *script.Script
	for range installmentCount {
		next = &script.Script{Instructions: []script.Instruction{newSelect(0, script.Source{Key: id}), newPayment()}, Next: next}
	}
	w.OnOutcome(w.startDeposit(account, installmentCount), func(*reprisev1.Transaction) {
		reservation := script.Instruction{Kind: script.KindTransfer, Key: account, Amount: installmentCount}
		w.startTransaction(id, script.ProgramName, script.Script{Instructions: []script.Instruction{reservation}, Next: next}, 0)
		w.scheduleAbort(id)
		for range installmentCount {
			message := w.drawMessage(script.JobsChannel, script.Source{Key: id})
			message.Recipient, message.TtlMs = id, 0
			w.Schedule(w.drawDelay(), func() { w.submitRepeatedly(func() *Write { return w.Send(message) }) })
			competitor := script.Script{Instructions: []script.Instruction{newPayment()}}
			w.Schedule(2*w.drawDelay(), func() { w.Start(w.newID("competitor"), script.ProgramName, competitor, 0) })
		}
	})
	w.OnOutcome(id, func(outcome *reprisev1.Transaction) {
		if outcome.ErrorCode == abortcode.InsufficientFunds && w.GetOutcome(keyspace.NewStageID(id, 1)) != nil {
			checker.Fail(checker.CheckMoney, "a later stage of transaction %q lacks the funds that its first stage has reserved", id)
		}
	})
}
