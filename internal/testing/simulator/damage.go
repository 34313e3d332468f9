package simulator

import (
	"encoding/binary"
	"reflect"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/replica/datastore"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// latentDamageTimeout is when a process is restarted whose damage nothing has used, or has healed by an eviction.
const latentDamageTimeout = 6 * time.Second

// damagedBlockWindow is the number of latest history blocks of which DamagedHistory selects one.
const damagedBlockWindow = 2

// Damage names a part of a replica's memory that DamageState changes.
type Damage string

// The kinds of Damage.
const (
	// DamagedBalances raises balances consistently with their checksums, like a wrong addition.
	DamagedBalances Damage = "balances"
	// DamagedCachedValues changes the bytes of cached balances in place.
	DamagedCachedValues Damage = "cached values"
	// DamagedReservedTotals lowers the reserved amounts of counters, in the data store and in the engine.
	DamagedReservedTotals Damage = "reserved totals"
	// DamagedParticipations raises the amounts of cached reservations and prepared effects.
	DamagedParticipations Damage = "participations"
	// DamagedInputs, DamagedRecords and DamagedResults change the cached open transactions.
	DamagedInputs  Damage = "inputs"
	DamagedRecords Damage = "records"
	DamagedResults Damage = "results"
	// DamagedCells changes the stored transactions, participations and messages in place.
	DamagedCells Damage = "cells"
	// DamagedChunks changes the unacknowledged chunks in place.
	DamagedChunks Damage = "chunks"
	// DamagedStreams raises the number of chunks that were received from each group.
	DamagedStreams Damage = "streams"
	// DamagedRequests changes the bodies of the pending fetches of the cached open transactions.
	DamagedRequests Damage = "requests"
	// DamagedHistory changes one of the latest history blocks in place.
	DamagedHistory Damage = "history"
)

// Damages lists every kind of Damage.
var Damages = []Damage{
	DamagedBalances, DamagedCachedValues, DamagedReservedTotals, DamagedParticipations,
	DamagedInputs, DamagedRecords, DamagedResults, DamagedChunks, DamagedStreams, DamagedRequests, DamagedHistory,
	DamagedCells,
}

func (f *faultInjector) damageState(node *Node) {
	// Some kinds are the same on every replica, and the promises assume that two replicas are damaged differently.
	isAltered := func(other *Node) bool { return other.loss.alteration != notAltered }
	if !f.mayLoseData(node) || slices.ContainsFunc(f.groups[node.ID.Group], isAltered) {
		return
	}
	node.DamageState(drawElement(f.random, Damages...), accounts...)
	if f.drawChance(0.5) {
		f.queryDamagedNode(node)
	}
}

// queryDamagedNode reads what may be damaged, before a write or a snapshot can reveal the damage.
func (f *faultInjector) queryDamagedNode(node *Node) {
	var keys []*reprisev1.ReadKey
	for _, account := range accounts {
		keys = append(keys, &reprisev1.ReadKey{Counter: settlement.AccountsCounter, Key: account})
	}
	f.ReadAt(node, keys, func(*reprisev1.ReadResponse, *reprisev1.Error) {})
	if id := f.clients.lastOutcomeIDs[node.ID.Group]; id != "" {
		f.LookupAt(node, []string{id}, func(*reprisev1.LookupResponse, *reprisev1.Error) {})
	}
}

// DamageState changes the memory of the running replica in its next event, whether or not it leads.
// damagedAccounts matters for the kinds that concern balances.
func (n *Node) DamageState(damage Damage, damagedAccounts ...string) {
	n.recordLoss("fault: damaged " + string(damage))
	n.Post(0, func() {
		if n.state == nil {
			return
		}
		n.recordLoss("state altered", "damage", damage)
		n.loss.alteration = max(n.loss.alteration, alteredState)
		switch damage {
		case DamagedBalances, DamagedCachedValues:
			n.damageAccounts(damage, damagedAccounts)
		case DamagedReservedTotals:
			n.damageReservedTotals(damagedAccounts)
		case DamagedCells:
			n.damageCells()
		case DamagedParticipations:
			n.damageParticipations()
		case DamagedInputs, DamagedRecords, DamagedResults, DamagedRequests:
			n.damageTransactions(damage)
		case DamagedHistory:
			n.damageHistory()
		case DamagedChunks:
			n.damageChunks()
		case DamagedStreams:
			for group := range n.cluster.groups {
				n.state.GetStream(group).LastReceived += 1 + n.cluster.random.Uint64N(1000)
			}
		}
		n.Post(latentDamageTimeout, n.Crash)
	})
}

// getField returns a writable nested field, which may be unexported. The engine has no method that damages it.
func getField(value reflect.Value, names ...string) reflect.Value {
	for _, name := range names {
		field := reflect.Indirect(value).FieldByName(name)
		value = reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()
	}
	return value
}

func (n *Node) flipBit(content []byte) []byte {
	if random := n.cluster.random; len(content) > 0 {
		content[random.IntN(len(content))] ^= 1 << random.IntN(8)
	}
	return content
}

func (n *Node) damageAccounts(damage Damage, damagedAccounts []string) {
	for _, account := range damagedAccounts {
		if address := newAccountAddress(account); damage == DamagedCachedValues {
			n.flipBit(n.data.(*datastore.Store).View(address))
		} else {
			n.addToStoredCounter(address, 1000+n.cluster.random.Int64N(1<<30), 0)
		}
	}
}

// addToStoredCounter changes a counter consistently with its checksum.
func (n *Node) addToStoredCounter(address []byte, amountDelta, reservedDelta int64) {
	stored := n.data.Get(address)
	amount, amountLength := binary.Uvarint(stored)
	reserved, _ := binary.Uvarint(stored[max(0, amountLength):])
	damaged := binary.AppendUvarint(nil, amount+uint64(amountDelta))
	if remaining := int64(reserved) + reservedDelta; remaining != 0 {
		damaged = binary.AppendUvarint(damaged, uint64(remaining))
	}
	n.data.Put(address, damaged)
}

func (n *Node) damageReservedTotals(damagedAccounts []string) {
	for _, account := range damagedAccounts {
		n.addToStoredCounter(newAccountAddress(account), 0, -1-n.cluster.random.Int64N(100))
	}
	for _, account := range getField(reflect.ValueOf(n.state), "accounts", "accounts").Seq2() {
		reserved := getField(account, "Reserved")
		reserved.SetInt(reserved.Int() - 1 - n.cluster.random.Int64N(100))
	}
}

// listCachedRecords returns the decoded records of one of the state's tables.
func (n *Node) listCachedRecords(roleName, tableName string) (records []reflect.Value) {
	for _, slot := range getField(reflect.ValueOf(n.state), roleName, tableName, "Cached", "slots").Seq2() {
		if record := getField(slot, "value"); !record.IsNil() {
			records = append(records, record)
		}
	}
	return records
}

func (n *Node) damageCells() {
	for _, names := range [][2]string{{"home", "transactions"}, {"holds", "participations"}, {"channel", "messages"}} {
		for _, chunk := range getField(reflect.ValueOf(n.state), names[0], names[1], "Cells", "cells", "chunks").Seq2() {
			slotSize := int(getField(chunk, "slotSize").Int())
			for slot := range slices.Chunk(getField(chunk, "bytes").Bytes(), max(1, slotSize)) {
				n.flipBit(slot)
			}
		}
	}
}

func (n *Node) damageParticipations() {
	participations := n.listCachedRecords("holds", "participations")
	for _, transaction := range n.listCachedRecords("home", "transactions") {
		participations = append(participations, getField(transaction, "local"))
	}
	for _, participation := range participations {
		for _, names := range [][2]string{{"Holds", "Amount"}, {"Effects", "Delta"}} {
			for _, element := range getField(participation, names[0]).Seq2() {
				amount := getField(element, names[1])
				amount.SetInt(amount.Int() + 1 + n.cluster.random.Int64N(1000))
			}
		}
	}
}

// damageTransactions changes copies of the fields, which share memory with log entries.
func (n *Node) damageTransactions(damage Damage) {
	for _, record := range n.listCachedRecords("home", "transactions") {
		t := record.Interface().(*engine.Transaction)
		// These kinds always reach the table and the next snapshot. The others may stay in the cache.
		if damage == DamagedInputs || damage == DamagedRequests {
			n.state.FindTransaction(t.Number)
			t.Modified = true
		}
		switch {
		case damage == DamagedInputs:
			t.Input = n.flipBit(slices.Clone(t.Input))
		case damage == DamagedRecords:
			t.Record = n.flipBit(slices.Clone(t.Record))
			getField(record, "recordBuffer").SetZero()
		case damage == DamagedRequests:
			for _, operation := range t.Pending {
				operation.Body = n.flipBit(slices.Clone(operation.Body))
			}
		case t.Ending != nil:
			t.Ending.Result = n.flipBit(slices.Clone(t.Ending.Result))
		}
	}
}

func (n *Node) damageChunks() {
	for group := range n.cluster.groups {
		stream := n.state.GetStream(group)
		for sequence := stream.LastAcknowledged + 1; sequence <= stream.LastSent; sequence++ {
			n.flipBit(n.state.GetChunk(group, sequence))
		}
	}
}

func (n *Node) damageHistory() {
	blocks := getField(reflect.ValueOf(n.history), "tail", "blocks")
	if blockCount := blocks.Len(); blockCount > 0 {
		block := blocks.Index(blockCount - 1 - n.cluster.random.IntN(min(blockCount, damagedBlockWindow)))
		n.flipBit(getField(block, "encoded").Bytes())
	}
}
