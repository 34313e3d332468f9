package registry

import (
	"bytes"
	"context"
	"fmt"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/rpc"
	"github.com/gendry-freight/reprise/internal/rpc/validation"
)

// The limits keep the whole registry within one request, with room for concurrent writes.
const (
	maxNameBytes  = 256
	maxValueBytes = 4 << 10
	maxEntryCount = 16384
	maxTotalBytes = 4 << 20

	maxConcurrentExchanges = 256
)

// takeoverSpread exceeds the usual difference between the nodes' values of Config.TakeoverTime.
const takeoverSpread = 2 * time.Second

// The methods of this file implement RegistryService. Their errors are Connect errors.

// ExchangeEntries answers another node.
func (r *Registry) ExchangeEntries(ctx context.Context, request *reprisev1.ExchangeEntriesRequest) (*reprisev1.ExchangeEntriesResponse, error) {
	if request.Version != formatVersion {
		return nil, rpc.EncodeError(validation.NewError("version", "is %d, expected %d", request.Version, formatVersion))
	}
	if ctx.Value(clockQueryKey{}) != nil {
		return &reprisev1.ExchangeEntriesResponse{Digest: request.Digest, TimeMicros: time.Now().UnixMicro()}, nil
	}
	err := r.Merge(request.Entries)
	if err != nil && len(request.Entries) > 0 {
		r.Store.config.Logger.Error("storing the registry failed", "error", err)
	}
	if len(request.Entries) > 0 && time.Now().Before(r.getPredecessorLeaseEnd()) {
		return nil, rpc.EncodeError(reprisev1.NewError(rpc.Unavailable, "the bridge of node %v may still serve without the entries", r.config.Self))
	}
	// The flag is read first, so that it is true of the entries that are returned.
	response := &reprisev1.ExchangeEntriesResponse{Intact: r.isIntact.Load(), Stored: err == nil, TimeMicros: time.Now().UnixMicro()}
	current := r.state.Load()
	response.Digest = current.digest
	if !bytes.Equal(current.digest, request.Digest) {
		response.Entries = current.sorted
	}
	return response, nil
}

type clockQueryKey struct{}

// RestrictToClock returns a context in which ExchangeEntries only tells the time.
func RestrictToClock(ctx context.Context) context.Context {
	return context.WithValue(ctx, clockQueryKey{}, true)
}

// ListEntries returns entries after a synchronization.
func (r *Registry) ListEntries(ctx context.Context, request *reprisev1.ListEntriesRequest) (*reprisev1.ListEntriesResponse, error) {
	if err := r.WaitUntilCurrent(ctx); err != nil {
		return nil, rpc.EncodeError(err)
	}
	return &reprisev1.ListEntriesResponse{Entries: r.Store.ListEntries(request.Prefix)}, nil
}

// PutEntries sends entries to every node. After OUTCOME_UNKNOWN they are in effect on the nodes that were
// reached, and spread from there.
func (r *Registry) PutEntries(ctx context.Context, request *reprisev1.PutEntriesRequest) (*reprisev1.PutEntriesResponse, error) {
	if err := r.checkEntries(request.Entries); err != nil {
		return nil, rpc.EncodeError(err)
	}
	response := new(reprisev1.PutEntriesResponse)
	entries := make([]*reprisev1.RegistryEntry, len(request.Entries))
	for index, entry := range request.Entries {
		entries[index] = &reprisev1.RegistryEntry{Name: entry.Name, Revision: entry.Revision, Value: entry.Value, ExpiryTimeMicros: entry.ExpiryTimeMicros}
		if entry.Revision == 0 {
			entries[index].Revision = max(r.GetTime().UnixMicro(), r.FindEntry(entry.Name).GetRevision()+1)
		}
		response.Revisions = append(response.Revisions, entries[index].Revision)
		r.Store.config.Logger.Info("writing a registry entry", "name", entry.Name, "revision", entries[index].Revision)
	}
	// The entries may revoke the caller's own token, which ends ctx. Each wait below has its own limit.
	ctx = context.WithoutCancel(ctx)
	_ = r.Merge(entries) // The node's exchange with itself reports a failure.
	// The other nodes have replaced their bridges at about the same time, and would all refuse the entries.
	time.Sleep(time.Until(r.getPredecessorLeaseEnd().Add(takeoverSpread)))
	groups := r.config.GetTopology().Groups
	answers := make([][platform.GroupSize]*reprisev1.ExchangeEntriesResponse, len(groups))
	var exchanges errgroup.Group
	exchanges.SetLimit(maxConcurrentExchanges)
	for group := range answers {
		if groups[group].GetIsRetired() {
			continue
		}
		for slot := range platform.GroupSize {
			exchanges.Go(func() error {
				answers[group][slot] = r.exchangeWithNode(ctx, platform.NodeID{Group: group, Slot: slot}, entries)
				return nil
			})
		}
	}
	_ = exchanges.Wait() // No function fails.

	// A group that gets its first shard from now on reads the entries from an earlier one.
	isConfirmed := r.config.ConfirmShardMap != nil && r.config.ConfirmShardMap(ctx)
	for group, addresses := range r.config.GetTopology().Groups {
		if addresses.GetIsRetired() {
			continue
		}
		storedCount := 0
		for slot := range platform.GroupSize {
			if group >= len(answers) || answers[group][slot] == nil {
				response.UnreachableNodes = append(response.UnreachableNodes, platform.NodeID{Group: group, Slot: slot}.String())
			} else if answers[group][slot].Stored {
				storedCount++
			}
		}
		// A group that these entries have registered has no shard yet.
		if storedCount < platform.Majority && (!isConfirmed && group < len(answers) || r.hasHadShards(group)) {
			return nil, rpc.EncodeError(reprisev1.NewError(rpc.OutcomeUnknown,
				"only %d nodes of group %d stored the change, expected %d; it is in effect on the nodes that were reached; repeat the call",
				storedCount, group, platform.Majority))
		}
	}
	if len(response.UnreachableNodes) > 0 {
		// Every synchronization that starts from now on finds the entries. The leases of earlier ones must end.
		time.Sleep(LeaseDuration + leaseMargin)
	}
	if r.config.WaitForArchive != nil {
		if err := r.config.WaitForArchive(ctx, entries); err != nil {
			return nil, rpc.EncodeError(err)
		}
	}
	return response, nil
}

func (r *Registry) checkEntries(entries []*reprisev1.RegistryEntry) *reprisev1.Error {
	current := r.state.Load()
	entryCount, totalBytes := len(current.sorted), 0
	for _, entry := range current.sorted {
		totalBytes += entry.SizeVT()
	}
	for index, entry := range entries {
		field := fmt.Sprintf("entries[%d]", index)
		switch {
		case entry.Name == "" || len(entry.Name) > maxNameBytes || !utf8.ValidString(entry.Name):
			return validation.NewError(field+".name", "has %d bytes, expected 1 to %d bytes of UTF-8", len(entry.Name), maxNameBytes)
		case len(entry.Value) > maxValueBytes || !utf8.ValidString(entry.Value):
			return validation.NewError(field+".value", "has %d bytes, expected at most %d bytes of UTF-8", len(entry.Value), maxValueBytes)
		case entry.Revision < 0 || entry.ExpiryTimeMicros < 0:
			return validation.NewError(field, "has revision %d and expiry_time_micros %d, expected 0 or more", entry.Revision, entry.ExpiryTimeMicros)
		}
		present := current.entries[entry.Name]
		totalBytes += entry.SizeVT() - present.SizeVT()
		if present == nil {
			entryCount++
		}
	}
	if entryCount > maxEntryCount || totalBytes > maxTotalBytes {
		return reprisev1.NewError(rpc.FailedPrecondition, "the registry would have %d entries and %d bytes; the limits are %d and %d",
			entryCount, totalBytes, maxEntryCount, maxTotalBytes)
	}
	return nil
}
