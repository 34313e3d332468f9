package accounts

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

func newTestAccountTable(t testing.TB) (*Table, *datastore.Store) {
	store, err := datastore.Load(datastore.Config{
		FileSystem: disk.OS{}, Engine: memorykv.NewEngine(disk.OS{}), Directory: t.TempDir(),
		CacheBytes: 4 << 30, IsResident: HasReservations,
	}, "")
	testkit.RequireNoError(t, err)
	table := &Table{}
	table.AttachData(store)
	return table, store
}

func TestAccountIsResidentWhileItHasAReservation(t *testing.T) {
	table, store := newTestAccountTable(t)
	for _, reserved := range []int64{30, 0} {
		a := table.GetAccount(testCounterAddress)
		a.Amount, a.Reserved = 100, reserved
		table.EndEntry()
		stored := store.Get(testCounterAddress)
		if DecodeCounter(stored) != 100 || HasReservations(testCounterAddress, stored) != (reserved > 0) ||
			table.GetTentativeAmounts(testCounterAddress).Reserved != reserved || len(table.accounts) != 0 {
			t.Errorf("reserved=%d is stored as %v, with %d accounts in use", reserved, stored, len(table.accounts))
		}
	}
}

func TestAccountsWithEqualHashesAreDistinct(t *testing.T) {
	const accountCount = 4
	getKey := func(number int) memory.HashedKey { return memory.HashedKey{Bytes: []byte{byte(number)}, Hash: 7} }
	for seed := range uint64(20) {
		table := &Table{}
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
	random, a := rand.New(rand.NewPCG(1, 2)), &Account{}
	var expected []int64
	for timestamp := int64(1); timestamp < 20_000; timestamp++ {
		if isGrowing := timestamp%2000 < 900; len(expected) == 0 || isGrowing == (random.IntN(4) > 0) {
			a.AddPrepared(timestamp, uint64(timestamp))
			a.AddPrepared(timestamp, uint64(timestamp))
			expected = append(expected, timestamp)
		} else {
			index := random.IntN(len(expected))
			a.RemovePrepared(expected[index])
			a.RemovePrepared(expected[index])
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
func addAccountsInUse(table *Table) (counter, mapEntry *Account) {
	counter, mapEntry = table.GetAccount(testCounterAddress), table.GetAccount(testMapAddress)
	counter.Amount, counter.Reserved, counter.PreparedCredit, mapEntry.value = 100, 30, 5, []byte("value")
	counter.AddPrepared(7, 0)
	counter.AddPrepared(8, 80)
	mapEntry.Retain()
	table.EndEntry()
	return counter, mapEntry
}

func TestLoadedAccountsInUseNeedNoDataStore(t *testing.T) {
	table, _ := newTestAccountTable(t)
	addAccountsInUse(table)
	var dump bytes.Buffer
	writer := bufio.NewWriter(&dump)
	testkit.RequireNoError(t, errors.Join(table.FreezeContent().Dump(writer), writer.Flush()))
	loaded := &Table{}
	loaded.AttachData(nil)
	testkit.RequireNoError(t, loaded.Load(bufio.NewReader(&dump)))
	counter, mapEntry := loaded.GetAccount(testCounterAddress), loaded.GetAccount(testMapAddress)
	if loaded.GetHash() != table.GetHash() || counter.Amount != 100 || string(mapEntry.value) != "value" {
		t.Errorf("the loaded accounts are %+v and %+v with the hash %x, expected %x",
			counter, mapEntry, loaded.GetHash(), table.GetHash())
	}
}

func TestUseOfDamagedAccountPanics(t *testing.T) {
	for name, damage := range map[string]func(counter, mapEntry *Account){
		"amount":          func(counter, _ *Account) { counter.Amount++ },
		"reserved":        func(counter, _ *Account) { counter.Reserved-- },
		"stored amount":   func(counter, _ *Account) { counter.stored.Amount++ },
		"prepared credit": func(counter, _ *Account) { counter.PreparedCredit-- },
		"prepare":         func(counter, _ *Account) { counter.prepared.items[0].timestamp++ },
		"retain count":    func(_, mapEntry *Account) { mapEntry.retainCount++ },
		"value":           func(_, mapEntry *Account) { mapEntry.value[0]++ },
	} {
		t.Run(name, func(t *testing.T) {
			table, _ := newTestAccountTable(t)
			damage(addAccountsInUse(table))
			defer func() {
				if err, _ := recover().(error); !errors.Is(err, platform.ErrDamagedMemory) {
					t.Errorf("the use ends with %v, expected ErrDamagedMemory", err)
				}
			}()
			table.FindPrepared(testCounterAddress, math.MaxInt64, func(int, int64) bool { return true })
			table.GetAccount(testMapAddress)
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
			initial := accountValue{Amount: 1 << 40, Reserved: 1 << 30}
			for number := range accountCount {
				store.Put(getAddress(number), initial.encodeValue(nil))
			}
			addresses := make([][]byte, 1<<22)
			for index := range addresses {
				addresses[index] = getAddress(rand.IntN(accountCount))
			}
			useAccounts := func(addresses [][]byte, use func(*Account)) {
				for batch := range slices.Chunk(addresses, 32) {
					for _, address := range batch {
						table.AddPrefetch(address)
					}
					table.Prefetch()
					for _, address := range batch {
						use(table.GetAccount(address))
					}
				}
			}
			var finished [][]byte
			b.ReportAllocs()
			b.ResetTimer()
			for count := 0; count < b.N; count += transfersPerEntry {
				drawn := addresses[3*count%(len(addresses)-3*transfersPerEntry):][:3*transfersPerEntry]
				useAccounts(drawn[:transfersPerEntry], func(a *Account) { a.Reserved++ })
				useAccounts(drawn[transfersPerEntry:], (*Account).Retain)
				useAccounts(finished, func(a *Account) {
					a.Amount++
					a.Release()
				})
				finished = drawn[transfersPerEntry:]
				table.EndEntry()
			}
		})
	}
}
