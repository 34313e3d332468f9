package engine

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/historyhash"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/program/execution"
	"github.com/gendry-freight/reprise/internal/replica/engine/accounts"
	"github.com/gendry-freight/reprise/internal/replica/engine/channel"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const initialTime = 1_800_000_000_000_000

type mapData map[string][]byte

func (d mapData) Get(address []byte) []byte { return d[string(address)] }

func (d mapData) ListAddresses(shards *keyspace.ShardSet) [][]byte { return shards.SelectAddresses(d) }

func (d mapData) Put(address, value []byte) { d[string(address)] = slices.Clone(value) }

func (d mapData) GetHash() (hash uint64) {
	for address, value := range d {
		hash += xxh3.HashString(address + string(value))
	}
	return hash
}

// cluster drives one State per group with an ideal leader: every entry is applied at once.
type cluster struct {
	testing.TB
	runtime *execution.Runtime
	states  []*State
	// next holds each group's next entry, and logs the encoded entries so far.
	next     []*enginepb.Entry
	logs     [][][]byte
	time     int64
	outcomes map[string]string
	// isCutOff holds groups whose chunks are not delivered. withholdDecisions stops certification.
	isCutOff          map[int]bool
	withholdDecisions bool
	// checksInvariants calls CheckInvariants after each entry.
	checksInvariants bool
	drawAllowances   func() (control, backlog uint32)
	// executeStep returns the next encoded step of a transaction.
	executeStep func(*home.Transaction) []byte
	applyEntry  func(state *State, encoded []byte) *Result
	// observeResult may be nil.
	observeResult func(*Result)
	// manageIntents is nil, or follows each entry and decides the transactions that await intents.
	manageIntents func(group int, entry *enginepb.Entry, result *Result)
}

func newCluster(t testing.TB, groupCount int) *cluster {
	c := &cluster{
		TB: t, runtime: execution.NewRuntime(settlement.Programs...), time: initialTime,

		logs: make([][][]byte, groupCount), outcomes: map[string]string{}, isCutOff: map[int]bool{},
	}
	c.executeStep = func(t *home.Transaction) []byte { return c.runtime.Execute(t.NewTask(t.Record)).Step }
	c.applyEntry, c.drawAllowances = applyEncoded, getDefaultAllowances
	for group := range groupCount {
		c.states = append(c.states, New(group, groupCount))
		c.states[group].AttachData(mapData{})
		c.next = append(c.next, &enginepb.Entry{DeploymentChanges: []*enginepb.DeploymentChange{
			{Digest: []byte("digest"), Manifest: c.runtime.GetManifest()}, {Digest: []byte("digest")},
		}})
	}
	return c
}

func (c *cluster) declareReadOnlyFeed() {
	for _, entry := range c.next {
		entry.Configuration = &enginepb.Configuration{Endpoints: []*enginepb.EndpointDeclaration{{Name: "fuel-price", ReadOnly: true}}}
	}
}

func (c *cluster) startTransaction(id, program string, input any, duration int64) {
	encoded, err := payload.Marshal(input)
	if err != nil {
		c.Fatal(err)
	}
	result := c.runtime.Execute(&programpb.Task{TransactionId: id, Name: program, Input: encoded})
	entry := c.next[c.getShardMap().GetHome(id)]
	entry.Starts = append(entry.Starts, &enginepb.Start{
		Id: id, Program: program, Input: encoded, Duration: duration, Deployment: 1,
		Step: &enginepb.Step{Progress: result.Step},
	})
}

func (c *cluster) depositFunds(account string, amount int64) {
	c.startTransaction("deposit-"+account, settlement.DepositProgram,
		settlement.Deposit{Account: account, Amount: amount}, 0)
	c.runUntilIdle()
}

// startContract starts a contract that reserves 100 and pays 60.
func (c *cluster) startContract(id, shipper, voyage string, duration int64) {
	c.startTransaction(id, settlement.SettleProgram,
		settlement.Contract{Shipper: shipper, Carrier: "carrier", Lane: "CNSHA-NLRTM", Base: 50, FuelLitres: 1,
			Escrow: 100, Voyage: voyage}, duration)
}

func (c *cluster) sendMessage(address []byte, sender string, ttl int64) {
	entry := c.next[c.getShardMap().GetOwner(address)]
	entry.Messages = append(entry.Messages, &enginepb.Message{
		Content: &enginepb.MessageContent{Address: address, Id: "message", Sender: sender}, Ttl: ttl,
		Digest: make([]byte, 16),
	})
}

func (c *cluster) sendProof(id, sender string) {
	c.sendMessage(keyspace.NewAddress(keyspace.Channel, settlement.ProofsChannel, id), sender, 0)
}

func (c *cluster) publishArrival(voyage string, ttl int64) {
	c.sendMessage(keyspace.NewAddress(keyspace.Topic, settlement.ArrivalsTopic, "carrier", voyage), "carrier", ttl)
}

// runUntilIdle applies entries until no group has work left.
func (c *cluster) runUntilIdle() {
	for c.runRound(); slices.ContainsFunc(c.states, func(s *State) bool {
		return c.next[s.shared.Group].SizeVT() > 0 || s.HasBacklog() || s.HasDueTimer(c.time)
	}); {
		c.runRound()
	}
}

func (c *cluster) runRound() {
	for group := range c.states {
		c.applyNext(group)
	}
	for source, state := range c.states {
		for destination := range c.states {
			if c.isCutOff[source] || c.isCutOff[destination] {
				continue
			}
			stream := state.exchange.GetStream(destination)
			for sequence := stream.LastAcknowledged + 1; sequence <= stream.LastSent; sequence++ {
				chunk := &enginepb.Chunk{Group: uint32(source), Sequence: sequence,
					Content: slices.Clone(state.exchange.GetChunk(destination, sequence))}
				c.next[destination].Chunks = append(c.next[destination].Chunks, chunk)
				c.next[source].Acknowledgments = append(c.next[source].Acknowledgments,
					&enginepb.Acknowledgment{Group: uint32(destination), Sequence: sequence})
			}
		}
	}
}

func applyEncoded(state *State, encoded []byte) *Result {
	entry := enginepb.EntryFromVTPool()
	defer entry.ReturnToVTPool()
	tables.DecodeMessage(encoded, entry)
	return state.Apply(entry)
}

func (c *cluster) newStep(t *home.Transaction) *enginepb.Step {
	return &enginepb.Step{
		Transaction: t.Number, Deployment: t.Deployment, RecordHash: t.HashRecord(t.Record),
		Progress: c.executeStep(t),
	}
}

func (c *cluster) applyNext(group int) {
	entry, next := c.next[group], &enginepb.Entry{}
	if c.states[group].HasSeenMove() {
		c.prepareMoveEntry(group, entry, next)
	}
	entry.Time = c.time
	entry.ControlAllowance, entry.BacklogAllowance = c.drawAllowances()
	c.next[group], c.logs[group] = next, append(c.logs[group], wire.Encode(entry))
	result := c.applyEntry(c.states[group], c.logs[group][len(c.logs[group])-1])
	if c.observeResult != nil {
		c.observeResult(result)
	}
	for _, t := range result.Runnable {
		next.Steps = append(next.Steps, c.newStep(t))
	}
	for _, fetch := range slices.Concat(result.Fetches, result.ResumedFetches) {
		next.FetchReplies = append(next.FetchReplies, &enginepb.FetchReply{
			Transaction: fetch.Transaction.Number,
			Choice: &programpb.Choice{Operation: fetch.Operation.Id, Number: 200, Value: []byte(`{"price":10}`),
				Signature: make([]byte, 64)},
		})
	}
	for _, t := range result.Replays {
		if !c.withholdDecisions && (c.manageIntents == nil || !t.Ending.GetAwaitsIntents()) {
			next.Decisions = append(next.Decisions, &enginepb.Decision{Transaction: t.Number, Attesters: 0b111})
		}
	}
	if c.manageIntents != nil {
		c.manageIntents(group, entry, result)
	}
	var block historypb.Block
	tables.DecodeMessage(result.EncodedBlock, &block)
	for _, outcome := range block.Outcomes {
		if _, exists := c.outcomes[outcome.Id]; exists {
			c.Fatalf("transaction %s has a second outcome", outcome.Id)
		}
		c.outcomes[outcome.Id] = "committed"
		if outcome.ErrorCode != "" {
			c.outcomes[outcome.Id] = outcome.ErrorCode
		}
	}
	if c.checksInvariants {
		testkit.RequireNoError(c, c.states[group].CheckInvariants())
		c.checkBlock(result, c.states[group].shared.Root.HistoryHash)
	}
}

// checkBlock compares the work of blockBuilder with that of the functions for a whole block.
func (c *cluster) checkBlock(result *Result, historyHash uint64) {
	block := &result.Block
	encoded := result.EncodedBlock
	if len(block.Copies) > 0 { // They precede the audits, unlike in the output of the generated encoder.
		var decoded historypb.Block
		tables.DecodeMessage(encoded, &decoded)
		encoded = wire.Encode(&decoded)
	}
	if encoded != nil && (!slices.Equal(encoded, wire.Encode(block)) ||
		block.DetailsHash != historyhash.HashDetails(block) || historyHash != historyhash.HashBlock(block)) {
		c.Fatalf("the encoding or a hash of block %d does not match its fields", block.Sequence)
	}
}

// requireOutcome expects "" for an open transaction.
func (c *cluster) requireOutcome(id, expected string) {
	c.Helper()
	if c.outcomes[id] != expected {
		c.Fatalf("transaction %s has outcome %q, expected %q", id, c.outcomes[id], expected)
	}
}

func (c *cluster) requireBalance(account string, expected int64) {
	c.Helper()
	address := keyspace.NewAddress(keyspace.Counter, settlement.AccountsCounter, account)
	if balance := accounts.DecodeCounter(c.states[keyspace.GetOwner(address,
		len(c.states))].GetValue(address)); balance != expected {
		c.Fatalf("account %s has %d, expected %d", account, balance, expected)
	}
}

// requireNoLeak lets every TTL pass and expects empty containers.
func (c *cluster) requireNoLeak() {
	c.Helper()
	// The first interval ends the transactions, the second their idle subscriptions, the third what is retained, and
	// the fourth the copies of expired messages.
	const month = 30 * 24 * 3600 * second
	for _, interval := range []int64{month, month, second, channel.ExpiredMessageRetention.Microseconds() + second} {
		c.time += interval
		c.runUntilIdle()
		// The cancellation that a deadline begins may have to repeat its checks.
		for count := 0; count < 100 && slices.ContainsFunc(c.states, (*State).HasDelayedAborts); count++ {
			c.time += home.MaxCheckInterval.Microseconds()
			c.runUntilIdle()
		}
	}
	for group, state := range c.states {
		state.registry.FlushRecords()
		getTransactions(state).ScanRecords(func(t *home.Transaction) { c.Errorf("group %d has the open transaction %v", group, t) })
		for _, container := range state.registry.ListStored() {
			describesPastMoves := container.Name == "handover.copiedHistories"
			if container.GetHash() != 0 && !describesPastMoves {
				c.Errorf("group %d: container %s is not empty", group, container.Name)
			}
		}
		testkit.RequireNoError(c, state.CheckInvariants())
	}
}

func (c *cluster) certifyTransaction(id string) {
	home := keyspace.GetHome(id, len(c.states))
	number, _ := c.states[home].home.FindTransactionNumber(id)
	c.next[home].Decisions = []*enginepb.Decision{{Transaction: number, Attesters: 0b111}}
	c.runUntilIdle()
}

// countRows takes a name from the NewState function of a role.
func countRows(s *State, tableName string) int { return s.registry.Find(tableName).GetCount() }

func getTransactions(s *State) *tables.RecordTable[home.Transaction, *home.Transaction] {
	return s.registry.Find("home.transactions").(*tables.RecordTable[home.Transaction, *home.Transaction])
}

func getMessages(s *State) *tables.RecordTable[channel.StoredMessage, *channel.StoredMessage] {
	return s.registry.Find("channel.messages").(*tables.RecordTable[channel.StoredMessage, *channel.StoredMessage])
}

func getDefaultAllowances() (control, backlog uint32) { return 100, 100 }

// randomizeAllowances also withholds either class for several entries.
func (c *cluster) randomizeAllowances(seed uint64) {
	random, allowances := rand.New(rand.NewPCG(seed, 5)), []uint32{0, 0, 0, 1, 1, 2, 40, 1000}
	c.drawAllowances = func() (control, backlog uint32) {
		return allowances[random.IntN(len(allowances))], allowances[random.IntN(len(allowances))]
	}
}
