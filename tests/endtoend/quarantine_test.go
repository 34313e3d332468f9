package endtoend

import (
	"crypto/rand"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/abortcode"
	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/localcluster"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/testing/previousrelease"
)

// orderAccess mirrors the input of testdata/orders.
type orderAccess struct {
	Key     string
	Length  int
	Padding []byte
}

// writeAndHoldOrder writes values of the given lengths, and returns the IDs of one suspended reader in each group.
func (h conversionHarness) writeAndHoldOrder(key string, lengths ...int) (readerIDs []string) {
	for _, length := range lengths {
		h.startTransaction(fmt.Sprint(key, length), "access", orderAccess{Key: key, Length: length})
		h.requireOutcome(fmt.Sprint(key, length), "")
	}
	groupCount := len(h.cluster.GetTopology().Groups)
	for home := range groupCount {
		id := "reader-" + key
		for keyspace.GetHome(id, groupCount) != home {
			id += "x"
		}
		h.startTransaction(id, "hold", orderAccess{Key: key})
		h.waitUntil("the reader sleeps", func() bool {
			description, err := h.client.DescribeTransaction(h.ctx, id)
			return err == nil && slices.Contains(description.Summary.WaitsFor, reprisev1.WaitKind_WAIT_KIND_SLEEP)
		})
		readerIDs = append(readerIDs, id)
	}
	return readerIDs
}

func (h *harness) requireQuarantine(expectedNames ...string) {
	h.Helper()
	items, err := h.client.ListQuarantine(h.ctx)
	h.requireNoError(err)
	var names []string
	for _, item := range items {
		names = append(names, item.Key.GetKey()+item.TransactionId)
	}
	slices.Sort(names)
	if !slices.Equal(names, slices.Sorted(slices.Values(expectedNames))) {
		h.Fatalf("the quarantine has %q, expected %q", names, expectedNames)
	}
}

func TestLostValuesOfFormat3GiveNoWrongResult(t *testing.T) {
	t.Parallel()
	config := localcluster.Config{GroupCount: 2}
	config.Settings.SnapshotLogBytes = 60 << 10
	h := startEarlierCluster(t, previousrelease.Version3, config, "orders")
	earlier, nodes := upgradeHarness{harness: h.harness}, h.cluster.GetTopology().ListNodeIDs()

	// That release loses a value that shrinks and grows again. A log proves the lost value, but a snapshot does not.
	h.writeAndHoldOrder("intact", 200)
	snapshotReaders := h.writeAndHoldOrder("in-snapshot", 300, 10, 200)
	// One entry causes each snapshot. Further padding could cause a second one, which would include the next key.
	for home := range config.GroupCount {
		id, padding := "padding", make([]byte, config.Settings.SnapshotLogBytes)
		for keyspace.GetHome(id, config.GroupCount) != home {
			id += "x"
		}
		_, _ = rand.Read(padding)
		h.startTransaction(id, "access", orderAccess{Key: id, Padding: padding})
		h.requireOutcome(id, "")
	}
	h.waitUntil("every node has a snapshot", func() bool {
		return !slices.ContainsFunc(nodes, func(id platform.NodeID) bool { return earlier.getStatus(id).SnapshotIndex == 0 })
	})
	logReaders := h.writeAndHoldOrder("in-log", 300, 10, 200)
	backupDirectory := earlier.createBackupWith(h.previousPath)

	h.requireNoError(h.cluster.Restart(platform.NodeID{Slot: 4}))
	h.waitUntil("the bridge refuses its peers", func() bool { return earlier.countLogText("runs the release of format version 3") > 0 })
	for _, id := range nodes {
		h.requireNoError(h.cluster.Kill(id))
	}
	h.requireNoError(h.cluster.Recover())
	h.requireNoError(h.cluster.WaitUntilReady(h.ctx))
	h.requireCommand(false, "paused for the upgrade", "cluster", "status")
	h.requireCommand(true, "1 keys are quarantined, and 4 transactions are held", "cluster", "upgrade", "--to=6")
	h.requireQuarantine(slices.Concat(snapshotReaders, logReaders, []string{"in-snapshot"})...)
	h.requireCommand(false, "reprise quarantine list", "cluster", "status")
	h.requireCommand(true, "Quarantined: 5", "quarantine", "list")
	h.requireCommand(true, "'reprise quarantine release'", "tx", "describe", logReaders[0])
	h.requireCommand(true, strings.Repeat("x", 200), "tx", "read", "--map", "orders", "in-log")
	_, err := h.client.Read(h.ctx, client.ReadKey{Map: "orders", Key: "in-snapshot"})
	h.requireErrorCode(err, client.ErrDataLoss, "in-snapshot")

	h.startTransaction("later", "access", orderAccess{Key: "in-snapshot"})
	h.waitForWaitDescription("later", `orders["in-snapshot"] is quarantined`)
	setValue := []string{"quarantine", "set", "--map=orders", "in-snapshot", `--value="right"`}
	h.requireCommand(false, "holds its lock", setValue...)
	h.requireCommand(false, "exactly one of value, delete and keep", append(setValue, "--keep")...)
	for _, id := range snapshotReaders {
		h.requireCommand(true, "", "tx", "terminate", id)
		h.requireOutcome(id, abortcode.Terminated)
	}
	for _, id := range logReaders {
		h.requireCommand(true, "has ended", "quarantine", "release", id)
	}
	h.requireCommand(true, "has ended", setValue...)
	h.requireCommand(false, "is not quarantined", setValue...)
	var readLength int
	h.requireNoError(h.requireOutcome("later", "").Result.Decode(&readLength))
	if readLength != len("right") {
		t.Errorf("the waiting program has read %d bytes, expected the operator's value", readLength)
	}
	h.requireQuarantine()
	h.cluster.Stop()

	// The history of a backup proves both values.
	restored, _ := startRestoredCluster(t, backupDirectory, config)
	restored.requireQuarantine(slices.Concat(snapshotReaders, logReaders)...)
	restored.requireCommand(true, strings.Repeat("x", 200), "tx", "read", "--map", "orders", "in-snapshot")
}

func TestConversionQuarantinesAKeyThatWasWrittenAfterItsLoss(t *testing.T) {
	t.Parallel()
	config := localcluster.Config{GroupCount: 2}
	h := startEarlierCluster(t, previousrelease.Version3, config, "orders")
	// The last writer of each key reads nothing instead of 200 bytes. One of them is in the key's group, and one is not.
	keys := []string{"first", "second"}
	for distance, key := range keys {
		home := (keyspace.GetOwner(keyspace.NewAddress(keyspace.Map, "orders", key), config.GroupCount) + distance) % config.GroupCount
		for _, length := range []int{300, 10, 200, 20} {
			id := fmt.Sprint(key, length)
			for keyspace.GetHome(id, config.GroupCount) != home {
				id += "x"
			}
			h.startTransaction(id, "access", orderAccess{Key: key, Length: length})
			h.requireOutcome(id, "")
		}
	}
	backupDirectory := upgradeHarness{harness: h.harness}.createBackupWith(h.previousPath)
	h.restartAllNodes()
	h.requireCommand(true, "2 keys are quarantined", "cluster", "upgrade", "--to=6")
	h.requireQuarantine(keys...)
	h.cluster.Stop()
	restored, _ := startRestoredCluster(t, backupDirectory, config)
	restored.requireQuarantine(keys...)
}

func TestNoListingShowsAQuarantinedCounter(t *testing.T) {
	t.Parallel()
	h := startEarlierCluster(t, previousrelease.Version4, localcluster.Config{GroupCount: 1}, "program")
	filterPath := filepath.Join(t.TempDir(), "quarantinerows")
	h.requireNoError(exec.CommandContext(h.ctx, "go", "build", "-o", filterPath, "./testdata/quarantinerows").Run())
	contract := settlement.Contract{Shipper: "damaged", Carrier: "carrier", Escrow: 10}
	h.depositFunds("damaged", 1000)
	h.depositFunds("intact", 2000)
	h.startTransaction("earlier", settlement.SettleProgram, contract)
	h.waitForWaitDescription("earlier", "proofs")
	h.restartWithConverterPrefix()(fmt.Sprintf("%q accounts damaged |", filterPath))
	h.requireCommand(true, "Format version 6 is active", "cluster", "upgrade", "--to=6")

	const refusal = `accounts["damaged"] is quarantined`
	h.requireCommand(false, refusal, "counter", "reserved", "accounts", "damaged")
	h.requireCommand(false, refusal, "counter", "reserved", "accounts")
	h.requireCommand(false, refusal, "counter", "export")
	h.requireCommand(false, refusal, "tx", "read", "--counter=accounts", "damaged")
	h.requireCommand(true, "2000", "counter", "reserved", "accounts", "intact")
	_, err := h.client.ListReservations(h.ctx, &reprisev1.ListReservationsRequest{Counter: "accounts", Keys: []string{"damaged"}})
	h.requireErrorCode(err, client.ErrDataLoss, refusal)
	h.startTransaction("later", settlement.SettleProgram, contract)
	h.waitForWaitDescription("later", refusal)
	h.requireCommand(true, "has ended", "quarantine", "set", "--counter=accounts", "damaged", "--amount=3000")
	h.requireCommand(true, "3000", "counter", "reserved", "accounts")
}

func (h *harness) waitForWaitDescription(id, expectedText string) {
	h.Helper()
	h.waitUntil("the description of the wait has "+expectedText, func() bool {
		description, err := h.client.DescribeTransaction(h.ctx, id)
		return err == nil && len(description.Waits) == 1 && strings.Contains(description.Waits[0].Description, expectedText)
	})
}
