package schedules

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/testing/simulator"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// Short starts copy a large publication into many records, and short cancellations move those to the history. The
// checker bounds the output of each entry.
func TestShortCommandsHaveBoundedOutput(t *testing.T) {
	const transactionCount, branchCount = 8, 15
	runSchedule(t, "", simulator.Options{GroupCount: 1, WorkBudget: 32}, func(s *scenario) {
		wait := script.Instruction{Kind: script.KindSelect, Sources: []script.Source{{IsTopic: true, Key: "key"}}}
		publication, value := newMessage(script.NewsTopic, "key", "large"), strings.Repeat("v", 60_000)
		publication.Payload = simulator.NewPayload(value)
		submitRequest := func(request *reprisev1.SubmitRequest) {
			s.waitForResults(s.submitOnce(s.WaitForLeader(0), request))
		}
		submitRequest(&reprisev1.SubmitRequest{Publications: []*reprisev1.MessageRequest{publication}})
		s.requireOutcome(s.startScript(0, wait), committed)

		var starts, cancellations reprisev1.SubmitRequest
		branches := slices.Repeat([][]script.Instruction{{wait}}, branchCount)
		for index := range transactionCount {
			id := fmt.Sprint("reader-", index)
			starts.Starts = append(starts.Starts,
				newStart(id, 0, script.Instruction{Kind: script.KindParallel, Branches: branches}, newReceive(id)))
			cancellations.Cancellations = append(cancellations.Cancellations, &reprisev1.CancelRequest{Id: id})
		}
		submitRequest(&starts)
		for _, start := range starts.Starts {
			s.runUntil("every branch has the publication", func() bool {
				return len(s.findOpen(0, start.Id).Record) > branchCount*len(value)
			})
		}
		submitRequest(&cancellations)
		for _, start := range starts.Starts {
			s.requireOutcome(start.Id, abortcode.Cancelled)
		}
	})
}
