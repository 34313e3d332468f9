// Package script defines the simulator's test program: an interpreter whose input lists calls of the SDK
// and whose result lists what those calls returned. Random inputs reach combinations of primitives that
// fixed programs would not.
package script

import (
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
)

// The names of the program and its objects. It also uses the accounts of package settlement.
const (
	ProgramName = "script"
	// TallyCounter only grows.
	TallyCounter = "tally"
	// WritersMap holds the ID of the transaction that last wrote each key, followed by spaces.
	WritersMap = "writers"
	// LatestMap is like WritersMap, but has no locks.
	LatestMap          = "latest"
	JobsChannel        = "jobs"
	NewsTopic          = "news"
	IdempotentEndpoint = "idempotent"
	ReadOnlyEndpoint   = "read-only"
	OneShotEndpoint    = "one-shot"
	// CodeRequestedFailure is the abort code of KindFail.
	CodeRequestedFailure = "requested_failure"
)

// Kind selects what an Instruction does, and which of its fields it uses.
type Kind int

// The kinds of instructions.
const (
	KindTransfer            Kind = iota // Reserves Amount of the account Key, and moves it to Destination unless that is empty.
	KindAddTally                        // Adds Amount to the tally Key.
	KindReadTally                       // Reads the tally Key.
	KindUpdate                          // Reads the map entry Key under an exclusive lock and writes it.
	KindUpgrade                         // Reads the map entry Key under a shared lock and writes it.
	KindDelete                          // Reads the map entry Key under an exclusive lock and deletes it.
	KindReadLocked                      // Reads the map entry Key under a shared lock.
	KindReadUnlocked                    // Reads the map entry Key without a lock.
	KindSelect                          // Waits for one of Sources, or for Duration unless that is zero.
	KindSend                            // Emits a message with the properties of Sources[0] for Amount consumers. Duration is its TTL.
	KindStart                           // Starts Child under the ID Key, with Duration until its deadline. Destination overrides the program.
	KindFetch                           // Calls the endpoint Key, with the timeout Duration unless that is zero.
	KindNow                             // Reads the time.
	KindRandom                          // Draws a number.
	KindParallel                        // Runs Branches and waits for all.
	KindRace                            // Runs Branches and cancels the others when the first has ended.
	KindFail                            // Returns an error.
	KindPanic                           // Panics.
	KindHold                            // Panics after asking to be held.
	KindDisableCancellation             // Calls DisableCancellation. Only scripted schedules use it.
	KindSetLatest                       // Writes the entry Key of LatestMap, or deletes it if Amount is zero.
	KindIsPatched                       // Calls IsPatched with the name Key.
)

// Script is the input of the program.
type Script struct {
	DisablesCancellation bool          `json:"d,omitempty"`
	Instructions         []Instruction `json:"i,omitempty"`
	// ForbidsAbort omits the call of AllowAbort. It excludes FollowUp, which is the input for StartOnAbort.
	ForbidsAbort bool    `json:"f,omitempty"`
	FollowUp     *Script `json:"o,omitempty"`
	// IsFollowUp reports the parent's ID, its abort code and its keys as the first values.
	IsFollowUp bool `json:"p,omitempty"`
	// Next is the input of the next stage.
	Next *Script `json:"n,omitempty"`
}

// maxStageFetchCount exceeds the number of fetches in any stage that continues.
const maxStageFetchCount = 1000

// FollowUpTimeout is the time until the deadline of a follow-up.
const FollowUpTimeout = time.Hour

// HasEffects reports whether the endpoint with the given name is not read-only.
func HasEffects(endpoint string) bool {
	return endpoint == IdempotentEndpoint || endpoint == OneShotEndpoint
}

// Instruction is one call of the SDK, or a few. For map entries, Duration is the lock timeout.
type Instruction struct {
	Kind        Kind            `json:"k,omitempty"`
	Key         string          `json:"y,omitempty"`
	Destination string          `json:"t,omitempty"`
	Amount      int64           `json:"a,omitempty"`
	Duration    time.Duration   `json:"d,omitempty"`
	Sources     []Source        `json:"s,omitempty"`
	Branches    [][]Instruction `json:"b,omitempty"`
	Child       *Script         `json:"c,omitempty"`
	// IsUntyped makes KindSend emit a number instead of a string. KindSelect rejects a number unless it is untyped too.
	IsUntyped bool `json:"u,omitempty"`
}

// LabelAttribute is the attribute that Source.Label matches.
const LabelAttribute = "label"

// Source is a key of the channel or the topic. An empty Sender or Label matches every message.
type Source struct {
	IsTopic bool   `json:"t,omitempty"`
	Key     string `json:"k,omitempty"`
	Sender  string `json:"s,omitempty"`
	Label   string `json:"l,omitempty"`
}

// Report is the result of the program.
type Report struct {
	Receipts []Receipt `json:"r,omitempty"`
	// The reads of the map omit those that follow the transaction's own write.
	LockedReads   []EntryRead `json:"l,omitempty"`
	UnlockedReads []EntryRead `json:"u,omitempty"`
	TallyReads    []TallyRead `json:"t,omitempty"`
	// Values holds the replies, times, random numbers and error codes. It makes the result depend on them.
	Values []any `json:"v,omitempty"`
}

// Receipt is a message that the program received from Source.
type Receipt struct {
	Source Source `json:"o"`
	ID     string `json:"i"`
	Sender string `json:"s,omitempty"`
}

// EntryRead is a read of the map. Writer is empty if the entry was absent.
type EntryRead struct {
	Key    string `json:"k"`
	Writer string `json:"w,omitempty"`
}

// TallyRead is a read of the tally.
type TallyRead struct {
	Key    string `json:"k"`
	Amount int64  `json:"a,omitempty"`
}

// FetchRequest is unique to one call of an endpoint. Its ID has the field name of the freight program's.
type FetchRequest struct {
	TransactionID string `json:"contract"`
	Number        int    `json:"number"`
}

// ListPrograms returns the script program and the freight programs. Each calls prologue before its first
// operation, so that different prologues give deployments that cannot replay each other's records.
func ListPrograms(prologue func(*reprise.Tx)) []reprise.Program {
	return []reprise.Program{
		reprise.NewProgram(ProgramName, func(tx *reprise.Tx, script Script) (Report, error) {
			if script.DisablesCancellation {
				tx.DisableCancellation()
			}
			prologue(tx)
			i := &interpreter{tx: tx, fetchCount: (tx.GetStage() - 1) * maxStageFetchCount}
			i.configureAbort(script)
			err := i.runAll(script.Instructions)
			if err == nil && script.Next != nil {
				err = tx.Continue(ProgramName, script.Next)
			}
			return i.report, err
		}),
		reprise.NewProgram(settlement.SettleProgram, func(tx *reprise.Tx, contract settlement.Contract) (settlement.Receipt, error) {
			prologue(tx)
			return settlement.Settle(tx, contract)
		}),
		reprise.NewProgram(settlement.DepositProgram, settlement.CreditDeposit),
	}
}
