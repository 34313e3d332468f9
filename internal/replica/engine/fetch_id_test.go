package engine

import (
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
)

func TestTransactionWithFetchIDsDoesNotMigrateToAnEarlierSDK(t *testing.T) {
	c := startProgram(t, func(tx *reprise.Tx) { tx.Sleep(time.Hour) })
	transaction := c.findTransaction()
	var step programpb.Step
	tables.DecodeMessage(c.runtime.Execute(transaction.NewReplayTask()).Step, &step)
	for _, hasFetchIDs := range []bool{step.HasFetchIds, false} {
		step.HasFetchIds = hasFetchIDs
		_, reason := transaction.CheckReplay(2, &programpb.TaskResult{Step: wire.Encode(&step)})
		if strings.Contains(reason, "idempotency keys") == hasFetchIDs {
			t.Errorf("with HasFetchIds=%t the reason is %q", hasFetchIDs, reason)
		}
	}
}
