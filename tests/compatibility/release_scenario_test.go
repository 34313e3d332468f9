package compatibility

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
)

// phase is a part of a releaseCase.
type phase int

const (
	// phaseSetup runs on the earlier release.
	phaseSetup phase = iota
	// phaseStored repeats the setup after the upgrade: each write must be a duplicate, and each state unchanged.
	phaseStored
	// phaseResumption follows once the bank serves and the paused deployment is resumed.
	phaseResumption
	// phaseExpiry follows a restart with clocks that are clockAdvance later.
	phaseExpiry
)

// clockAdvance lies between the timers of 6 h, which must then fire, and those of 8 h, which must not.
const clockAdvance = 7 * time.Hour

// releaseCase is a set of transactions that shares no key with another one. Its functions may be nil.
type releaseCase struct {
	name             string
	minFormatVersion uint32
	// auditedID, unless empty, names a transaction whose audit is verified at the end.
	auditedID string
	// prepare runs once before setup, which is repeated.
	prepare, setup, resume, expire func(*caseRun)
}

// caseRun is a releaseCase with its transactions in the group home and its keys in the group owner.
type caseRun struct {
	*scriptCluster
	prefix      string
	home, owner int
	phase       phase
}

// newCaseRun places the keys of releaseCases[index] in the home group for distance 0, and in the other for 1.
func (c *scriptCluster) newCaseRun(index, distance int) *caseRun {
	prefix := releaseCases[index].name + []string{"-local", "-remote"}[distance]
	return &caseRun{scriptCluster: c, prefix: prefix, home: index % groupCount, owner: (index + distance) % groupCount}
}

// runPhase runs every case concurrently, with local and with remote keys.
func (c *scriptCluster) runPhase(current phase) {
	c.Helper()
	var runs sync.WaitGroup
	for index, testCase := range releaseCases {
		functions := [][]func(*caseRun){{testCase.prepare, testCase.setup}, {testCase.setup}, {testCase.resume}, {testCase.expire}}[current]
		functions = slices.DeleteFunc(functions, func(function func(*caseRun)) bool { return function == nil })
		if len(functions) == 0 || c.recording.FormatVersion < testCase.minFormatVersion {
			continue
		}
		for distance := range groupCount {
			run := c.newCaseRun(index, distance)
			runs.Go(func() {
				c.Run([]string{"setup", "stored", "resumption", "expiry"}[current]+"-"+run.prefix, func(t *testing.T) {
					run.scriptCluster, run.phase = c.bindCluster(t), current
					for _, function := range functions {
						function(run)
					}
				})
			})
		}
	}
	runs.Wait()
	if c.Failed() {
		c.FailNow()
	}
}

var placeholderPattern = regexp.MustCompile(`[@$%#^][a-z]+'?`)

// expandNames replaces @transaction, $counter, %map, #channel and ^topic by this run's IDs and keys. A trailing apostrophe
// selects the other group.
func (r *caseRun) expandNames(text string) string {
	return placeholderPattern.ReplaceAllStringFunc(text, func(placeholder string) string {
		name, isInOtherGroup := strings.CutSuffix(r.prefix+"-"+placeholder[1:], "'")
		home, owner := r.home, r.owner
		if isInOtherGroup {
			home, owner = (home+1)%groupCount, (owner+1)%groupCount
		}
		switch placeholder[0] {
		case '@':
			return findID(name, home)
		case '$':
			return findKey(name, owner, keyspace.Counter, "balances")
		case '%':
			return findKey(name, owner, keyspace.Map, "documents")
		case '#':
			return findKey(name, owner, keyspace.Channel, "orders")
		default:
			return findKey(name, owner, keyspace.Topic, "events")
		}
	})
}

func (r *caseRun) requireWrite(result client.WriteResult, err error) {
	r.Helper()
	if r.phase == phaseStored && r.recording.FormatVersion == 2 && errors.Is(err, client.ErrAlreadyUsed) {
		return // That release has stored no digest of a message.
	}
	r.requireNoError(err)
	if r.phase == phaseStored && !result.Duplicate {
		r.Fatal("the repeated write was accepted as new, expected a duplicate")
	}
}

func (r *caseRun) startRequest(request client.StartRequest) {
	r.Helper()
	request.ID, request.Input = r.expandNames(request.ID), r.expandNames(request.Input.(string))
	r.requireWrite(r.client.Start(r.ctx, request))
}

func (r *caseRun) startScript(id, script string) {
	r.Helper()
	r.startRequest(client.StartRequest{ID: id, Program: scriptName, Input: script})
}

// suspendScript starts a script, and waits until it waits for waitKind.
func (r *caseRun) suspendScript(id, script, waitKind string) {
	r.Helper()
	r.startScript(id, script)
	r.requireWait(id, waitKind)
}

func (r *caseRun) finishScript(id, script, expectedOutcome string) {
	r.Helper()
	r.startScript(id, script)
	r.requireOutcome(id, expectedOutcome)
}

func (r *caseRun) requireWait(id, waitKind string) {
	r.Helper()
	r.requireNoError(r.waitUntilSuspended(r.expandNames(id), "WAIT_KIND_"+strings.ToUpper(waitKind)))
}

// requireOutcome waits for one of expectedOutcomes: a result, or "aborted:" and a code.
func (r *caseRun) requireOutcome(id string, expectedOutcomes ...string) string {
	r.Helper()
	outcome, err := r.waitForOutcome(r.expandNames(id), expectedOutcomes...)
	r.requireNoError(err)
	return outcome
}

// sendMessage sends to a channel or topic. The payload is also the message's ID.
func (r *caseRun) sendMessage(key, payload string) {
	r.Helper()
	r.sendWithOptions(key, payload, client.Message{})
}

func (r *caseRun) sendWithOptions(key, payload string, message client.Message) {
	r.Helper()
	message.ID, message.Name, message.Key, message.Payload = payload, "orders", []string{r.expandNames(key)}, payload
	send := r.client.Send
	if key[0] == '^' {
		send, message.Name = r.client.Publish, "events"
	}
	r.requireWrite(send(r.ctx, message))
}

func (r *caseRun) cancelTransaction(id string) {
	r.Helper()
	r.requireWrite(r.client.Cancel(r.ctx, r.expandNames(id)))
	r.requireOutcome(id, "aborted:cancelled")
}

// requireValue compares a counter with an int, or a map entry with a string, which is empty for an absent one.
func (r *caseRun) requireValue(key string, expected any) {
	r.Helper()
	readKey := client.ReadKey{Counter: "balances", Key: r.expandNames(key)}
	if key[0] == '%' {
		readKey.Counter, readKey.Map = "", "documents"
	}
	snapshot, err := r.client.Read(r.ctx, readKey)
	r.requireNoError(err)
	actual := ""
	if key[0] == '$' {
		actual = strconv.FormatInt(snapshot.Values[0].Amount, 10)
	} else if err := snapshot.Values[0].Value.Decode(&actual); !errors.Is(err, client.ErrNoValue) {
		r.requireNoError(err)
	}
	if actual != fmt.Sprint(expected) {
		r.Fatalf("%+v is %q, expected %v", readKey, actual, expected)
	}
}

// waitForRequest waits until the bank has received the request of a call "fetch ARGUMENTS".
func (r *caseRun) waitForRequest(id, arguments string) {
	r.Helper()
	r.pollUntilNoError(func() error {
		if _, isKnown := r.bank.copyRequests()[r.expandNames(id)+" "+arguments]; !isKnown {
			return fmt.Errorf("the bank has no request %q of %s", arguments, r.expandNames(id))
		}
		return nil
	})
}
