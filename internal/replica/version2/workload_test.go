package version2

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine"
)

// massWaiterCount waiters need more than one turn of a wake-up.
const massWaiterCount = wakeUpQuantum + 4

var (
	counters    = newAddresses(keyspace.Counter, 5)
	mapEntries  = newAddresses(keyspace.Map, 4)
	messageKeys = slices.Concat(newAddresses(keyspace.Channel, 3), newAddresses(keyspace.Topic, 2))
)

func newAddresses(kind keyspace.Kind, count int) (addresses [][]byte) {
	for index := range count {
		addresses = append(addresses, keyspace.NewAddress(kind, "name", fmt.Sprint("key-", index)))
	}
	return addresses
}

// workload gives the same random commands to an oracle and to a subject. It avoids what version 3 has deliberately
// changed: deadlocks, default TTLs, races with timeouts, and requests that wait for a prepare in its home group.
type workload struct {
	*rand.Rand
	oracle, subject *cluster
	// programs are those whose outcome has not been compared.
	programs []*program
	// dueTimes are those of the timers that may be set, in ascending order.
	dueTimes  []int64
	nameCount int
}

// program is what the steps of one transaction have done.
type program struct {
	id         string
	operations []*programpb.Operation
	// isCancelled is keyed by operation ID.
	isCancelled map[uint32]bool
	// nextLockIndex orders the locks by their index in mapEntries, which prevents deadlocks.
	nextLockIndex int
	// homeAddresses are those on which the finished transaction is prepared in its home group under version 2.
	homeAddresses [][]byte
	// childID is the ID of the last start effect that was drawn, if any.
	childID string
}

func drawElement[T any](w *workload, elements ...T) T { return elements[w.IntN(len(elements))] }

func (w *workload) drawChance(probability float64) bool { return w.Float64() < probability }

func (w *workload) newName() string {
	w.nameCount++
	return fmt.Sprint("name-", w.nameCount)
}

// drawDuration returns the duration of a timer that starts now. Two timers almost never have the same due time.
func (w *workload) drawDuration(limit time.Duration) int64 {
	duration := 1 + w.Int64N(limit.Microseconds())
	index, _ := slices.BinarySearch(w.dueTimes, w.oracle.time+duration)
	w.dueTimes = slices.Insert(w.dueTimes, index, w.oracle.time+duration)
	return duration
}

func (w *workload) listClusters() []*cluster { return []*cluster{w.oracle, w.subject} }

func (w *workload) applyEntry(group int, entry *enginepb.Entry) {
	for _, c := range w.listClusters() {
		c.applyEntry(group, proto.CloneOf(entry))
	}
}

// applyCommand applies an entry that depends on a cluster's copy of an open transaction.
func (w *workload) applyCommand(p *program, newEntry func(number uint64, t *enginepb.Transaction) *enginepb.Entry) {
	for _, c := range w.listClusters() {
		c.applyEntry(c.getHome(p.id), newEntry(c.findTransaction(p.id)))
	}
}

func (w *workload) getOwner(address []byte) int {
	return keyspace.GetOwner(address, len(w.oracle.machines))
}

func (w *workload) deployPrograms() {
	entry := &enginepb.Entry{}
	for _, digest := range []string{"first", "second"} {
		entry.DeploymentChanges = append(entry.DeploymentChanges,
			&enginepb.DeploymentChange{Digest: []byte(digest), Manifest: &programpb.Manifest{ProtocolVersion: 1}},
			&enginepb.DeploymentChange{Digest: []byte(digest)})
	}
	for group := range w.oracle.machines {
		w.applyEntry(group, entry)
	}
}

func (w *workload) runAction() {
	groupCount := len(w.oracle.machines)
	switch percentile := w.IntN(100); {
	case percentile < 10:
		p := w.addProgram(w.newName())
		w.startProgram(p, w.drawOperations(p))
	case percentile < 18:
		w.sendMessage(drawElement(w, messageKeys...), drawElement[uint32](w, 0, 0, 2, 3))
	case percentile < 22:
		w.fireNextTimer()
	case percentile < 24:
		w.resolveScheduledStarts(w.IntN(groupCount))
	case percentile < 24+15*(groupCount-1):
		source, destination := w.IntN(groupCount), w.IntN(groupCount)
		for _, c := range w.listClusters() {
			c.deliverChunks(source, destination)
		}
	case len(w.programs) > 0:
		w.advanceProgram(drawElement(w, w.programs...))
	}
}

func (w *workload) fireNextTimer() {
	if len(w.dueTimes) > 0 {
		for _, c := range w.listClusters() {
			c.advanceTime(w.dueTimes[0])
		}
		w.dueTimes = w.dueTimes[1:]
	}
}

func (w *workload) addProgram(id string) *program {
	p := &program{id: id, isCancelled: map[uint32]bool{}}
	w.programs = append(w.programs, p)
	return p
}

func (w *workload) startProgram(p *program, step *programpb.Step) {
	w.applyEntry(w.oracle.getHome(p.id), &enginepb.Entry{Starts: []*enginepb.Start{{
		Id: p.id, Program: "program", Input: []byte(w.newName()), Duration: w.drawDuration(10 * time.Minute),
		Deployment: 1, Step: &enginepb.Step{Progress: wire.Encode(step)},
	}}})
}

// resolveScheduledStarts requires that both clusters have scheduled the same starts in group.
func (w *workload) resolveScheduledStarts(group int) {
	var ids [2][]string
	for index, c := range w.listClusters() {
		sequences, starts := c.machines[group].listScheduledStarts()
		for _, start := range starts {
			ids[index] = append(ids[index], start.Id)
		}
		slices.Sort(ids[index])
		c.applyEntry(group, &enginepb.Entry{ResolvedScheduledStarts: sequences})
	}
	if !slices.Equal(ids[0], ids[1]) {
		w.subject.t.Fatalf("group %d has scheduled the starts %q, expected %q", group, ids[1], ids[0])
	}
	for _, id := range ids[0] {
		p := w.addProgram(id)
		w.startProgram(p, w.drawOperations(p))
	}
}

func (w *workload) drawAttributes(probability float64) []*programpb.Attribute {
	if !w.drawChance(probability) {
		return nil
	}
	return []*programpb.Attribute{{Name: "color", Value: drawElement(w, "red", "green")}}
}

func (w *workload) sendMessage(address []byte, consumerCount uint32) {
	id := w.newName()
	digest := sha256.Sum256([]byte(id))
	w.applyEntry(w.getOwner(address), &enginepb.Entry{Messages: []*enginepb.Message{{
		Content: &enginepb.MessageContent{
			Address: address, Id: id, Sender: drawElement(w, "alice", "bob"), Payload: []byte(w.newName()),
			Attributes: w.drawAttributes(0.7),
		},
		Ttl: w.drawDuration(time.Minute), Consumers: consumerCount, Digest: digest[:16],
	}}})
}

// startMassWakeUp sends one message to massWaiterCount new transactions.
func (w *workload) startMassWakeUp() {
	address := keyspace.NewAddress(drawElement(w, keyspace.Channel, keyspace.Topic), "mass", w.newName())
	home := w.IntN(len(w.oracle.machines))
	for waiterCount := 0; waiterCount < massWaiterCount; {
		if id := w.newName(); w.oracle.getHome(id) == home {
			p := w.addProgram(id)
			cases := []*programpb.SelectCase{{Address: address}}
			p.operations = []*programpb.Operation{{Kind: operationSelect, Cases: cases}}
			w.startProgram(p, &programpb.Step{Operations: p.operations})
			waiterCount++
		}
	}
	for _, c := range w.listClusters() {
		c.deliverAllChunks()
	}
	w.sendMessage(address, uint32(massWaiterCount-1+w.IntN(3)))
}

func hashRecord(t *enginepb.Transaction) uint64 {
	return engine.HashTask(&programpb.Task{
		Record: t.Record, KnownOperationCount: t.OperationCount, KnownCancellationCount: t.CancellationCount,
	})
}

// advanceProgram applies the command that the transaction waits for, if any, or cancels or migrates it.
func (w *workload) advanceProgram(p *program) {
	switch _, t := w.oracle.findTransaction(p.id); {
	case w.drawChance(0.03):
		w.applyEntry(w.oracle.getHome(p.id), &enginepb.Entry{Cancellations: []string{p.id}})
	case t.Phase == enginepb.Phase_PHASE_HELD || w.drawChance(0.02):
		w.applyCommand(p, func(number uint64, t *enginepb.Transaction) *enginepb.Entry {
			return &enginepb.Entry{Migrations: []*enginepb.Migration{
				{Transaction: number, Source: t.Deployment, Target: 3 - t.Deployment, RecordHash: hashRecord(t)},
			}}
		})
	case t.Phase == enginepb.Phase_PHASE_FINISHED:
		decision := &enginepb.Decision{Attesters: 0b111}
		if w.drawChance(0.05) {
			decision.Mismatch = "a replay differs"
		}
		w.applyCommand(p, func(number uint64, _ *enginepb.Transaction) *enginepb.Entry {
			decision.Transaction = number
			return &enginepb.Entry{Decisions: []*enginepb.Decision{decision}}
		})
	case t.Phase == enginepb.Phase_PHASE_RUNNING && t.Runnable:
		progress := wire.Encode(w.drawStep(p, t))
		w.applyCommand(p, func(number uint64, t *enginepb.Transaction) *enginepb.Entry {
			return &enginepb.Entry{Steps: []*enginepb.Step{
				{Transaction: number, Deployment: t.Deployment, RecordHash: hashRecord(t), Progress: progress},
			}}
		})
		if p.childID != "" {
			// Version 3 answers this PREPARE one entry later, so no other request may follow it in its chunk.
			for _, c := range w.listClusters() {
				c.deliverChunks(c.getHome(p.id), c.getHome(p.childID))
			}
		}
	}
}
