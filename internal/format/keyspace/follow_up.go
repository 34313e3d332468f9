package keyspace

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

const (
	// followUpMarker precedes the generated suffix of the ID of each follow-up.
	followUpMarker = ".reprise-abort."
	// maxFollowUpPrefixBytes leaves room for the marker, a hash and a counter within limits.MaxIDBytes.
	maxFollowUpPrefixBytes = 192
	// stageMarker is part of the results of NewStageID, and of no transaction ID. At most maxStageSuffixBytes follow it.
	stageMarker         = ".reprise-stage."
	maxStageSuffixBytes = 20
)

// NewFollowUpID returns the ID of the transaction that the abort of parentID starts. Different parents have different
// follow-ups. The ID ends with the first counter that places it in the parent's shard, so routing needs no special case.
func NewFollowUpID(parentID string) string {
	prefix := []byte(parentID + followUpMarker)
	if len(parentID) > maxFollowUpPrefixBytes {
		hash := sha256.Sum256([]byte(parentID))
		prefix = fmt.Appendf(nil, "%s%s%x.", strings.ToValidUTF8(parentID[:maxFollowUpPrefixBytes], ""), followUpMarker, hash[:16])
	}
	return completeIDInShard(prefix, parentID)
}

// NewStageID returns the ID of the outcome of a stage that has committed with Continue. stage counts from 1. The result
// contains the whole transactionID, so it can exceed limits.MaxIDBytes.
func NewStageID(transactionID string, stage uint32) string {
	return completeIDInShard(fmt.Appendf(nil, "%s%s%d.", transactionID, stageMarker, stage), transactionID)
}

// SplitStageID reverses NewStageID. It returns id and zero for any other ID.
func SplitStageID(id string) (transactionID string, stage uint32) {
	index := strings.LastIndex(id, stageMarker)
	if index < 0 {
		return id, 0
	}
	transactionID, suffix := id[:index], id[index+len(stageMarker):]
	stageText, counterText, _ := strings.Cut(suffix, ".")
	number, err := strconv.ParseUint(stageText, 10, 32)
	if err != nil || number == 0 || counterText == "" || len(suffix) > maxStageSuffixBytes {
		return id, 0
	}
	return transactionID, uint32(number)
}

// TrimStage returns the ID that the program of the outcome with the given id has seen. Hashes and idempotency keys derive from it.
func TrimStage(id string) string {
	transactionID, _ := SplitStageID(id)
	return transactionID
}

// completeIDInShard appends the first counter to prefix that gives an ID in the shard of otherID.
func completeIDInShard(prefix []byte, otherID string) string {
	shard, id := uint64(GetTransactionShard(otherID)), prefix
	for counter := int64(0); ; counter++ {
		id = strconv.AppendInt(id[:len(prefix)], counter, 10)
		if xxh3.Hash(id)%ShardCount == shard {
			return string(id)
		}
	}
}

// followUpSuffixPattern matches every result of NewFollowUpID, but not an ID that a follow-up derives from its own.
var followUpSuffixPattern = regexp.MustCompile(regexp.QuoteMeta(followUpMarker) + `([0-9a-f]{32}\.)?[0-9]+$`)

// CheckStartID returns an error if id is reserved for follow-ups or stages.
func CheckStartID(id string) error {
	if strings.Contains(id, followUpMarker) && followUpSuffixPattern.MatchString(id) {
		return fmt.Errorf("%q ends with %q and a number, which is reserved for the follow-ups of aborts", id, followUpMarker)
	}
	// NewStageID would complete a marker that lacks only its last character.
	if strings.Contains(id, stageMarker) || strings.HasSuffix(id, stageMarker[:len(stageMarker)-1]) {
		return fmt.Errorf("%q contains %q, which is reserved for the outcomes of stages", id, stageMarker[:len(stageMarker)-1])
	}
	return nil
}
