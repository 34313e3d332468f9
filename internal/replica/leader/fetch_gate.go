package leader

import (
	"cmp"
	"time"

	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
)

const (
	// fetchQuorum is the number of replicas that release a request, or abort its transaction. One faulty replica can
	// do neither.
	fetchQuorum = 2
	// fetchAttesterTimeout, plus allowedRoundTrips, is how long a fetch waits for the selected follower alone.
	fetchAttesterTimeout = 40 * time.Millisecond
	// fetchReplayInterval is the time between the replay requests for one fetch.
	fetchReplayInterval = 200 * time.Millisecond
	// attesterPenalty is for how long other followers are preferred to one that was late or mismatched.
	attesterPenalty = 2 * time.Second
	// maxFetchReplayRequests applies to each queue in each tick.
	maxFetchReplayRequests = 1024
)

// fetchGate holds each fetch until two replicas have issued its request, so that one diverging execution reaches no
// endpoint. The leader's own step counts as one, and each entry selects a follower for the other. If that follower is
// late or mismatches, every replica is asked until the fetch is released or has ended.
type fetchGate struct {
	config *Config
	// reportMismatch gets a fetch that is never released.
	reportMismatch func(heldFetch)

	held map[fetchKey]heldFetch
	// Each held fetch has a timer in one of these, before and after its first replay request.
	firstTimers, repeatTimers fifo.Queue[fetchTimer]
	early                     []earlyFetchAttestation
	appliedIndex              uint64
	lastTickTime              time.Duration
	// attesterRoundTrip belongs to the follower that was selected last.
	attesterRoundTrip time.Duration
	penaltyEndTimes   [platform.GroupSize]time.Duration
}

type heldFetch struct {
	job fetchJob
	// index is the entry that issued the fetch, or zero if it is inherited.
	index                           uint64
	selected, matching, mismatching slotSet
	// mismatchHash is the request hash of the last mismatching replica. hasMixedMismatches is set if two mismatching replicas differ.
	hasMixedMismatches bool
	mismatchHash       uint64
	lastMismatchTime   time.Duration
}

type fetchTimer struct {
	key     fetchKey
	dueTime time.Duration
}

type earlyFetchAttestation struct {
	slot        int
	attestation *peerpb.FetchAttestation
}

func (g *fetchGate) isEnabled() bool {
	return g.config.FormatVersion >= formatversion.FetchAttestations
}

// selectAttester returns the nearest healthy follower among those with the shortest remaining penalty.
func (g *fetchGate) selectAttester() (selected slotSet) {
	if !g.isEnabled() {
		return 0
	}
	now, shortestPenalty := g.config.Loop.Now(), time.Duration(0)
	for slot := range platform.GroupSize {
		member, penalty := g.config.DescribeMember(slot), max(0, g.penaltyEndTimes[slot]-now)
		if slot == g.config.Self.Slot || !member.isHealthy() {
			continue
		}
		if selected == 0 || cmp.Or(penalty-shortestPenalty, member.RoundTrip-g.attesterRoundTrip) < 0 {
			selected, shortestPenalty, g.attesterRoundTrip = 1<<slot, penalty, member.RoundTrip
		}
	}
	return selected
}

// holdNewJob holds a fetch that a step of this Leader has issued, and that the selected follower is replaying.
func (g *fetchGate) holdNewJob(job fetchJob, selected slotSet) {
	dueTime := g.config.Loop.Now() + fetchAttesterTimeout + allowedRoundTrips*g.attesterRoundTrip
	held := heldFetch{job: job, index: g.appliedIndex, selected: selected, matching: 1 << g.config.Self.Slot}
	g.holdFetch(held, dueTime)
}

// holdInheritedJob holds a fetch whose executor is unknown. Of two replicas that replay it, one is another replica.
func (g *fetchGate) holdInheritedJob(job fetchJob) { g.holdFetch(heldFetch{job: job}, 0) }

func (g *fetchGate) holdFetch(held heldFetch, dueTime time.Duration) {
	if !g.isEnabled() {
		held.job.queue.fresh.Push(held.job)
		return
	}
	g.held[held.job.fetchKey] = held
	g.firstTimers.Push(fetchTimer{held.job.fetchKey, dueTime})
}

func (g *fetchGate) reviewEarlyAttestations() {
	early := g.early
	g.early = nil
	for _, e := range early {
		g.receiveAttestation(e.slot, e.attestation)
	}
}

// receiveAttestation accepts a replay from any index, because the request of a committed fetch never changes.
func (g *fetchGate) receiveAttestation(slot int, attestation *peerpb.FetchAttestation) {
	if count := len(attestation.Transactions); len(attestation.Operations) != count ||
		len(attestation.RequestHashes) != count {
		return
	}
	if attestation.Index > g.appliedIndex && len(g.early) < maxEarlyAttestations {
		g.early = append(g.early, earlyFetchAttestation{slot, attestation})
	}
	for i, transaction := range attestation.Transactions {
		g.recordReplay(slot, fetchKey{transaction, attestation.Operations[i]}, attestation.RequestHashes[i])
	}
}

// recordReplay counts only a replica's first answer, so that a nondeterministic program gets no further tries.
func (g *fetchGate) recordReplay(slot int, key fetchKey, hash uint64) {
	held, exists := g.held[key]
	if !exists || (held.matching | held.mismatching).containsSlot(slot) {
		return
	}
	if hash == held.job.requestHash {
		held.matching |= 1 << slot
	} else {
		held.hasMixedMismatches = held.hasMixedMismatches || (held.mismatching != 0 && hash != held.mismatchHash)
		held.mismatching |= 1 << slot
		held.mismatchHash, held.lastMismatchTime = hash, g.config.Loop.Now()
	}
	if held.matching.getCount() < fetchQuorum {
		g.held[key] = held
		return
	}
	delete(g.held, key)
	held.job.queue.fresh.Push(held.job)
}

func (g *fetchGate) handleTick(now time.Duration) {
	g.fireTimers(&g.repeatTimers, now)
	g.fireTimers(&g.firstTimers, now)
	g.lastTickTime = now
}

// fireTimers judges timers as of the previous tick: after a stall of this process, the attestations that arrived
// meanwhile have then been read.
func (g *fetchGate) fireTimers(timers *fifo.Queue[fetchTimer], now time.Duration) {
	budget := maxFetchReplayRequests
	for budget > 0 && timers.Len() > 0 && timers.Peek().dueTime <= g.lastTickTime {
		key := timers.Pop().key
		held, exists := g.held[key]
		if !exists {
			continue
		}
		budget--
		switch t := g.config.State.FindTransaction(key.transaction); {
		case t == nil || t.FindPending(key.operation) == nil:
			delete(g.held, key)
			held.job.queue.fresh.Push(held.job) // The scheduler ends a job whose operation has ended.
		case g.isRefuted(held):
			delete(g.held, key)
			g.reportMismatch(held)
		default:
			g.requestReplays(held, now)
			g.repeatTimers.Push(fetchTimer{key, now + fetchReplayInterval})
		}
	}
}

// isRefuted waits for the remaining healthy replicas, since one may yet match, and an exclusion needs a majority.
func (g *fetchGate) isRefuted(held heldFetch) bool {
	if held.mismatching.getCount() < fetchQuorum {
		return false
	}
	for slot := range platform.GroupSize {
		if !(held.matching | held.mismatching).containsSlot(slot) && g.config.DescribeMember(slot).isHealthy() {
			return g.lastTickTime-held.lastMismatchTime >= replayRequestDelay+g.config.Settings.AttestationTimeout
		}
	}
	return true
}

func (g *fetchGate) requestReplays(held heldFetch, now time.Duration) {
	reference := &peerpb.FetchReference{Transaction: held.job.transaction, Operation: held.job.operation}
	frame := &peerpb.Frame{FetchReplayRequests: []*peerpb.FetchReference{reference}}
	for slot := range platform.GroupSize {
		if held.selected.containsSlot(slot) {
			g.penaltyEndTimes[slot] = now + attesterPenalty
		}
		if !(held.matching | held.mismatching).containsSlot(slot) {
			g.config.Peers.Send(platform.NodeID{Group: g.config.Self.Group, Slot: slot}, frame)
		}
	}
}
