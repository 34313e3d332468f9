package checker

import (
	"strings"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

// checkOverload requires that each deposit of the overload commits if it was acknowledged, and does not exist if it was
// refused as overloaded. Only refusals count as evidence, so a load that stays below the limit fails the claim.
func checkOverload(x *index, e *Evaluation) {
	for _, write := range x.Writes {
		if write.Kind != record.Start || !strings.HasPrefix(write.ID, schema.OverloadIDPrefix) {
			continue
		}
		t := x.byID[write.ID]
		if write.IsAcknowledged() && !t.isCommitted() {
			e.addViolation("%s was acknowledged at %v, and ended as %+v", t.id, write.Received, t.outcome)
		}
		if write.Answer == record.Refused && write.Code == "overloaded" && len(t.starts) == 1 {
			e.require(t.final != nil && t.final.Status == record.NotFound, "%s was refused at %v, and has the state %+v", t.id, write.Received, t.final)
		}
	}
}
