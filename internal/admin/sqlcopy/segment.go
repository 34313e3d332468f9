package sqlcopy

import (
	"cmp"
	"time"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
)

// The indexes of outcomeTables and segment.rows.
const (
	outcomesIndex = iota
	counterChangesIndex
	mapChangesIndex
	interventionsIndex
)

var outcomeTables = [...]table{
	outcomesIndex: {"outcomes", []string{
		"transaction_id", "commit_time", "start_time", "end_time", "status", "program", "deployment", "input", "result",
		"error_code", "error_message", "labels", "sent_requests", "follow_up_id", "stage_id",
	}},
	counterChangesIndex: {"counter_changes", []string{"transaction_id", "commit_time", "counter", "key", "delta"}},
	mapChangesIndex:     {"map_changes", []string{"transaction_id", "commit_time", "map", "key", "value"}},
	interventionsIndex:  {"interventions", []string{"transaction_id", "time", "action", "subject", "idempotency_key"}},
}

// rowOverheadBytes estimates the memory of a row without its JSON values and its error message.
const rowOverheadBytes = 400

// segment holds the rows of consecutive batches of one group.
type segment struct {
	rows [len(outcomeTables)][][]any
	end  position
	// lastOmittedTime is the latest end time or commit timestamp of an expired outcome, or zero.
	lastOmittedTime int64
	byteCount       int
}

// convertBatch omits the expired outcomes up to snapshotTimestamp, and fails at a later one.
func convertBatch(batch client.OutcomeBatch, snapshotTimestamp int64) (*segment, error) {
	s := &segment{end: position{batch.Cursor, batch.WatermarkMicros}}
	var converter jsonConverter
	for index := range batch.Transactions {
		t := &batch.Transactions[index]
		switch latestTime := max(t.EndTimeMicros, t.Timestamp); {
		case t.Audit != nil:
			s.addOutcome(t, &converter)
		case latestTime <= snapshotTimestamp:
			s.lastOmittedTime = max(s.lastOmittedTime, latestTime)
		default:
			return nil, newPermanentError("transaction %q ended at %s, and passed the cluster's retention period before it was copied; "+
				"the copy is complete up to its watermark but cannot continue, so %s", t.ID, programtext.FormatTime(t.EndTimeMicros), newSchemaAdvice)
		}
		if converter.err != nil {
			return nil, newPermanentError("transaction %q: %w", t.ID, converter.err)
		}
	}
	s.byteCount += converter.byteCount
	return s, nil
}

func (s *segment) addOutcome(t *client.Transaction, converter *jsonConverter) {
	var id, commitTime any = escapeText(cmp.Or(t.StageOf, t.ID)), toNullableTime(t.Timestamp)
	var labels, sentRequests []byte
	if len(t.Labels) > 0 {
		labels = converter.convertValue(t.Labels)
	}
	if len(t.SentRequests) > 0 {
		sentRequests = converter.convertValue(t.SentRequests)
	}
	var stageID any
	if t.StageOf != "" {
		stageID = escapeText(t.ID)
	}
	s.byteCount += len(t.ErrorMessage)
	s.addRow(outcomesIndex, id, commitTime, time.UnixMicro(t.Audit.StartTimeMicros), time.UnixMicro(t.EndTimeMicros),
		string(t.Status), escapeText(t.Audit.Program), t.Audit.Deployment,
		converter.convertPayload(apipayload.GetBytes(t.Audit.Input)), converter.convertPayload(t.Result),
		toNullableText(t.ErrorCode), toNullableText(t.ErrorMessage), labels, sentRequests, toNullableText(t.FollowUpID), stageID)
	for _, change := range t.Audit.CounterChanges {
		s.addRow(counterChangesIndex, id, commitTime, escapeText(change.Counter), escapeText(change.Key), change.Delta)
	}
	for _, change := range t.Audit.MapChanges {
		s.addRow(mapChangesIndex, id, commitTime, escapeText(change.Map), escapeText(change.Key),
			converter.convertPayload(apipayload.GetBytes(change.Value)))
	}
	for _, intervention := range t.Interventions {
		s.addRow(interventionsIndex, id, time.UnixMicro(intervention.TimeMicros), intervention.Action,
			toNullableText(intervention.Subject), toNullableText(intervention.IdempotencyKey))
	}
}

func (s *segment) addRow(tableIndex int, values ...any) {
	s.rows[tableIndex], s.byteCount = append(s.rows[tableIndex], values), s.byteCount+rowOverheadBytes
}

// appendSegment extends s by the segment that follows it.
func (s *segment) appendSegment(next *segment) {
	for index, rows := range next.rows {
		s.rows[index] = append(s.rows[index], rows...)
	}
	s.end = position{next.end.cursor, max(s.end.watermark, next.end.watermark)}
	s.lastOmittedTime, s.byteCount = max(s.lastOmittedTime, next.lastOmittedTime), s.byteCount+next.byteCount
}
