package checker

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

const (
	never = record.Time(math.MaxInt64 / 2)
	// clockTolerance is the documented error of deadlines and TTLs.
	clockTolerance = 500 * time.Millisecond
)

// requests are all requests for one write.
type requests []*record.Write

// getEarliestEffect returns the time before which the write cannot have taken effect, or never.
func (r requests) getEarliestEffect() record.Time {
	earliest := never
	for _, write := range r {
		if write.MayHaveEffect() {
			earliest = min(earliest, write.Sent)
		}
	}
	return earliest
}

// getAcknowledgment returns the time of the first acknowledgment, or never.
func (r requests) getAcknowledgment() record.Time {
	earliest := never
	for _, write := range r {
		if write.IsAcknowledged() {
			earliest = min(earliest, write.Received)
		}
	}
	return earliest
}

// findAttempt returns a start whose input has attempt, or nil. Among identical retries it prefers the accepted one, and
// then the earliest that may have had an effect.
func (r requests) findAttempt(attempt int64) (found *record.Write) {
	for _, start := range r {
		if start.Input.Attempt == attempt && (found == nil || !found.MayHaveEffect() || start.Answer == record.Accepted) {
			found = start
		}
	}
	return found
}

// getConsumerCount returns the number of receivers that may get the channel message.
func (r requests) getConsumerCount() int {
	if len(r) == 0 {
		return 1
	}
	return max(1, int(r[0].ConsumerCount))
}

// transaction is everything that the history says about one ID.
type transaction struct {
	id      string
	starts  requests
	cancels requests
	// start is the request that took effect according to the audit, or else the first one.
	start *record.Write
	// observations are sorted by Received.
	observations []*record.Observation
	// outcome is the first report that the transaction has finished, or nil.
	outcome *record.Observation
	// drained and final are the observations from these sources, or nil.
	drained, final *record.Observation
	// fetches are sorted by Received.
	fetches []*record.Fetch
	// messages are those that were addressed to a key on which the transaction receives.
	messages []requests
}

func (t *transaction) isCommitted() bool {
	return t.outcome != nil && t.outcome.Status == record.Committed
}

// getCode returns the abort code, or "" if the transaction has not aborted.
func (t *transaction) getCode() string {
	if t.outcome == nil {
		return ""
	}
	return t.outcome.Code
}

func (t *transaction) getFetches(endpoint string) []*record.Fetch {
	return slices.DeleteFunc(slices.Clone(t.fetches), func(fetch *record.Fetch) bool { return fetch.Endpoint != endpoint })
}

// getChoice returns the earliest disclosed choice of a message or timeout, or "".
func (t *transaction) getChoice() string {
	if len(t.fetches) > 0 {
		return t.fetches[0].Request.Choice
	}
	if t.isCommitted() && t.start.Program == schema.ConsumeProgram {
		return t.outcome.Result.Choice
	}
	return ""
}

// isMatch reports whether the transaction's filter accepts the message.
func (t *transaction) isMatch(message requests) bool {
	return message[0].Sender == t.start.Input.Payee && !message[0].Malformed
}

// getEarliestResumption returns a lower bound of the time at which the transaction got past its wait for
// a message. For a program that does not wait, it is a lower bound of the start.
func (t *transaction) getEarliestResumption() record.Time {
	choice := t.getChoice()
	if choice == schema.TimeoutChoice {
		return max(t.start.Sent, t.start.Sent.AddMillis(t.start.Input.TimeoutMillis).Add(-clockTolerance))
	}
	for _, message := range t.messages {
		if message[0].ID == choice && message.getEarliestEffect() != never {
			return max(t.start.Sent, message.getEarliestEffect())
		}
	}
	return t.start.Sent
}

// getDeadlineRange returns the bounds of the time at which the deadline passed, without tolerance.
func (t *transaction) getDeadlineRange() (earliest, latest record.Time) {
	return t.start.Sent.AddMillis(t.start.DeadlineMillis), t.starts.getAcknowledgment().AddMillis(t.start.DeadlineMillis)
}

// getEffects returns the changes that the transaction's commit must have made.
func (t *transaction) getEffects() map[schema.Key]int64 {
	input := t.start.Input
	payer, payee := schema.Key{Object: schema.AccountsCounter, Name: input.Payer}, schema.Key{Object: schema.AccountsCounter, Name: input.Payee}
	effects := map[schema.Key]int64{{Object: schema.MarksCounter, Name: t.id}: 1}
	switch t.start.Program {
	case schema.DepositProgram:
		effects[payee] = input.Amount
	case schema.SettleProgram:
		effects[payer], effects[payee] = -t.outcome.Result.Payout, t.outcome.Result.Payout
	case schema.IncrementProgram:
		for _, name := range input.Keys {
			effects[schema.Key{Object: schema.SequencesMap, Name: name}] = 1
		}
	}
	return effects
}

// version is the value of a key after a commit.
type version struct {
	commit *transaction
	value  int64
}

// index is a history arranged by transaction, message and key.
type index struct {
	*record.History
	transactions []*transaction
	byID         map[string]*transaction
	messages     map[string]requests
	// versions are sorted by commit timestamp.
	versions map[schema.Key][]version
	// reads are the successful ones.
	reads  []*record.Read
	owners map[schema.Key]int
	// tokens has the empty name for the workload's own tokens.
	tokens       map[string]*validity
	restorations []*restoration
	// upgraded is when the conversion had ended. It is 0 for a history without an upgrade.
	upgraded record.Time
}

func buildIndex(history *record.History) *index {
	x := &index{
		History: history, byID: map[string]*transaction{}, messages: map[string]requests{},
		versions: map[schema.Key][]version{}, owners: map[schema.Key]int{},
	}
	for _, command := range x.getCommands(record.RaiseVersion) {
		x.upgraded = command.Ended
	}
	x.indexWrites()
	x.indexObservations()
	for _, fetch := range sortByTime(history.Fetches, func(fetch *record.Fetch) record.Time { return fetch.Received }) {
		if t := x.byID[fetch.Request.Contract]; t != nil {
			t.fetches = append(t.fetches, fetch)
		}
	}
	for _, read := range history.Reads {
		if read.Error == "" {
			x.reads = append(x.reads, read)
			for position, group := range read.Groups {
				x.owners[read.Keys[position]] = group
			}
		}
	}
	x.indexMessages()
	x.indexVersions()
	x.indexTokens()
	x.indexRestorations()
	return x
}

func sortByTime[T any](elements []T, getTime func(T) record.Time) []T {
	return slices.SortedStableFunc(slices.Values(elements), func(a, b T) int { return cmp.Compare(getTime(a), getTime(b)) })
}

func (x *index) addTransaction(t *transaction) {
	x.byID[t.id], x.transactions = t, append(x.transactions, t)
}

func (x *index) indexWrites() {
	for _, write := range sortByTime(x.Writes, func(write *record.Write) record.Time { return write.Sent }) {
		t := x.byID[write.ID]
		switch write.Kind {
		case record.Start:
			if t == nil {
				t = &transaction{id: write.ID, start: write}
				x.addTransaction(t)
				x.indexRelayedWrites(write)
			}
			t.starts = append(t.starts, write)
		case record.Cancel:
			if t != nil {
				t.cancels = append(t.cancels, write)
			}
		default:
			x.messages[write.ID] = append(x.messages[write.ID], write)
		}
	}
}

func (x *index) indexObservations() {
	for _, observation := range sortByTime(x.Observations, func(o *record.Observation) record.Time { return o.Received }) {
		t := x.byID[observation.ID]
		if t == nil {
			continue
		}
		t.observations = append(t.observations, observation)
		if t.outcome == nil && observation.IsFinished() {
			t.outcome = observation
		}
		switch observation.Source {
		case record.Drained:
			t.drained = observation
		case record.Final:
			t.final = observation
		}
		if observation.Audit != nil {
			t.start = cmp.Or(t.starts.findAttempt(observation.Audit.Attempt), t.start)
		}
	}
}

func (x *index) indexMessages() {
	byKey := map[schema.Key][]requests{}
	for _, message := range x.messages {
		key := schema.Key{Object: message[0].Name, Name: message[0].Key}
		byKey[key] = append(byKey[key], message)
	}
	for _, t := range x.transactions {
		switch input := t.start.Input; t.start.Program {
		case schema.SettleProgram:
			t.messages = slices.Concat(byKey[schema.Key{Object: schema.ProofsChannel, Name: t.id}],
				byKey[schema.Key{Object: schema.ArrivalsTopic, Name: input.Voyage}])
		case schema.ConsumeProgram:
			t.messages = byKey[schema.Key{Object: schema.QueuesChannel, Name: input.Keys[0]}]
		}
	}
}

func (x *index) indexVersions() {
	commits := slices.DeleteFunc(slices.Clone(x.transactions), func(t *transaction) bool { return !t.isCommitted() })
	slices.SortStableFunc(commits, func(a, b *transaction) int { return cmp.Compare(a.outcome.Timestamp, b.outcome.Timestamp) })
	for _, t := range commits {
		for key, delta := range t.getEffects() {
			versions := x.versions[key]
			x.versions[key] = append(versions, version{t, getLastValue(versions) + delta})
		}
	}
}

func getLastValue(versions []version) int64 {
	if len(versions) == 0 {
		return 0
	}
	return versions[len(versions)-1].value
}

// countVersions returns the number of commits on key whose timestamp is at or below timestamp.
func (x *index) countVersions(key schema.Key, timestamp int64) int {
	count, _ := slices.BinarySearchFunc(x.versions[key], timestamp+1, func(e version, target int64) int {
		return cmp.Compare(e.commit.outcome.Timestamp, target)
	})
	return count
}

// getHomeGroup returns the transaction's home, which also owns the keys that equal its ID.
func (x *index) getHomeGroup(id string) (group int, known bool) {
	group, known = x.owners[schema.Key{Object: schema.MarksCounter, Name: id}]
	return group, known
}

// isHomeGroup reports whether group is known to be the home of the transaction with the given id.
func (x *index) isHomeGroup(id string, group int) bool {
	home, known := x.getHomeGroup(id)
	return known && home == group
}

// getOutages returns the faults that removed a group's majority.
func (x *index) getOutages() []*record.Fault {
	return slices.DeleteFunc(slices.Clone(x.Faults), func(fault *record.Fault) bool { return !fault.RemovesMajority() })
}

// isDisturbed reports whether a fault other than a clock jump or except lies between start and end.
func (x *index) isDisturbed(start, end record.Time, except *record.Fault) bool {
	return slices.ContainsFunc(x.Faults, func(fault *record.Fault) bool {
		return fault != except && fault.Kind != record.ClockJump && fault.Began <= end && start <= fault.To
	})
}
