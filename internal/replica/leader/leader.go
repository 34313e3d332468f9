// Package leader does what only the leader of a group does: it admits writes, executes steps, sends
// fetches, collects attestations, streams chunks to other groups and serves reads.
//
// A Leader exists for one term, from the moment that all earlier entries are applied. It holds no state
// that matters afterwards: it only proposes commands, which Apply validates, and acts on applied state.
// Nothing therefore leaves the node before its cause is committed, and outputGate holds it back until a peer
// has confirmed that state.
package leader

import (
	"log/slog"
	"time"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/datastore"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/replica/groupclock"
	"github.com/gendry-freight/reprise/internal/replica/history"
	"github.com/gendry-freight/reprise/internal/replica/peers"
	"github.com/gendry-freight/reprise/internal/replica/taskqueue"
)

// tickInterval is the precision of deadlines and timeouts on an idle group.
const tickInterval = 10 * time.Millisecond

// Log is the leader's side of consensus.
type Log interface {
	// Propose appends an entry. Accepted entries are applied in order and without gaps, or the term ends.
	Propose(data []byte) error
	// ReadIndex calls done once everything committed before the call is applied.
	ReadIndex(done func(error))
	// GetLease returns the lease of the term.
	GetLease() *platform.Lease
}

// Settings are the operator's choices. Every field must be positive.
type Settings struct {
	AttestationTimeout  time.Duration
	BatchInterval       time.Duration
	MaxOpenTransactions int
	MaxBacklog          int
	MaxOutboxBytes      int
}

// Config holds the dependencies of a Leader.
type Config struct {
	ClusterID  string
	Self       platform.NodeID
	GroupCount int
	Settings   Settings
	Loop       platform.Loop
	Log        Log
	State      *engine.State
	// Data is the State's data store.
	Data    *datastore.Store
	History *history.Store
	Clock   *groupclock.Clock
	Peers   *peers.Directory
	// Tasks is closed with the Leader.
	Tasks   *taskqueue.Queue
	Fetcher platform.Fetcher
	Logger  *slog.Logger
	// FormatVersion is written into each entry. It is at least the State's.
	FormatVersion uint32
	// SelectBackupSlot returns the replica that should write the checkpoint of a backup.
	SelectBackupSlot func() int
	// DescribeMember returns the health and the distance of the replica in slot.
	DescribeMember func(slot int) Member
}

// Leader is confined to the loop.
type Leader struct {
	Config
	closed bool

	outputs    outputGate
	proposer   proposer
	admission  admission
	steps      stepScheduler
	fetches    fetchScheduler
	fetchGate  fetchGate
	decisions  decisionCollector
	streams    streamManager
	reads      readServer
	congestion congestionControl
	releases   releaseManager
	backups    backupManager
}

// New starts leading, and resumes whatever the previous leader left unfinished.
func New(config Config) *Leader {
	l := &Leader{Config: config}
	l.outputs.isEnabled = config.FormatVersion >= formatversion.Confirmations
	l.Fetcher = confirmedFetcher{config.Fetcher, l.AwaitConfirmation}
	l.proposer.attachLeader(l)
	l.auditInheritedState()
	l.admission.attachLeader(l)
	l.steps.attachLeader(l)
	l.fetches.attachLeader(l)
	l.decisions.attachLeader(l)
	l.fetchGate = fetchGate{config: &l.Config, held: map[fetchKey]heldFetch{}, reportMismatch: l.abortMismatchedFetch}
	l.streams.attachLeader(l)
	l.reads.attachLeader(l)
	l.congestion.attachLeader(l)
	l.releases.attachLeader(l)
	l.backups.attachLeader(l)

	transactions, scheduledStarts := l.State.ListLeaderWork()
	for _, number := range transactions {
		t := l.State.FindTransaction(number)
		l.steps.scheduleStep(t)
		l.backups.resumeFetches(t)
		l.decisions.requestReplay(number)
	}
	for _, sequence := range scheduledStarts {
		l.admission.admitScheduledStart(sequence)
	}
	l.handleTick()
	return l
}

// scheduleCallback is Loop.After for the lifetime of the Leader.
func (l *Leader) scheduleCallback(delay time.Duration, callback func()) {
	l.Loop.After(delay, func() {
		if !l.closed {
			callback()
		}
	})
}

func (l *Leader) handleTick() {
	now := l.Loop.Now()
	l.proposer.handleTick(now)
	if now-l.proposer.lastProposeTime >= tickInterval {
		l.fetches.renewCredit()
	}
	l.decisions.handleTick(now)
	l.fetchGate.handleTick(now)
	l.streams.handleTick(now)
	l.reads.handleTick(now)
	l.congestion.handleTick()
	l.releases.handleTick(now)
	l.scheduleCallback(tickInterval, l.handleTick)
}

// HandleApplied must be called for each applied entry that has a payload, after its block was appended
// to the history. stateHash is State.GetAttestedHash.
func (l *Leader) HandleApplied(index uint64, entry *enginepb.Entry, result *engine.Result, stateHash uint64) {
	// The gate comes first, so that the outputs of the others wait for this entry.
	l.outputs.isEnabled = l.State.GetFormatVersion() >= formatversion.Confirmations
	l.outputs.handleApplied(indexedHash{index, stateHash}, l.Data.GetHash())
	l.congestion.handleApplied()
	l.admission.handleApplied(l.proposer.handleApplied(entry), result)
	l.steps.handleApplied(entry, result)
	l.releases.handleApplied(entry, result)
	l.backups.handleApplied(entry)
	l.fetchGate.appliedIndex = index
	l.fetches.handleApplied(entry, result)
	l.fetchGate.reviewEarlyAttestations()
	l.decisions.handleApplied(index, entry, result, stateHash)
	l.streams.handleApplied()
	l.reads.handleApplied(result)
}

// Receive handles the parts of a frame that are meant for a leader. leaderChanged tells whether the
// frame named a new leader of the sender's group.
func (l *Leader) Receive(from platform.NodeID, frame *peerpb.Frame, leaderChanged bool) {
	if from.Group == l.Self.Group {
		if frame.Confirmation != nil && from != l.Self {
			l.outputs.receiveConfirmation(indexedHash{frame.Confirmation.Index, frame.Confirmation.Hash})
		}
		for _, attestation := range frame.FetchAttestations {
			l.fetchGate.receiveAttestation(from.Slot, attestation)
		}
		for _, attestation := range frame.Attestations {
			l.decisions.receiveAttestation(from.Slot, attestation)
		}
	} else {
		l.backups.observeEpoch(frame.BackupEpoch)
		l.streams.receiveFrame(from, frame, leaderChanged)
	}
	for _, request := range frame.ReadRequests {
		l.reads.receiveRequest(from, request)
	}
}

// Flush sends what the last batch of loop events has produced.
func (l *Leader) Flush() {
	l.admission.flushWrites()
	l.steps.flushTasks()
	l.Tasks.Flush()
	l.fetches.startQueuedFetches()
	l.streams.flushStreams()
	l.proposer.flushProposals()
}

// Close ends the term. Unfinished requests are answered as refused or of unknown outcome.
func (l *Leader) Close() {
	l.closed = true
	l.outputs.close()
	l.Tasks.Close()
	l.admission.close()
	l.proposer.close()
	l.releases.close()
	l.reads.close()
	// A query that is still running may see later entries, which nobody confirms to this Leader.
	l.outputs.isTracking = false
}
