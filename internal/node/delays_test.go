package node

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

const injectedDelay = 20 * time.Millisecond

func TestDelayedMessagesKeepTheirOrder(t *testing.T) {
	t.Parallel()
	const messageCount = 100
	received := make(chan byte, messageCount)
	deliver := delayMessages(t.Context(), injectedDelay, func(_ platform.NodeID, _ platform.Channel, payload []byte, _ func()) {
		received <- payload[0]
	})
	startTime := time.Now()
	for number := range byte(messageCount) {
		deliver(platform.NodeID{}, platform.ChannelConsensus, []byte{number}, nil)
	}
	for expected := range byte(messageCount) {
		if number, elapsed := <-received, time.Since(startTime); number != expected || elapsed < injectedDelay {
			t.Fatalf("received message %d after %v, expected message %d after at least %v", number, elapsed, expected, injectedDelay)
		}
	}
}

func TestDelayedSyncTakesLonger(t *testing.T) {
	t.Parallel()
	file, err := delaySyncs(injectedDelay, disk.OS{}).Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	startTime := time.Now()
	if err := file.Sync(); err != nil || time.Since(startTime) < injectedDelay {
		t.Fatalf("Sync returned %v after %v, expected nil after at least %v", err, time.Since(startTime), injectedDelay)
	}
}
