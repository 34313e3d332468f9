package attestation

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/allocator"
	"github.com/gendry-freight/reprise/internal/replica/fifo"
	"github.com/gendry-freight/reprise/internal/replica/flatmap"
	"github.com/gendry-freight/reprise/internal/replica/stateview"
)

const (
	// fetchQuorum is the number of replicas that attest a request, or refute it. One faulty replica can do neither.
	fetchQuorum = 2
	// hedgeDelay, plus allowedRoundTrips, is how long a fetch waits for the selected follower alone, if that has
	// attested nothing for hedgeDelay. A follower that is only busy keeps attesting, and so causes no extra replays.
	hedgeDelay = 10 * time.Millisecond
	// hedgePenalty replaces attesterPenalty after a hedge. It lasts until the Collector skips a stalled follower.
	hedgePenalty = 200 * time.Millisecond
	// fetchAttesterTimeout, plus allowedRoundTrips, is how long a fetch waits for the selected followers in any case.
	fetchAttesterTimeout = 40 * time.Millisecond
	// fetchReplayInterval is the time between the replay requests for one fetch.
	fetchReplayInterval = 200 * time.Millisecond
	// attesterPenalty is for how long other followers are preferred to one that was late or mismatched.
	attesterPenalty = 2 * time.Second
	// delayTolerance is the difference in round trip plus average lag up to which two followers count as equally fast.
	delayTolerance = 2 * time.Millisecond
	// maxFetchReplayRequests applies to each queue in each tick.
	maxFetchReplayRequests = 1024
)

// Peers sends frames to other nodes. *peers.Directory implements it.
type Peers interface {
	Send(to platform.NodeID, part *peerpb.Frame)
}

// FetchJob is the caller's data for a fetch.
type FetchJob interface {
	GetFetch() *stateview.Fetch
	// GetRequestHash returns stateview.Fetch.HashRequest.
	GetRequestHash() uint64
	// IsPending returns false once an applied entry has ended the operation.
	IsPending() bool
}

// FetchGateConfig holds the dependencies of a FetchGate. Each job that the gate holds is passed to exactly one of
// StartJob and EndJob, unless the term ends first.
type FetchGateConfig[Job FetchJob] struct {
	// Collector shares its dependencies and its exclusion policy with the gate.
	Collector *Collector
	Outputs   *OutputGate
	Peers     Peers
	// StartJob gets a job whose request is attested, or whose operation has ended.
	StartJob func(Job)
	// EndJob gets a job whose request is refuted. The gate proposes the abort of its transaction.
	EndJob func(Job)
}

// FetchGate holds each fetch until two replicas have issued its request, so that one diverging execution reaches no
// endpoint. The leader's own step counts as one, and each entry selects a follower for the other. If that follower is
// silent, a second one is asked: a hedge. A timeout adds one more. After a mismatch or a second timeout, every replica
// is asked until the fetch is attested, is refuted or has ended.
type FetchGate[Job FetchJob] struct {
	config           *CollectorConfig
	exclusion        *exclusionPolicy
	attesters        *attesterSet
	outputs          *OutputGate
	peers            Peers
	startJob, endJob func(Job)

	held          flatmap.Map[stateview.FetchKey, heldFetch[Job]]
	newHeld       allocator.Values[heldFetch[Job]]
	releasedCount uint64
	// Each held fetch has a timer in one of these, before and after its first replay request.
	firstTimers, repeatTimers fifo.Queue[fetchTimer[Job]]
	bufferedAttestations      []bufferedFetchAttestation
	appliedIndex              uint64
	appliedTime, lastTickTime time.Duration
	// hedgeTimers has a further timer for each new fetch.
	hedgeTimers fifo.Queue[fetchTimer[Job]]
	// attesterRoundTrip belongs to lastAttester, the follower that was selected last.
	lastAttester      int
	attesterRoundTrip time.Duration
	penaltyEndTimes   [platform.GroupSize]time.Duration
}

type heldFetch[Job FetchJob] struct {
	job Job
	// isHeld is cleared, with all other fields, when the job is released. Its timers are not removed.
	isHeld bool
	// isOverdue is set once its timer in firstTimers has fired.
	isOverdue bool
	// index is the entry that issued the fetch, or zero if it is inherited.
	index                           uint64
	selected, matching, mismatching slotSet
	// mismatchHash is the request hash of the last mismatching replica. hasMixedMismatches is set if two mismatching
	// replicas differ.
	hasMixedMismatches bool
	mismatchHash       uint64
	lastMismatchTime   time.Duration
}

func (h *heldFetch[Job]) newReference() *peerpb.FetchReference {
	key := h.job.GetFetch().GetKey()
	return &peerpb.FetchReference{Transaction: key.Transaction, Operation: key.Operation}
}

type fetchTimer[Job FetchJob] struct {
	held    *heldFetch[Job]
	dueTime time.Duration
}

type bufferedFetchAttestation struct {
	slot        int
	attestation *peerpb.FetchAttestation
}

// NewFetchGate returns the gate for one term of a leader.
func NewFetchGate[Job FetchJob](config FetchGateConfig[Job]) *FetchGate[Job] {
	return &FetchGate[Job]{
		config: &config.Collector.config, exclusion: config.Collector.exclusion, outputs: config.Outputs,
		peers: config.Peers, startJob: config.StartJob, endJob: config.EndJob,
		attesters: &config.Collector.attesters,
	}
}

// SelectAttester returns the bit mask for Entry.FetchAttesters. Equally suitable followers take turns, because each
// decision waits for the busiest one.
func (g *FetchGate[Job]) SelectAttester() uint32 {
	var selected slotSet
	selected, g.attesterRoundTrip = g.findAttester(0)
	g.lastAttester = selected.getFirstSlot()
	return uint32(selected)
}

// findAttester returns the fastest healthy follower outside excluded among those with the shortest remaining penalty,
// if there is any. A follower that decisions do not await has the whole attesterPenalty.
func (g *FetchGate[Job]) findAttester(excluded slotSet) (selected slotSet, roundTrip time.Duration) {
	now, awaited := g.config.Loop.Now(), g.attesters.getAwaited()
	var shortestPenalty, shortestDelay time.Duration
	for offset := range platform.GroupSize {
		slot := (g.lastAttester + 1 + offset) % platform.GroupSize
		member, penalty := g.config.DescribeMember(slot), max(0, g.penaltyEndTimes[slot]-now)
		if slot == g.config.Self.Slot || excluded.containsSlot(slot) || !member.isHealthy() {
			continue
		}
		if !awaited.containsSlot(slot) || member.IsRoundTripUnknown {
			penalty = attesterPenalty
		}
		delay := member.RoundTrip + g.attesters.attesters[slot].averageLag
		if selected == 0 || cmp.Or(penalty-shortestPenalty, delay+delayTolerance-shortestDelay) < 0 {
			selected, shortestPenalty, shortestDelay, roundTrip = 1<<slot, penalty, delay, member.RoundTrip
		}
	}
	return selected, roundTrip
}

// GetHeldCount returns the number of fetches that wait for attestations.
func (g *FetchGate[Job]) GetHeldCount() int { return g.held.Len() }

// GetReleasedCount returns the number of fetches that have left the gate.
func (g *FetchGate[Job]) GetReleasedCount() uint64 { return g.releasedCount }

// BeginEntry must be called for each applied entry, before HoldNewFetch is called for its fetches.
func (g *FetchGate[Job]) BeginEntry(index uint64) {
	g.appliedIndex, g.appliedTime = index, g.config.Loop.Now()
}

// HoldNewFetch holds a fetch that a step of this leader has issued. attesters is Entry.FetchAttesters.
func (g *FetchGate[Job]) HoldNewFetch(job Job, attesters uint32) {
	expectedTime := g.appliedTime + allowedRoundTrips*g.attesterRoundTrip
	held := g.holdFetch(job, expectedTime+fetchAttesterTimeout)
	held.index, held.selected, held.matching = g.appliedIndex, slotSet(attesters), 1<<g.config.Self.Slot
	g.hedgeTimers.Push(fetchTimer[Job]{held, expectedTime + hedgeDelay})
}

// HoldInheritedFetch holds a fetch whose executor is unknown. Of two replicas that replay it, one is another replica.
func (g *FetchGate[Job]) HoldInheritedFetch(job Job) { g.holdFetch(job, 0) }

func (g *FetchGate[Job]) holdFetch(job Job, dueTime time.Duration) *heldFetch[Job] {
	held := g.newHeld.New()
	held.job, held.isHeld = job, true
	key := job.GetFetch().GetKey()
	g.held.Put(key.GetHash(), key, held)
	g.firstTimers.Push(fetchTimer[Job]{held, dueTime})
	return held
}

func (g *FetchGate[Job]) releaseFetch(held *heldFetch[Job]) Job {
	job, key := held.job, held.job.GetFetch().GetKey()
	g.held.Delete(key.GetHash(), key)
	g.releasedCount++
	*held = heldFetch[Job]{}
	return job
}

// ReviewBufferedAttestations counts the attestations that arrived before their entry was applied. It follows the
// entry's calls of HoldNewFetch, because an attestation of a fetch that is not held is dropped.
func (g *FetchGate[Job]) ReviewBufferedAttestations() {
	buffered := g.bufferedAttestations
	g.bufferedAttestations = nil
	for _, e := range buffered {
		g.ReceiveAttestation(e.slot, e.attestation)
	}
}

// ReceiveAttestation accepts a replay from any index, because the request of a committed fetch never changes.
func (g *FetchGate[Job]) ReceiveAttestation(slot int, attestation *peerpb.FetchAttestation) {
	if count := len(attestation.Transactions); len(attestation.Operations) != count ||
		len(attestation.RequestHashes) != count {
		return
	}
	g.attesters.attestationTimes[slot] = g.config.Loop.Now()
	if attestation.Index > g.appliedIndex && len(g.bufferedAttestations) < maxBufferedAttestations {
		g.bufferedAttestations = append(g.bufferedAttestations, bufferedFetchAttestation{slot, attestation})
	}
	for i, transaction := range attestation.Transactions {
		key := stateview.FetchKey{Transaction: transaction, Operation: attestation.Operations[i]}
		g.recordReplay(slot, key, attestation.RequestHashes[i])
	}
}

// recordReplay counts only a replica's first answer, so that a nondeterministic program gets no further tries.
func (g *FetchGate[Job]) recordReplay(slot int, key stateview.FetchKey, hash uint64) {
	held := g.held.Get(key.GetHash(), key)
	if held == nil || (held.matching | held.mismatching).containsSlot(slot) {
		return
	}
	if hash == held.job.GetRequestHash() {
		held.matching |= 1 << slot
	} else {
		held.hasMixedMismatches = held.hasMixedMismatches || (held.mismatching != 0 && hash != held.mismatchHash)
		held.mismatching |= 1 << slot
		held.mismatchHash, held.lastMismatchTime = hash, g.config.Loop.Now()
	}
	if held.matching.getCount() >= fetchQuorum {
		g.startJob(g.releaseFetch(held))
	}
}

// HandleTick requests replays for the overdue fetches, and ends the refuted ones.
func (g *FetchGate[Job]) HandleTick(now time.Duration) {
	g.hedgeFetches(now)
	g.fireTimers(&g.repeatTimers, now)
	g.fireTimers(&g.firstTimers, now)
	g.lastTickTime = now
}

// hedgeFetches asks one other follower for each due fetch whose selected follower is silent.
func (g *FetchGate[Job]) hedgeFetches(now time.Duration) {
	budget := maxFetchReplayRequests
	for ; g.hedgeTimers.Len() > 0 && g.hedgeTimers.Peek().dueTime <= now; g.hedgeTimers.Pop() {
		timer := g.hedgeTimers.Peek()
		held := timer.held
		unanswered := held.selected &^ held.mismatching
		if unanswered == 0 || held.isOverdue || now-timer.dueTime > fetchAttesterTimeout {
			continue
		}
		slot := unanswered.getFirstSlot()
		if now-g.attesters.attestationTimes[slot] < hedgeDelay || budget == 0 {
			break
		}
		budget--
		g.penaltyEndTimes[slot] = max(g.penaltyEndTimes[slot], now+hedgePenalty)
		g.addAttester(held)
	}
}

// addAttester asks one follower that held has not yet selected, and reports whether there is one.
func (g *FetchGate[Job]) addAttester(held *heldFetch[Job]) bool {
	added, _ := g.findAttester(held.selected)
	held.selected |= added
	g.sendReplayRequests(held, added)
	return added != 0
}

// fireTimers checks timers as of the previous tick: after a stall of this process, the attestations that arrived
// meanwhile have then been read.
func (g *FetchGate[Job]) fireTimers(timers *fifo.Queue[fetchTimer[Job]], now time.Duration) {
	budget := maxFetchReplayRequests
	for budget > 0 && timers.Len() > 0 && timers.Peek().dueTime <= g.lastTickTime {
		held := timers.Pop().held
		if !held.isHeld {
			continue
		}
		budget--
		switch {
		case !held.job.IsPending():
			g.startJob(g.releaseFetch(held)) // The scheduler ends a job whose operation has ended.
		case g.isRefuted(held):
			g.abortTransaction(*held)
			g.endJob(g.releaseFetch(held))
		default:
			g.requestReplays(held, now)
			g.repeatTimers.Push(fetchTimer[Job]{held, now + fetchReplayInterval})
		}
	}
}

// isRefuted waits for the remaining healthy replicas, since one may yet match, and an exclusion needs a majority.
func (g *FetchGate[Job]) isRefuted(held *heldFetch[Job]) bool {
	if held.mismatching.getCount() < fetchQuorum {
		return false
	}
	for slot := range platform.GroupSize {
		if !(held.matching | held.mismatching).containsSlot(slot) && g.config.DescribeMember(slot).isHealthy() {
			return g.lastTickTime-held.lastMismatchTime >= replayRequestDelay+g.config.AttestationTimeout
		}
	}
	return true
}

// requestReplays asks only one further follower when a fetch is merely late for the first time. The usual cause is a
// stall of the whole group, which replays on every replica would prolong.
func (g *FetchGate[Job]) requestReplays(held *heldFetch[Job], now time.Duration) {
	for slot := range platform.GroupSize {
		if held.selected.containsSlot(slot) {
			g.penaltyEndTimes[slot] = now + attesterPenalty
		}
	}
	isOnlyLate := !held.isOverdue && held.matching != 0 && held.mismatching == 0
	held.isOverdue = true
	if !isOnlyLate || !g.addAttester(held) {
		g.sendReplayRequests(held, ^(held.matching | held.mismatching))
	}
}

func (g *FetchGate[Job]) sendReplayRequests(held *heldFetch[Job], replicas slotSet) {
	frame := &peerpb.Frame{FetchReplayRequests: []*peerpb.FetchReference{held.newReference()}}
	for slot := range platform.GroupSize {
		if replicas.containsSlot(slot) {
			g.peers.Send(platform.NodeID{Group: g.config.Self.Group, Slot: slot}, frame)
		}
	}
}

// abortTransaction waits for a peer to confirm the state, because the hash that the replays were compared with may
// come from a damaged copy of the request.
func (g *FetchGate[Job]) abortTransaction(held heldFetch[Job]) {
	g.outputs.RunIfConfirmed(func() {
		fetch := held.job.GetFetch()
		t := &fetch.Transaction
		mismatch := formatMismatch(g.config.Self.Group, held.matching, held.mismatching, func(int) string {
			return fmt.Sprintf("the program does not issue the logged request to endpoint %q as operation %d",
				fetch.Endpoint, fetch.Operation)
		})
		entry := g.config.ReserveEntry(len(mismatch))
		decision := &enginepb.Decision{Transaction: t.Number, Mismatch: mismatch, FetchOperation: new(fetch.Operation)}
		entry.Decisions = append(entry.Decisions, decision)
		isMajorityUnanimous := held.mismatching.getCount() >= platform.Majority && !held.hasMixedMismatches
		if held.matching.getCount() == 1 && isMajorityUnanimous {
			slot, index := held.matching.getFirstSlot(), cmp.Or(held.index, g.appliedIndex)
			g.exclusion.recordSoleMismatch(slot, t.Deployment, soleMismatch{t.Number, xxh3.HashString(t.Program), index, math.MaxInt})
		}
	})
}
