package registry

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// offsetPeer has the caller's entries, and a clock that differs from the caller's by its value.
type offsetPeer time.Duration

func (p offsetPeer) ExchangeEntries(_ context.Context, request *reprisev1.ExchangeEntriesRequest) (*reprisev1.ExchangeEntriesResponse, error) {
	return &reprisev1.ExchangeEntriesResponse{Digest: request.Digest, Intact: true, TimeMicros: time.Now().Add(time.Duration(p)).UnixMicro()}, nil
}

func TestWrongLocalClockDecidesNoExpiry(t *testing.T) {
	for _, offset := range []time.Duration{-1000 * time.Hour, 1000 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			store, err := OpenStore((&testCluster{T: t, directory: t.TempDir()}).getStoreConfig(0, 0))
			testkit.RequireNoError(t, err)
			entry := &reprisev1.RegistryEntry{Name: "revoked", ExpiryTimeMicros: time.Now().Add(offset + time.Minute).UnixMicro()}
			testkit.RequireNoError(t, store.Merge([]*reprisev1.RegistryEntry{entry}))
			node := New(Config{Store: store, GetTopology: newTopologyGetter(1), GetPeer: func(platform.NodeID) Peer { return offsetPeer(offset) }})
			go node.Run(t.Context())
			for _, isExpired := range []bool{false, true} {
				time.Sleep(40 * time.Second)
				if (node.FindEntry(entry.Name) == nil) != isExpired {
					t.Errorf("offset %v: the entry is %v, expected it to be expired: %t", offset, node.FindEntry(entry.Name), isExpired)
				}
			}
			if actual := time.Until(node.GetTime()); actual != offset {
				t.Errorf("GetTime differs from the local clock by %v, expected %v", actual, offset)
			}
		})
	}
}
