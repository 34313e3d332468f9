package compatibility

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/client"
)

var (
	longText      = strings.Repeat("x", 20_000)
	filterOptions = client.Message{Sender: "auditor", Attributes: map[string]string{"priority": "high"}}
)

// releaseCases have open transactions in every state. caseRun.expandNames explains the names, and testdata/script the calls.
var releaseCases = []releaseCase{
	{
		name: "outcomes", auditedID: "@committed",
		setup: func(r *caseRun) {
			r.finishScript("@committed", "add $a 7; draw; sleep 1ms; fetch idempotent now; fetch non-idempotent now", "paid paid")
			r.finishScript("@failed", "add $a 1; fail refused", "aborted:refused")
			r.startScript("@cancelled", "transfer $a $b 1; select channel:#unused")
			r.cancelTransaction("@cancelled")
			r.requireValue("$a", 7)
		},
	},
	{
		name: "maps",
		setup: func(r *caseRun) {
			r.finishScript("@first", "set %kept a; set %replaced b; set %deleted c; set %long "+longText, "")
			r.finishScript("@second", "set %replaced Grüße; delete %deleted", "")
			r.requireValue("%kept", "a")
			r.requireValue("%replaced", "Grüße")
			r.requireValue("%deleted", "")
			r.requireValue("%long", longText)
		},
		resume: func(r *caseRun) { r.finishScript("@reader", "get %kept; get %deleted; get %long", "a "+longText) },
	},
	{
		name: "reservations",
		setup: func(r *caseRun) {
			r.finishScript("@deposit", "add $a 100; add $c' 5", "")
			r.suspendScript("@kept", "transfer $a $b' 30; transfer $a $b' 5; transfer $c' $b' 5; select channel:#go", "message")
			r.suspendScript("@released", "transfer $a $b' 40; select channel:#unused", "message")
			r.requireValue("$a", 100)
			r.requireValue("$b'", 0)
		},
		resume: func(r *caseRun) {
			r.finishScript("@excess", "transfer $a $d 26", "aborted:insufficient_funds")
			r.finishScript("@exact", "transfer $a $d 25", "")
			r.cancelTransaction("@released")
			r.finishScript("@freed", "transfer $a $d 40", "")
			r.sendMessage("#go", "go")
			r.requireOutcome("@kept", "go")
			r.requireValue("$a", 0)
			r.requireValue("$b'", 40)
		},
	},
	{
		name: "receivers", auditedID: "@second",
		setup: func(r *caseRun) {
			r.suspendScript("@filtered", "select filtered:#k", "message")
			// Each commit in the owner follows the preceding wait on the stream, which fixes the order of the waits.
			for _, name := range []string{"first", "second", "third"} {
				r.suspendScript("@"+name, "select channel:#k; fetch idempotent now; fetch non-idempotent now", "message")
				r.finishScript("@after"+name, "add $a 1", "")
			}
		},
		resume: func(r *caseRun) {
			for _, name := range []string{"first", "second", "third"} {
				r.sendMessage("#k", name)
				r.requireOutcome("@"+name, name+" paid paid")
			}
			r.sendWithOptions("#k", "matching", filterOptions)
			r.requireOutcome("@filtered", "matching")
		},
	},
	{
		name: "subscribers",
		setup: func(r *caseRun) {
			r.sendMessage("^seen", "old")
			r.suspendScript("@repeated", "select topic:^seen; fetch idempotent now; select topic:^seen", "message")
			r.waitForRequest("@repeated", "idempotent now")
			r.suspendScript("@first", "select topic:^k", "message")
			r.suspendScript("@second'", "select topic:^k after:8h", "message")
		},
		resume: func(r *caseRun) {
			r.finishScript("@late", "select topic:^seen", "old")
			r.sendMessage("^seen", "new")
			r.requireOutcome("@repeated", "old paid new")
			r.sendMessage("^k", "event")
			r.requireOutcome("@first", "event")
			r.requireOutcome("@second'", "event")
		},
	},
	{
		name: "selects", auditedID: "@timeout",
		setup: func(r *caseRun) {
			r.suspendScript("@channel", "select channel:#a channel:#b' topic:^c topic:^d' after:8h", "message")
			r.suspendScript("@topic", "select channel:#e channel:#f' topic:^g topic:^h'", "message")
			r.suspendScript("@timeout", "select channel:#i channel:#j' topic:^k topic:^l' after:6h", "message")
		},
		resume: func(r *caseRun) {
			r.sendMessage("#a", "winner")
			r.requireOutcome("@channel", "winner")
			r.sendMessage("#b'", "loser")
			r.finishScript("@next", "select channel:#b'", "loser")
			r.sendMessage("^g", "event")
			r.requireOutcome("@topic", "event")
			r.requireWait("@timeout", "message")
		},
		expire: func(r *caseRun) { r.requireOutcome("@timeout", "timeout") },
	},
	{
		name: "buffers",
		setup: func(r *caseRun) {
			r.sendMessage("#k", "first")
			r.finishScript("@sender", "send #k second; publish ^t event", "")
			r.sendWithOptions("#k", "matching", filterOptions)
			r.sendMessage("#k", "third")
			r.sendWithOptions("#shared", "shared", client.Message{Consumers: 3})
			r.finishScript("@consumer", "select channel:#shared", "shared")
			r.sendMessage("#consumed", "consumed")
			r.finishScript("@only", "select channel:#consumed", "consumed")
		},
		resume: func(r *caseRun) {
			r.finishScript("@reader", "select filtered:#k"+strings.Repeat("; select channel:#k", 3)+"; select topic:^t", "matching first second third event")
			r.finishScript("@second", "select channel:#shared", "shared")
			r.finishScript("@third", "select channel:#shared", "shared")
			r.finishScript("@empty", "select channel:#k channel:#shared channel:#consumed after:50ms", "timeout")
		},
	},
	{
		name: "grants",
		setup: func(r *caseRun) {
			for _, name := range []string{"kept", "returned"} {
				r.sendMessage("#"+name, name)
				r.suspendScript("@"+name, "select channel:#"+name+"; first sleep 8h | select channel:#go"+name, "sleep")
			}
		},
		resume: func(r *caseRun) {
			r.finishScript("@before", "select channel:#kept channel:#returned after:50ms", "timeout")
			r.sendMessage("#gokept", "go")
			r.requireOutcome("@kept", "kept go")
			r.cancelTransaction("@returned")
			r.finishScript("@after", "select channel:#returned; select channel:#kept after:50ms", "returned timeout")
		},
	},
	{
		name: "locks", auditedID: "@last",
		setup: func(r *caseRun) {
			r.finishScript("@writer", "set %k a", "")
			r.suspendScript("@holder", "append %k b; select channel:#go", "message")
			r.suspendScript("@second", "append %k c", "lock")
			r.finishScript("@aftersecond", "add $a 1", "")
			r.suspendScript("@reader'", "get %k", "lock")
			r.finishScript("@afterreader'", "add $a 1", "")
			r.suspendScript("@last", "append %k d", "lock")
			r.requireValue("%k", "a")
		},
		resume: func(r *caseRun) {
			r.sendMessage("#go", "go")
			r.requireOutcome("@reader'", "abc")
			r.requireOutcome("@last", "")
			r.requireValue("%k", "abcd")
		},
	},
	{
		name: "shared-locks",
		setup: func(r *caseRun) {
			r.finishScript("@initial", "set %k a", "")
			r.suspendScript("@reader'", "get %k; select channel:#go", "message")
			r.suspendScript("@upgrader", "get %k; fetch idempotent now; append %k b", "lock")
			r.waitForRequest("@upgrader", "idempotent now")
			r.requireWait("@upgrader", "lock")
		},
		resume: func(r *caseRun) {
			r.finishScript("@blocked", "set-within 50ms %k c", "aborted:lock_timeout")
			r.sendMessage("#go", "go")
			r.requireOutcome("@reader'", "a go")
			r.requireOutcome("@upgrader", "a paid")
			r.requireValue("%k", "ab")
		},
	},
	{
		name: "deadlock", auditedID: "@victim'",
		setup: func(r *caseRun) {
			r.suspendScript("@survivor", "append %a s; select channel:#go; append %b' s", "message")
			r.suspendScript("@victim'", "append %b' v; fetch idempotent now; set-within 8h %a v", "lock")
			r.waitForRequest("@victim'", "idempotent now")
		},
		expire: func(r *caseRun) {
			r.sendMessage("#go", "go")
			r.requireOutcome("@victim'", "aborted:lock_timeout")
			r.requireOutcome("@survivor", "go")
			r.requireValue("%b'", "s")
		},
	},
	{
		name: "due-timers", auditedID: "@deadline",
		setup: func(r *caseRun) {
			r.suspendScript("@sleep", "sleep 6h; add $a 1", "sleep")
			r.suspendScript("@channel", "select channel:#k after:6h", "message")
			r.suspendScript("@topic", "select topic:^k after:6h", "message")
			r.suspendScript("@holder", "set %k a; select channel:#unused", "message")
			r.suspendScript("@lock", "set-within 6h %k b", "lock")
			r.startRequest(client.StartRequest{ID: "@deadline", Program: scriptName, Input: "set %freed a; select channel:#unused", Deadline: 6 * time.Hour})
			r.requireWait("@deadline", "message")
			r.suspendScript("@successor", "append %freed b", "lock")
			r.sendWithOptions("#expired", "message", client.Message{TTL: 6 * time.Hour})
			r.sendWithOptions("^expired", "event", client.Message{TTL: 6 * time.Hour})
		},
		expire: func(r *caseRun) {
			r.requireOutcome("@sleep", "")
			r.requireOutcome("@channel", "timeout")
			r.requireOutcome("@topic", "timeout")
			r.requireOutcome("@lock", "aborted:lock_timeout")
			r.requireOutcome("@deadline", "aborted:deadline")
			r.requireOutcome("@successor", "")
			r.requireValue("%freed", "b")
			r.finishScript("@late", "select channel:#expired topic:^expired after:0s", "timeout")
			r.cancelTransaction("@holder")
		},
	},
	{
		name: "later-timers",
		setup: func(r *caseRun) {
			r.suspendScript("@sleep", "set %k a; sleep 8h", "sleep")
			r.suspendScript("@lock", "set-within 8h %k b", "lock")
			r.startRequest(client.StartRequest{ID: "@waiter", Program: scriptName, Input: "all select channel:#k after:8h | select topic:^k after:8h", Deadline: 8 * time.Hour})
			r.requireWait("@waiter", "message")
			r.sendWithOptions("#kept", "message", client.Message{TTL: 8 * time.Hour})
			r.sendWithOptions("^kept", "event", client.Message{TTL: 8 * time.Hour})
		},
		expire: func(r *caseRun) {
			r.finishScript("@late", "select channel:#kept after:0s; select topic:^kept after:0s", "message event")
			r.cancelTransaction("@sleep")
			r.requireOutcome("@lock", "")
			r.sendMessage("#k", "message")
			r.sendMessage("^k", "event")
			r.requireOutcome("@waiter", "message event")
		},
	},
	{
		name: "idempotent-requests", auditedID: "@unanswered",
		setup: func(r *caseRun) {
			r.suspendScript("@retried", "fetch idempotent now; fetch idempotent unavailable; fetch idempotent later; add $a 1", "fetch")
			r.waitForRequest("@retried", "idempotent unavailable")
			r.suspendScript("@unanswered", "set %k a; all fetch idempotent silent | select channel:#go", "fetch")
			r.waitForRequest("@unanswered", "idempotent silent")
		},
		resume: func(r *caseRun) {
			r.sendMessage("#go", "go")
			r.requireOutcome("@retried", "paid paid paid")
			r.requireOutcome("@unanswered", "paid go")
			r.requireValue("$a", 1)
		},
	},
	{
		name: "throttled-request", minFormatVersion: 3,
		setup: func(r *caseRun) {
			r.suspendScript("@payment", "fetch non-idempotent now; select channel:#go; fetch non-idempotent later", "message")
		},
		prepare: func(r *caseRun) {
			r.suspendScript("@throttled", "fetch non-idempotent throttled", "fetch")
			r.waitForRequest("@throttled", "non-idempotent throttled")
		},
		resume: func(r *caseRun) {
			r.sendMessage("#go", "go")
			r.requireOutcome("@payment", "paid go paid")
			// A new leader cannot know that the claimed attempt was refused.
			r.resolveIfHeld("@throttled", "--send")
			if r.requireOutcome("@throttled", "paid", "aborted:outcome_unknown") != "paid" {
				r.requireEarlierReleaseHasAborted("@throttled")
			}
		},
	},
	{
		name: "lost-reply",
		prepare: func(r *caseRun) {
			r.suspendScript("@payment", "add $a 1; fetch non-idempotent silent", "fetch")
			r.waitForRequest("@payment", "non-idempotent silent")
		},
		resume: func(r *caseRun) {
			r.resolveIfHeld("@payment", "--reply", bankReply)
			if r.isRestored || r.recording.FormatVersion >= 5 {
				r.requireOutcome("@payment", "paid")
				r.requireValue("$a", 1)
			} else {
				r.requireOutcome("@payment", "aborted:outcome_unknown")
				r.requireEarlierReleaseHasAborted("@payment")
			}
			if !r.isReference { // The present release holds the request of the same executable, so only an operator can give it a reply.
				r.startScript("@later", "add $b 1; fetch non-idempotent lost")
				r.resolveIfHeld("@later", "--reply", bankReply)
				r.requireOutcome("@later", "paid")
				r.requireValue("$b", 1)
			}
		},
	},
	{
		name: "paid-abort",
		setup: func(r *caseRun) {
			r.suspendScript("@payment", "fetch non-idempotent now; select channel:#unused", "message")
		},
		resume: func(r *caseRun) {
			if r.isReference && r.recording.FormatVersion < 5 {
				r.cancelTransaction("@payment")
				return
			}
			if _, err := r.client.Cancel(r.ctx, r.expandNames("@payment")); !errors.Is(err, client.ErrFailedPrecondition) {
				r.Fatalf("Cancel returned %v, expected %v", err, client.ErrFailedPrecondition)
			}
			r.requireWrite(r.client.Terminate(r.ctx, r.expandNames("@payment")))
		},
		expire: func(r *caseRun) {
			aborted, err := r.client.Wait(r.ctx, r.expandNames("@payment"))
			r.requireNoError(err)
			expectedKey := r.recording.Requests[aborted.ID+" non-idempotent now"].Key
			if len(aborted.SentRequests) != 1 || aborted.SentRequests[0].IdempotencyKey != expectedKey {
				r.Errorf("the abort lists the requests %+v, expected one with the key %q", aborted.SentRequests, expectedKey)
			}
		},
	},
	{
		name: "children", auditedID: "@open'",
		setup: func(r *caseRun) {
			r.finishScript("@finished", "start @open' select channel:#child, fetch idempotent now, start @grandchild fetch idempotent now", "")
			r.pollUntilNoError(func() error {
				_, err := r.client.DescribeTransaction(r.ctx, r.expandNames("@open'"))
				return err
			})
			r.requireWait("@open'", "message")
			r.suspendScript("@parent", "start @near add $a 1; start @far' fetch idempotent now; send #k sent; select channel:#parent", "message")
		},
		resume: func(r *caseRun) {
			r.sendMessage("#child", "go")
			r.sendMessage("#parent", "go")
			r.requireOutcome("@open'", "go paid")
			r.requireOutcome("@parent", "go")
			r.requireOutcome("@grandchild", "paid")
			r.requireOutcome("@near", "")
			r.requireOutcome("@far'", "paid")
			r.finishScript("@receiver", "select channel:#k", "sent")
		},
	},
	{
		name: "cancellations",
		setup: func(r *caseRun) {
			r.suspendScript("@disabled", "disable-cancellation; select channel:#go", "message")
			r.suspendScript("@held", "set %k a; hold", map[bool]string{true: "migration", false: "sleep"}[r.rebuiltPausedDeployment == ""])
			r.suspendScript("@successor", "append %k b", "lock")
		},
		resume: func(r *caseRun) {
			if _, err := r.client.Cancel(r.ctx, r.expandNames("@disabled")); !errors.Is(err, client.ErrFailedPrecondition) {
				r.Fatalf("Cancel returned %v, expected %v", err, client.ErrFailedPrecondition)
			}
			r.sendMessage("#go", "go")
			r.requireOutcome("@disabled", "go")
			r.cancelTransaction("@held")
			r.requireOutcome("@successor", "")
			r.requireValue("%k", "b")
		},
	},
	stagesCase,
}

// requireEarlierReleaseHasAborted accepts an abort after a lost reply only from the first three releases and their bridge. That
// ends each claimed request of a killed leader before it lets the conversion begin.
func (r *caseRun) requireEarlierReleaseHasAborted(id string) {
	r.Helper()
	if endTime := time.UnixMicro(r.lookUpTransaction(id).EndTimeMicros); r.recording.FormatVersion >= 5 || !r.isReference && endTime.After(r.upgradeEndTime) {
		r.Errorf("%s has aborted at %v, expected a hold after a restore, from format version 5, or after the upgrade at %v", id, endTime, r.upgradeEndTime)
	}
}

// resolveIfHeld waits until the transaction ends, or its request waits for an operator. The first three releases hold none.
func (r *caseRun) resolveIfHeld(id string, resolutionFlags ...string) {
	r.Helper()
	r.pollUntilNoError(func() error {
		if r.isReference && r.recording.FormatVersion < 5 || r.lookUpTransaction(id).Status != client.StatusOpen {
			return nil
		}
		for request, err := range r.client.ListUnresolvedRequests(r.ctx) {
			r.requireNoError(err)
			if request.TransactionID == r.expandNames(id) {
				if !r.isReference {
					resolutionFlags = append(resolutionFlags, "--attempt", request.Attempt)
				}
				r.runReprise(append([]string{"tx", "resolve", request.TransactionID, "--key", request.Key, r.getAddressFlag()}, resolutionFlags...)...)
				return nil
			}
		}
		return fmt.Errorf("%s is open, and has no unresolved request", id)
	})
}

// newPausedRun and newCancellationRun are outside releaseCases, because their setup must follow that of all others.
func (c *scriptCluster) newPausedRun() *caseRun {
	return &caseRun{scriptCluster: c, prefix: "paused", owner: 1}
}

func (c *scriptCluster) newCancellationRun(name string) *caseRun {
	return &caseRun{scriptCluster: c, prefix: "cancelling-" + name, owner: 1}
}

// pauseDeployment leaves one transaction of a paused deployment suspended, and one with a step that is due.
func (r *caseRun) pauseDeployment() {
	for _, name := range []string{"due", "suspended"} {
		r.startRequest(client.StartRequest{ID: "@" + name, Program: pausedScriptName, Input: "select channel:#" + name + "; fetch idempotent now"})
		r.requireWait("@"+name, "message")
	}
	for _, name := range r.listPendingCancellations() {
		r.startRequest(client.StartRequest{ID: "@" + name, Program: pausedScriptName, Input: "select channel:#" + name + "'; select channel:#last" + name + "'"})
		r.requireWait("@"+name, "message")
	}
	_, err := r.client.PauseDeployment(r.ctx, r.recording.PausedDeployment)
	r.requireNoError(err)
	r.sendMessage("#due", "early")
	r.requireWait("@due", "pause")
	for _, name := range r.listPendingCancellations() {
		r.sendMessage("#"+name+"'", "first")
		if name == "earlier" {
			r.sendMessage("#last"+name+"'", name)
		}
		r.requireNoError(r.client.CancelAsync(r.ctx, r.expandNames("@"+name), func(client.WriteResult, error) {}))
		r.pollUntilNoError(func() error {
			if !r.lookUpTransaction("@" + name).CancellationPending {
				return fmt.Errorf("%s has no pending cancellation", name)
			}
			return nil
		})
		if name == "later" {
			r.sendMessage("#last"+name+"'", name)
		}
	}
}

// listPendingCancellations names the paused transactions whose last message is earlier or later than their cancellation.
func (r *caseRun) listPendingCancellations() []string {
	if r.recording.FormatVersion < 5 { // Those releases bound the time of a cancellation.
		return nil
	}
	return []string{"earlier", "later"}
}

func (r *caseRun) resumeDeployment() {
	r.sendMessage("#suspended", "late")
	r.requireWait("@due", "pause")
	r.requireWait("@suspended", "pause")
	_, err := r.client.ResumeDeployment(r.ctx, cmp.Or(r.rebuiltPausedDeployment, r.recording.PausedDeployment))
	r.requireNoError(err)
	r.requireOutcome("@due", "early paid")
	r.requireOutcome("@suspended", "late paid")
	for _, name := range r.listPendingCancellations() {
		r.requireOutcome("@"+name, map[string]string{"earlier": "first earlier", "later": "aborted:cancelled"}[name])
	}
}

func (r *caseRun) startPayment() {
	r.finishScript("@deposit", "add $a 1", "")
	r.suspendScript("@payment", "transfer $a $b 1; select channel:#go; fetch idempotent silent", "message")
	r.sendMessage("#go", "go")
}

// beginCancellation makes a Cancel wait for a request in flight, which earlier releases do for at most 2 s.
func (r *caseRun) beginCancellation() {
	r.startPayment()
	r.waitForRequest("@payment", "idempotent silent")
	r.requireNoError(r.client.CancelAsync(r.ctx, r.expandNames("@payment"), func(client.WriteResult, error) {}))
	r.finishScript("@later", "add $c 1", "")
}

// finishCancellation accepts either outcome, because the Cancel was never acknowledged.
func (r *caseRun) finishCancellation() {
	if r.requireOutcome("@payment", "go paid", "aborted:cancelled") != "go paid" {
		r.finishScript("@freed", "transfer $a $b 1", "")
	}
	r.requireValue("$a", 0)
	r.requireValue("$b", 1)
}
