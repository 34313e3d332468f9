package engine

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/signing"
)

var restoredBank = reprise.NewEndpoint[string, struct{}]("bank")

// paymentCluster records the requests of the transaction "t".
type paymentCluster struct {
	*cluster
	// keys is indexed by body. uncertainBodies lists the requests that a leader would hold.
	keys            map[string]string
	uncertainBodies []string
}

func newPaymentCluster(t *testing.T, version uint32, run body) *paymentCluster {
	c := &paymentCluster{cluster: newCluster(t, 1), keys: map[string]string{}}
	c.runtime, c.checksInvariants = newRuntime(run), true
	c.setFormatVersion(version)
	c.applyEntry = func(state *State, encoded []byte) *Result {
		result := applyEncoded(state, encoded)
		for _, fetch := range result.Fetches {
			text := strings.Trim(string(fetch.Operation.Body), `"`)
			c.keys[text] = signing.NewIdempotencyKey("cluster", "t", fetch.Operation.Id, fetch.Operation.FetchId)
			if state.IsRequestHeld(fetch.Transaction, fetch.Operation) {
				c.uncertainBodies = append(c.uncertainBodies, text)
			}
		}
		return result
	}
	c.runUntilIdle()
	return c
}

// runEvents takes the words of script for events. Any other word is the sender of a message.
func (c *paymentCluster) runEvents(script string) *paymentCluster {
	for event := range strings.FieldsSeq(script) {
		c.time++
		switch event {
		case "start":
			c.startTransaction("t", "program", 0, 0)
		case "timeout":
			c.time += 2 * time.Hour.Microseconds()
		case "restore":
			c.restoreAndHoldTimers()
			c.time += time.Minute.Microseconds()
		case "resume":
			c.resumeAllGroups(false)
		case "repeat-upgrade":
			c.next[0].Resumption = &enginepb.Resumption{HoldsTimers: true, RepeatsUpgrade: true}
		case "raise":
			c.setFormatVersion(formatversion.Version4)
		case "deploy":
			c.next[0].DeploymentChanges = []*enginepb.DeploymentChange{
				{Digest: []byte("other"), Manifest: c.runtime.GetManifest()}, {Digest: []byte("other")}, {Digest: []byte("digest")},
			}
		case "migrate":
			migration, _ := c.findTransaction().CheckReplay(2, c.runtime.Execute(c.findTransaction().NewReplayTask()))
			c.next[0].Migrations = []*enginepb.Migration{migration}
		default:
			c.sendMessage(keyspace.NewAddress(keyspace.Channel, restoredChannel.GetName(), "t"), event, 0)
		}
		c.runUntilIdle()
	}
	return c
}

func payPayee(tx *reprise.Tx, payee string) { _, _ = restoredBank.Fetch(tx, payee) }

func receiveSender(tx *reprise.Tx) string { return restoredChannel.Key("t").Receive(tx).Sender }

// payAfterReading issues one more operation before its request if the message is late.
func payAfterReading(tx *reprise.Tx) {
	payee := receiveSender(tx)
	if tx.Now().After(time.UnixMicro(initialTime).Add(time.Minute)) {
		_, _, _ = restoredEntries.Get(tx, "penalty")
	}
	payPayee(tx, payee)
}

func isMessageLate(tx *reprise.Tx) bool {
	return tx.Select(restoredChannel.Key("t"), reprise.After(time.Hour)) == 1
}

func TestRestoredRequestHasTheKeyOfTheSourceOrIsUncertain(t *testing.T) {
	payOnce := func(tx *reprise.Tx) { payPayee(tx, receiveSender(tx)) }
	payEach := func(tx *reprise.Tx) { payOnce(tx); payOnce(tx); payOnce(tx) }
	payEachByName := func(tx *reprise.Tx) {
		for range 3 {
			sender := receiveSender(tx)
			_, _ = restoredBank.WithRequestID(sender).WithTimeout(time.Second).Fetch(tx, sender)
		}
	}
	payAfterGracePeriod := func(tx *reprise.Tx) {
		if isMessageLate(tx) {
			receiveSender(tx)
		}
		payPayee(tx, "a")
	}
	payAfterConditionalBranch := func(tx *reprise.Tx) {
		if isMessageLate(tx) {
			tx.Go(func() error { return nil })
			receiveSender(tx)
		}
		tx.Go(func() error { payOnce(tx); return nil })
		_ = tx.Wait()
	}
	payInBranches := func(tx *reprise.Tx) {
		for _, payee := range []string{"a", "b"} {
			tx.Go(func() error { tx.Select(restoredChannel.Key("t").From(payee)); payPayee(tx, payee); return nil })
		}
		_ = tx.Wait()
	}
	payWithinADay := func(tx *reprise.Tx) {
		tx.Select(restoredChannel.Key("t"), reprise.After(24*time.Hour))
		payPayee(tx, "a")
	}
	payAfterLaterGracePeriod := func(tx *reprise.Tx) { receiveSender(tx); payAfterGracePeriod(tx) }
	payWithTimeout := func(tx *reprise.Tx) { _, _ = restoredBank.WithTimeout(time.Second).Fetch(tx, receiveSender(tx)) }
	payInSequence := func(tx *reprise.Tx) { payPayee(tx, "a"); payPayee(tx, "b") }
	for name, test := range map[string]struct {
		version                             uint32
		run                                 body
		source, restored, expectedUncertain string
	}{
		"one request":                       {4, payOnce, "start a", "start restore a", ""},
		"repeated start":                    {4, payOnce, "start a", "restore start a", ""},
		"sequence without other choices":    {4, payInSequence, "start", "restore start", ""},
		"held timeout":                      {4, payAfterGracePeriod, "start timeout a", "start restore a", ""},
		"reordered messages":                {4, payEach, "start a b c", "start a restore c b", "c b"},
		"second restore":                    {4, payEach, "start a b c", "start a restore resume restore c b", "c b"},
		"one branch per message":            {4, payInBranches, "start a b", "restore start b a", ""},
		"named requests":                    {4, payEachByName, "start a b c", "start restore c b a", ""},
		"new transaction":                   {4, payEach, "start a b c", "restore resume start a b c", ""},
		"conditional branch":                {4, payAfterConditionalBranch, "start timeout a b", "start restore a b", "b"},
		"condition in the backup":           {4, payAfterConditionalBranch, "start timeout a b", "start timeout a restore b", ""},
		"deployment":                        {4, payOnce, "start a", "restore deploy start a", "a"},
		"migration":                         {4, payOnce, "start a", "start restore deploy migrate a", "a"},
		"one timed request":                 {4, payWithTimeout, "start a", "start restore a", ""},
		"later migration":                   {4, payOnce, "start a", "start restore resume deploy migrate a", ""},
		"version 3, one timed request":      {3, payWithTimeout, "start a", "start restore a", "a"},
		"version 3, repeated reading":       {3, payAfterReading, "start a", "start restore a", "a"},
		"version 3, first reading":          {3, payAfterReading, "start timeout a", "start restore resume a", "a"},
		"version 3, backup after a restore": {3, payOnce, "restore resume repeat-upgrade start a", "restore resume repeat-upgrade restore start a", ""},
		"version 3, two restores":           {3, payOnce, "restore resume start a", "restore resume restore start a", "a"},
		"version 3":                         {3, payOnce, "start raise a", "start restore a", "a"},
		"version 3, held timeout":           {3, payAfterGracePeriod, "start timeout a", "start restore a", "a"},
		"version 3, later timeout":          {3, payAfterLaterGracePeriod, "start b timeout a", "start restore b a", "a"},
		"version 3, distant timeout":        {3, payWithinADay, "start a", "start restore a", "a"},
		"unrepeated raise":                  {3, payOnce, "raise start a", "restore start a", "a"},
		"unrepeated raise, two restores":    {3, payOnce, "raise start a", "restore restore start a", "a"},
	} {
		t.Run(name, func(t *testing.T) {
			source := newPaymentCluster(t, test.version, test.run).runEvents(test.source)
			restored := newPaymentCluster(t, test.version, test.run).runEvents(test.restored)
			restored.requireOutcome("t", "committed")
			for text, key := range restored.keys {
				if key != source.keys[text] && !slices.Contains(restored.uncertainBodies, text) {
					t.Errorf("the request %q is sent under another key than in the source cluster", text)
				}
			}
			if actual := strings.Join(restored.uncertainBodies, " "); actual != test.expectedUncertain {
				t.Errorf("the uncertain requests are %q, expected %q", actual, test.expectedUncertain)
			}
		})
	}
}

func TestRepeatedStartGetsTheKeysOfItsReleaseAfterABackupOfVersion3(t *testing.T) {
	run := func(tx *reprise.Tx) { payPayee(tx, "a") }
	for source, restored := range map[string]string{
		"start": "restore start", "deploy start": "restore deploy start", "raise deploy start": "restore repeat-upgrade deploy start",
		"timeout start": "restore resume timeout start", "timeout timeout start": "restore resume timeout restore resume timeout start",
		"raise start": "restore resume repeat-upgrade start",
	} {
		expected := newPaymentCluster(t, 3, run).runEvents(source).keys["a"]
		if actual := newPaymentCluster(t, 3, run).runEvents(restored).keys["a"]; actual != expected || actual == "" {
			t.Errorf("after %q the key is %q, expected %q", restored, actual, expected)
		}
	}
}

// The source cluster may have started the child before its upgrade.
func TestRepeatedUpgradeLeavesTheKeysOfAChildUncertain(t *testing.T) {
	state := newPaymentCluster(t, 3, func(*reprise.Tx) {}).runEvents("restore repeat-upgrade resume").states[0]
	child := &Transaction{}
	child.Deployment, child.MayHaveRunInSource = 1, true
	state.chooseKeyDerivation(child, &decodedStep{hasFetchIDs: true})
	if child.UsesFetchIds || !child.HasUncertainKeys {
		t.Errorf("UsesFetchIds is %t and HasUncertainKeys is %t, expected false and true", child.UsesFetchIds, child.HasUncertainKeys)
	}
}

// The request is unsent in the backup, but the source cluster may have sent it afterwards.
func TestPendingRequestOfABackupHasAnUnknownOutcomeAtItsTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		endpoints       []*enginepb.EndpointDeclaration
		repeatsRequests bool
	}{
		"missing, send":           {nil, true},
		"missing, unknown":        {nil, false},
		"idempotent, send":        {[]*enginepb.EndpointDeclaration{{Name: "bank", Idempotent: true}}, true},
		"idempotent, unknown":     {[]*enginepb.EndpointDeclaration{{Name: "bank", Idempotent: true}}, false},
		"not idempotent, send":    {[]*enginepb.EndpointDeclaration{{Name: "bank"}}, true},
		"not idempotent, unknown": {[]*enginepb.EndpointDeclaration{{Name: "bank"}}, false},
	} {
		for _, version := range []uint32{3, 4} {
			c := newPaymentCluster(t, version, func(tx *reprise.Tx) {
				_, _ = restoredBank.WithTimeout(time.Minute).Fetch(tx, "attempt 1")
				receiveSender(tx)
			})
			c.next[0].Configuration = &enginepb.Configuration{}
			c.startTransaction("t", "program", 0, 0)
			c.runRound()
			c.next[0].FetchReplies = nil
			c.restoreAndHoldTimers()
			c.next[0].Configuration = &enginepb.Configuration{Endpoints: test.endpoints}
			c.runRound()
			c.next[0].Resumption = &enginepb.Resumption{RepeatsRequests: test.repeatsRequests}
			c.runUntilIdle()
			var record programpb.Record
			decodeMessage(c.findTransaction().Record, &record)
			if len(record.Choices) != 1 || record.Choices[0].Status != programpb.ChoiceStatus_CHOICE_STATUS_OUTCOME_UNKNOWN {
				t.Errorf("%s, version %d: the choices are %v, expected an unknown outcome", name, version, record.Choices)
			}
		}
	}
}

func TestTransactionWithoutOperationsRequiresNoDecisionAboutKeys(t *testing.T) {
	c := newPaymentCluster(t, 4, func(*reprise.Tx) {})
	c.startTransaction("t", "program", 0, 0)
	c.runRound()
	c.states[0].MarkRestored("backup")
	if operationCount := c.findTransaction().OperationCount; operationCount != 0 || c.states[0].GetRestoration().HasUncertainKeys {
		t.Errorf("the restoration is %v with %d operations, expected no uncertain keys and none", c.states[0].GetRestoration(), operationCount)
	}
}
