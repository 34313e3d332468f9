package engine

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/timers"
)

// stepGenerator produces steps that are larger and more varied than those of the simulator's programs.
type stepGenerator struct {
	*rand.Rand
	// breaksRules adds output that decodes, but that the SDK never produces: repeated operation IDs, addresses of the
	// wrong kind, and numbers out of range.
	breaksRules bool
	// timeUnit multiplies the durations, unless it is zero.
	timeUnit int64
}

func (g stepGenerator) drawViolation() bool { return g.breaksRules && g.IntN(8) == 0 }

// drawCount usually stays within the storage inside a record, and sometimes exceeds a prefetch batch.
func (g stepGenerator) drawCount() int { return g.IntN([]int{2, 3, 3, 6, 6, 45}[g.IntN(6)]) }

func (g stepGenerator) drawNumber(limit int64) int64 {
	if g.drawViolation() {
		return []int64{-1, math.MinInt64, math.MaxInt64, timers.MonotonicKeyBase - initialTime - 1000,
			int64(g.Uint64())}[g.IntN(5)]
	}
	return g.Int64N(limit)
}

func (g stepGenerator) drawDuration() int64 {
	return g.drawNumber(40) * int64(g.IntN(2)) * max(1, g.timeUnit)
}

func (g stepGenerator) drawAddress(kinds ...keyspace.Kind) []byte {
	if g.drawViolation() {
		kinds = []keyspace.Kind{keyspace.Counter, keyspace.Map, keyspace.Channel, keyspace.Topic}
	}
	if g.drawViolation() {
		return nil
	}
	return keyspace.NewAddress(kinds[g.IntN(len(kinds))], "name", strings.Repeat("k", randomKeyLengths[g.IntN(len(randomKeyLengths))]))
}

var randomKeyLengths = []int{1, 2, 3, 50, 51, 130, 300}

func (g stepGenerator) drawAttributes() (attributes []*programpb.Attribute) {
	for range g.IntN(5) - 2 {
		attributes =
			append(attributes, &programpb.Attribute{Name: fmt.Sprint(g.IntN(2)), Value: strings.Repeat("v", g.IntN(2))})
	}
	return attributes
}

func (g stepGenerator) drawText() string { return strings.Repeat("t", []int{0, 0, 1, 200}[g.IntN(4)]) }

func (g stepGenerator) drawOperation(id uint32) *programpb.Operation {
	operation := &programpb.Operation{Id: id, Kind: programpb.OperationKind(1 + g.IntN(7)), Digest: g.Uint64()}
	if g.drawViolation() {
		operation.Id = g.Uint32N(id + 1)
	}
	switch operation.Kind {
	case progress.OperationReserve:
		operation.Address, operation.Amount = g.drawAddress(keyspace.Counter), g.drawNumber(50)
	case progress.OperationLock:
		operation.Address, operation.Exclusive, operation.Timeout = g.drawAddress(keyspace.Map), g.IntN(2) == 0,
			g.drawDuration()
	case progress.OperationRandom:
		if g.IntN(8) == 0 {
			operation.Kind, operation.Amount = progress.OperationStartOnAbort, g.drawDuration()
		}
	case progress.OperationRead:
		operation.Address = g.drawAddress(keyspace.Counter, keyspace.Map)
	case progress.OperationFetch:
		operation.Endpoint, operation.Body = fmt.Sprint(g.IntN(2)), []byte(g.drawText())
	case progress.OperationSelect:
		operation.Timeout = g.drawDuration()
		for index := range g.drawCount() {
			operation.Cases = append(operation.Cases, &programpb.SelectCase{
				Index: uint32(index), Address: g.drawAddress(keyspace.Channel, keyspace.Topic), Sender: g.drawText(),
				Attributes: g.drawAttributes(),
			})
		}
	default:
	}
	return operation
}

func (g stepGenerator) drawEffect() *programpb.Effect {
	switch kind := g.IntN(20); {
	case kind == 0:
		return &programpb.Effect{Kind: progress.EffectWrite, Address: g.drawAddress(keyspace.Map), Value: []byte(g.drawText())}
	case kind == 1:
		return &programpb.Effect{Kind: progress.EffectStart, Id: fmt.Sprint(g.Uint32()), Program: "child",
			Value: []byte(g.drawText()), Duration: g.drawDuration()}
	case kind < 12:
		return &programpb.Effect{Kind: progress.EffectAdd, Address: g.drawAddress(keyspace.Counter), Delta: g.drawNumber(40) - 2}
	default:
		return &programpb.Effect{
			Kind: progress.EffectMessage, Address: g.drawAddress(keyspace.Channel, keyspace.Topic), Id: fmt.Sprint(g.Uint32()),
			Sender: g.drawText(),
			Value:  []byte(g.drawText()), Attributes: g.drawAttributes(), Duration: g.drawDuration(),
			Consumers: g.Uint32N(4),
		}
	}
}

func (g stepGenerator) drawStep(operationCount uint32) []byte {
	step := &programpb.Step{CancellationDisabled: g.IntN(10) == 0, Held: g.IntN(100) == 0, Diagnostic: g.drawText()}
	step.ForbidsAbort = g.IntN(2) == 0
	for range g.drawCount() {
		step.Operations = append(step.Operations, g.drawOperation(operationCount))
		operationCount++
	}
	for range g.IntN(6) - 3 {
		step.CancelledOperations = append(step.CancelledOperations, g.Uint32N(operationCount+1))
	}
	if g.IntN(3) == 0 {
		completion := &programpb.Completion{Result: []byte("r" + g.drawText())}
		for range g.drawCount() {
			completion.Effects = append(completion.Effects, g.drawEffect())
		}
		if !g.breaksRules {
			isChanged := map[string]bool{}
			completion.Effects = slices.DeleteFunc(completion.Effects, func(e *programpb.Effect) bool {
				isRepeated := isChanged[string(e.Address)]
				isChanged[string(e.Address)] = e.Kind == progress.EffectAdd
				return isRepeated
			})
		}
		if g.IntN(10) == 0 {
			completion.ErrorCode, completion.ErrorMessage, completion.Effects = "failed", g.drawText(), nil
		}
		step.Completion = wire.Encode(completion)
	}
	return wire.Encode(step)
}

// drawStartCheck returns a refusal, an existing ID, a reservation, or a void check that names an absent deployment.
func (g stepGenerator) drawStartCheck(sequence uint64) *enginepb.StartCheck {
	if g.IntN(8) == 0 {
		return &enginepb.StartCheck{Sequence: sequence, FailureCode: "refused"}
	}
	return &enginepb.StartCheck{Sequence: sequence, Deployment: g.Uint32N(3)}
}

// runRandomSteps applies random transactions. It calls finishRound after each round. In each group, every second entry
// has a margin from a random round on, or none has.
func runRandomSteps(t *testing.T, generator stepGenerator, workBudget int, finishRound func(*cluster)) *cluster {
	return runRandomStepsWithLimits(t, generator, workBudget, tables.DefaultLoadLimit, finishRound)
}

func runRandomStepsWithLimits(t *testing.T, generator stepGenerator, workBudget, loadLimit int, finishRound func(*cluster)) *cluster {
	const roundCount = 40
	c := newCluster(t, 1+generator.IntN(5))
	c.checksInvariants = !generator.breaksRules
	var marginRounds []int
	hashBitCount := []int{2, 64}[generator.IntN(2)]
	for _, state := range c.states {
		state.SetAddressHashBits(hashBitCount)
		state.shared.WorkLimit, state.shared.Loads.Limit = workBudget, loadLimit
		marginRounds = append(marginRounds, generator.IntN(2*roundCount)-roundCount/2)
	}
	if workBudget == 1 {
		c.randomizeAllowances(uint64(marginRounds[0]))
	}
	c.executeStep = func(t *home.Transaction) []byte { return generator.drawStep(t.OperationCount) }
	for round := range roundCount {
		c.time++
		for group, entry := range c.next {
			if round >= marginRounds[group] {
				entry.ElapsedTime, entry.LatestTime = 1, c.time+generator.Int64N(2)*generator.Int64N(60)
			}
			for index := range generator.drawCount() / len(c.next) {
				entry.Starts = append(entry.Starts, &enginepb.Start{
					Id: fmt.Sprint(group, "-", round, "-", index), Deployment: 1, Duration: generator.Int64N(60),
					Step: &enginepb.Step{Progress: generator.drawStep(0)},
				})
			}
			entry.Cancellations = append(entry.Cancellations, fmt.Sprint(group, "-", generator.IntN(round+1), "-0"))
			c.isCutOff[group] = generator.IntN(8) == 0
			_, entry.ResolvedScheduledStarts = c.states[group].ListLeaderWork()
			for _, sequence := range c.states[group].children.ListStartChecks() {
				entry.StartChecks = append(entry.StartChecks, generator.drawStartCheck(sequence))
			}
		}
		c.sendMessage(generator.drawAddress(keyspace.Channel, keyspace.Topic), generator.drawText(),
			generator.Int64N(30))
		c.runRound()
		finishRound(c)
	}
	c.endRandomSteps(generator)
	return c
}

// endRandomSteps lets every transaction end within the time of requireNoLeak.
func (c *cluster) endRandomSteps(generator stepGenerator) {
	clear(c.isCutOff)
	// After a request with effects, no deadline ends the wait for a start check.
	c.applyEntry = func(state *State, encoded []byte) *Result {
		result, next := applyEncoded(state, encoded), c.next[state.shared.Group]
		for _, sequence := range state.children.ListStartChecks() {
			next.StartChecks = append(next.StartChecks, &enginepb.StartCheck{Sequence: sequence, FailureCode: "refused"})
		}
		return result
	}
	c.runUntilIdle()
	for group, state := range c.states {
		state.registry.FlushRecords()
		getTransactions(state).ScanRecords(func(t *home.Transaction) {
			// Its default deadline may not end it.
			if t.HasDefaultDeadline {
				c.next[group].Terminations = append(c.next[group].Terminations, strings.Clone(t.Id))
			}
		})
		slices.Sort(c.next[group].Terminations)
	}
	c.executeStep = func(t *home.Transaction) []byte {
		if len(t.ParentAbort) > 0 { // Otherwise a chain of follow-ups could outlast the test.
			return wire.Encode(&programpb.Step{Completion: wire.Encode(&programpb.Completion{Result: []byte("r")})})
		}
		return generator.drawStep(t.OperationCount)
	}
	for group, entry := range c.next {
		_, entry.ResolvedScheduledStarts = c.states[group].ListLeaderWork()
	}
}

func reloadState(t *testing.T, state *State) *State {
	var dump bytes.Buffer
	frozen, loaded := state.Freeze(), New(state.shared.Group, state.shared.GroupCount)
	defer frozen.Release()
	copyParameters(loaded, state)
	loaded.AttachData(maps.Clone(state.shared.Data.(mapData)))
	if err := cmp.Or(frozen.Dump(&dump), loaded.Load(&dump)); err != nil {
		t.Fatal(err)
	}
	return loaded
}

// requireCacheIndependence applies each log to a state that never flushes its caches, and to one that is often
// reloaded.
func (c *cluster) requireCacheIndependence(t *testing.T, random *rand.Rand) {
	for group, log := range c.logs {
		cached, reloaded := New(group, len(c.logs)), New(group, len(c.logs))
		copyParameters(cached, c.states[group])
		copyParameters(reloaded, c.states[group])
		cached.AttachData(mapData{})
		reloaded.AttachData(mapData{})
		for index, entry := range log {
			if !bytes.Equal(applyEncoded(cached, entry).EncodedBlock, applyEncoded(reloaded, entry).EncodedBlock) ||
				cached.GetAttestedHash() != reloaded.GetAttestedHash() {
				t.Fatalf("entry %d of group %d has another result after a reload", index, group)
			}
			if random.IntN(4) == 0 {
				reloaded = reloadState(t, reloaded)
				if index%4 == 0 {
					requireValidLoadFromSummaries(t, reloaded)
				}
			}
		}
		if expected := c.states[group].GetHash(); cached.GetHash() != expected || reloaded.GetHash() != expected {
			t.Fatalf("group %d has the final hashes %016x and %016x, expected %016x", group, cached.GetHash(),
				reloaded.GetHash(), expected)
		}
	}
}

func TestRandomStepsDoNotDependOnCaches(t *testing.T) {
	for seed := range uint64(90) {
		generator := stepGenerator{Rand: rand.New(rand.NewPCG(seed, 0)), breaksRules: seed%2 == 1}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c := runRandomSteps(t, generator, []int{core.DefaultWorkLimit, 1}[seed/60], func(*cluster) {})
			c.requireCacheIndependence(t, generator.Rand)
			if !generator.breaksRules {
				c.requireNoLeak()
			}
		})
	}
}

func copyParameters(destination, source *State) {
	destination.SetAddressHashBits(64 - int(source.shared.AddressHasher.Shift))
	destination.shared.WorkLimit, destination.shared.Loads.Limit = source.shared.WorkLimit, source.shared.Loads.Limit
}
