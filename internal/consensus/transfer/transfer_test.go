package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/format/pb/transferpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

var clientID, serverID = platform.NodeID{Slot: 0}, platform.NodeID{Slot: 1}

type serviceProcess struct{ *Service }

func (p serviceProcess) Receive(from platform.NodeID, _ platform.Channel, payload []byte) {
	p.Service.Receive(from, payload)
}

func (serviceProcess) Flush() {}

type fixture struct {
	t              *testing.T
	world          *simulation.World
	client, server *simulation.Machine
}

type result struct {
	callCount int
	err       error
	cancel    func()
}

func newFixture(t *testing.T, seed uint64) *fixture {
	world := simulation.NewWorld(seed)
	f := &fixture{t: t, world: world, client: world.GetMachine(clientID), server: world.GetMachine(serverID)}
	for _, machine := range []*simulation.Machine{f.client, f.server} {
		testkit.RequireNoError(t, machine.Start(func(loop platform.Loop, network platform.Network) (simulation.Process, error) {
			config := Config{Loop: loop, Network: network, FileSystem: machine.GetFileSystem(), Directory: "/served"}
			return serviceProcess{New(config)}, config.FileSystem.MakeDirectories(config.Directory)
		}))
	}
	return f
}

func (f *fixture) addFile(name string, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(f.world.Random().Uint32())}).Read(data)
	testkit.RequireNoError(f.t, disk.WriteFileAtomically(f.server.GetFileSystem(), "/served/"+name, data))
	return data
}

func (f *fixture) startDownload(remotePath, localPath string) *result {
	r := &result{}
	f.client.Call(func() {
		r.cancel = f.client.GetProcess().(serviceProcess).Download(serverID, remotePath, localPath, func(err error) { r.callCount, r.err = r.callCount+1, err })
		if r.callCount != 0 {
			f.t.Error("done ran before Download returned")
		}
	})
	return r
}

func (f *fixture) waitForResult(r *result) error {
	f.t.Helper()
	if !f.world.RunUntil(func() bool { return r.callCount > 0 }, time.Hour) || r.callCount != 1 {
		f.t.Fatalf("done ran %d times", r.callCount)
	}
	return r.err
}

func (f *fixture) waitForTemporaryFile() {
	f.world.RunUntil(func() bool { return len(f.client.GetDisk().ListFiles()) > 0 }, time.Second)
}

func (f *fixture) requireFile(localPath string, expected []byte) {
	f.t.Helper()
	data, err := disk.ReadFile(f.client.GetFileSystem(), localPath)
	if err != nil || !bytes.Equal(data, expected) {
		f.t.Fatalf("%s has %d bytes and error %v, expected other %d bytes", localPath, len(data), err, len(expected))
	}
}

func (f *fixture) requireNoFiles() {
	f.t.Helper()
	if files := f.client.GetDisk().ListFiles(); len(files) != 0 {
		f.t.Fatalf("files remain: %v", files)
	}
}

func TestConcurrentDownloadsOnAFaultyNetworkAreDurable(t *testing.T) {
	sizes := []int{0, 1, initialWindowBytes / 2, initialWindowBytes/2 + 1, 700_000}
	for seed := range uint64(30) {
		f := newFixture(t, seed)
		conditions := simulation.DefaultNetworkConditions
		conditions.LossProbability, conditions.DuplicateProbability, conditions.ReorderProbability = float64(seed%3)/10, 0.2, 0.2
		f.world.SetNetworkConditions(conditions)
		var contents [][]byte
		var results []*result
		for i, size := range sizes {
			contents = append(contents, f.addFile(fmt.Sprint(i), size))
			results = append(results, f.startDownload(fmt.Sprint(i), fmt.Sprint("/new/directory/", i)))
		}
		for _, r := range results {
			testkit.RequireNoError(t, f.waitForResult(r))
		}
		f.client.LosePower()
		for i, data := range contents {
			f.requireFile(fmt.Sprint("/new/directory/", i), data)
		}
	}
}

// The durations are virtual, so the result does not depend on the machine.
func TestLinkUtilization(t *testing.T) {
	for _, link := range []struct {
		bytesPerSecond           int64
		delay                    time.Duration
		downloadCount, fileBytes int
	}{
		{16_000, 20 * time.Millisecond, 1, 300_000},
		{125_000, 300 * time.Millisecond, 1, 4 << 20},
		{125_000, time.Millisecond, 4, 1 << 20},
		{12_500_000, 5 * time.Millisecond, 1, 16 << 20},
	} {
		f := newFixture(t, 1)
		f.world.SetNetworkConditions(simulation.NetworkConditions{MinDelay: link.delay, MaxDelay: link.delay, BytesPerSecond: link.bytesPerSecond})
		data := f.addFile("file", link.fileBytes)
		var results []*result
		for i := range link.downloadCount {
			results = append(results, f.startDownload("file", fmt.Sprint(i)))
		}
		for i, r := range results {
			testkit.RequireNoError(t, f.waitForResult(r))
			f.requireFile(fmt.Sprint(i), data)
		}
		utilization := float64(link.downloadCount*link.fileBytes) / float64(link.bytesPerSecond) / f.world.Now().Seconds()
		t.Logf("%+v: utilization %.2f", link, utilization)
		if utilization < 0.75 {
			t.Error("utilization is below 0.75")
		}
	}
}

func TestInvalidPaths(t *testing.T) {
	f := newFixture(t, 1)
	testkit.RequireNoError(t, disk.WriteFileAtomically(f.server.GetFileSystem(), "/outside", []byte("data")))
	if err := f.waitForResult(f.startDownload("missing", "local")); !errors.Is(err, fs.ErrNotExist) || !strings.Contains(err.Error(), "missing from node 0/1") {
		t.Errorf("a missing file gave %v", err)
	}
	for _, path := range []string{"../outside", "/outside", "a/../../outside", ""} {
		if err := f.waitForResult(f.startDownload(path, "local")); err == nil || !strings.Contains(err.Error(), "inside the served directory") {
			t.Errorf("path %q gave %v", path, err)
		}
	}
	if err := f.waitForResult(f.startDownload(".", "local")); err == nil || errors.Is(err, ErrStalled) {
		t.Errorf("a directory gave %v", err)
	}
	f.requireNoFiles()
}

func TestFailuresRemoveTheTemporaryFile(t *testing.T) {
	for expected, injectFault := range map[error]func(*fixture){
		ErrStalled:     func(f *fixture) { f.server.Crash() },
		syscall.ENOSPC: func(f *fixture) { f.client.GetDisk().SetFull(true) },
		syscall.EIO:    func(f *fixture) { f.client.GetDisk().FailSyncs(1) },
		fs.ErrNotExist: func(f *fixture) { testkit.RequireNoError(t, f.server.GetFileSystem().RemoveAll("/served/file")) },
	} {
		f := newFixture(t, 1)
		f.addFile("file", 1<<20)
		r := f.startDownload("file", "local")
		f.waitForTemporaryFile()
		injectFault(f)
		if err := f.waitForResult(r); !errors.Is(err, expected) || f.world.Now() > stallTimeout+time.Second {
			t.Errorf("error is %v at %v, expected %v", err, f.world.Now(), expected)
		}
		f.requireNoFiles()
	}
}

func TestChangedSizeFails(t *testing.T) {
	f := newFixture(t, 1)
	f.addFile("file", 1<<20)
	r := f.startDownload("file", "local")
	f.waitForTemporaryFile()
	f.addFile("file", 2<<20)
	if err := f.waitForResult(r); err == nil || !strings.Contains(err.Error(), "size changed") {
		t.Fatalf("error is %v", err)
	}
}

func TestDownloadSurvivesServerRestartAndDiskStalls(t *testing.T) {
	f := newFixture(t, 1)
	data := f.addFile("file", 1<<20)
	r := f.startDownload("file", "local")
	f.waitForTemporaryFile()
	testkit.RequireNoError(t, f.server.Restart())
	f.client.SetDiskStalled(true)
	f.world.RunFor(time.Minute)
	f.client.SetDiskStalled(false)
	f.server.SetDiskStalled(true)
	f.world.RunFor(2 * time.Second)
	f.server.SetDiskStalled(false)
	testkit.RequireNoError(t, f.waitForResult(r))
	f.requireFile("local", data)
}

func TestCancelFreesTheLocalPath(t *testing.T) {
	f := newFixture(t, 1)
	f.addFile("first", 1<<20)
	data := f.addFile("second", 100_000)
	first := f.startDownload("first", "local")
	if err := f.waitForResult(f.startDownload("second", "local")); err == nil {
		t.Fatal("two downloads share a local path")
	}
	f.waitForTemporaryFile()
	f.client.Call(first.cancel)
	second := f.startDownload("second", "local")
	testkit.RequireNoError(t, f.waitForResult(second))
	f.client.Call(second.cancel)
	f.world.RunFor(time.Minute)
	f.requireFile("local", data)
	if files := f.client.GetDisk().ListFiles(); first.callCount != 0 || len(files) != 1 {
		t.Fatalf("done of the canceled download ran %d times; files are %v", first.callCount, files)
	}
}

func TestDamagedChunksAreRequestedAgain(t *testing.T) {
	f := newFixture(t, 1)
	data := f.addFile("file", 500_000)
	f.world.SetMessageFilter(func(message simulation.Message) bool {
		if message.From == clientID || f.world.Random().IntN(4) > 0 {
			return true
		}
		message.Payload = slices.Clone(message.Payload)
		message.Payload[len(message.Payload)-1] ^= 1
		f.world.Deliver(message)
		message.Payload = message.Payload[:len(message.Payload)/2]
		f.world.Deliver(message)
		return false
	})
	testkit.RequireNoError(t, f.waitForResult(f.startDownload("file", "local")))
	f.requireFile("local", data)
}

func TestServerValidatesAndBoundsRequests(t *testing.T) {
	f := newFixture(t, 1)
	f.addFile("file", 10)
	var failures []string
	chunkCount := 0
	f.world.SetMessageFilter(func(message simulation.Message) bool {
		var reply transferpb.Message
		testkit.RequireNoError(t, reply.UnmarshalVT(message.Payload))
		if reply.GetFailure() != nil {
			failures = append(failures, reply.GetFailure().Message)
		} else {
			chunkCount++
		}
		return false
	})
	sendRequest := func(version uint32, offset, length int64) {
		request := &transferpb.ChunkRequest{Path: "file", Offset: offset, Length: length}
		payload, err := (&transferpb.Message{Version: version, Body: &transferpb.Message_Request{Request: request}}).MarshalVT()
		testkit.RequireNoError(t, err)
		f.world.Deliver(simulation.Message{From: clientID, To: serverID, Channel: platform.ChannelTransfer, Payload: payload})
	}
	sendRequest(protocolVersion+1, 0, 1)
	sendRequest(protocolVersion, -1, 1)
	sendRequest(protocolVersion, 0, maxChunkBytes+1)
	for offset := range int64(1000) {
		sendRequest(protocolVersion, offset, maxChunkBytes)
	}
	f.world.RunFor(time.Minute)
	expected := []string{"transfer protocol version is 2, expected 1", "offset is -1, expected at least 0", "length is 524289, expected 1 to 524288"}
	if !slices.Equal(failures, expected) || chunkCount != maxQueuedReadBytes/maxChunkBytes {
		t.Fatalf("server sent %d chunks and the failures %q", chunkCount, failures)
	}
}
