// Package simulation implements package platform deterministically: virtual time, machines with disks
// and processes, a network, and their faults. Everything runs on the caller's goroutine, and a seed
// reproduces a run.
package simulation

import (
	"math/bits"
	"math/rand/v2"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
)

// Timing holds the upper bounds of the random delays inside a machine.
type Timing struct {
	// MaxJobDelay is the time until the first job of a queue runs. One job in 64 takes up to 16 times as long.
	MaxJobDelay time.Duration
	// MaxCompletionDelay is the time between a job and its completion.
	MaxCompletionDelay time.Duration
	// MaxPostDelay is the time between Stage.PostTo and its callback. One post in 64 takes up to 16 times as long.
	MaxPostDelay time.Duration
	// MaxFlushDelay is the time for which a stage may handle further events before Flush.
	MaxFlushDelay time.Duration
	// MaxRestartDelay is the time between Loop.Restart and the new process.
	MaxRestartDelay time.Duration
}

// DefaultTiming is the Timing of a new World.
var DefaultTiming = Timing{
	MaxJobDelay:        time.Millisecond,
	MaxCompletionDelay: 200 * time.Microsecond,
	MaxPostDelay:       100 * time.Microsecond,
	MaxFlushDelay:      200 * time.Microsecond,
	MaxRestartDelay:    50 * time.Millisecond,
}

// World is a set of machines, the network between them and a queue of events in virtual time.
// It is not safe for concurrent use, but separate worlds share nothing.
type World struct {
	now        time.Duration
	events     eventQueue
	eventCount uint64
	digest     digest
	timing     Timing
	isInJob    bool
	// random makes the simulator's own decisions. Tests draw from callerRandom.
	random       *rand.Rand
	callerRandom *rand.Rand

	machines    []*Machine
	machineByID map[platform.NodeID]*Machine
	conditions  NetworkConditions
	filter      func(Message) bool
}

// NewWorld returns a world without machines at time 0.
func NewWorld(seed uint64) *World {
	random := newRandom(seed)
	return &World{
		timing:       DefaultTiming,
		random:       random,
		callerRandom: newRandom(random.Uint64()),
		machineByID:  map[platform.NodeID]*Machine{},
		conditions:   DefaultNetworkConditions,
	}
}

// Now returns the virtual time.
func (w *World) Now() time.Duration { return w.now }

// Random returns a seeded source for the test's own decisions.
func (w *World) Random() *rand.Rand { return w.callerRandom }

// SetTiming changes the delays of events that are scheduled from now on.
func (w *World) SetTiming(timing Timing) { w.timing = timing }

// After runs callback once delay has passed, outside of any process.
func (w *World) After(delay time.Duration, callback func()) {
	w.events.pushEvent(w.now+max(delay, 0), nil, callback)
}

// RunFor runs all events of the next duration.
func (w *World) RunFor(duration time.Duration) {
	w.RunUntil(func() bool { return false }, duration)
}

// RunUntil runs events until condition holds or timeout has passed, and reports whether it holds.
// It evaluates condition before the first event and after each one.
func (w *World) RunUntil(condition func() bool, timeout time.Duration) bool {
	deadline := w.now + timeout
	for !condition() {
		next, ok := w.events.popUntil(deadline)
		if !ok {
			w.now = max(w.now, deadline)
			return condition()
		}
		w.now = next.time
		w.eventCount++
		w.digest.addValue(uint64(next.time))
		w.digest.addValue(next.sequence)
		if next.process == nil {
			next.callback()
		} else {
			next.process.dispatchCallback(next.callback)
		}
	}
	return true
}

// IsInJob reports whether the caller runs in a background job, as opposed to a loop's callback.
func (w *World) IsInJob() bool { return w.isInJob }

// GetEventCount returns the number of events that have run.
func (w *World) GetEventCount() uint64 { return w.eventCount }

// GetDigest returns a hash of the time and order of all events, messages and disk writes so far.
func (w *World) GetDigest() uint64 { return uint64(w.digest) }

// drawDelay returns a uniform duration in (0, limit].
func (w *World) drawDelay(limit time.Duration) time.Duration {
	return 1 + time.Duration(w.random.Int64N(int64(max(limit, 1))))
}

// drawSkewedDelay is drawDelay with 16 times the limit in one call of 64.
func (w *World) drawSkewedDelay(limit time.Duration) time.Duration {
	if w.drawChance(1.0 / 64) {
		limit *= 16
	}
	return w.drawDelay(limit)
}

func (w *World) drawChance(probability float64) bool {
	return probability > 0 && w.random.Float64() < probability
}

// goldenRatio is an odd constant whose multiples spread over all 64 bits.
const goldenRatio = 0x9e3779b97f4a7c15

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, seed*goldenRatio+1)) }

// digest is an order-dependent running hash.
type digest uint64

func (d *digest) addValue(value uint64) {
	*d = digest((bits.RotateLeft64(uint64(*d), 23) ^ value) * goldenRatio)
}
