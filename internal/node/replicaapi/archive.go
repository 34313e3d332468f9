package replicaapi

import (
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/replica"
)

// WaitForGroupArchive is the handler of WaitForGroupArchive.
func WaitForGroupArchive(r *replica.Replica, done Callback[*reprisev1.WaitForArchiveResponse]) {
	r.Archive.WaitForArchive(convertAnswer(done, func(struct{}) *reprisev1.WaitForArchiveResponse { return &reprisev1.WaitForArchiveResponse{} }))
}
