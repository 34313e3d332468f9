package inspection

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

const (
	listCursorVersion = 1
	defaultPageSize   = 100
	// pageDuration is the time after which a call starts no further scan.
	pageDuration = 500 * time.Millisecond
)

// listing is a call of ListTransactions. It merges one ordered scan per group, first of the open transactions and
// then of the finished ones. The scan of the finished ones begins when the other has ended, so a transaction that
// finishes meanwhile may be listed twice, but is not omitted.
type listing struct {
	Coordinator
	shardMap *keyspace.ShardMap
	filter   *reprisev1.TransactionFilter
	pageSize int
	cursor   reprisev1.TransactionListCursor
	// buffers holds, by group, what its scan has returned and the page has not taken. cursor.Positions[group] is
	// the first position of the buffer.
	buffers  []*reprisev1.ScanTransactionsResponse
	response reprisev1.ListTransactionsResponse
}

// ListTransactions implements InspectionService.
func (c Coordinator) ListTransactions(ctx context.Context, request *reprisev1.ListTransactionsRequest) (*reprisev1.ListTransactionsResponse, error) {
	return listPage(ctx, c, request.Cursor, func(c Coordinator, position string) (*reprisev1.ListTransactionsResponse, error) {
		return c.listTransactionsPage(ctx, request, position)
	})
}

func (c Coordinator) listTransactionsPage(ctx context.Context, request *reprisev1.ListTransactionsRequest, position string) (*reprisev1.ListTransactionsResponse, error) {
	shardMap := c.listedMap
	if err := validation.CheckTransactionFilter(request.Filter, request.PageSize, shardMap.GetGroupCount()); err != nil {
		return nil, err
	}
	l := &listing{
		Coordinator: c, filter: cmp.Or(request.Filter, &reprisev1.TransactionFilter{}), pageSize: cmp.Or(int(request.PageSize), defaultPageSize),
		shardMap: shardMap, buffers: make([]*reprisev1.ScanTransactionsResponse, shardMap.GetGroupCount()),
	}
	if err := l.loadCursor(position); err != nil {
		return nil, err
	}
	for startTime := time.Now(); !l.advancePhase(); {
		if len(l.response.Transactions) == l.pageSize || time.Since(startTime) >= pageDuration {
			l.response.Cursor = c.newCursor(base64.RawURLEncoding.EncodeToString(wire.Encode(&l.cursor)))
			break
		}
		if err := l.fillBuffers(ctx); err != nil {
			return nil, err
		}
		l.mergeBuffers()
	}
	return &l.response, nil
}

func (l *listing) loadCursor(text string) *reprisev1.Error {
	// The bounds of the start time may move, as those of a filter by age do.
	fixed := proto.CloneOf(l.filter)
	fixed.StartedAfterMicros, fixed.StartedBeforeMicros = 0, 0
	encodedFilter, _ := proto.MarshalOptions{Deterministic: true}.Marshal(fixed) // Its texts are valid UTF-8.
	filterHash := xxh3.Hash(encodedFilter)
	if text == "" {
		l.cursor.Version, l.cursor.FilterHash = listCursorVersion, filterHash
		l.beginPhase()
		return nil
	}
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || l.cursor.UnmarshalVT(encoded) != nil || l.cursor.Version != listCursorVersion || len(l.cursor.Positions) != len(l.buffers) {
		return validation.NewError("cursor", "it is not from a response of ListTransactions of this cluster")
	}
	if l.cursor.FilterHash != filterHash {
		return validation.NewError("cursor", "it belongs to another filter")
	}
	return nil
}

// ListOmittedGroups returns the groups that failed on a page before cursorText. The later responses of ListTransactions
// omit them without naming them. The result is nil for an undecodable cursorText, which ListTransactions refuses.
func ListOmittedGroups(cursorText string) (groups []*reprisev1.UnreachableGroup) {
	var cursor reprisev1.TransactionListCursor
	_, position := splitCursor(cursorText)
	encoded, err := base64.RawURLEncoding.DecodeString(position)
	if err != nil || cursor.UnmarshalVT(encoded) != nil {
		return nil
	}
	for _, group := range cursor.UnreachableGroups {
		groups = append(groups, &reprisev1.UnreachableGroup{
			Group: group, Error: fmt.Sprintf("the cursor omits group %d, which did not answer for an earlier page", group),
		})
	}
	return groups
}

// canMatch reports whether the filter admits any transaction of the present phase.
func (l *listing) canMatch() bool {
	if l.cursor.Finished && len(l.filter.WaitsFor) > 0 {
		return false
	}
	return len(l.filter.Statuses) == 0 || slices.ContainsFunc(l.filter.Statuses, func(state reprisev1.TransactionState) bool {
		return l.cursor.Finished == (state == reprisev1.TransactionState_TRANSACTION_STATE_COMMITTED || state == reprisev1.TransactionState_TRANSACTION_STATE_ABORTED)
	})
}

func (l *listing) beginPhase() {
	l.cursor.Positions = nil
	for group := range uint32(len(l.buffers)) {
		isSelected := len(l.filter.Groups) == 0 || slices.Contains(l.filter.Groups, group)
		l.cursor.Positions = append(l.cursor.Positions, &reprisev1.ScanPosition{
			Complete: !isSelected || l.shardMap.IsRemoved(int(group)) || !l.canMatch() || slices.Contains(l.cursor.UnreachableGroups, group),
		})
	}
}

func (l *listing) countScanningGroups() (count int) {
	for _, position := range l.cursor.Positions {
		if !position.Complete {
			count++
		}
	}
	return count
}

// advancePhase moves on to the finished transactions after the last open one, and reports whether the list has ended.
func (l *listing) advancePhase() (hasEnded bool) {
	if !l.cursor.Finished && l.countScanningGroups() == 0 {
		l.cursor.Finished = true
		l.beginPhase()
	}
	return l.countScanningGroups() == 0
}

// fillBuffers continues the scans whose buffers are empty.
func (l *listing) fillBuffers(ctx context.Context) error {
	// Each group has about the same share of a page. What the page does not take is scanned again by the next call.
	missingCount := l.pageSize - len(l.response.Transactions)
	maxCount := min(missingCount, missingCount/l.countScanningGroups()*9/8+16)
	responses := make([]*reprisev1.ScanTransactionsResponse, len(l.buffers))
	failures := routing.CallAllGroups(l.shardMap, func(group int) (err error) {
		if position := l.cursor.Positions[group]; !position.Complete && len(l.buffers[group].GetTransactions()) == 0 {
			responses[group], err = callGroup(ctx, l.Coordinator, group, optionalGroupTimeout, groupClient.ScanTransactions,
				&reprisev1.ScanTransactionsRequest{Filter: l.filter, Finished: l.cursor.Finished, Position: position, MaxCount: uint32(maxCount)})
		}
		return err
	})
	for group, err := range failures {
		switch response := responses[group]; {
		case err != nil && (ctx.Err() != nil || errors.Is(err, routing.ErrShardMoved) || !rpc.IsRetryable(rpc.DecodeError(err))):
			return err
		case err != nil:
			l.cursor.Positions[group].Complete, l.cursor.UnreachableGroups = true, append(l.cursor.UnreachableGroups, uint32(group))
			l.response.UnreachableGroups = append(l.response.UnreachableGroups, &reprisev1.UnreachableGroup{Group: uint32(group), Error: getErrorMessage(err)})
		case response == nil:
		case len(response.Positions) != len(response.Transactions)+1:
			return reprisev1.NewError(rpc.Internal, "group %d returned %d positions for %d transactions", group, len(response.Positions), len(response.Transactions))
		default:
			l.buffers[group], l.cursor.Positions[group] = response, response.Positions[0]
			l.response.ScannedCount += response.ScannedCount
		}
	}
	for group, response := range responses {
		for _, silentGroup := range response.GetSilentParentGroups() {
			l.addSilentParentGroup(silentGroup, group)
		}
	}
	return nil
}

// addSilentParentGroup reports silentGroup, unless the response has it already.
func (l *listing) addSilentParentGroup(silentGroup uint32, childGroup int) {
	if !slices.ContainsFunc(l.response.UnreachableGroups, func(other *reprisev1.UnreachableGroup) bool { return other.Group == silentGroup }) {
		l.response.UnreachableGroups = append(l.response.UnreachableGroups, &reprisev1.UnreachableGroup{
			Group: silentGroup, Error: fmt.Sprintf("group %d has not answered group %d, so the list may omit children that it has started there", silentGroup, childGroup),
		})
	}
}

// mergeBuffers moves transactions to the page until the group with the lowest position has to scan further.
func (l *listing) mergeBuffers() {
	for len(l.response.Transactions) < l.pageSize {
		lowest := -1
		for group, position := range l.cursor.Positions {
			if !position.Complete && (lowest < 0 || position.Order < l.cursor.Positions[lowest].Order) {
				lowest = group
			}
		}
		if lowest < 0 || len(l.buffers[lowest].GetTransactions()) == 0 {
			return
		}
		buffer := l.buffers[lowest]
		l.response.Transactions = append(l.response.Transactions, buffer.Transactions[0])
		buffer.Transactions, buffer.Positions = buffer.Transactions[1:], buffer.Positions[1:]
		l.cursor.Positions[lowest] = buffer.Positions[0]
	}
}
