package checker

import (
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

// fixture is a small correct history that gives evidence for every claim. All times in this file and in
// the other test files are milliseconds since the start of the history.
type fixture struct {
	record.History
	// restored is the history of the cluster that was restored from the backup.
	restored *fixture
}

func toTime(millis int64) record.Time { return record.Time(1e15).AddMillis(millis) }

func newCall(millis int64) record.Call {
	return record.Call{Sent: toTime(millis), Received: toTime(millis + 1), Node: &record.Node{}}
}

func accountKey(name string) schema.Key {
	return schema.Key{Object: schema.AccountsCounter, Name: name}
}
func markKey(id string) schema.Key { return schema.Key{Object: schema.MarksCounter, Name: id} }

func (f *fixture) addWrite(millis int64, answer record.Answer, write record.Write) *record.Write {
	write.Call, write.Answer = newCall(millis), answer
	f.Writes = append(f.Writes, &write)
	return &write
}

func (f *fixture) addStart(millis int64, id, program string, input schema.Input) *record.Write {
	input.Attempt = int64(len(f.Writes) + 1)
	return f.addWrite(millis, record.Accepted, record.Write{Kind: record.Start, ID: id, Program: program, Input: input, DeadlineMillis: 1e6})
}

func (f *fixture) addContract(millis int64, id, endpoint string) *record.Write {
	return f.addStart(millis, id, schema.SettleProgram, schema.Input{Payer: "shipper", Payee: "carrier", Amount: 1000, Litres: 5, Endpoint: endpoint})
}

func (f *fixture) addProof(millis int64, answer record.Answer, id, contract string) *record.Write {
	return f.addWrite(millis, answer, record.Write{Kind: record.Send, ID: id, Name: schema.ProofsChannel, Key: contract, Sender: "carrier", TTLMillis: 1e6})
}

func (f *fixture) addFetch(millis int64, id, endpoint, choice string, serial int64) *record.Fetch {
	fetch := &record.Fetch{
		Received: toTime(millis), Endpoint: endpoint, IdempotencyKey: id + endpoint, Quote: &schema.Quote{Price: 100, Serial: millis},
		Request: schema.QuoteRequest{Contract: id, Choice: choice, NowMicros: int64(toTime(millis / 100 * 100)), Serial: serial},
	}
	f.Fetches = append(f.Fetches, fetch)
	return fetch
}

func (f *fixture) addObservation(millis int64, source record.Source, observation record.Observation) {
	observation.Call, observation.Source = newCall(millis), source
	f.Observations = append(f.Observations, &observation)
}

// addOutcome reports a commit, or an abort if code is not empty, in the stream and in the last lookups.
func (f *fixture) addOutcome(millis int64, id, code string, result schema.Result) {
	outcome := record.Observation{ID: id, Status: record.Aborted, Code: code, Result: result}
	if code == "" {
		outcome.Status, outcome.Timestamp = record.Committed, millis
	}
	for _, fetch := range f.Fetches {
		if code != "" && fetch.Request.Contract == id && fetch.MayBeProcessed() {
			outcome.SentKeys = append(outcome.SentKeys, fetch.IdempotencyKey)
		}
	}
	f.addObservation(millis, record.Stream, outcome)
	f.addObservation(50_000, record.Drained, outcome)
	outcome.Audit = &record.Audit{Attempt: f.getWrite(id).Input.Attempt, Deployment: "first", Record: []byte{1, 2}, Hash: "hash", Attesters: []uint32{2, 3, 4}}
	f.addObservation(51_000, record.Final, outcome)
}

// addSettlement adds the quote, the confirmation and the commit of a contract, from a multiple of 100 ms.
func (f *fixture) addSettlement(millis int64, id, choice string) {
	fetch := f.addFetch(millis+10, id, schema.IdempotentFeed, choice, 0)
	f.addFetch(millis+20, id, schema.ConfirmFeed, choice, fetch.Quote.Serial)
	f.addOutcome(millis+30, id, "", schema.Result{Choice: choice, NowMicros: fetch.Request.NowMicros, Serial: fetch.Quote.Serial, Payout: 500})
}

func (f *fixture) addTransaction(millis int64, id, program string, input schema.Input, result schema.Result) {
	f.addStart(millis, id, program, input)
	f.addOutcome(millis+10, id, input.ExpectedCode, result)
}

func (f *fixture) addRead(millis int64, keys []schema.Key, values ...int64) *record.Read {
	read := &record.Read{Call: newCall(millis), Keys: keys, Values: values, Groups: make([]int, len(values)), Timestamp: millis}
	f.Reads = append(f.Reads, read)
	return read
}

func (f *fixture) addStatus(millis int64, group, slot int, status record.Status) {
	status.Call = newCall(millis)
	status.Node = &record.Node{Group: group, Slot: slot}
	f.Statuses = append(f.Statuses, &status)
}

func (f *fixture) addFault(from, to int64, kind record.FaultKind, slots ...int) {
	f.Faults = append(f.Faults, &record.Fault{Kind: kind, Slots: slots, Began: toTime(from), From: toTime(from), To: toTime(to)})
}

func findFirst[T any](elements []T, isMatch func(T) bool) T {
	return elements[slices.IndexFunc(elements, isMatch)]
}

func (f *fixture) getWrite(id string) *record.Write {
	return findFirst(f.Writes, func(write *record.Write) bool { return write.ID == id })
}

func (f *fixture) getWriteAt(millis int64) *record.Write {
	return findFirst(f.Writes, func(write *record.Write) bool { return write.Sent == toTime(millis) })
}

func (f *fixture) getCancellation(id string) *record.Write {
	return findFirst(f.Writes, func(write *record.Write) bool { return write.Kind == record.Cancel && write.ID == id })
}

func (f *fixture) getRead(millis int64) *record.Read {
	return findFirst(f.Reads, func(read *record.Read) bool { return read.Sent == toTime(millis) })
}

func (f *fixture) getFetch(millis int64) *record.Fetch {
	return findFirst(f.Fetches, func(fetch *record.Fetch) bool { return fetch.Received == toTime(millis) })
}

func (f *fixture) getObservation(id string, source record.Source) *record.Observation {
	return findFirst(f.Observations, func(o *record.Observation) bool { return o.ID == id && o.Source == source })
}

// changeOutcome applies change to every report of the transaction's outcome.
func (f *fixture) changeOutcome(id string, change func(*record.Observation)) {
	for _, observation := range f.Observations {
		if observation.ID == id && observation.IsFinished() {
			change(observation)
		}
	}
}

const plainContractCount = minLatencySampleCount

func newFixture() *fixture {
	f := &fixture{}
	f.addTransaction(0, "funding", schema.DepositProgram, schema.Input{Payee: "shipper", Amount: 1e9}, schema.Result{})
	f.addContracts()
	f.addOtherPrograms()
	f.addRelays()
	f.addOutage()
	f.addTokens()
	f.addMaintenance()
	f.addInspections()
	f.addMinorFaults()
	f.addDeployments()
	f.addRestoration()
	f.addOverload()

	keys := []schema.Key{accountKey("shipper"), accountKey("carrier"), markKey("paid"), markKey("delayed"), markKey("expired"), markKey("refused"), markKey("elsewhere")}
	paid := int64(500 * (3 + plainContractCount))
	final := f.addRead(52_000, keys, 1e9-paid, paid, 1, 1, 0, 0, 1)
	final.Final, final.Groups[6] = true, 1
	f.Recoveries = []*record.Recovery{{Scenario: "all"}}
	return f
}

func (f *fixture) addContracts() {
	balances := []schema.Key{accountKey("shipper"), accountKey("carrier"), markKey("paid")}
	f.addContract(100, "paid", schema.IdempotentFeed)
	f.addContract(150, "paid", schema.IdempotentFeed).Answer = record.Conflict
	retry := f.addContract(155, "paid", schema.IdempotentFeed)
	retry.Answer, retry.Input = record.Duplicate, f.getWrite("paid").Input
	f.addObservation(200, record.Query, record.Observation{ID: "paid", Status: record.Open, Audit: &record.Audit{Attempt: 2, Record: []byte{1}}})
	f.addRead(210, balances, 1e9, 0, 0)
	f.addProof(300, record.Refused, "refused-proof", "paid")
	malformed := f.addProof(310, record.Refused, "malformed-proof", "paid")
	malformed.Malformed, malformed.Code = true, "invalid_argument"
	f.addProof(400, record.Accepted, "proof", "paid")
	f.addProof(402, record.Conflict, "proof", "paid").HasOtherPayload = true
	f.addFetch(405, "paid", schema.IdempotentFeed, "proof", 0)
	f.addSettlement(400, "paid", "proof")
	f.addRead(500, balances, 1e9-500, 500, 1)

	f.addContract(600, "forged", schema.AtMostOnceFeed).Input.Behavior = schema.Forged
	f.addProof(700, record.Accepted, "proof-of-forged", "forged")
	f.addFetch(710, "forged", schema.AtMostOnceFeed, "proof-of-forged", 0)
	f.getWrite("forged").Input.FetchTimeoutMillis = 10
	f.getWrite("forged").Input.DisablesCancellation = true
	f.addWrite(712, record.Refused, record.Write{Kind: record.Cancel, ID: "forged"}).Code = "failed_precondition"
	f.addOutcome(720, "forged", "invalid_signature", schema.Result{})

	f.addContract(730, "rejected", schema.AtMostOnceFeed)
	f.addProof(740, record.Accepted, "proof-of-rejected", "rejected")
	for millis, status := range map[int64]int{750: 429, 760: 422} {
		fetch := f.addFetch(millis, "rejected", schema.AtMostOnceFeed, "proof-of-rejected", 0)
		fetch.Status, fetch.Quote = status, nil
	}
	f.addOutcome(770, "rejected", "fetch_failed", schema.Result{})

	f.addContract(800, "cancelled", schema.IdempotentFeed)
	f.addWrite(810, record.Accepted, record.Write{Kind: record.Cancel, ID: "cancelled"})
	f.addOutcome(820, "cancelled", "cancelled", schema.Result{})
}

func (f *fixture) addOtherPrograms() {
	for index := range int64(2) {
		message := fmt.Sprint("message-", index)
		f.addWrite(900, record.Accepted, record.Write{Kind: record.Send, ID: message, Name: schema.QueuesChannel, Key: "queue", TTLMillis: 1e6})
		f.addTransaction(1000, fmt.Sprint("consumer-", index), schema.ConsumeProgram, schema.Input{Keys: []string{"queue"}}, schema.Result{Choice: message})
		f.addTransaction(1100+20*index, fmt.Sprint("increment-", index), schema.IncrementProgram,
			schema.Input{Keys: []string{"sequence"}}, schema.Result{Previous: []int64{index}})
	}
	f.addTransaction(1200, "probe", schema.ReserveProgram, schema.Input{Payer: "carrier", Amount: 500, ExpectedCode: schema.CodeRequested}, schema.Result{})
	f.addTransaction(1300, "loop", schema.MisbehaveProgram, schema.Input{ExpectedCode: "cpu_limit"}, schema.Result{})
	f.addTransaction(1400, "diverging", schema.DivergeProgram, schema.Input{DivergingSlots: []int{0}}, schema.Result{})
	f.addStart(1500, "timer", schema.ExpireProgram, schema.Input{ExpectedCode: "deadline"}).DeadlineMillis = 1000
	f.addOutcome(2510, "timer", "deadline", schema.Result{})
}

// addRelays adds a relay that commits and one that aborts, and a message for two receivers.
func (f *fixture) addRelays() {
	for _, id := range []string{"relay", "aborted-relay"} {
		f.addStart(3000, id, schema.RelayProgram, schema.Input{Keys: []string{"queue-of-" + id, "child-of-" + id}, Payee: "carrier", SleepMillis: 1000})
		f.addStart(3000, "receiver-of-"+id, schema.ConsumeProgram, schema.Input{Keys: []string{"queue-of-" + id}})
	}
	f.addOutcome(4010, "relay", "", schema.Result{})
	f.addOutcome(4020, "receiver-of-relay", "", schema.Result{Choice: schema.GetRelayedID("relay")})
	f.addChildCommit("child-of-relay")
	f.getWrite("aborted-relay").Input.ExpectedCode = schema.CodeRequested
	f.addOutcome(4010, "aborted-relay", schema.CodeRequested, schema.Result{})
	f.addWrite(4100, record.Accepted, record.Write{Kind: record.Cancel, ID: "receiver-of-aborted-relay"})
	f.addOutcome(4110, "receiver-of-aborted-relay", "cancelled", schema.Result{})

	f.addWrite(3000, record.Accepted, record.Write{Kind: record.Send, ID: "shared", Name: schema.QueuesChannel, Key: "shared-queue", TTLMillis: 1e6, ConsumerCount: 2})
	for index := range 2 {
		f.addTransaction(3100, fmt.Sprint("sharer-", index), schema.ConsumeProgram, schema.Input{Keys: []string{"shared-queue"}}, schema.Result{Choice: "shared"})
	}
}

// addChildCommit reports the commit of a transaction that a relay started, for which the history has no write.
func (f *fixture) addChildCommit(id string) {
	f.addStart(3000, id, schema.DepositProgram, schema.Input{}).Input.Attempt = 0
	f.addOutcome(4020, id, "", schema.Result{})
	f.Writes = f.Writes[:len(f.Writes)-1]
}

// addOutage takes the majority of group 0 from 5 s to 9 s.
func (f *fixture) addOutage() {
	f.addFault(5000, 9000, record.Silence, 0, 1, 2)
	f.addStart(4000, "expired", schema.ExpireProgram, schema.Input{ExpectedCode: "deadline"}).DeadlineMillis = 2000
	f.addOutcome(9100, "expired", "deadline", schema.Result{})
	f.addContract(4100, "delayed", schema.IdempotentFeed)
	f.addProof(6000, record.Unknown, "delayed-proof", "delayed")
	f.addProof(6050, record.Duplicate, "proof", "paid")
	f.addSettlement(9200, "delayed", "delayed-proof")
	f.addRead(6100, []schema.Key{accountKey("carrier")}).Error = "unavailable"
	f.addTransaction(8000, "elsewhere", schema.IncrementProgram, schema.Input{}, schema.Result{})
	f.changeOutcome("elsewhere", func(o *record.Observation) { o.Group = 1 })
	f.addRead(8100, []schema.Key{markKey("elsewhere")}, 1).Groups[0] = 1
	f.addStatus(8000, 1, 0, record.Status{Role: "follower"})
}

// addMinorFaults disables the leader twice and a follower once, and fills a disk.
func (f *fixture) addMinorFaults() {
	f.addStatus(11_000, 0, 0, record.Status{Role: "leader", Serving: true, Term: 1, AppliedIndex: 7, StateHash: "state", Alarms: signatureAlarms})
	f.addStatus(11_000, 0, 1, record.Status{Role: "follower", Term: 1, AppliedIndex: 7, StateHash: "state"})
	f.addFault(12_000, 16_000, record.Silence, 0)
	refused := f.addContract(12_100, "refused", schema.IdempotentFeed)
	refused.Answer, refused.NoForward = record.Refused, true
	f.addObservation(51_000, record.Final, record.Observation{ID: "refused", Status: record.NotFound})
	f.addTransaction(13_000, "after-silence", schema.IncrementProgram, schema.Input{}, schema.Result{})

	f.addFault(20_000, 23_000, record.Crash, 0)
	f.addTransaction(21_000, "after-crash", schema.IncrementProgram, schema.Input{}, schema.Result{})

	f.addFault(25_000, 40_000, record.Crash, 1)
	for index := range int64(plainContractCount) {
		id, millis := fmt.Sprint("plain-", index), 26_000+100*index
		f.addContract(25_000, id, schema.IdempotentFeed)
		f.addProof(millis, record.Accepted, "proof-of-"+id, id).Node = nil
		f.addSettlement(millis, id, "proof-of-"+id)
	}

	f.addFault(41_000, 42_000, record.FullDisk, 1)
	f.addStatus(41_500, 0, 1, record.Status{Role: "waiting", Reason: "no space left on device"})
}
