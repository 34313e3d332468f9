package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

var firstNode, secondNode = platform.NodeID{Slot: 0}, platform.NodeID{Slot: 1}

// recorder is a process that records the first byte of each payload.
type recorder struct {
	loop       platform.Loop
	network    platform.Network
	fileSystem platform.FileSystem
	received   []byte
	// batchSizes has the number of messages before each Flush.
	batchSizes   []int
	flushedCount int
}

func (r *recorder) Receive(_ platform.NodeID, _ platform.Channel, payload []byte) {
	r.received = append(r.received, payload[0])
	clear(payload) // The receiver owns it.
}

func (r *recorder) Flush() {
	r.batchSizes = append(r.batchSizes, len(r.received)-r.flushedCount)
	r.flushedCount = len(r.received)
}

func (r *recorder) sendSequence(to platform.NodeID, count byte) (sent []byte) {
	for value := range count {
		r.network.Send(to, platform.ChannelConsensus, []byte{value})
		sent = append(sent, value)
	}
	return sent
}

func startRecorder(w *World, id platform.NodeID) (*Machine, *recorder) {
	m := w.GetMachine(id)
	_ = m.Start(func(loop platform.Loop, network platform.Network) (Process, error) {
		return &recorder{loop: loop, network: network, fileSystem: m.GetFileSystem()}, nil
	})
	return m, m.GetProcess().(*recorder)
}

func TestEventsRunInOrderOfTimeThenInsertion(t *testing.T) {
	w := NewWorld(1)
	var order []int
	for i := range 1000 {
		delay := w.Random().IntN(50)
		w.After(time.Duration(delay), func() { order = append(order, int(w.Now())*1000+i) })
	}
	if !w.RunUntil(func() bool { return len(order) == 1000 }, time.Second) || !slices.IsSorted(order) || w.Now() != 49 {
		t.Fatalf("at %v the order is %v", w.Now(), order)
	}
	if w.RunUntil(func() bool { return false }, time.Second) || w.Now() != time.Second+49 {
		t.Fatalf("time after a timeout is %v", w.Now())
	}
}

func TestJobsKeepTheirOrderAcrossPausesAndStalls(t *testing.T) {
	for seed := range uint64(50) {
		w := NewWorld(seed)
		m, r := startRecorder(w, firstNode)
		var jobs, completions []int
		for i := range 50 {
			r.loop.Submit(platform.QueueLog, func() func() {
				jobs = append(jobs, i)
				jobTime := w.Now()
				return func() {
					completions = append(completions, i)
					if w.Now() <= jobTime {
						t.Errorf("job %d completed at its own time", i)
					}
				}
			})
		}
		w.RunFor(3 * time.Millisecond)
		m.Pause()
		before := len(jobs) + len(completions)
		w.RunFor(time.Second)
		if len(jobs)+len(completions) != before || m.Call(func() {}) {
			t.Fatal("a paused process ran")
		}
		m.SetDiskStalled(true)
		m.Resume()
		before = len(jobs)
		w.RunFor(time.Second)
		if len(jobs) != before || len(completions) != before {
			t.Fatalf("%d jobs and %d completions ran on a stalled disk, expected %d", len(jobs), len(completions), before)
		}
		m.SetDiskStalled(false)
		w.RunFor(time.Second)
		if len(jobs) != 50 || !slices.IsSorted(jobs) || !slices.Equal(jobs, completions) {
			t.Fatalf("jobs are %v, completions %v", jobs, completions)
		}
	}
}

func TestPausedProcessReceivesBatchesLater(t *testing.T) {
	w := NewWorld(1)
	_, sender := startRecorder(w, firstNode)
	m, receiver := startRecorder(w, secondNode)
	var timerTime time.Duration
	m.Post(time.Second, func() { timerTime = receiver.loop.Now() })
	m.Pause()
	sent := sender.sendSequence(secondNode, 100)
	w.RunFor(time.Minute)
	m.Resume()
	w.RunFor(time.Second)
	if !slices.Equal(receiver.received, sent) || receiver.flushedCount != 100 || slices.Max(receiver.batchSizes) < 2 || timerTime != time.Minute {
		t.Fatalf("received %v in batches %v, timer ran at %v", receiver.received, receiver.batchSizes, timerTime)
	}
}

func TestRestartDiscardsTheProcess(t *testing.T) {
	w := NewWorld(1)
	m, first := startRecorder(w, firstNode)
	_, peer := startRecorder(w, secondNode)
	cause := errors.New("cause")
	m.Call(func() {
		first.loop.After(0, func() { t.Error("a timer ran after Restart") })
		first.loop.Submit(platform.QueueLog, func() func() { t.Error("a job ran after Restart"); return nil })
		first.loop.Restart(cause)
		first.sendSequence(secondNode, 1)
		testkit.RequireNoError(t, first.fileSystem.MakeDirectories("a"))
	})
	w.RunFor(time.Second)
	if m.GetStartCount() != 2 || !m.IsRunning() || m.GetLastError() != cause || len(peer.received) != 0 || first.fileSystem.MakeDirectories("b") == nil {
		t.Fatalf("start count is %d, error %v, peer received %v", m.GetStartCount(), m.GetLastError(), peer.received)
	}
	m.Call(func() { m.GetProcess().(*recorder).loop.Restart(cause) })
	m.LosePower()
	w.RunFor(time.Second)
	if m.IsRunning() {
		t.Fatal("a machine restarted by itself after a power loss")
	}
	if err := m.Start(func(platform.Loop, platform.Network) (Process, error) { return nil, cause }); err != cause || m.IsRunning() {
		t.Fatalf("a failing factory gave %v", err)
	}
}

func TestPowerLossInsideAJob(t *testing.T) {
	w := NewWorld(1)
	m, r := startRecorder(w, firstNode)
	markers := m.GetMarkerFileSystem()
	var errs []error
	m.LosePowerAfter(2)
	r.loop.Submit(platform.QueueLog, func() func() {
		errs = []error{r.fileSystem.MakeDirectories("a"), r.fileSystem.SyncDirectory("/"), markers.MakeDirectories("b"), r.fileSystem.RemoveAll("a")}
		return func() { t.Error("the completion of an interrupted job ran") }
	})
	w.RunFor(time.Second)
	if exists, _ := disk.Exists(m.GetFileSystem(), "a"); !exists || m.IsRunning() || errs[1] != nil || !errors.Is(errs[2], ErrCrashed) {
		t.Fatalf("directory exists: %v; errors are %v", exists, errs)
	}
}

func TestMarkerAndBootIDSurviveOnlyACrash(t *testing.T) {
	m, r := startRecorder(NewWorld(1), firstNode)
	m.SetClockOffset(-time.Hour)
	if offset := r.loop.WallTime().Sub(StartTime); offset != -time.Hour {
		t.Errorf("clock offset is %v", offset)
	}
	bootID := m.GetBootID()
	testkit.RequireNoError(t, disk.WriteFileAtomically(m.GetMarkerFileSystem(), "marker", nil))
	for i, fault := range []func(){m.Crash, m.GetDisk().Wipe, m.LosePower} {
		testkit.RequireNoError(t, m.Restart())
		fault()
		exists, err := disk.Exists(m.GetMarkerFileSystem(), "marker")
		if survives := i < 2; err != nil || m.IsRunning() || exists != survives || (m.GetBootID() == bootID) != survives {
			t.Errorf("fault %d: marker exists: %v, %v; boot ID is %s, was %s", i, exists, err, m.GetBootID(), bootID)
		}
	}
}

func TestNetworkFaults(t *testing.T) {
	exchange := func(configure func(*World)) (forward, backward []byte) {
		w := NewWorld(1)
		_, first := startRecorder(w, firstNode)
		_, second := startRecorder(w, secondNode)
		configure(w)
		first.sendSequence(secondNode, 100)
		second.sendSequence(firstNode, 100)
		w.RunFor(time.Second)
		return second.received, first.received
	}
	if received, _ := exchange(func(w *World) { w.conditions.LossProbability = 0.5 }); len(received) < 25 || len(received) > 75 || !slices.IsSorted(received) {
		t.Errorf("loss gave %v", received)
	}
	if received, _ := exchange(func(w *World) { w.conditions.DuplicateProbability = 1 }); len(received) != 200 {
		t.Errorf("duplication gave %v", received)
	}
	if received, _ := exchange(func(w *World) { w.conditions.ReorderProbability = 0.5 }); len(received) != 100 || slices.IsSorted(received) {
		t.Errorf("reordering gave %v", received)
	}
	if received, _ := exchange(func(w *World) { w.conditions.BytesPerSecond = 50 }); len(received) != 49 {
		t.Errorf("50 bytes per second gave %d messages", len(received))
	}
	if forward, backward := exchange(func(w *World) { w.SetLinkBlocked(firstNode, secondNode, true) }); len(forward) != 0 || len(backward) != 100 {
		t.Errorf("a one-way partition gave %d and %d messages", len(forward), len(backward))
	}
	if forward, backward := exchange(func(w *World) { w.After(0, func() { w.Isolate(firstNode) }) }); len(forward)+len(backward) != 0 {
		t.Errorf("%d messages in flight passed a partition", len(forward)+len(backward))
	}
	if forward, backward := exchange(func(w *World) { w.Isolate(firstNode); w.Heal() }); len(forward)+len(backward) != 200 {
		t.Errorf("a healed network gave %d messages", len(forward)+len(backward))
	}
	received, _ := exchange(func(w *World) {
		w.SetMessageFilter(func(message Message) bool {
			if message.Payload[0] == 0 {
				w.After(time.Second/2, func() { w.Deliver(message) })
			}
			return message.Payload[0] == 7
		})
	})
	if !slices.Equal(received, []byte{7, 0}) {
		t.Errorf("the filter gave %v", received)
	}
}

// runRandomWorld runs five nodes that write files and send messages while they fail.
func runRandomWorld(seed uint64) *World {
	w := NewWorld(seed)
	w.SetNetworkConditions(NetworkConditions{MaxDelay: time.Millisecond, LossProbability: 0.1, DuplicateProbability: 0.1, MaxReorderDelay: time.Millisecond})
	for slot := range platform.GroupSize {
		m := w.GetMachine(platform.NodeID{Slot: slot})
		_ = m.Start(func(loop platform.Loop, network platform.Network) (Process, error) {
			r := &recorder{loop: loop, network: network, fileSystem: m.GetFileSystem()}
			var writeFile func() func()
			writeFile = func() func() {
				data, _ := disk.ReadFile(r.fileSystem, "file")
				_ = disk.WriteFileAtomically(r.fileSystem, "file", append(data[len(data)/2:], r.received[max(len(r.received)-8, 0):]...))
				return func() {
					r.sendSequence(platform.NodeID{Slot: (slot + 1) % platform.GroupSize}, byte(loop.Random().IntN(20)))
					loop.Submit(platform.QueueLog, writeFile)
				}
			}
			loop.Submit(platform.QueueLog, writeFile)
			return r, nil
		})
	}
	for range 20 {
		m := w.GetMachine(platform.NodeID{Slot: w.Random().IntN(platform.GroupSize)})
		m.LosePowerAfter(w.Random().IntN(20))
		w.RunFor(10 * time.Millisecond)
		_ = m.Restart()
	}
	return w
}

func TestSeedReproducesARun(t *testing.T) {
	digests := map[uint64]bool{}
	for seed := range uint64(5) {
		first, second := runRandomWorld(seed), runRandomWorld(seed)
		if first.GetDigest() != second.GetDigest() || digests[first.GetDigest()] || first.GetEventCount() < 1000 {
			t.Fatalf("seed %d gave digests %x and %x with %d events", seed, first.GetDigest(), second.GetDigest(), first.GetEventCount())
		}
		digests[first.GetDigest()] = true
	}
}

func BenchmarkWorld(b *testing.B) {
	var eventCount uint64
	for seed := uint64(0); b.Loop(); seed++ {
		eventCount += runRandomWorld(seed).GetEventCount()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(eventCount), "ns/event")
}
