package routing

import (
	"context"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/api/reprisev1/reprisev1connect"
)

// WaitForArchive calls WaitForGroupArchive at every leader.
func WaitForArchive(ctx context.Context, r *Router) error {
	_, err := CallAllLeaders(ctx, r, reprisev1connect.NewArchiveServiceClient,
		func(ctx context.Context, client reprisev1connect.ArchiveServiceClient) (*reprisev1.WaitForArchiveResponse, error) {
			return client.WaitForGroupArchive(ctx, &reprisev1.WaitForArchiveRequest{})
		})
	return err
}
