package engine

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// scaleRunVariable makes TestApplyDoesLinearWork run one scenario. Its value is the index and the element count.
const scaleRunVariable = "REPRISE_TEST_SCALE_RUN"

// scaleScenario is a workload whose cost must be linear in count.
type scaleScenario struct {
	name       string
	largeCount int
	run        func(c *cluster, count int)
}

func listScaleScenarios() []scaleScenario {
	scenarios := []scaleScenario{
		{"locks", 9000, runManyLocks}, {"waiters", 9000, runManyWaiters},
		{"interleaved terms", 2000, runInterleavedTerms}, {"shared messages", 2000, runSharedMessages},
	}
	for _, kind := range []keyspace.Kind{keyspace.Channel, keyspace.Topic} {
		for _, messagesComeFirst := range []bool{false, true} {
			scenarios = append(scenarios, scaleScenario{
				fmt.Sprintf("receivers of kind %c, messagesComeFirst=%t", kind, messagesComeFirst), 16_000,
				func(c *cluster, count int) { runFilteredReceivers(c, kind, messagesComeFirst, count) },
			})
		}
	}
	return scenarios
}

// Quadratic work would execute sizeFactor times more statements per element. A build with coverage counts them.
func TestApplyDoesLinearWork(t *testing.T) {
	const sizeFactor, maxCostFactor = 16, 3
	if value := os.Getenv(scaleRunVariable); value != "" {
		var index, count int
		_, err := fmt.Sscan(value, &index, &count)
		testkit.RequireNoError(t, err)
		listScaleScenarios()[index].runOnOneGroup(t, count)
		return
	}
	executable := filepath.Join(t.TempDir(), "engine.test")
	runCommand(t, exec.Command("go", "test", "-c", "-o", executable, "-covermode=atomic", "-coverpkg=.,../memory"))
	for index, scenario := range listScaleScenarios() {
		t.Run(scenario.name, func(t *testing.T) {
			t.Parallel()
			smallCost := countStatementsPerElement(t, executable, index, scenario.largeCount/sizeFactor)
			largeCost := countStatementsPerElement(t, executable, index, scenario.largeCount)
			t.Logf("the statements per element grow from %d to %d", smallCost, largeCost)
			if smallCost == 0 || largeCost > maxCostFactor*smallCost {
				t.Errorf("expected a factor of at most %d", maxCostFactor)
			}
		})
	}
}

func runCommand(t *testing.T, command *exec.Cmd) {
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
}

func countStatementsPerElement(t *testing.T, executable string, scenarioIndex, elementCount int) int {
	profilePath := filepath.Join(t.TempDir(), "profile")
	command := exec.Command(executable, "-test.run=^TestApplyDoesLinearWork$", "-test.coverprofile="+profilePath)
	command.Env = append(os.Environ(), fmt.Sprintf("%s=%d %d", scaleRunVariable, scenarioIndex, elementCount))
	runCommand(t, command)
	profile, err := os.ReadFile(profilePath)
	testkit.RequireNoError(t, err)
	_, blocks, _ := strings.Cut(string(profile), "\n")
	totalCount := 0
	for line := range strings.Lines(blocks) {
		var statementCount, executionCount int
		_, err = fmt.Sscan(line, new(string), &statementCount, &executionCount)
		testkit.RequireNoError(t, err)
		totalCount += statementCount * executionCount
	}
	return totalCount / elementCount
}

// runOnOneGroup returns the time that Apply has taken.
func (s scaleScenario) runOnOneGroup(t testing.TB, count int) time.Duration {
	c, meter := newCluster(t, 1), &applyMeter{}
	c.states[0].AttachData(&tableData{})
	c.applyEntry = meter.measureEntry
	s.run(c, count)
	return meter.duration
}

// BenchmarkScale also covers the work that is no statement of the engine, such as moving the elements of a slice.
func BenchmarkScale(b *testing.B) {
	for _, scenario := range listScaleScenarios() {
		for _, count := range []int{1000, scenario.largeCount} {
			b.Run(fmt.Sprintf("%s/count=%d", scenario.name, count), func(b *testing.B) {
				var duration time.Duration
				for b.Loop() {
					duration += scenario.runOnOneGroup(b, count)
				}
				b.ReportMetric(float64(duration)/float64(b.N*count), "ns/element")
			})
		}
	}
}

func (c *cluster) startWithOperations(id string, operations ...*programpb.Operation) {
	for index, operation := range operations {
		operation.Id = uint32(index)
	}
	entry, step := c.next[keyspace.GetHome(id, len(c.next))], wire.Encode(&programpb.Step{Operations: operations})
	entry.Starts = append(entry.Starts, &enginepb.Start{Id: id, Deployment: 1, Step: &enginepb.Step{Progress: step}})
}

// completeWith makes each transaction commit effects once it has no pending operation.
func (c *cluster) completeWith(effects ...*programpb.Effect) {
	step := wire.Encode(&programpb.Step{
		Completion: wire.Encode(&programpb.Completion{Result: []byte("result"), Effects: effects}),
	})
	c.executeStep = func(t *home.Transaction) []byte {
		if len(t.Pending) > 0 {
			return nil
		}
		return step
	}
}

func (c *cluster) requireCommitCount(expected int) {
	c.Helper()
	for id := range c.outcomes {
		c.requireOutcome(id, "committed")
	}
	if len(c.outcomes) != expected {
		c.Fatalf("%d transactions have committed, expected %d", len(c.outcomes), expected)
	}
}

// Two receivers share each filter, and all filters have the sender and two of three attributes in common.
func runFilteredReceivers(c *cluster, kind keyspace.Kind, messagesComeFirst bool, receiverCount int) {
	address := keyspace.NewAddress(kind, "name", "key")
	newAttributes := func(index int) []*programpb.Attribute {
		return []*programpb.Attribute{{Name: "a"}, {Name: "b", Value: fmt.Sprint(index)}, {Name: "c"}}
	}
	startReceivers := func() {
		for index := range receiverCount {
			cases := []*programpb.SelectCase{{Address: address, Sender: "sender", Attributes: newAttributes(index / 2)}}
			c.startWithOperations(fmt.Sprint(index), &programpb.Operation{Kind: progress.OperationSelect, Cases: cases})
		}
		c.runUntilIdle()
	}
	c.completeWith()
	if !messagesComeFirst {
		startReceivers()
	}
	for index := receiverCount/2 - 1; index >= 0; index-- {
		content := &enginepb.MessageContent{Address: address, Sender: "sender", Attributes: newAttributes(index)}
		c.next[0].Messages = append(c.next[0].Messages, &enginepb.Message{Content: content, Consumers: 2})
	}
	c.runUntilIdle()
	if messagesComeFirst {
		startReceivers()
	}
	c.requireCommitCount(receiverCount)
}

func runManyLocks(c *cluster, count int) {
	var operations []*programpb.Operation
	var effects []*programpb.Effect
	for index := range count {
		address := keyspace.NewAddress(keyspace.Map, "name", fmt.Sprint(index))
		operations = append(operations,
			&programpb.Operation{Kind: progress.OperationLock, Address: address, Exclusive: true, Timeout: second})
		effects = append(effects, &programpb.Effect{Kind: progress.EffectWrite, Address: address, Value: []byte("value")})
	}
	c.completeWith(effects...)
	// The second transaction waits for every lock.
	c.startWithOperations("first", operations...)
	c.startWithOperations("second", operations...)
	c.runUntilIdle()
	c.requireCommitCount(2)
}

func runManyWaiters(c *cluster, count int) {
	var operations []*programpb.Operation
	for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(count) {
		address := keyspace.NewAddress(keyspace.Channel, "name", fmt.Sprint(len(operations)))
		cases := []*programpb.SelectCase{{Address: address}}
		operations = append(operations, &programpb.Operation{Kind: progress.OperationSelect, Cases: cases, Timeout: second})
		c.sendMessage(keyspace.NewAddress(keyspace.Channel, "name", fmt.Sprint(index)), "", 0)
	}
	c.completeWith()
	c.startWithOperations("receiver", operations...)
	c.runUntilIdle()
	c.requireCommitCount(1)
}
