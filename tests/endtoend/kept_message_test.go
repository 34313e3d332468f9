package endtoend

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/platform"
)

func TestInvalidMessageIsKeptAndDescribed(t *testing.T) {
	t.Parallel()
	const reason = "the currency USD is unknown"
	h := startOrderingCluster(t, getNodeExecutable(), buildOrderingProgram(t))
	laterRelease := buildLaterOrderingProgram(t)
	keys := []string{h.findName("key", 0), h.findName("key", 1)}
	var receivers []client.StartRequest
	for _, key := range keys {
		receivers = append(receivers, newWaiter(h.findName("old-"+key, 0), "receive", time.Hour, "gate-"+key, key))
	}
	h.programs.startAll(receivers...)
	h.requireCommand(true, "", "deploy", laterRelease)

	for index, receiver := range receivers {
		// A leader refuses a message that is invalid for a present waiter. So a transaction of the later release holds
		// it until the receiver waits.
		key := keys[index]
		holder := newWaiter("holder-"+key, "receive", time.Hour, key, "unused")
		message := newProofFrom("carrier", key)
		message.Payload = map[string]string{"Currency": "USD"}
		h.programs.startAll(holder)
		h.programs.sendAll(message)
		h.waitForDescription(holder.ID, "unused")
		h.programs.sendAll(newProofFrom("gate", "gate-"+key))
		expectedTimeout := h.waitForDescription(receiver.ID, `["`+key).Waits[0].TimeoutTimeMicros
		h.requireCommand(true, "", "tx", "cancel", holder.ID)
		h.waitUntil("the message is rejected", func() bool {
			messages := h.waitForDescription(receiver.ID, "proofs").Waits[0].UnmatchedMessages
			return len(messages) == 1 && messages[0].RejectedOperation != nil
		})
		timeout := h.waitForDescription(receiver.ID, "proofs").Waits[0].TimeoutTimeMicros
		if timeout != expectedTimeout {
			t.Errorf("the rejection has moved the timeout from %d to %d", expectedTimeout, timeout)
		}
		text := h.requireDescription(receiver.ID, "the transaction has rejected it: "+reason, "operation 1 (rejection)")
		if strings.Count(text, "\n  group ") != 1 {
			t.Errorf("expected only the gate's message among the holds:\n%s", text)
		}
	}
	t.Run("console", func(t *testing.T) {
		b := startBrowser(t)
		baseURL := h.cluster.GetBaseURL(platform.NodeID{})
		runAction(b, chromedp.Navigate(baseURL+"/console/"+buildTransactionLink(receivers[1].ID)))
		b.waitForTexts(".message", "has rejected it", reason)
		b.waitForTexts("[data-kind=choice]:has(.badge.warning)", "choice: rejection", reason)
		b.requireCleanLog(baseURL)
	})

	// A receiver of the later release gets one message, and a migration offers the other one again.
	fresh := newWaiter("fresh", "receive", 0, keys[0])
	h.programs.startAll(fresh)
	h.requireResults("carrier", fresh)
	h.requireCommand(true, "", "deploy", laterRelease, "--migrate")
	h.requireResults("gate,carrier", receivers[1])
	exportPath := filepath.Join(t.TempDir(), "export")
	h.requireCommand(true, "", "export", receivers[1].ID, "--output", exportPath)
	requireCommand(t, true, "is verified", "verify", exportPath, "--executable", laterRelease)
}

func TestProofForAnOpenTransactionOutlastsTheDefaultTTL(t *testing.T) {
	t.Parallel()
	h := startOrderingCluster(t, buildBackdatedNode(t), buildOrderingProgram(t))
	id, legKey, unusedKey := h.findName("contract", 0), "first-leg", h.findName("no-transaction", 0)
	contract := newWaiter(id, "receive", 20*24*time.Hour, legKey, id)
	h.programs.startAll(contract)
	expiringKey := h.findName("explicit-ttl", 0)
	expiring := newProofFrom("early", expiringKey)
	expiring.TTL = 7 * 24 * time.Hour
	h.programs.sendAll(newProofFrom("early", contract.ID), newProofFrom("early", unusedKey), expiring)
	h.cluster.Stop()

	h = openOrderingCluster(t, getNodeExecutable(), h.directory)
	// The poller's sleep ends after the timers of all messages have fired.
	poller := newWaiter(h.findName("poller", 0), "receive", 0)
	poller.Input = waitSequence{Keys: []string{unusedKey, expiringKey}, Sleep: time.Millisecond}
	h.programs.startAll(poller)
	h.requireResults("early,timeout", poller)
	h.programs.sendAll(newProofFrom("leg", legKey), newProofFrom("fallback", contract.ID))
	h.requireResults("leg,early", contract)
}
