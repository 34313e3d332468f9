package engine

import (
	"iter"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/replica/engine/accounts"
	"github.com/gendry-freight/reprise/internal/replica/engine/catalog"
	"github.com/gendry-freight/reprise/internal/replica/engine/channel"
	"github.com/gendry-freight/reprise/internal/replica/engine/children"
	"github.com/gendry-freight/reprise/internal/replica/engine/core"
	"github.com/gendry-freight/reprise/internal/replica/engine/home"
	"github.com/gendry-freight/reprise/internal/replica/engine/lock"
	"github.com/gendry-freight/reprise/internal/replica/engine/participant"
	"github.com/gendry-freight/reprise/internal/replica/engine/progress"
	"github.com/gendry-freight/reprise/internal/replica/engine/tables"
	"github.com/gendry-freight/reprise/internal/replica/engine/tasks"
)

// This file and query.go export what a replica needs of the roles, so that it imports only this package.

// The types of the roles.
type (
	StepInspector        = progress.StepInspector
	Growth               = progress.Growth
	Addition             = progress.Addition
	Data                 = core.Data
	TransactionReference = core.TransactionReference
	Change               = accounts.Change
	TentativeAmounts     = accounts.TentativeAmounts
	LockHolder           = lock.LockHolder
	BufferShare          = channel.BufferShare
	BufferedMessage      = channel.BufferedMessage
	MessageSlice         = channel.MessageSlice
	ListedMessage        = channel.ListedMessage
	ParticipationCopy    = participant.ParticipationCopy
	HoldCopy             = participant.HoldCopy
	Transaction          = home.Transaction
	Digest               = home.Digest
	Fetch                = home.Fetch
	CancelStatus         = home.CancelStatus
	CancellationWaits    = home.CancellationWaits
	ResolutionStatus     = home.ResolutionStatus
	ReplyCheck           = home.ReplyCheck
	UnresolvedPage       = home.UnresolvedPage
	ScanCursor           = home.ScanCursor
	ScannedTransaction   = home.ScannedTransaction
)

// BacklogTurnAllowance pays for a whole turn of a wake-up, which any positive Entry.BacklogAllowance permits.
const BacklogTurnAllowance = 1 + tasks.Quantum

// The constants of the roles.
const (
	PrefetchBatchSize     = tables.PrefetchBatchSize
	MaxFreeRecordBytes    = tables.MaxFreeRecordBytes
	LoadLimit             = tables.DefaultLoadLimit
	MaxPreviousValueBytes = accounts.MaxPreviousValueBytes
	PhaseServing          = core.PhaseServing
	PhaseDraining         = core.PhaseDraining
	PhaseSealed           = core.PhaseSealed
	PhaseCommitted        = core.PhaseCommitted
	CancelAccepted        = home.CancelAccepted
	CancelNotOpen         = home.CancelNotOpen
	CancelDisabled        = home.CancelDisabled
	CancelProtected       = home.CancelProtected
	CancelPending         = home.CancelPending
	CancelJoined          = home.CancelJoined
	CancelFrozen          = home.CancelFrozen
	ResolutionAccepted    = home.ResolutionAccepted
	ResolutionNotOpen     = home.ResolutionNotOpen
	ResolutionFrozen      = home.ResolutionFrozen
)

// ConsumedMessageID is [progress.ConsumedMessageID].
const ConsumedMessageID = progress.ConsumedMessageID

// GetOperationID is [progress.GetOperationID].
func GetOperationID(requestID uint32) uint32 { return progress.GetOperationID(requestID) }

// ListInvolvedGroups is [progress.ListInvolvedGroups].
func ListInvolvedGroups(shardMap *keyspace.ShardMap, encoded []byte) (groups []int) {
	return progress.ListInvolvedGroups(shardMap, encoded)
}

// IsCompletion is [progress.IsCompletion].
func IsCompletion(encoded []byte) bool { return progress.IsCompletion(encoded) }

// MeasureStep is [progress.MeasureStep].
func MeasureStep(encoded []byte) (itemCount int, startsChildren bool) {
	return progress.MeasureStep(encoded)
}

// MeasureGrowth is [progress.MeasureGrowth].
func MeasureGrowth(shardMap *keyspace.ShardMap, home int, encoded []byte) Growth {
	return progress.MeasureGrowth(shardMap, home, encoded)
}

// The priorities of [core.GetRecordPriority].
const (
	MaxRecordPriority   = core.MaxRecordPriority
	MaxPriority         = core.MaxPriority
	EndPriority         = core.EndPriority
	MaxSmallRecordBytes = core.MaxSmallRecordBytes
)

// GetRecordPriority is [core.GetRecordPriority].
func GetRecordPriority(recordBytes int) int { return core.GetRecordPriority(recordBytes) }

// EstimateRecordBytes is [core.EstimateRecordBytes].
func EstimateRecordBytes(priority int) int { return core.EstimateRecordBytes(priority) }

// MeasureLargeChoices is [progress.MeasureLargeChoices].
func MeasureLargeChoices(record []byte) int { return progress.MeasureLargeChoices(record) }

// HasInput is [progress.HasInput].
func HasInput(record []byte) bool { return progress.HasInput(record) }

// HasFetch is [progress.HasFetch].
func HasFetch(record []byte) bool { return progress.HasFetch(record) }

// MeasureReceivedBytes is [progress.MeasureReceivedBytes].
func MeasureReceivedBytes(record []byte) int { return progress.MeasureReceivedBytes(record) }

// AppendChoice is [progress.AppendChoice].
func AppendChoice(record []byte, choice *programpb.Choice) []byte {
	return progress.AppendChoice(record, choice)
}

// NewStepInspector is [progress.NewStepInspector].
func NewStepInspector(shardMap *keyspace.ShardMap, group int) *progress.StepInspector {
	return progress.NewStepInspector(shardMap, group)
}

// RemoveCutoffMark is [core.RemoveCutoffMark].
func RemoveCutoffMark(timeoutTime int64) int64 { return core.RemoveCutoffMark(timeoutTime) }

// HasReservations is [accounts.HasReservations].
func HasReservations(address, stored []byte) bool { return accounts.HasReservations(address, stored) }

// CheckStoredValue is [accounts.CheckStoredValue].
func CheckStoredValue(address, stored []byte) error {
	return accounts.CheckStoredValue(address, stored)
}

// DecodeCounter is [accounts.DecodeCounter].
func DecodeCounter(value []byte) int64 { return accounts.DecodeCounter(value) }

// DescribeRetention is [channel.DescribeRetention].
func DescribeRetention(retention *enginepb.MessageRetention) string {
	return channel.DescribeRetention(retention)
}

// HasReservation is [children.HasReservation].
func HasReservation(start *enginepb.Start) bool { return children.HasReservation(start) }

// HashTask is [home.HashTask].
func HashTask(task *programpb.Task) uint64 { return home.HashTask(task) }

// HashExecution is [home.HashExecution].
func HashExecution(deploymentDigest []byte, id, program string, input, record []byte) home.Digest {
	return home.HashExecution(deploymentDigest, id, program, input, record)
}

// HashTransaction is [home.HashTransaction].
func HashTransaction(execution home.Digest, completion []byte) home.Digest {
	return home.HashTransaction(execution, completion)
}

// HashRequest is [home.HashRequest].
func HashRequest(id string, operationID uint32, endpoint string, body []byte) uint64 {
	return home.HashRequest(id, operationID, endpoint, body)
}

// HashInput is [home.HashInput].
func HashInput(id, program string, input []byte) uint32 { return home.HashInput(id, program, input) }

// IsUnresolved is [home.IsUnresolved].
func IsUnresolved(pending *enginepb.PendingOperation) bool { return home.IsUnresolved(pending) }

// IsFetch is [home.IsFetch].
func IsFetch(operation *enginepb.PendingOperation) bool { return home.IsFetch(operation) }

// SetBodyRules is [home.SetBodyRules].
func SetBodyRules(choice *programpb.Choice, checksUsedMembers bool, decodesReply *bool) {
	home.SetBodyRules(choice, checksUsedMembers, decodesReply)
}

// GetKeyID is [home.GetKeyID].
func GetKeyID(pending *enginepb.PendingOperation) uint64 { return home.GetKeyID(pending) }

// GetChoiceKey is [home.GetChoiceKey].
func GetChoiceKey(clusterID, transactionID string, choice *programpb.Choice) string {
	return home.GetChoiceKey(clusterID, transactionID, choice)
}

// FindStageStart is [progress.FindStageStart].
func FindStageStart(record []byte) *programpb.StageStart { return progress.FindStageStart(record) }

// HasDeadline is [catalog.HasDeadline].
func HasDeadline(t *enginepb.Transaction) bool { return catalog.HasDeadline(t) }

// IsUnusableReply is [home.IsUnusableReply].
func IsUnusableReply(choice *programpb.Choice) bool { return home.IsUnusableReply(choice) }

// VisitTransactions is [home.VisitTransactions].
func VisitTransactions(transactions []*home.Transaction) iter.Seq2[int, *home.Transaction] {
	return home.VisitTransactions(transactions)
}

// VisitFetches is [home.VisitFetches].
func VisitFetches(fetches []home.Fetch) iter.Seq2[int, home.Fetch] { return home.VisitFetches(fetches) }
