package client

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// DeadlineExtension names the new deadline of an open transaction. The zero time removes the deadline.
type DeadlineExtension struct {
	TransactionID string
	Deadline      time.Time
}

// ExtendDeadlines moves deadlines to later times, and returns the IDs that are not open. It shortens no deadline, so it
// is safe to repeat after an error. It is for administrators.
func (c *Client) ExtendDeadlines(ctx context.Context, extensions ...DeadlineExtension) (endedIDs []string, err error) {
	messagesByGroup := map[int][]*reprisev1.DeadlineExtension{}
	for _, extension := range extensions {
		message := &reprisev1.DeadlineExtension{TransactionId: extension.TransactionID, RemovesDeadline: extension.Deadline.IsZero()}
		if !message.RemovesDeadline {
			message.DeadlineMicros = extension.Deadline.UnixMicro()
		}
		group := keyspace.GetHome(extension.TransactionID, c.router.GetGroupCount())
		messagesByGroup[group] = append(messagesByGroup[group], message)
	}
	for _, group := range slices.Sorted(maps.Keys(messagesByGroup)) {
		for batch := range slices.Chunk(messagesByGroup[group], validation.MaxDeadlineExtensions) {
			response, err := callLeaderService(ctx, c, group, reprisev1connect.NewRequestServiceClient,
				reprisev1connect.RequestServiceClient.ExtendDeadlines, &reprisev1.ExtendDeadlinesRequest{Extensions: batch})
			if err != nil {
				return endedIDs, err
			}
			endedIDs = append(endedIDs, response.EndedIds...)
		}
	}
	return endedIDs, nil
}
