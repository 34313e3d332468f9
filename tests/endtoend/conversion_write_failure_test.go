package endtoend

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
)

func TestConversionLosesNothingAfterAFailedWrite(t *testing.T) {
	t.Parallel()
	h := startPreviousCluster(t, localcluster.Config{GroupCount: 1}, "orders")
	padding := make([]byte, 40<<10)
	_, _ = rand.Read(padding)
	h.startTransaction("open", "hold", orderAccess{Key: "open", Padding: padding})
	setPrefix := h.restartWithConverterPrefix()

	// The first limit on the file size fails every write, and the last is still below the dump with the padding.
	var keys []string
	for _, limit := range []string{"0", "8", "32"} {
		for range 50 {
			key := ""
			for range 8 {
				key += rand.Text()
			}
			keys = append(keys, key)
			h.startTransaction(key, "access", orderAccess{Key: key, Length: 10})
		}
		for _, key := range keys {
			h.requireOutcome(key, "")
		}
		setPrefix("ulimit -f " + limit + ";")
		h.requireCommand(false, "file too large", "cluster", "upgrade", "--to=7", "--timeout=30s")
	}
	h.requireCommand(true, "serves format version 6", "cluster", "upgrade", "--abort")
	failing := platform.NodeID{Slot: 4}
	setPrefix(fmt.Sprintf(`case "$2" in %q/*) ulimit -f 0;; esac;`, h.cluster.GetPaths(failing).DataDirectory))
	h.requireCommand(true, "Format version 7 is active", "cluster", "upgrade", "--to=7")
	h.waitUntil("the failing node rebuilds itself", func() bool { return h.countLogText("upgraded without this node") > 0 })
	h.requireNoError(h.cluster.WaitUntilCaughtUp(h.ctx, failing, true))
	for _, key := range keys {
		snapshot, err := h.client.Read(h.ctx, client.ReadKey{Map: "orders", Key: key})
		if err != nil || !strings.Contains(string(snapshot.Values[0].Value), strings.Repeat("x", 10)) {
			t.Fatalf("key %s has %v with error %v, expected its committed value", key, snapshot.Values, err)
		}
	}
	h.requireCommand(true, "", "tx", "cancel", "open")
	h.requireOutcome("open", abortcode.Cancelled)
}
