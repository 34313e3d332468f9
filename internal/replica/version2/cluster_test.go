package version2

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

const initialTime = 1_800_000_000_000_000

// cluster does the work of the leaders of all groups. Its time advances only in advanceTime.
type cluster struct {
	t        testing.TB
	machines []machine
	// outcomes describes each ended transaction.
	outcomes     map[string]string
	time, margin int64
	// entryTimes has the time of each group's last entry.
	entryTimes []int64
	// beforeEntry, unless nil, may replace the machine of group.
	beforeEntry func(group int, entry *enginepb.Entry)
}

func newCluster(t testing.TB, groupCount int, margin int64, newMachine func(group, groupCount int) machine) *cluster {
	c := &cluster{t: t, outcomes: map[string]string{}, time: initialTime, margin: margin}
	for group := range groupCount {
		c.machines, c.entryTimes = append(c.machines, newMachine(group, groupCount)), append(c.entryTimes, c.time)
	}
	return c
}

func (c *cluster) getHome(id string) int { return keyspace.GetHome(id, len(c.machines)) }

func (c *cluster) findTransaction(id string) (uint64, *enginepb.Transaction) {
	return c.machines[c.getHome(id)].findTransaction(id)
}

func (c *cluster) applyEntry(group int, entry *enginepb.Entry) {
	if c.beforeEntry != nil {
		c.beforeEntry(group, entry)
	}
	entry.Time, entry.LatestTime, entry.ElapsedTime = c.time, c.time+c.margin, c.time-c.entryTimes[group]
	entry.TimerBudget, c.entryTimes[group] = 1<<20, c.time
	encoded, err := c.machines[group].applyEntry(entry)
	testkit.RequireNoError(c.t, err)
	block := decodeNew[historypb.Block](encoded)
	for index, outcome := range block.Outcomes {
		audit := decodeNew[historypb.Audit](block.Audits[index])
		record := describeRecord(audit.Record)
		// The home group no longer prepares, so timestamps differ.
		outcome.Timestamp, audit.Record = min(outcome.Timestamp, 1), nil
		c.outcomes[outcome.Id] += fmt.Sprintf("outcome {%v}, audit {%v}, record %s", outcome, audit, record)
	}
	// The versions divide a wake-up into turns differently, so no command is applied before it has ended.
	if c.machines[group].hasWakeUps() {
		c.applyEntry(group, &enginepb.Entry{WakeBudget: 1})
	}
}

// deliverChunks applies all chunks that source has for destination, and reports whether there were any.
func (c *cluster) deliverChunks(source, destination int) bool {
	stream := c.machines[source].getStream(destination)
	receivedCount := c.machines[destination].getStream(source).LastReceived
	entry := &enginepb.Entry{
		Acknowledgments: []*enginepb.Acknowledgment{{Group: uint32(source), Sequence: stream.LastReceived}},
	}
	for sequence := receivedCount + 1; sequence <= stream.LastSent; sequence++ {
		content := c.machines[source].getChunk(destination, sequence)
		chunk := &enginepb.Chunk{Group: uint32(source), Sequence: sequence, Content: content}
		entry.Chunks = append(entry.Chunks, chunk)
	}
	if len(entry.Chunks) == 0 {
		return false
	}
	c.applyEntry(destination, entry)
	return true
}

func (c *cluster) deliverAllChunks() {
	for hasDelivered := true; hasDelivered; {
		hasDelivered = false
		for source := range c.machines {
			for destination := range c.machines {
				hasDelivered = c.deliverChunks(source, destination) || hasDelivered
			}
		}
	}
}

// advanceTime fires the timers up to time while no chunk is in flight, because version 3 has changed the result of
// a race with a timeout.
func (c *cluster) advanceTime(time int64) {
	c.deliverAllChunks()
	c.time = time
	for group := range c.machines {
		c.applyEntry(group, &enginepb.Entry{})
	}
	c.deliverAllChunks()
}

// describeTransaction omits what the versions number differently.
func (c *cluster) describeTransaction(id string) string {
	_, t := c.findTransaction(id)
	if t == nil {
		return c.outcomes[id]
	}
	description := fmt.Sprintf("%v on deployment %d, runnable %t, %d operations, %d cancellations, record %s",
		t.Phase, t.Deployment, t.Runnable, t.OperationCount, t.CancellationCount, describeRecord(t.Record))
	for _, pending := range t.Pending {
		description += fmt.Sprintf(", pending %d %v %q", pending.Id, pending.Kind, pending.Body)
	}
	return description
}

// describeRecord sorts the choices, because the versions order the answers to one command differently. The order
// between commands is compared nevertheless, since each is followed by a comparison.
func describeRecord(encoded []byte) string {
	var lines []string
	for _, choice := range decodeNew[programpb.Record](encoded).Choices {
		if choice.Kind == operationSelect {
			choice.Number = min(choice.Number, 1) // The sequence of a publication.
		}
		lines = append(lines, fmt.Sprintf("\n\toperation %d, status %d, message %s: %x",
			choice.Operation, choice.Status, choice.MessageId, wire.Encode(choice)))
	}
	slices.Sort(lines)
	return strings.Join(lines, "")
}
