package history

import (
	"cmp"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gendry-freight/reprise/internal/format/pb/historypb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
)

// threadLoop is a platform.Loop on goroutines, in which a mutex stands for the loop's thread.
type threadLoop struct {
	platform.Loop
	mutex     sync.Mutex
	isStopped bool
	start     time.Time
	queues    [platform.QueueCount]chan func() func()
	workers   sync.WaitGroup
	// jobNanoseconds is the CPU time of each queue's jobs.
	jobNanoseconds [platform.QueueCount]atomic.Int64
}

func newThreadLoop() *threadLoop {
	l := &threadLoop{start: time.Now()}
	for index := range l.queues {
		l.queues[index] = make(chan func() func(), 1<<14)
		l.workers.Go(func() {
			for job := range l.queues[index] {
				runtime.LockOSThread()
				start := getCPUTime(unix.CLOCK_THREAD_CPUTIME_ID)
				completion := job()
				l.jobNanoseconds[index].Add(int64(getCPUTime(unix.CLOCK_THREAD_CPUTIME_ID) - start))
				runtime.UnlockOSThread()
				l.runCallback(completion)
			}
		})
	}
	return l
}

func (l *threadLoop) runCallback(callback func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if callback != nil && !l.isStopped {
		callback()
	}
}

func (l *threadLoop) stopWorkers() {
	l.runCallback(func() { l.isStopped = true })
	for _, queue := range l.queues {
		close(queue)
	}
	l.workers.Wait()
}

func (l *threadLoop) Now() time.Duration                             { return time.Since(l.start) }
func (l *threadLoop) Submit(queue platform.Queue, job func() func()) { l.queues[queue] <- job }
func (l *threadLoop) After(delay time.Duration, callback func()) {
	time.AfterFunc(delay, func() { l.runCallback(callback) })
}

func getCPUTime(clock int32) time.Duration {
	var elapsed unix.Timespec
	_ = unix.ClockGettime(clock, &elapsed)
	return time.Duration(elapsed.Nano())
}

func getWrittenBytes() int64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage)
	return int64(usage.Oublock) * 512
}

func getDirectoryBytes(b *testing.B, directory string) (totalBytes int64) {
	err := filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			totalBytes += info.Size()
		}
		return err
	})
	if err != nil {
		b.Fatal(err)
	}
	return totalBytes
}

func listKeys(block *historypb.Block) (ids []string, digests [][16]byte) {
	for index, outcome := range block.Outcomes {
		ids, digests = append(ids, outcome.Id), append(digests, [16]byte(block.Messages[index].Digest))
	}
	return ids, digests
}

type benchmarkCase struct {
	name              string
	contractsPerBlock int
	isLeader          bool
	retention         time.Duration
}

// BenchmarkContract reports the CPU time of the whole process per contract, including compactions and merges,
// without the thread that generates blocks but with the collection of its garbage. It also reports the CPU time of the
// store's jobs alone. Choose the history's size with, for example, -benchtime 3000000x.
// Blocks are 20 microseconds of block time apart per contract, and are appended as fast as they are written.
func BenchmarkContract(b *testing.B) {
	for _, test := range []benchmarkCase{
		{name: "follower-10", contractsPerBlock: 10},
		{name: "follower-100", contractsPerBlock: 100},
		{name: "follower-300", contractsPerBlock: 300},
		{name: "leader-10", contractsPerBlock: 10, isLeader: true},
		{name: "leader-100", contractsPerBlock: 100, isLeader: true},
		{name: "retention-100", contractsPerBlock: 100, retention: 40 * time.Second},
	} {
		b.Run(test.name, func(b *testing.B) { runContractBenchmark(b, test) })
	}
}

func runContractBenchmark(b *testing.B, test benchmarkCase) {
	test.retention = cmp.Or(test.retention, topology.DefaultRetention)
	loop := newThreadLoop()
	store, err := Open(Config{Loop: loop, FileSystem: disk.OS{}, Directory: b.TempDir(), Retention: test.retention})
	if err != nil {
		b.Fatal(err)
	}
	defer store.Close()
	defer loop.stopWorkers()
	// A node's heap is large and mostly without pointers, which makes collections rare.
	ballast := make([]byte, 1<<30)
	defer runtime.KeepAlive(ballast)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	startCPUTime := getCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID) - getCPUTime(unix.CLOCK_THREAD_CPUTIME_ID)
	startWrittenBytes := getWrittenBytes()

	source := newContractSource(test.retention)
	var peakHeapBytes uint64
	var latencies []time.Duration
	var pendingLookupCount int
	for number := 0; number < b.N && !b.Failed(); number += test.contractsPerBlock {
		block := source.createBlock(test.contractsPerBlock)
		sequence := block.Sequence
		ids, digests := listKeys(block)
		encoded, _ := block.MarshalVT()
		isOverloaded := false
		loop.runCallback(func() {
			if test.isLeader {
				pendingLookupCount++
				start := time.Now()
				store.Lookup(ids, digests, block.Time, func(transactionExists []bool, receipts []Receipt, err error) {
					pendingLookupCount--
					latencies = append(latencies, time.Since(start))
					hasReceipt := slices.ContainsFunc(receipts, func(receipt Receipt) bool { return receipt.Exists })
					if err != nil || slices.Contains(transactionExists, true) || hasReceipt {
						b.Errorf("look-up before block %d found a key or failed: %v", sequence, err)
					}
				})
			}
			store.Append(sequence, encoded)
			isOverloaded = store.GetBacklogBytes() > 4<<20 || pendingLookupCount > 8
		})
		if isOverloaded {
			time.Sleep(5 * time.Millisecond)
		}
		if number%999_900 == 0 {
			peakHeapBytes = max(peakHeapBytes, getLiveHeapBytes()-uint64(len(ballast)+8*cap(latencies)))
		}
	}
	syncBenchmarkStore(b, loop, store)
	for isBusy := true; isBusy; time.Sleep(time.Millisecond) {
		loop.runCallback(func() {
			isBusy = pendingLookupCount > 0 || store.maintenance.isMerging || store.maintenance.isRetaining
		})
	}
	syncBenchmarkStore(b, loop, store) // This deletes the merged runs.
	cpuTime := getCPUTime(unix.CLOCK_PROCESS_CPUTIME_ID) - getCPUTime(unix.CLOCK_THREAD_CPUTIME_ID) - startCPUTime
	b.StopTimer()
	b.ReportMetric(float64(cpuTime.Microseconds())/float64(b.N), "cpu-us/contract")
	b.ReportMetric(float64(peakHeapBytes>>20), "live-heap-MiB")
	b.ReportMetric(float64(getWrittenBytes()-startWrittenBytes)/float64(b.N), "written-B/contract")
	b.ReportMetric(float64(getDirectoryBytes(b, store.config.Directory))/float64(b.N), "stored-B/contract")
	writeNanoseconds := loop.jobNanoseconds[platform.QueueHistory].Load() +
		loop.jobNanoseconds[platform.QueueMaintenance].Load()
	b.ReportMetric(float64(writeNanoseconds)/1000/float64(b.N), "write-us/contract")
	slices.Sort(latencies)
	if test.isLeader {
		b.ReportMetric(float64(loop.jobNanoseconds[platform.QueueLookup].Load())/1000/float64(b.N), "lookup-us/contract")
		b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "lookup-p99-us")
	}
	b.ReportMetric(measureFindOutcomes(b, loop, store), "find-us/id")
	b.ReportMetric(measureReadBlocks(b, loop, store), "stream-us/outcome")
}

// measureReadBlocks reads the oldest outcomes without their audits, and returns the microseconds per outcome.
func measureReadBlocks(b *testing.B, loop *threadLoop, store *Store) float64 {
	start, result := time.Now(), make(chan []*historypb.Block, 1)
	loop.runCallback(func() {
		store.ReadBlocks(0, 16<<20, false, func(blocks []*historypb.Block, _ error) { result <- blocks })
	})
	blocks := <-result
	if len(blocks) == 0 {
		b.Fatal("ReadBlocks returned no block")
	}
	return float64(time.Since(start).Microseconds()) / float64(len(blocks)*len(blocks[0].Outcomes))
}

func syncBenchmarkStore(b *testing.B, loop *threadLoop, store *Store) {
	synced := make(chan error, 1)
	loop.runCallback(func() { store.Sync(func(err error) { synced <- err }) })
	if err := <-synced; err != nil {
		b.Fatal(err)
	}
}

func getLiveHeapBytes() uint64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return statistics.HeapAlloc
}

// measureFindOutcomes checks that concurrent calls find random contracts, and returns the elapsed microseconds per ID.
func measureFindOutcomes(b *testing.B, loop *threadLoop, store *Store) float64 {
	ids := make([]string, 100_000)
	for index := range ids {
		ids[index] = getContractID(rand.IntN(b.N))
	}
	start := time.Now()
	requireOutcomes(b, loop, store, ids, false)
	return float64(time.Since(start).Microseconds()) / float64(len(ids))
}

// requireOutcomes queries ids in 8 concurrent calls.
func requireOutcomes(t testing.TB, loop *threadLoop, store *Store, ids []string, includeAudit bool) {
	var calls sync.WaitGroup
	for batch := range slices.Chunk(ids, len(ids)/8) {
		calls.Add(1)
		loop.runCallback(func() {
			store.FindOutcomes(batch, includeAudit, func(entries []Entry, err error) {
				defer calls.Done()
				if !slices.EqualFunc(entries, batch, func(entry Entry, id string) bool { return entry.Outcome.GetId() == id }) {
					t.Errorf("FindOutcomes missed an outcome, with error %v", err)
				}
			})
		})
	}
	calls.Wait()
}

// The simulator never runs two jobs at once, so only this test removes files while they are being read.
func TestQueriesRunConcurrentlyWithMergesAndRetention(t *testing.T) {
	loop, source := newThreadLoop(), newContractSource(time.Second)
	store, err := Open(Config{
		Loop: loop, FileSystem: disk.OS{}, Directory: t.TempDir(), Retention: time.Minute, MaxUnflushedEntryCount: 500,
	})
	testkit.RequireNoError(t, err)
	defer store.Close()
	defer loop.stopWorkers()
	for !t.Failed() && (loop.Now() < 3*tickInterval || store.storage.droppedSequence.Load() == 0) {
		source.startTime += 5 * time.Second.Microseconds()
		block := source.createBlock(50)
		loop.runCallback(func() { store.Append(block.Sequence, encodeProto(block)) })
		loop.runCallback(func() { store.Sync(func(error) {}) })
		ids := make([]string, 400)
		for index := range ids {
			ids[index] = getContractID(rand.IntN(source.contractCount))
		}
		requireOutcomes(t, loop, store, ids, true)
	}
}
