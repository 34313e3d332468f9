package inspection

import (
	"context"
	"slices"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/rpc"
)

// maxComparedReads bounds the values that an owner loads within optionalGroupTimeout.
const maxComparedReads = 1024

// removeCorrectReaders keeps only the transactions of scan with a locked read that differs from its owner's value.
// Nothing can write a key while the reader holds its lock, so a difference proves a wrong read.
func (c Coordinator) removeCorrectReaders(ctx context.Context, home int, scan *reprisev1.ScanTransactionsResponse) error {
	if len(scan.Positions) != len(scan.Transactions)+1 {
		return reprisev1.NewError(rpc.Internal, "group %d returned %d positions for %d transactions", home, len(scan.Positions), len(scan.Transactions))
	}
	if len(scan.LockedReads) < len(scan.Transactions) {
		return reprisev1.NewError(rpc.FailedPrecondition, "the leader of group %d runs a release without has_wrong_read", home)
	}
	indexesByGroup := make([][]uint32, c.Router.GetGroupCount())
	err := c.callAllGroups(func(group int) error {
		groupReads := slices.DeleteFunc(slices.Clone(scan.LockedReads), func(read *reprisev1.LockedRead) bool {
			return !slices.Contains(read.Participants, uint32(group))
		})
		for reads := range slices.Chunk(groupReads, maxComparedReads) {
			response, err := callGroup(ctx, c, group, optionalGroupTimeout, groupClient.CompareLockedReads,
				&reprisev1.CompareLockedReadsRequest{HomeGroup: uint32(home), Reads: reads})
			if err != nil {
				return err
			}
			indexesByGroup[group] = append(indexesByGroup[group], response.TransactionIndexes...)
		}
		return nil
	})
	if err != nil {
		return err
	}
	wrongIndexes, keptCount := slices.Sorted(slices.Values(slices.Concat(indexesByGroup...))), 0
	for index := range scan.Transactions {
		if _, isWrong := slices.BinarySearch(wrongIndexes, uint32(index)); isWrong {
			scan.Transactions[keptCount], scan.Positions[keptCount] = scan.Transactions[index], scan.Positions[index]
			keptCount++
		}
	}
	scan.Positions = append(scan.Positions[:keptCount], scan.Positions[len(scan.Transactions)])
	scan.Transactions = scan.Transactions[:keptCount]
	return nil
}
