package node

import (
	"context"
	"slices"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/node/server"
	"github.com/gendry-freight/reprise/internal/replica"
	"github.com/gendry-freight/reprise/internal/replica/engine"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

func (s groupInspectionService) CompareLockedReads(
	ctx context.Context, request *reprisev1.CompareLockedReadsRequest,
) (*reprisev1.CompareLockedReadsResponse, error) {
	if err := validation.CheckBatchSize("reads", len(request.Reads)); err != nil {
		return nil, rpc.EncodeError(err)
	}
	if int(request.HomeGroup) >= s.groupCount {
		return nil, rpc.EncodeError(validation.NewError("home_group", "it is %d, expected less than %d", request.HomeGroup, s.groupCount))
	}
	response, confirmsLeadership := &reprisev1.CompareLockedReadsResponse{}, true
	for batch := range slices.Chunk(request.Reads, replica.MaxComparedReads) {
		reads := make([]engine.LockedRead, len(batch))
		for index, read := range batch {
			transaction := engine.TransactionReference{Home: int(request.HomeGroup), Number: read.GetNumber()}
			reads[index] = engine.LockedRead{Transaction: transaction, Operation: read.GetOperation(), ValueHash: read.GetValueHash()}
		}
		indexes, err := callInspector(ctx, s.node, confirmsLeadership, func(i *replica.Inspector, done callback[[]int]) {
			i.FindWrongReads(reads, done)
		})
		if err != nil {
			return server.EncodeResult(response, err)
		}
		for _, index := range indexes {
			response.TransactionIndexes = append(response.TransactionIndexes, batch[index].GetTransactionIndex())
		}
		confirmsLeadership = false
	}
	return response, nil
}
