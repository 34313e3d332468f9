package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/rpc/routing"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// DeadlineExtension names the new deadline of an open transaction. The zero time removes the deadline. After a restore,
// Deadline is a time of the lagging timer clock, as the listed deadlines are.
type DeadlineExtension struct {
	TransactionID string
	Deadline      time.Time
}

// ExtendDeadlines moves deadlines to later times, and returns the IDs that are not open. It shortens no deadline, so it
// is safe to repeat after an error. It is for administrators.
func (c *Client) ExtendDeadlines(ctx context.Context, extensions ...DeadlineExtension) (endedIDs []string, err error) {
	messages, ids, indexes := make([]*reprisev1.DeadlineExtension, len(extensions)), make([]string, len(extensions)), make([]int, len(extensions))
	for index, extension := range extensions {
		message := &reprisev1.DeadlineExtension{TransactionId: extension.TransactionID, RemovesDeadline: extension.Deadline.IsZero()}
		if !message.RemovesDeadline {
			message.DeadlineMicros = extension.Deadline.UnixMicro()
		}
		messages[index], ids[index], indexes[index] = message, extension.TransactionID, index
	}
	var attempts routing.WriteAttempts
	var mutex sync.Mutex // It guards the results.
	c.visitHomes(ctx, ids, indexes, func(group int, indexes []int) (movedIndexes []int) {
		for batch := range slices.Chunk(indexes, validation.MaxDeadlineExtensions) {
			request := &reprisev1.ExtendDeadlinesRequest{}
			for _, index := range batch {
				request.Extensions = append(request.Extensions, messages[index])
			}
			response, hasMoved, callErr := callHome(ctx, c, group, ids, batch, reprisev1connect.NewRequestServiceClient,
				routing.TrackAttempts(&attempts, reprisev1connect.RequestServiceClient.ExtendDeadlines), request)
			mutex.Lock()
			endedIDs, err = append(endedIDs, response.GetEndedIds()...), cmp.Or(err, callErr)
			mutex.Unlock()
			if callErr != nil {
				return nil
			} else if hasMoved {
				movedIndexes = append(movedIndexes, batch...)
			}
		}
		return movedIndexes
	})
	slices.Sort(endedIDs)
	return endedIDs, convertWriteError(err, &attempts)
}
