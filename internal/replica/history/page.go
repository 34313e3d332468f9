package history

import (
	"github.com/gendry-freight/reprise/internal/replica/history/columnar"
	"github.com/gendry-freight/reprise/internal/replica/history/pagelog"
)

// part is a subset of the fields of a block. Each part has its own log, because the parts expire at different times
// and serve different queries. Retention therefore rewrites nothing.
//
// A page holds one part of consecutive blocks, as two tables of package columnar. The first has a row per block, with
// the number of items up to the block's end. In partTombstones, that row also has the block's time, previous_hash and
// details_hash. The second table has a row per item.
type part int

const (
	// partTombstones is kept forever. An item has id, error_code, the result of encodeTimestamp, and start_digest unless
	// that is zero.
	partTombstones part = iota
	// partReceipts is kept for the retention period, and until the receipts have expired. An item has digest,
	// expiry_time and content_digest.
	partReceipts
	// partResults is kept for the retention period. An item has result, error_message, release_pending, side_effects
	// and annotations. The last two are omitted if only empty fields would remain.
	partResults
	// partAudits is kept for the retention period. An item is an encoded Audit, with id and result as its references.
	partAudits
	partCount
)

var partNames = [partCount]string{"tombstones", "receipts", "results", "audits"}

type partLogs [partCount]*pagelog.Log

// The formats of historypb.Audit and of the messages of programpb within it. They affect only the size of a page.
var (
	attributeFormat = columnar.NewMessageFormat(columnar.FieldFormats{
		1: columnar.Symbol, // name
	})
	annotationsFormat = columnar.NewMessageFormat(columnar.FieldFormats{1: attributeFormat})
	choiceFormat      = columnar.NewMessageFormat(columnar.FieldFormats{
		6:  columnar.Payload, // value
		10: attributeFormat,
		11: columnar.Random, // signature
	})
	recordFormat = columnar.NewMessageFormat(columnar.FieldFormats{1: choiceFormat})
	effectFormat = columnar.NewMessageFormat(columnar.FieldFormats{
		4: columnar.Payload, // value
		7: attributeFormat,
	})
	completionFormat = columnar.NewMessageFormat(columnar.FieldFormats{
		3: columnar.Payload, // result
		4: effectFormat,
	})
	choiceTimesFormat = columnar.NewMessageFormat(columnar.FieldFormats{1: columnar.NewMessageFormat(columnar.FieldFormats{})})
	auditFormat       = columnar.NewMessageFormat(columnar.FieldFormats{
		1: columnar.Symbol,  // program
		2: columnar.Symbol,  // deployment
		3: columnar.Payload, // input
		4: recordFormat,
		5: completionFormat,
		8: choiceTimesFormat,
	})
)

// timestampBias keeps the result of encodeTimestamp positive for an abort.
const timestampBias = 1 << 32

// encodeTimestamp gives consecutive items with consecutive timestamps the same value.
func encodeTimestamp(timestamp int64, itemIndex int) uint64 {
	return uint64(timestamp) + timestampBias - uint64(itemIndex)
}

func decodeTimestamp(value uint64, itemIndex int) int64 {
	return int64(value - timestampBias + uint64(itemIndex))
}
