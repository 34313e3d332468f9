package checker

import (
	"bytes"

	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/testing/simulator/script"
)

// isRejectedByScripts reports whether a message is no string, which is all that scripts decode.
func isRejectedByScripts(data []byte) bool { return payload.Unmarshal(data, new(string)) != nil }

// retractRejectedMessages forgets the invalid messages that end the known record of t, if record lacks them.
func (c *Checker) retractRejectedMessages(t *transaction, record []byte) {
	for !bytes.HasPrefix(record, t.record) && !t.isFinished {
		last := t.choices[len(t.choices)-1]
		if last.Kind != programpb.OperationKind_OPERATION_KIND_SELECT || t.start.Program != script.ProgramName || !isRejectedByScripts(last.Value) {
			return
		}
		c.countEvent("rejected message")
		t.findAnswered(last.Operation).choice, t.choices = nil, t.choices[:len(t.choices)-1]
		t.record = t.record[:len(t.record)-(&programpb.Record{Choices: []*programpb.Choice{last}}).SizeVT()]
	}
}
