package importtest

import (
	"compress/gzip"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/internal/format/exportfile"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/exportpb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const groupCount = 2

type mapData map[string][]byte

func (d mapData) Get(address []byte) []byte                        { return d[string(address)] }
func (d mapData) ListAddresses(shards *keyspace.ShardSet) [][]byte { return shards.SelectAddresses(d) }

func (d mapData) Put(address, value []byte) { d[string(address)] = slices.Clone(value) }
func (d mapData) GetHash() (hash uint64) {
	for address, value := range d {
		hash += xxh3.HashString(address + string(value))
	}
	return hash
}

// importGroup returns the state and the union of its batches.
func importGroup(t *testing.T, group int) (*engine.State, *exportpb.Batch) {
	file, err := os.Open(fmt.Sprintf("testdata/format-%d-group-%d.rows.gz", formatversion.Previous, group))
	testkit.RequireNoError(t, err)
	defer file.Close()
	source, err := gzip.NewReader(file)
	testkit.RequireNoError(t, err)
	state, rows := engine.New(group, groupCount), &exportpb.Batch{}
	state.AttachData(mapData{})
	testkit.RequireNoError(t, state.Import(func(add func(*exportpb.Batch) error) error {
		return exportfile.ReadBatches(source, func(batch *exportpb.Batch) error {
			testkit.RequireNoError(t, rows.UnmarshalVT(wire.Encode(batch)))
			return add(batch)
		})
	}))
	testkit.RequireNoError(t, state.CheckInvariants())
	return state, rows
}

// cluster drives the groups with ideal leaders, and with programs that return at their next step.
type cluster struct {
	*testing.T
	states [groupCount]*engine.State
	next   [groupCount]*enginepb.Entry
	time   int64
	// errorCodes has the outcome of each ended transaction, and lastChoices the choice that has preceded its last step.
	errorCodes  map[string]string
	lastChoices map[string]*programpb.Choice
}

func (c *cluster) addLeaderWork(state *engine.State, entry *enginepb.Entry) {
	numbers, _ := state.ListLeaderWork()
	for _, number := range numbers {
		switch t := state.FindTransaction(number); {
		case t.NeedsDecision():
			entry.Decisions = append(entry.Decisions, &enginepb.Decision{Transaction: number, Attesters: 0b111})
		case t.IsRunnable() && !state.IsPaused(t.Deployment):
			record := &programpb.Record{}
			testkit.RequireNoError(c, record.UnmarshalVT(t.Record))
			if len(record.Choices) > 0 {
				c.lastChoices[strings.Clone(t.Id)] = record.Choices[len(record.Choices)-1]
			}
			step := &programpb.Step{Completion: wire.Encode(&programpb.Completion{Result: []byte{0}})}
			for _, pending := range t.Pending {
				step.CancelledOperations = append(step.CancelledOperations, pending.Id)
			}
			entry.Steps = append(entry.Steps, &enginepb.Step{
				Transaction: number, Deployment: t.Deployment, RecordHash: t.HashRecord(t.Record), Progress: wire.Encode(step),
			})
		}
	}
}

func (c *cluster) applyEntry(group int) (hasWork bool) {
	state, entry := c.states[group], c.next[group]
	c.next[group] = &enginepb.Entry{}
	c.addLeaderWork(state, entry)
	hasWork = entry.SizeVT() > 0 || state.HasBacklog() || state.HasDueTimer(c.time)
	entry.Time, entry.ControlAllowance, entry.BacklogAllowance = c.time, 100, 100
	entry.ArchivedAbortCount = c.states[group].GetAbortCount() // The stored configuration has an archive.
	for _, outcome := range state.Apply(entry).Block.Outcomes {
		c.errorCodes[strings.Clone(outcome.Id)] = strings.Clone(outcome.ErrorCode)
	}
	testkit.RequireNoError(c, state.CheckInvariants())
	for destination := range groupCount {
		stream := state.GetStream(destination)
		for sequence := stream.LastAcknowledged + 1; sequence <= stream.LastSent; sequence++ {
			chunk := &enginepb.Chunk{Group: uint32(group), Sequence: sequence, Content: slices.Clone(state.GetChunk(destination, sequence))}
			acknowledgment := &enginepb.Acknowledgment{Group: uint32(destination), Sequence: sequence}
			c.next[destination].Chunks = append(c.next[destination].Chunks, chunk)
			c.next[group].Acknowledgments, hasWork = append(c.next[group].Acknowledgments, acknowledgment), true
		}
	}
	return hasWork
}

func (c *cluster) advanceTime(duration time.Duration) {
	c.time += duration.Microseconds()
	for hasWork := true; hasWork; {
		hasWork = false
		for group := range groupCount {
			hasWork = c.applyEntry(group) || hasWork
		}
	}
}

// sendMatchingMessages sends one message for each waiting SELECT of holds, and returns their number.
func (c *cluster) sendMatchingMessages(holds []*exportpb.Hold) (messageCount int) {
	for _, hold := range holds {
		request := &programpb.Operation{}
		testkit.RequireNoError(c, request.UnmarshalVT(hold.Cases))
		if len(request.Cases) == 0 {
			continue
		}
		messageCount++
		content := &enginepb.MessageContent{
			Address: request.Cases[0].Address, Sender: "auditor", Attributes: []*programpb.Attribute{{Name: "priority", Value: "high"}},
		}
		entry := c.next[keyspace.GetOwner(content.Address, groupCount)]
		entry.Messages = append(entry.Messages, &enginepb.Message{Content: content, Digest: make([]byte, 16)})
	}
	return messageCount
}

func TestStoredExportsOpenAndTheirTransactionsFinish(t *testing.T) {
	c := &cluster{T: t, errorCodes: map[string]string{}, lastChoices: map[string]*programpb.Choice{}}
	var rows [groupCount]*exportpb.Batch
	for group := range groupCount {
		c.states[group], rows[group] = importGroup(t, group)
		c.next[group], c.time = &enginepb.Entry{}, max(c.time, rows[group].Header.Time)
		if other, _ := importGroup(t, group); other.GetHash() != c.states[group].GetHash() {
			t.Fatalf("two imports of group %d have different hashes", group)
		}
	}
	c.requireValues(rows)

	// messageCounts is keyed by home group and transaction number.
	messageCounts := map[[2]uint64]int{}
	for group := range groupCount {
		for _, row := range rows[group].Transactions {
			messageCounts[[2]uint64{uint64(group), row.Number}] += c.sendMatchingMessages(row.Holds)
			if row.IsHeldAfterPanic {
				c.next[group].Cancellations = append(c.next[group].Cancellations, row.Id)
			}
			for _, pending := range row.Pending {
				if pending.Endpoint != "" {
					reply := &enginepb.FetchReply{Transaction: row.Number, Choice: &programpb.Choice{Operation: pending.Id, Number: 200}}
					c.next[group].FetchReplies = append(c.next[group].FetchReplies, reply)
				}
			}
		}
		for _, row := range rows[group].Participations {
			messageCounts[[2]uint64{uint64(row.Home), row.Number}] += c.sendMatchingMessages(row.Holds)
		}
	}
	for _, duration := range []time.Duration{time.Second, time.Minute, 7 * time.Hour, 2 * time.Hour, 1000 * time.Hour, time.Minute} {
		c.advanceTime(duration)
	}

	receiverCount := 0
	for group, state := range c.states {
		for _, row := range rows[group].Transactions {
			expectedCode, expectsEnd := "", true
			if row.IsHeldAfterPanic {
				expectedCode = abortcode.Cancelled
			} else if state.IsPaused(row.Deployment) {
				expectsEnd = false
			}
			if code, hasEnded := c.errorCodes[row.Id]; hasEnded != expectsEnd || code != expectedCode {
				t.Errorf("transaction %q has hasEnded=%t and the code %q, expected %t and %q", row.Id, hasEnded, code, expectsEnd, expectedCode)
			} else if hasEnded && code == "" && !row.IsRunnable && messageCounts[[2]uint64{uint64(group), row.Number}] > 0 {
				receiverCount++
				if status := c.lastChoices[row.Id].Status; status != programpb.ChoiceStatus_CHOICE_STATUS_OK {
					t.Errorf("the wait of transaction %q ends with %v, expected its message", row.Id, status)
				}
			}
		}
	}
	if receiverCount < 30 {
		t.Errorf("%d transactions have received a message, expected at least 30", receiverCount)
	}
	c.requireValues(rows)
}

func (c *cluster) requireValues(rows [groupCount]*exportpb.Batch) {
	for group, state := range c.states {
		for _, row := range rows[group].Values {
			stored := state.GetValue(row.Address)
			if row.Amount != 0 && engine.DecodeCounter(stored) != row.Amount || row.Amount == 0 && !slices.Equal(stored, row.Content) {
				c.Errorf("address %q has the value %q, expected %v", row.Address, stored, row)
			}
		}
	}
}
