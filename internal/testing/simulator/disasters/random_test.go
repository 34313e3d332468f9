package disasters

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/program/execution"
)

var seedCount = flag.Int("seeds", 60, "the number of random disasters")

type seriesInput struct {
	Jobs    []string
	HasTime bool
}

func paySeries(tx *reprise.Tx, input seriesInput) (_ int, err error) {
	for _, job := range input.Jobs {
		request := payment{Job: job}
		if input.HasTime {
			request.Time = tx.Now().UnixMicro()
		}
		if err := payJob(tx, bankEndpoint, request); err != nil {
			return 0, err
		}
	}
	return 0, nil
}

func newPaymentRuntime() *execution.Runtime {
	return execution.NewRuntime(
		reprise.NewProgram("series", paySeries),
		reprise.NewProgram("worker", func(tx *reprise.Tx, hasTime bool) (int, error) {
			return paySeries(tx, seriesInput{[]string{messages.Key("shared").Receive(tx).Value}, hasTime})
		}),
		reprise.NewProgram("parent", func(tx *reprise.Tx, input seriesInput) (int, error) {
			tx.Sleep(200 * time.Millisecond)
			tx.Start(reprise.StartRequest{ID: tx.ID() + "-child", Program: "series", Input: input})
			return 0, nil
		}),
	)
}

type clientWrite struct {
	submit func(*cluster)
	// mayBeLate is set if no other transaction can take its work.
	mayBeLate bool
}

func newRandomWrites(random *rand.Rand) (writes []clientWrite, jobs []string) {
	for index := range 10 {
		id := fmt.Sprint("t", index)
		input := seriesInput{[]string{id + "a", id + "b"}[:1+random.IntN(2)], random.IntN(3) == 0}
		switch program := []string{"series", "worker", "worker", "parent"}[random.IntN(4)]; program {
		case "worker":
			input.Jobs = input.Jobs[:1]
			writes = append(writes, clientWrite{submit: func(c *cluster) { c.startTransaction(id, program, input.HasTime, 0) }},
				clientWrite{submit: func(c *cluster) { c.sendMessage("shared", input.Jobs[0], 10*time.Minute) }})
		default:
			writes = append(writes, clientWrite{func(c *cluster) { c.startTransaction(id, program, input, 10*time.Minute) }, true})
		}
		jobs = append(jobs, input.Jobs...)
	}
	return writes, jobs
}

// submitWrites uses a random order, so shared work reaches other transactions after a restore.
func (c *cluster) submitWrites(writes []clientWrite) {
	for _, index := range c.random.Perm(len(writes)) {
		writes[index].submit(c)
		for range 1 + c.random.IntN(8) {
			c.runRound()
		}
	}
}

func TestRandomDisastersPayEachJobOnce(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomDisasters(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func runRandomDisasters(t *testing.T, random *rand.Rand) {
	c := newCluster(t, newPaymentRuntime(), newBank(random.IntN(2) == 0))
	c.random = random
	writes, jobs := newRandomWrites(random)
	for _, job := range jobs {
		c.bank.refusalCounts[job] = max(0, random.IntN(6)-3)
	}
	cutIndex := random.IntN(len(writes))
	c.submitWrites(writes[:cutIndex])
	backups := []*cluster{c.createBackup()}
	c.submitWrites(writes[cutIndex:][:random.IntN(len(writes)-cutIndex+1)])

	// A further disaster ends a restore after any step. The next backup precedes any step, or the restore itself.
	for disasterCount := 1 + random.IntN(3); disasterCount > 0; disasterCount-- {
		c = backups[random.IntN(len(backups))].startAfter(c)
		o := newOperator(c)
		punctualWrites := slices.DeleteFunc(slices.Clone(writes), func(write clientWrite) bool { return write.mayBeLate && random.IntN(4) == 0 })
		steps := []func(){
			func() { c.submitWrites(punctualWrites) }, func() { o.decideRequests() }, o.completeRestore,
			func() { c.submitWrites(writes) }, func() { o.decideAllRequests() },
		}
		if disasterCount > 1 {
			steps = steps[:1+random.IntN(len(steps))]
		}
		backups = nil
		for _, runStep := range steps {
			backups = append(backups, c.createBackup())
			runStep()
			for range random.IntN(6) {
				c.runRound()
			}
		}
	}
	c.advanceTime(time.Minute)
	c.requirePaidOnce(jobs...)
	for id := range c.outcomes {
		c.requireOutcome(id, committed)
	}
}
