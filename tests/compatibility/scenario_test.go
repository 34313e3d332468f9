package compatibility

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
)

const (
	groupCount       = 2
	initialBalance   = 2000
	escrow           = 200
	heldAmount       = 100
	insufficientCode = "insufficient_funds"
)

// scenario is a part of a fixture's state, and the steps that check it. Its expected values are computed, not observed.
type scenario struct {
	// setup runs on the release that writes the fixture. The others run when it is opened: storedChecks
	// change no balance, resumption follows them, and finalChecks follow a migration to a fixed launcher.
	setup, storedChecks, resumption, finalChecks []step
}

func concatenateScenarios(scenarios ...scenario) (all scenario) {
	for _, s := range scenarios {
		all = scenario{
			append(all.setup, s.setup...), append(all.storedChecks, s.storedChecks...),
			append(all.resumption, s.resumption...), append(all.finalChecks, s.finalChecks...),
		}
	}
	return all
}

func (s scenario) listChecks() []step {
	migrate := step{Migrate: &migration{string(newLauncher("export IS_FIXED=1"))}}
	return slices.Concat(s.storedChecks, s.resumption, []step{migrate}, s.finalChecks)
}

// listRepetitions returns the writes among steps as duplicates, and their transaction states unchanged.
func listRepetitions(steps []step) (repetitions []step) {
	for _, step := range steps {
		step.IsDuplicate = step.Start != nil || step.Message != nil
		if step.IsDuplicate || step.Transaction != nil {
			repetitions = append(repetitions, step)
		}
	}
	return repetitions
}

// findName returns the first name with a prefix that getGroup assigns to group.
func findName(prefix string, group int, getGroup func(name string) int) string {
	for number := 0; ; number++ {
		if name := prefix + "-" + strconv.Itoa(number); getGroup(name) == group {
			return name
		}
	}
}

func findID(prefix string, home int) string {
	return findName(prefix, home, func(id string) int { return keyspace.GetHome(id, groupCount) })
}

func findKey(prefix string, owner int, kind keyspace.Kind, objectName string) string {
	return findName(prefix, owner, func(key string) int { return keyspace.GetOwner(keyspace.NewAddress(kind, objectName, key), groupCount) })
}

func newStart(id, program string, in input) step { return step{Start: &start{id, program, in}} }
func newArrival(voyage, payload string) step {
	return step{Message: &message{Key: voyage, Payload: payload}}
}
func newProof(id, sender, payload string) step { return step{Message: &message{id, sender, payload}} }

func expectCommit(id string, result any) step {
	return step{Transaction: &transaction{ID: id, Status: client.StatusCommitted, Result: fmt.Sprintf("%#v", result)}}
}

func expectAbort(id, code string) step {
	return step{Transaction: &transaction{ID: id, Status: client.StatusAborted, ErrorCode: code}}
}

func expectOpen(id string, kind reprisev1.WaitKind) step {
	return step{Transaction: &transaction{ID: id, Status: client.StatusOpen, WaitKind: kind.String()}}
}

func expectBalance(account string, balance int64) step {
	return step{Value: &value{Account: account, Balance: balance}}
}

func expectNote(key, note string) step {
	return step{Value: &value{NoteKey: key, Note: strconv.Quote(note)}}
}

// newContractScenario has contracts in each state. Their shipper and their voyages belong to the other group.
func newContractScenario(prefix string, home int) scenario {
	other := groupCount - 1 - home
	getID := func(name string) string { return findID(prefix+name, home) }
	getVoyage := func(name string) string { return findKey(prefix+name, other, keyspace.Topic, "arrivals") }
	shipper, carrier := findKey(prefix+"shipper", other, keyspace.Counter, "accounts"), findKey(prefix+"carrier", home, keyspace.Counter, "accounts")
	startContract := func(name, program string, amount int64) step {
		return newStart(getID(name), program, input{shipper, carrier, amount, getVoyage(name)})
	}
	const waitsForMessage = reprisev1.WaitKind_WAIT_KIND_MESSAGE
	setup := []step{
		newStart(getID("deposit"), "deposit", input{To: shipper, Amount: initialBalance}), expectCommit(getID("deposit"), initialBalance),
		startContract("committed", "settle-quoted", escrow), newProof(getID("committed"), carrier, "early"), expectCommit(getID("committed"), "early"),
		startContract("refused", "settle", initialBalance), expectAbort(getID("refused"), insufficientCode),
		startContract("cancelled", "settle", escrow), {Cancel: new(getID("cancelled"))}, expectAbort(getID("cancelled"), "cancelled"),
		startContract("suspended", "settle", escrow), expectOpen(getID("suspended"), waitsForMessage),
		newProof(getID("suspended"), "another-carrier", "unmatched"),
		startContract("subscribed", "settle", escrow), expectOpen(getID("subscribed"), waitsForMessage),
		startContract("quoted", "settle-quoted", escrow), expectOpen(getID("quoted"), waitsForMessage),
		startContract("held", "transfer-once-fixed", heldAmount), expectOpen(getID("held"), reprisev1.WaitKind_WAIT_KIND_MIGRATION),
		// These two contracts start only when the fixture is opened.
		newProof(getID("buffered"), carrier, "buffered proof"), newArrival(getVoyage("retained"), "retained arrival"),
	}
	const freeAmount = initialBalance - priceAtWriting - 3*escrow - heldAmount
	const paidAmount = 2*priceAtWriting + 4*priceAtOpening + heldAmount
	return scenario{
		setup: setup,
		storedChecks: append(listRepetitions(setup),
			expectBalance(shipper, initialBalance-priceAtWriting), expectBalance(carrier, priceAtWriting),
			// Together these two determine the sum of the reservations.
			startContract("above-free-amount", "settle", freeAmount+1), expectAbort(getID("above-free-amount"), insufficientCode),
			startContract("free-amount", "settle", freeAmount), expectOpen(getID("free-amount"), waitsForMessage),
			step{Cancel: new(getID("free-amount"))}, expectAbort(getID("free-amount"), "cancelled"),
		),
		resumption: []step{
			newProof(getID("suspended"), carrier, "proof"), expectCommit(getID("suspended"), "proof"),
			newArrival(getVoyage("subscribed"), "arrival"), expectCommit(getID("subscribed"), "arrival"),
			startContract("buffered", "settle", escrow), expectCommit(getID("buffered"), "buffered proof"),
			startContract("retained", "settle", escrow), expectCommit(getID("retained"), "retained arrival"),
		},
		finalChecks: []step{
			newProof(getID("quoted"), carrier, "migrated"), expectCommit(getID("quoted"), "migrated"), expectCommit(getID("held"), "fixed"),
			expectBalance(shipper, initialBalance-paidAmount), expectBalance(carrier, paidAmount),
		},
	}
}

// newLockScenario has a map entry of the other group, a holder of its lock, and a waiter whose proof is buffered.
func newLockScenario(prefix string, home int) scenario {
	in := input{To: "author", Key: findKey(prefix+"note", groupCount-1-home, keyspace.Map, "notes")}
	writer, holder, waiter := findID(prefix+"writer", home), findID(prefix+"holder", home), findID(prefix+"waiter", home)
	setup := []step{
		newStart(writer, "append-note", in), newProof(writer, in.To, "a"), expectCommit(writer, "a"),
		newStart(holder, "append-note", in), expectOpen(holder, reprisev1.WaitKind_WAIT_KIND_MESSAGE),
		newStart(waiter, "append-note", in), newProof(waiter, in.To, "c"), expectOpen(waiter, reprisev1.WaitKind_WAIT_KIND_LOCK),
	}
	return scenario{
		setup: setup, storedChecks: append(listRepetitions(setup), expectNote(in.Key, "a")),
		resumption: []step{newProof(holder, in.To, "b"), expectCommit(holder, "ab"), expectCommit(waiter, "abc"), expectNote(in.Key, "abc")},
	}
}

func newScenarioForAllGroups(prefix string) (all scenario) {
	for home := range groupCount {
		groupPrefix := fmt.Sprintf("%s-%d-", prefix, home)
		all = concatenateScenarios(all, newContractScenario(groupPrefix, home), newLockScenario(groupPrefix, home))
	}
	return all
}

// newOutboxScenario is set up while group 1 is down. A deposit of group 0 then has its prepare in the outbox.
func newOutboxScenario(prefix string) scenario {
	id, account := findID(prefix, 0), findKey(prefix, 1, keyspace.Counter, "accounts")
	setup := []step{newStart(id, "deposit", input{To: account, Amount: heldAmount})}
	return scenario{setup: setup, storedChecks: append(listRepetitions(setup), expectCommit(id, heldAmount), expectBalance(account, heldAmount))}
}
