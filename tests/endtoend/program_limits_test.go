package endtoend

import (
	"fmt"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/topology"
)

const largeDocumentBytes = 60_000

func TestJobWaitsAtAFullBufferUntilAProgramDrainsIt(t *testing.T) {
	t.Parallel()
	for name, home := range map[string]int{"own group": 1, "other group": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The buffer's limit is 1/32 of the disk, and at least 1/16 of the memory.
			const bufferLimit, messageCount = 8 << 20, 220
			h := startGrowthCluster(t, localcluster.Config{
				GroupCount: 2, Environment: []string{"GOMEMLIMIT=128MiB"}, NodeArguments: []string{fmt.Sprint("--inject-disk-bytes=", 256<<20)},
			})
			queue := h.findName("queue", 1)
			producer := newJob(h.findName("producer", home), growthJob{Send: queue, ByteCount: largeDocumentBytes, RepeatCount: messageCount - 1})
			h.programs.startAll(producer)
			h.waitForLimit(producer.ID, "group 1 .* bytes of buffered messages", func() {
				if byteCount := h.getGauge(1, "reprise_buffered_message_bytes"); byteCount > bufferLimit*3/2 {
					t.Fatalf("the buffer has %d bytes, and its limit is %d", byteCount, bufferLimit)
				}
			})

			// These send for a waiter, on another channel, and as another sender.
			waiter := newJob(h.findName("waiter", 1), growthJob{Receive: []string{h.findName("waiter", 1)}})
			others := []client.StartRequest{
				waiter, newJob(h.findName("sender", home), growthJob{Send: waiter.ID}), newJob(h.findName("reporter", home), growthJob{Report: queue}),
			}
			for _, request := range others {
				h.programs.startAll(request)
			}
			proof := newDocument("proof", "documents", h.findName("early", 1), 1)
			proof.Sender = "carrier"
			h.programs.sendAll(proof)

			// The consumer sends too, under the producer's sender and channel.
			consumer := newJob(h.findName("consumer", home), growthJob{Receive: []string{queue}, Send: h.findName("results", 1), RepeatCount: messageCount - 1})
			h.programs.startAll(consumer)
			for _, request := range append(others, producer, consumer) {
				h.requireOutcome(request.ID, "")
			}
		})
	}
}

func TestPublisherWaitsAtTheOutboxOfAFailedSubscriber(t *testing.T) {
	t.Parallel()
	const maxOutboxBytes = 128 << 10
	h := startGrowthCluster(t, localcluster.Config{GroupCount: 2, Settings: topology.Settings{MaxOutboxBytes: maxOutboxBytes}})
	key, subscriber := h.findName("prices", 0), h.findName("subscriber", 1)
	h.programs.startAll(newJob(subscriber, growthJob{Subscribe: []string{key, key}}))
	_, err := h.client.Publish(h.ctx, newDocument("first", "notices", key, 1))
	h.requireNoError(err)
	stageCluster{harness: h.harness}.waitForDescription(subscriber, "first")
	h.changeGroup(1, h.cluster.Kill)

	job := growthJob{Publish: key, ByteCount: largeDocumentBytes, RepeatCount: 60, TTL: time.Millisecond}
	publisher := newJob(h.findName("publisher", 0), job)
	h.programs.startAll(publisher)
	checkOutbox := func() {
		if byteCount := h.getGauge(0, "reprise_outbox_bytes"); byteCount > 12*maxOutboxBytes {
			t.Fatalf("the outbox has %d bytes, and the limit for publications is %d", byteCount, 8*maxOutboxBytes)
		}
	}
	h.waitUntil("the outbox is full", func() bool { return h.getGauge(0, "reprise_outbox_bytes") >= 8*maxOutboxBytes })
	h.waitForLimit(publisher.ID, "group 1 has not acknowledged", checkOutbox)

	// A child's first step enters the log with its start, unless it has to wait.
	parent := h.findName("parent", 0)
	for number := 0; h.client.GetHomeGroup(parent+"-1-0") != 0; number++ {
		parent = h.findName(fmt.Sprint("parent-", number), 0)
	}
	job.RepeatCount = 0
	h.programs.startAll(newJob(parent, growthJob{ChildCount: 1, Child: &job}))
	h.requireOutcome(parent, "")
	h.waitForLimit(parent+"-1-0", "group 1 has not acknowledged", checkOutbox)

	h.changeGroup(1, h.cluster.Restart)
	h.requireOutcome(publisher.ID, "")
	h.requireOutcome(parent+"-1-0", "")
}

func TestParentWaitsAtTheLimitOfOpenTransactions(t *testing.T) {
	t.Parallel()
	const maxOpenCount, childCount = 40, 5
	h := startGrowthCluster(t, localcluster.Config{GroupCount: 2, Settings: topology.Settings{MaxOpenTransactions: maxOpenCount}})
	parent := newJob("parent", growthJob{ChildCount: childCount, Child: &growthJob{Subscribe: []string{"release"}}, RepeatCount: 50, ByteCount: 1000})
	h.programs.startAll(parent)
	h.waitForLimit(parent.ID, "open transactions", func() {
		for group := range 2 {
			if count := h.getGauge(group, "reprise_open_transactions"); count > 2*maxOpenCount {
				t.Fatalf("group %d has %d open transactions, and the limit is %d", group, count, maxOpenCount)
			}
		}
	})
	leader, err := h.cluster.FindLeader(h.ctx, h.client.GetHomeGroup(parent.ID))
	h.requireNoError(err)
	h.requireNoError(h.cluster.Kill(leader))
	_, err = h.client.Publish(h.ctx, newDocument("release", "notices", "release", 1))
	h.requireNoError(err)
	h.requireOutcome(parent.ID, "")
}

func TestHeldDocumentsDoNotCountAsBuffered(t *testing.T) {
	t.Parallel()
	// The buffer's limit is 8 MiB, and the documents have over three times that.
	h := startGrowthCluster(t, localcluster.Config{Environment: []string{"GOMEMLIMIT=128MiB"}, NodeArguments: []string{fmt.Sprint("--inject-disk-bytes=", 256<<20)}})
	contracts := h.startContracts(440, growthJob{Report: "receipts"})
	var documents, proofs []client.Message
	for _, contract := range contracts {
		documents = append(documents, newDocument("document", "documents", contract.ID, largeDocumentBytes))
		proofs = append(proofs, newDocument("proof", "documents", contract.ID, 1))
	}
	h.programs.sendAll(documents...)
	h.programs.sendAll(newDocument("early", "documents", "unknown", 1))
	h.programs.sendAll(proofs...)
	for _, contract := range contracts {
		h.requireOutcome(contract.ID, "")
	}
}
