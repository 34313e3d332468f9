package engine

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/platform/kv/memorykv"
	"github.com/gendry-freight/reprise/internal/replica/datastore"
	"github.com/gendry-freight/reprise/internal/replica/memory"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

var (
	testCounterAddress = keyspace.NewAddress(keyspace.Counter, "accounts", "account-")
	testMapAddress     = keyspace.NewAddress(keyspace.Map, "documents", "first")
)

func newTestAccountTable(t testing.TB) (*accountTable, *datastore.Store) {
	store, err := datastore.Load(datastore.Config{
		FileSystem: disk.OS{}, Engine: memorykv.NewEngine(disk.OS{}), Directory: t.TempDir(),
		CacheBytes: 4 << 30, IsResident: HasReservations,
	}, "")
	testkit.RequireNoError(t, err)
	table := &accountTable{}
	table.attachData(store)
	return table, store
}

func TestAccountIsResidentWhileItHasAReservation(t *testing.T) {
	table, store := newTestAccountTable(t)
	for _, reserved := range []int64{30, 0} {
		a := table.getAccount(testCounterAddress)
		a.amount, a.reserved = 100, reserved
		table.endEntry()
		stored := store.Get(testCounterAddress)
		if DecodeCounter(stored) != 100 || HasReservations(testCounterAddress, stored) != (reserved > 0) ||
			table.getTentativeAmounts(testCounterAddress).Reserved != reserved || len(table.accounts) != 0 {
			t.Errorf("reserved=%d is stored as %v, with %d accounts in use", reserved, stored, len(table.accounts))
		}
	}
}

func TestAccountsWithEqualHashesAreDistinct(t *testing.T) {
	const accountCount = 4
	getKey := func(number int) memory.HashedKey { return memory.HashedKey{Bytes: []byte{byte(number)}, Hash: 7} }
	for seed := range uint64(20) {
		table := &accountTable{}
		for number := range accountCount {
			table.addAccount(getKey(number)).isTouched = true
		}
		for _, number := range rand.New(rand.NewPCG(seed, 0)).Perm(accountCount) {
			table.removeAccount(table.findAccount(getKey(number)))
			if table.findAccount(getKey(number)) != nil {
				t.Fatalf("seed %d: account %d exists after its removal", seed, number)
			}
		}
	}
}

func TestPreparedQueueFindsTheEarliestPrepare(t *testing.T) {
	random, a := rand.New(rand.NewPCG(1, 2)), &account{}
	var expected []int64
	for timestamp := int64(1); timestamp < 20_000; timestamp++ {
		if isGrowing := timestamp%2000 < 900; len(expected) == 0 || isGrowing == (random.IntN(4) > 0) {
			a.addPrepared(timestamp, uint64(timestamp))
			a.addPrepared(timestamp, uint64(timestamp))
			expected = append(expected, timestamp)
		} else {
			index := random.IntN(len(expected))
			a.removePrepared(expected[index])
			a.removePrepared(expected[index])
			expected = slices.Delete(expected, index, index+1)
		}
		limit := timestamp - random.Int64N(500)
		transaction, exists := a.findPrepared(limit)
		if exists != (len(expected) > 0 && expected[0] <= limit) || (exists && int64(transaction) != expected[0]) {
			t.Fatalf("findPrepared(%d) returns %d and %t for the prepares %v", limit, transaction, exists, expected)
		}
		if len(a.prepared.items) > 2*len(expected) || (len(expected) == 0) != (a.prepared.hash == 0) {
			t.Fatalf("%d prepares take %d items with the hash %x",
				len(expected), len(a.prepared.items), a.prepared.hash)
		}
	}
}

// addAccountsInUse returns a counter with two prepares and a retained map entry.
func addAccountsInUse(table *accountTable) (counter, mapEntry *account) {
	counter, mapEntry = table.getAccount(testCounterAddress), table.getAccount(testMapAddress)
	counter.amount, counter.reserved, counter.preparedCredit, mapEntry.value = 100, 30, 5, []byte("value")
	counter.addPrepared(7, 0)
	counter.addPrepared(8, 80)
	mapEntry.retain()
	table.endEntry()
	return counter, mapEntry
}

func TestLoadedAccountsInUseNeedNoDataStore(t *testing.T) {
	table, _ := newTestAccountTable(t)
	addAccountsInUse(table)
	var dump bytes.Buffer
	writer := bufio.NewWriter(&dump)
	testkit.RequireNoError(t, errors.Join(table.FreezeContent().Dump(writer), writer.Flush()))
	loaded := &accountTable{}
	loaded.attachData(nil)
	testkit.RequireNoError(t, loaded.Load(bufio.NewReader(&dump)))
	counter, mapEntry := loaded.getAccount(testCounterAddress), loaded.getAccount(testMapAddress)
	if loaded.GetHash() != table.GetHash() || counter.amount != 100 || string(mapEntry.value) != "value" {
		t.Errorf("the loaded accounts are %+v and %+v with the hash %x, expected %x",
			counter, mapEntry, loaded.GetHash(), table.GetHash())
	}
}

func TestUseOfDamagedAccountPanics(t *testing.T) {
	for name, damage := range map[string]func(counter, mapEntry *account){
		"amount":          func(counter, _ *account) { counter.amount++ },
		"reserved":        func(counter, _ *account) { counter.reserved-- },
		"stored amount":   func(counter, _ *account) { counter.stored.amount++ },
		"prepared credit": func(counter, _ *account) { counter.preparedCredit-- },
		"prepare":         func(counter, _ *account) { counter.prepared.items[0].timestamp++ },
		"retain count":    func(_, mapEntry *account) { mapEntry.retainCount++ },
		"value":           func(_, mapEntry *account) { mapEntry.value[0]++ },
	} {
		t.Run(name, func(t *testing.T) {
			table, _ := newTestAccountTable(t)
			damage(addAccountsInUse(table))
			defer func() {
				if err, _ := recover().(error); !errors.Is(err, platform.ErrDamagedMemory) {
					t.Errorf("the use ends with %v, expected ErrDamagedMemory", err)
				}
			}()
			table.findPrepared(testCounterAddress, math.MaxInt64, New(0, 1).mayCommitBy)
			table.getAccount(testMapAddress)
		})
	}
}

// BenchmarkAccounts measures the account work of one transfer in its home group, on uniformly drawn counters. Each
// entry has the reservations, the last steps and the commits of different transfers.
func BenchmarkAccounts(b *testing.B) {
	const transfersPerEntry = 128
	for _, accountCount := range []int{1000, 1_000_000, 10_000_000} {
		b.Run(fmt.Sprint(accountCount), func(b *testing.B) {
			table, store := newTestAccountTable(b)
			getAddress := func(number int) []byte {
				return strconv.AppendInt(slices.Clip(testCounterAddress), int64(number), 10)
			}
			initial := accountValue{amount: 1 << 40, reserved: 1 << 30}
			for number := range accountCount {
				store.Put(getAddress(number), initial.encodeValue(nil))
			}
			addresses := make([][]byte, 1<<22)
			for index := range addresses {
				addresses[index] = getAddress(rand.IntN(accountCount))
			}
			useAccounts := func(addresses [][]byte, use func(*account)) {
				for batch := range slices.Chunk(addresses, 32) {
					for _, address := range batch {
						table.addPrefetch(address)
					}
					table.prefetch()
					for _, address := range batch {
						use(table.getAccount(address))
					}
				}
			}
			var finished [][]byte
			b.ReportAllocs()
			b.ResetTimer()
			for count := 0; count < b.N; count += transfersPerEntry {
				drawn := addresses[3*count%(len(addresses)-3*transfersPerEntry):][:3*transfersPerEntry]
				useAccounts(drawn[:transfersPerEntry], func(a *account) { a.reserved++ })
				useAccounts(drawn[transfersPerEntry:], (*account).retain)
				useAccounts(finished, func(a *account) {
					a.amount++
					a.release()
				})
				finished = drawn[transfersPerEntry:]
				table.endEntry()
			}
		})
	}
}
